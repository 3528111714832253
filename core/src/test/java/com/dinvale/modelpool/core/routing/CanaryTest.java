package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.DIGEST;
import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.routing.VirtualPool.ModelProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CanaryTest {
    private static final String CANARY = "sha256:b";

    private final VirtualPool pool = new VirtualPool(2, true, 1);

    private void startModel(Priority priority, double canaryPercent) {
        pool.addModel("model", priority, 180);
        pool.changePolicy(policy -> policy.setModels(
                0,
                policy.getModels(0).toBuilder()
                        .addApproved(ApprovedArtifact.newBuilder().setDigest(CANARY))
                        .setCanaryDigest(CANARY)
                        .setCanaryPercent(canaryPercent)));
        pool.changePolicy(policy -> {
            RolloutRecord.Builder record = RolloutRecords.getRecord(policy.getModels(0)).toBuilder();
            record.getCanaryBuilder().setStage(VersionProgress.Stage.CANARY);
            return policy.setModels(0, policy.getModels(0).toBuilder().setRollout(record));
        });
        for (int index = 0; index < 20; index++) {
            pool.addWorker(2).addReplica("model", priority == Priority.CRITICAL ? 1 : 0, 0, () -> 30 * MILLISECOND);
        }
        pool.clock.advanceBy(MILLISECOND);
    }

    private ModelProcess addCanary(int slotCount, long serviceMillis) {
        return pool.addWorker(slotCount).addReplica("model", CANARY, 0, 0, () -> serviceMillis * MILLISECOND);
    }

    private static double getCanaryPercent(VirtualTraffic traffic, double fromSecond, double toSecond) {
        return traffic.selectRequests(fromSecond, toSecond)
                .mapToDouble(request -> request.digest.equals(CANARY) ? 100 : 0)
                .average()
                .orElseThrow();
    }

    private List<DigestOutcomes> listOutcomes(String digest) {
        return pool.gateways.stream()
                .flatMap(gateway -> gateway.reports.stream())
                .flatMap(report -> report.getModelsList().stream())
                .flatMap(demand -> demand.getDigestsList().stream())
                .filter(outcomes -> outcomes.getDigest().equals(digest))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"CRITICAL, 1, 30", "CRITICAL, 20, 30", "CRITICAL, 20, 90", "STANDARD, 20, 30", "BULK, 50, 30"})
    void canaryGetsItsPercentOnceItIsReady(Priority priority, double percent, long serviceMillis) {
        startModel(priority, percent);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 400, 1, 0, 1);
        pool.clock.advanceBy(SECOND);
        IntStream.range(0, 8).forEach(_ -> addCanary(2, serviceMillis));
        pool.clock.advanceBy(41 * SECOND);

        assertThat(traffic.getSuccessRatio(0, 41)).isEqualTo(1);
        assertThat(getCanaryPercent(traffic, 1, 41)).isBetween(0.8 * percent, 1.2 * percent);
    }

    @Test
    void shareThatTheCanaryCannotServeGoesToTheActiveDigest() {
        startModel(Priority.CRITICAL, 90);
        addCanary(1, 30);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 400, 1, 0, 1);
        pool.clock.advanceBy(6 * SECOND);

        assertThat(traffic.getLatencyMillis(1, 0, 5)).isLessThan(130);
        assertThat(getCanaryPercent(traffic, 0, 5)).isGreaterThan(5);
    }

    @Test
    void promotedCanaryGetsTrafficLikeAnyReplica() {
        startModel(Priority.STANDARD, 1);
        ModelProcess canary = addCanary(8, 30);
        pool.clock.advanceBy(MILLISECOND);
        pool.changePolicy(policy -> policy.setModels(
                0,
                policy.getModels(0).toBuilder()
                        .setActiveDigest(CANARY)
                        .clearRollout()
                        .clearCanaryDigest()
                        .clearCanaryPercent()));
        pool.workers.subList(0, 19).forEach(VirtualPool.Worker::kill);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 200, 1, 0, 1);
        pool.clock.advanceBy(3 * SECOND);

        assertThat(traffic.getSuccessRatio(0.1, 2.5)).isEqualTo(1);
        assertThat(canary.executionCount).isGreaterThan(traffic.requests.size() / 2);
    }

    @Test
    void outcomesAreReportedByDigestAndFailuresAreRetriedOnTheActiveOne() {
        startModel(Priority.STANDARD, 10);
        ModelProcess canary = addCanary(4, 60);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 200, 1, 0, 1);
        pool.clock.advanceBy(2 * SECOND);
        canary.status = Completed.Status.INVALID_INPUT;
        int acceptedCount = canary.executionCount;
        pool.clock.advanceBy(2 * SECOND);
        int rejectedCount = canary.executionCount - acceptedCount;
        canary.status = Completed.Status.MODEL_FAILED;
        pool.clock.advanceBy(2 * SECOND);
        traffic.rate = 0;
        pool.clock.advanceBy(SECOND);

        List<DigestOutcomes> outcomes = listOutcomes(CANARY);
        assertThat(traffic.requests.stream().filter(request -> request.digest.equals(CANARY)))
                .isNotEmpty()
                .hasSize(outcomes.stream()
                        .mapToInt(DigestOutcomes::getResultCount)
                        .sum());
        assertThat(traffic.getSuccessRatio(0, 6)).isEqualTo(1);
        assertThat(outcomes.stream()
                        .mapToInt(reported -> reported.getInvalidCount() - reported.getClientErrorCount())
                        .sum())
                .isPositive()
                .isEqualTo(rejectedCount);
        assertThat(outcomes).anyMatch(reported -> reported.getModelFailureCount() > 0);
        assertThat(outcomes.stream().flatMap(reported -> reported.getLatencyMicrosList().stream()))
                .isNotEmpty()
                .allMatch(micros -> micros >= 60_000);
        assertThat(listOutcomes(DIGEST))
                .allMatch(reported -> reported.getInvalidCount() + reported.getModelFailureCount() == 0);

        assertThat(pool.gateways
                        .getFirst()
                        .getSummary("model")
                        .statistics()
                        .getTotalsByDigest()
                        .get(CANARY)
                        .getInvalidCount())
                .isPositive();
    }

    @Test
    void onlyTheFirstRepetitionAfterACanarysFailureIsExemptFromTheRetryBudget() {
        startModel(Priority.CRITICAL, 100);
        List<ModelProcess> canaries =
                IntStream.range(0, 200).mapToObj(_ -> addCanary(1, 30)).toList();
        canaries.forEach(canary -> canary.status = Completed.Status.MODEL_FAILED);
        pool.clock.advanceBy(MILLISECOND);
        pool.workers.subList(0, 20).forEach(worker -> worker.setPaused(true));
        int requestCount = 20;
        IntStream.range(0, requestCount).forEach(_ -> pool.sendRequest(0, "model"));
        pool.clock.advanceBy(SECOND);

        // The initial balance, and its refill within the deadline.
        assertThat(pool.countAttempts("model", ModelStatistics.AttemptEvent.HEDGED))
                .isBetween(1L, THRESHOLDS.minRetryBurst() + requestCount / 2 + 2L);
        assertThat(pool.countAttempts("model", ModelStatistics.AttemptEvent.RETRIED))
                .isEqualTo(requestCount);
    }
}
