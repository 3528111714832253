package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.quota.QuotaManager;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.*;
import java.util.ArrayList;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partial loans under Poisson traffic: what a failed aggregator costs, and what slow or many gateways cost. */
class QuotaLoanTest {
    private static final String MODEL = "model-0";

    private final World world = new World(1, PlantedBug.NONE, null);
    private long offeredCount;
    private long refusedCount;

    private void startPool(int gatewayCount, long roundTripNanos, int modelCount, double rate) {
        world.startGateways(gatewayCount, roundTripNanos);
        Operator operator = new Operator(world);
        operator.applyPool(IntStream.range(0, modelCount)
                .mapToObj(index ->
                        operator.createModel("model-" + index, rate, rate / 4).build())
                .toList());
        world.time.advanceBy(2 * SECOND);
    }

    private void startTraffic(String model, double rate, Supplier<GatewayNode> gateways) {
        world.time.schedule((long) (world.random.nextExponential() / rate * SECOND), () -> {
            gateways.get().requestToken(model, granted -> {
                offeredCount++;
                refusedCount += granted ? 0 : 1;
            });
            startTraffic(model, rate, gateways);
        });
    }

    /** Returns the refused fraction of the requests that are decided in the next {@code seconds}. */
    private double measureRefusals(int seconds) {
        offeredCount = 0;
        refusedCount = 0;
        world.time.advanceBy(seconds * SECOND);
        assertThat(offeredCount).isPositive();
        return (double) refusedCount / offeredCount;
    }

    private GatewayNode findAggregator() {
        return world.gateways.stream()
                .filter(gateway -> gateway.getQuotas().getAggregatedModelCount() == 1)
                .findFirst()
                .orElseThrow();
    }

    private long sumOverGateways(ToLongFunction<QuotaManager> counter) {
        return world.gateways.stream()
                .map(GatewayNode::getQuotas)
                .mapToLong(counter)
                .sum();
    }

    private long countMessages() {
        return sumOverGateways(QuotaManager::getSentEntryCount);
    }

    @ParameterizedTest
    @CsvSource({"3, 200, true", "4, 200, false", "5, 200, true", "4, 1600, false", "40, 6000, true"})
    void failedAggregatorCostsTrafficFarBelowTheQuotaNothing(int gatewayCount, double rate, boolean killed) {
        startPool(gatewayCount, 300_000, 1, rate);
        GatewayNode busiest = world.gateways.getFirst();
        List<GatewayNode> others = world.gateways.subList(1, gatewayCount);
        startTraffic(MODEL, 1.1 * rate / gatewayCount, () -> busiest);
        others.forEach(gateway -> startTraffic(MODEL, 0.2 * rate / gatewayCount, () -> gateway));
        assertThat(measureRefusals(20)).isZero();
        assertThat(findAggregator()).isSameAs(busiest);

        if (killed) {
            busiest.killProcess();
        } else {
            busiest.setPaused(true);
        }
        assertThat(measureRefusals(8)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 3000, 100", "0, 5500, 1200", "0, 7000, 500", "2, 3000, 1200", "2, 7000, 100"})
    void failureSoonAfterARestartCostsTrafficFarBelowTheQuotaNothing(int killedIndex, int downMillis, int delayMillis) {
        startPool(3, 300_000, 20, 100);
        List<GatewayNode> serving = new ArrayList<>(world.gateways);
        IntStream.range(0, 20).forEach(index -> startTraffic("model-" + index, 20, () -> world.selectRandom(serving)));
        GatewayNode restarted = serving.removeLast();
        restarted.killProcess();
        world.time.advanceBy(downMillis * MILLISECOND);
        restarted.startProcess();
        world.time.advanceBy(300 * MILLISECOND);
        serving.add(restarted);
        world.time.advanceBy(delayMillis * MILLISECOND);

        serving.remove(killedIndex).killProcess();

        assertThat(measureRefusals(3)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 5000, 9000})
    void backlogOfAPausedGatewayDoesNotMakeTheOthersDependOnIt(int delayMillis) {
        startPool(3, 300_000, 1, 100);
        List<GatewayNode> serving = new ArrayList<>(world.gateways);
        startTraffic(MODEL, 20, () -> world.selectRandom(serving));
        GatewayNode paused = serving.removeFirst();
        paused.setPaused(true);
        world.time.advanceBy(3 * SECOND);
        paused.setPaused(false);
        // Reading the backlog from the sockets takes time.
        for (int index = 0; index < 60; index++) {
            world.time.advanceBy(3 * MILLISECOND);
            paused.requestToken(MODEL, _ -> {});
        }
        world.time.advanceBy(delayMillis * MILLISECOND);
        assertThat(sumOverGateways(QuotaManager::getAggregatedModelCount)).isZero();

        paused.killProcess();

        assertThat(measureRefusals(3)).isZero();
    }

    @Test
    void resumedGatewayAdmitsItsEarlierDemandBeyondItsShare() {
        startPool(4, 300_000, 1, 1000);
        GatewayNode busiest = world.gateways.getFirst();
        startTraffic(MODEL, 600, () -> busiest);
        world.time.advanceBy(5 * SECOND);
        busiest.setPaused(true);
        world.time.advanceBy(1500 * MILLISECOND);
        busiest.setPaused(false);
        world.time.advanceBy(300 * MILLISECOND);

        assertThat(measureRefusals(1)).isLessThan(0.05);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 40})
    void killedAggregatorCostsAnOverloadedModelLittleMoreThanItsShare(int gatewayCount) {
        startPool(gatewayCount, 300_000, 1, 6000);
        startTraffic(MODEL, 12_000, () -> world.selectRandom(world.gateways));
        world.time.advanceBy(5 * SECOND);
        findAggregator().killProcess();

        assertThat(measureRefusals(1)).isBetween(0.48, 0.52);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600, 750, 850, 900})
    void surgesFromASteadyRateFindAsManyTokensAsInOneCentralBucket(int steadyRate) {
        assertThat(measureExcessOfSurges(steadyRate)).isLessThan(steadyRate == 300 ? 0.2 : 0.1);
    }

    @Test
    @ExpectedFailure(journal = "distant-gateways-refuse-within-quota.md", message = "excess refusal points")
    void surgesFromALowRateAreAsAccurateAsTheOthers() {
        assertThat(measureExcessOfSurges(300)).as("excess refusal points").isLessThan(0.1);
    }

    private double measureExcessOfSurges(int steadyRate) {
        startPool(4, 300_000, 1, 1000);
        CentralBucket central = new CentralBucket(1000, 250);
        long centralRefusedCount = 0;
        while (world.getNanos() < 400 * SECOND) {
            offeredCount++;
            centralRefusedCount += central.takeToken(world.getNanos()) ? 0 : 1;
            GatewayNode gateway =
                    world.drawChance(0.83) ? world.gateways.getFirst() : world.selectRandom(world.gateways);
            gateway.requestToken(MODEL, granted -> refusedCount += granted ? 0 : 1);
            int rate = world.getNanos() / SECOND % 40 < 30 ? steadyRate : 1200;
            world.time.advanceBy((long) (world.random.nextExponential() / rate * SECOND));
        }

        return 100.0 * (refusedCount - centralRefusedCount) / offeredCount;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void competingAggregatorsMergeAfterAPartition(int isolatedIndex) {
        startPool(4, 300_000, 1, 2000);
        startTraffic(MODEL, 20_000, () -> world.selectRandom(world.gateways));
        GatewayNode isolated = world.gateways.get(isolatedIndex);
        world.gateways.forEach(peer -> world.network.changeBlock(isolated, peer, 1));
        world.time.advanceBy(300 * MILLISECOND);
        world.gateways.forEach(peer -> world.network.changeBlock(isolated, peer, -1));
        world.time.advanceBy(3 * SECOND);
        long waitedCount = sumOverGateways(QuotaManager::getWaitedRequestCount);

        measureRefusals(2);
        assertThat(sumOverGateways(QuotaManager::getAggregatedModelCount)).isEqualTo(1);
        assertThat(sumOverGateways(QuotaManager::getWaitedRequestCount) - waitedCount)
                .isLessThan(offeredCount / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 30, 100})
    void fortyGatewaysAdmitSixHundredModelsWithFewMessages(int roundTripMillis) {
        startPool(40, roundTripMillis * MILLISECOND, 600, 1600);
        for (int index = 0; index < 600; index++) {
            // The clients of every fourth model use one gateway.
            GatewayNode only = index % 4 == 3 ? world.selectRandom(world.gateways) : null;
            startTraffic(
                    "model-" + index,
                    1100 / Math.pow(index + 1, 0.9),
                    () -> only == null ? world.selectRandom(world.gateways) : only);
        }
        world.time.advanceBy(5 * SECOND);
        long messageCount = countMessages();

        double refusedFraction = measureRefusals(15);
        assertThat(refusedFraction).isLessThan(0.001);
        assertThat(countMessages() - messageCount).isLessThan(offeredCount / 4);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 0.1", "100, 0", "100, 0.1"})
    void fortyGatewaysAdmitTheWholeQuotaOfAnOverloadedModel(int roundTripMillis, double skew) {
        startPool(40, roundTripMillis * MILLISECOND, 1, 20_000);
        startTraffic(
                MODEL,
                22_000,
                () -> world.drawChance(skew) ? world.gateways.getFirst() : world.selectRandom(world.gateways));
        world.time.advanceBy(5 * SECOND);
        long messageCount = countMessages();

        measureRefusals(5);
        assertThat((offeredCount - refusedCount) / 5.0).isGreaterThan(0.99 * 20_000);
        assertThat((countMessages() - messageCount) / 5).isLessThan(2500);
    }
}
