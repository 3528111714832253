package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways that lack CPU time stall for 40 to 300 ms, 30% of the time. Loans must then not be much worse than none. */
class QuotaLagTest {
    private static final int GATEWAY_COUNT = 24;

    private final World world = new World(1, PlantedBug.NONE, null);
    private int refusedCount;
    private int fixedRefusedCount;

    private void scheduleStall(Node node) {
        world.time.schedule((long) (world.random.nextExponential() * 400 * MILLISECOND), () -> {
            node.setPaused(true);
            world.time.schedule(world.random.nextLong(40 * MILLISECOND, 300 * MILLISECOND), () -> {
                node.setPaused(false);
                scheduleStall(node);
            });
        });
    }

    @ParameterizedTest
    @CsvSource({"6500, 24, 0, 1", "6500, 8, 0, 0.5", "6500, 24, 100, 4", "16000, 24, 100, 1"})
    void evenTrafficIsRefusedAboutAsWithFixedShares(
            int quotaRate, int stallingCount, int delayMillis, double maxExcessPoints) {
        world.startGateways(GATEWAY_COUNT, 300_000);
        Operator operator = new Operator(world);
        operator.applyPool(List.of(
                operator.createModel("model", quotaRate, quotaRate / 4.0).build()));
        world.time.advanceBy(3 * SECOND);
        world.network.delayNanos += delayMillis * MILLISECOND;
        world.network.reordering = delayMillis > 0;
        world.gateways.subList(0, stallingCount).forEach(this::scheduleStall);
        SplitBuckets fixedShares = new SplitBuckets(GATEWAY_COUNT, quotaRate, quotaRate / 4.0, false);
        SplittableRandom traffic = new SplittableRandom(1);
        int offeredCount = 150_000;
        for (int count = 0; count < offeredCount; count++) {
            int index = traffic.nextInt(GATEWAY_COUNT);
            GatewayNode gateway = world.gateways.get(index);
            gateway.getProcess()
                    .deliverMessage(() -> fixedRefusedCount += fixedShares.takeToken(index, world.getNanos()) ? 0 : 1);
            gateway.requestToken("model", granted -> refusedCount += granted ? 0 : 1);
            world.time.advanceBy((long) (traffic.nextExponential() * SECOND / 5650));
        }

        assertThat(100.0 * (refusedCount - fixedRefusedCount) / offeredCount).isLessThan(maxExcessPoints);
    }
}
