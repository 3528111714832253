package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.*;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Short stalls of gateways while loans change, as on a busy machine. */
class QuotaStallTest {
    private static final String MODEL = "model";

    @ParameterizedTest
    @CsvSource({"30, 2", "30, 4", "60, 8", "150, 2", "150, 4", "150, 8"})
    void stallsDoNotMakeALightModelDependOnItsAggregator(int maxStallMillis, int intervalMillis) {
        assertThat(LongStream.range(0, 150)
                        .filter(seed -> new Run(seed, intervalMillis * MILLISECOND).countRefusals(maxStallMillis) > 0))
                .as("seeds with a refusal")
                .isEmpty();
    }

    @Test
    void loansOfCompetingAggregatorsEndWhileTheyStayCutOffFromEachOther() {
        assertThat(LongStream.range(0, 60).filter(QuotaStallTest::keepsCompetingLoans))
                .as("seeds with an aggregator")
                .isEmpty();
    }

    private static boolean keepsCompetingLoans(long seed) {
        World world = new World(seed, PlantedBug.NONE, null);
        world.startGateways(4, 300_000);
        world.network.reordering = true;
        Operator operator = new Operator(world);
        operator.applyPool(List.of(operator.createModel(MODEL, 30, 300).build()));
        world.time.advanceBy(SECOND);
        List<GatewayNode> gateways = new ArrayList<>(world.gateways);
        Collections.shuffle(gateways, world.random);
        world.network.changeBlock(gateways.get(0), gateways.get(1), 1);
        world.network.changeBlock(gateways.get(1), gateways.get(0), 1);
        world.time.advanceBy(3 * SECOND);
        for (int index = 0; index < 25; index++) {
            gateways.subList(0, 2).forEach(gateway -> gateway.requestToken(MODEL, _ -> {}));
            world.time.advanceBy(MILLISECOND);
        }
        for (int index = 0; index < 450; index++) {
            world.selectRandom(gateways).requestToken(MODEL, _ -> {});
            world.time.advanceBy(SECOND / 3);
        }
        return gateways.stream().anyMatch(gateway -> gateway.getQuotas().getAggregatedModelCount() > 0);
    }

    private static final class Run {
        private final World world;
        private final long intervalNanos;
        private final Set<GatewayNode> stalledGateways = new HashSet<>();
        private int refusedCount;

        Run(long seed, long intervalNanos) {
            world = new World(seed, PlantedBug.NONE, null);
            this.intervalNanos = intervalNanos;
        }

        /** One gateway uses 46 of 300 tokens and pauses; then each of the other two needs 20. */
        int countRefusals(int maxStallMillis) {
            world.startGateways(3, 300_000);
            Operator operator = new Operator(world);
            operator.applyPool(List.of(operator.createModel(MODEL, 3, 300).build()));
            world.time.advanceBy(SECOND + world.random.nextLong(100 * MILLISECOND));

            GatewayNode aggregator = world.gateways.getFirst();
            for (int index = 0; index < 46; index++) {
                if (world.drawChance(0.05)) {
                    stallGateway(world.selectRandom(world.gateways), maxStallMillis);
                }
                sendRequest(aggregator);
            }
            while (!stalledGateways.isEmpty()) {
                world.time.advanceBy(MILLISECOND);
            }
            world.time.advanceBy(world.random.nextLong(30 * MILLISECOND));
            assertThat(aggregator.getQuotas().getAggregatedModelCount()).isEqualTo(1);

            aggregator.setPaused(true);
            for (GatewayNode lender : world.gateways.subList(1, 3)) {
                for (int index = 0; index < 20; index++) {
                    sendRequest(lender);
                }
            }
            return refusedCount;
        }

        private void stallGateway(GatewayNode gateway, int maxStallMillis) {
            if (stalledGateways.add(gateway)) {
                gateway.setPaused(true);
                world.time.schedule(world.random.nextLong(maxStallMillis * MILLISECOND), () -> {
                    gateway.setPaused(false);
                    stalledGateways.remove(gateway);
                });
            }
        }

        private void sendRequest(GatewayNode gateway) {
            List<Boolean> decisions = new ArrayList<>();
            gateway.requestToken(MODEL, decisions::add);
            for (int millis = 0; decisions.isEmpty() && millis < 1000; millis++) {
                world.time.advanceBy(MILLISECOND);
            }
            refusedCount += decisions.getFirst() ? 0 : 1;
            world.time.advanceBy(intervalNanos);
        }
    }
}
