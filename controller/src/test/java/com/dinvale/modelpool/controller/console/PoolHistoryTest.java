package com.dinvale.modelpool.controller.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.LatencyHistogram;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PoolHistoryTest {
    private final PoolHistory history = new PoolHistory(1_000_000);

    private static ModelDemand.Builder createResults(String model, int resultCount, long latencyMillis) {
        LatencyHistogram latencies = new LatencyHistogram();
        IntStream.range(0, resultCount).forEach(_ -> latencies.addLatency(latencyMillis * 1_000_000));
        ModelDemand.Builder demand = ModelDemand.newBuilder()
                .setModel(model)
                .setOfferedCount(resultCount)
                .setServiceNanos(5_000_000);
        latencies.forEachEntry(demand::addLatencyCounts);
        return demand;
    }

    private void addDemand(ModelDemand.Builder demand) {
        history.addReport(DemandReport.newBuilder().addModels(demand).build());
    }

    private static WorkerUtilization createWorker(String zone, String state, float busySlots) {
        return new WorkerUtilization("worker", zone, state, 4, busySlots, 1, 0, 0, 0);
    }

    @Test
    void quantilesAndFailuresCoverAllGateways() {
        addDemand(createResults("a", 980, 10));
        addDemand(createResults("a", 20, 170)
                .setOfferedCount(70)
                .setQuotaRefusalCount(40)
                .putFailureCounts("DEADLINE", 10)
                .putFailureCounts("REASON_OF_A_LATER_RELEASE", 1));
        addDemand(createResults("b", 50, 1));
        history.endSteps(1, List.of());

        TrafficPoint point =
                history.listModelPoints("a", Resolution.FIVE_MINUTES).getFirst();
        assertThat(point.offeredRate()).isEqualTo(210);
        assertThat(point.resultRate()).isEqualTo(200);
        assertThat(point.p50Millis()).isCloseTo(10, withinPercentage(6.25));
        assertThat(point.p99Millis()).isCloseTo(170, withinPercentage(6.25));
        assertThat(point.serviceMillis()).isEqualTo(5);
        assertThat(point.failureRates()).isEqualTo(Map.of("QUOTA_EXCEEDED", 8.0, "DEADLINE", 2.0));
        assertThat(history.createRecentPoolPoint().offeredRate()).isEqualTo(220);
        assertThat(history.streamFailingModels()).containsExactly("a");

        history.endSteps(2, List.of());
        assertThat(history.listModelPoints("a", Resolution.FIVE_MINUTES))
                .containsExactly(point, new TrafficPoint(0, 0, null, null, null, Map.of()));
        assertThat(history.streamFailingModels()).isEmpty();
    }

    @Test
    void rangesEndAtTheLastCompleteStep() {
        assertThat(history.listPoolPoints(Resolution.HOUR)).isEmpty();
        int stepCount = 2 * 720 + 3;
        for (int step = 0; step < stepCount; step++) {
            addDemand(createResults("a", 5 * (step / 12), 10));
            history.endSteps(step + 1, List.of());
        }
        assertThat(history.listModelPoints("a", Resolution.HOUR))
                .map(point -> (int) point.offeredRate())
                .isEqualTo(IntStream.rangeClosed(61, 120).boxed().toList());
        assertThat(history.listPoolPoints(Resolution.FIVE_MINUTES))
                .map(point -> (int) point.offeredRate())
                .isEqualTo(IntStream.range(stepCount - 60, stepCount)
                        .mapToObj(step -> step / 12)
                        .toList());
        assertThat(history.createTimeAxis(Resolution.HOUR))
                .isEqualTo(new PoolHistory.TimeAxis(1_000_000 + 61 * 60_000, 60, 1_000_000 + stepCount * 5000L));
    }

    @Test
    void idleModelIsDroppedOnceNoRangeShowsIt() {
        addDemand(createResults("a", 60, 10));
        history.endSteps(720, List.of());
        assertThat(history.listModelPoints("a", Resolution.HOUR).getFirst().offeredRate())
                .isEqualTo(1);
        history.endSteps(721, List.of());
        assertThat(history.countTrackedModels()).isZero();
    }

    @Test
    void seriesStopsGrowing() {
        SampleSeries series = new SampleSeries();
        for (int index = 0; index < 100_000; index++) {
            series.addRow(index, new long[] {3, 3, 30_000, 40_000, 20_000, 0, 0, 0});
        }
        assertThat(series.getCapacityBytes()).isLessThan(1500);
        assertThat(List.of(series.readRows(99_940, 100_000, 8)))
                .allSatisfy(row -> assertThat(row).containsExactly(3, 3, 30_000, 40_000, 20_000, 0, 0, 0));
    }

    @Test
    void rankingPutsCriticalThenFailingThenBusyModelsFirst() {
        List<String> names = List.of("busy", "critical", "failing", "idle-a", "idle-b");
        Policy.Builder policy = Policy.newBuilder();
        names.forEach(name -> policy.addModels(ModelPolicy.newBuilder().setName(name)));
        addDemand(createResults("busy", 100, 1));
        addDemand(createResults("failing", 1, 1).setCapacityRefusalCount(1));
        history.endSteps(1, List.of());
        PoolHistory.Ranking ranking = history.rankModels(
                names.reversed().stream(), 4, new PolicySnapshot(policy.build()), Set.of("critical"));
        assertThat(ranking.modelCount()).isEqualTo(5);
        assertThat(ranking.models())
                .map(PoolHistory.ModelTraffic::name)
                .containsExactly("critical", "failing", "busy", "idle-a");
    }

    @Test
    void capacityIsAveragedByZone() {
        history.endSteps(2, List.of(createWorker("east", "live", 3), createWorker("west", "live", 1)));
        history.endSteps(4, List.of(createWorker("east", "live", 1), createWorker("west", "lost", 0)));
        assertThat(history.listCapacityByZone(Resolution.FIVE_MINUTES).get("west"))
                .map(CapacitySeries.Point::liveSlots)
                .containsExactly(4.0, 4.0, 0.0, 0.0);
        assertThat(history.sumRecentCapacity()).isEqualTo(new CapacitySeries.Point(4, 1, 2));
        assertThat(history.listCapacityByZone(Resolution.HOUR).get("east"))
                .singleElement()
                .satisfies(point -> assertThat(point.busySlots()).isCloseTo(2, within(1e-9)));
    }

    @Test
    void manyZonesCountAsOne() {
        history.endSteps(
                1,
                IntStream.range(0, 100)
                        .mapToObj(index -> createWorker("machine-" + index, "live", 2))
                        .toList());
        assertThat(history.listCapacityByZone(Resolution.HOUR))
                .isEqualTo(Map.of("", List.of(new CapacitySeries.Point(400, 200, 100))));
    }

    @Test
    void otherRangeIsRefused() {
        assertThatThrownBy(() -> Resolution.parseRange(60))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("expected 300 or 3600");
    }
}
