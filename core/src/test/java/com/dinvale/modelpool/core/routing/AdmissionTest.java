package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.DIGEST;
import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    private final VirtualPool pool = new VirtualPool(4, true, 1);
    private final VirtualPool.Gateway gateway = pool.gateways.getFirst();

    private void addReplicas(int count, long serviceMillis) {
        for (int index = 0; index < count; index++) {
            pool.addWorker(2).addReplica("model", 0, 0, () -> serviceMillis * MILLISECOND);
        }
        pool.clock.advanceBy(MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"1, 64", "1, 1024", "20, 64"})
    void clientWithManyShortRequestsInFlightIsNotRefused(long serviceMillis, int inFlightCount) {
        pool.addModel("model", Priority.STANDARD, 10_000);
        pool.addWorker(4).addReplica("model", 0, 0, () -> serviceMillis * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        List<Request> pending = new ArrayList<>();

        for (int tick = 0; tick < 8000; tick++) {
            pending.removeIf(Request::hasResult);
            while (pending.size() < inFlightCount) {
                pending.add(pool.sendRequest(0, "model"));
            }
            pool.clock.advanceBy(MILLISECOND);
        }

        assertThat(pending).allMatch(request -> request.failure == null);
    }

    @Test
    void refusalsHaveDistinctReasonsAndExecuteNothing() {
        pool.addModel("model", Priority.STANDARD, 1000);
        pool.addModel("unloaded", Priority.CRITICAL, 180);
        addReplicas(1, 20);

        Request unknownModel = pool.sendRequest(0, "other");
        Request unknownVersion = pool.sendRequest(0, "model", "1.0.0", Long.MAX_VALUE);
        Request noReplica = pool.sendRequest(0, "unloaded");
        gateway.tokenAvailable = false;
        Request overQuota = pool.sendRequest(0, "model");
        gateway.leased = false;
        Request stale = pool.sendRequest(0, "model");
        gateway.router.startDrain();
        Request draining = pool.sendRequest(0, "model");

        List<Request> requests = List.of(unknownModel, unknownVersion, noReplica, overQuota, stale, draining);
        assertThat(requests)
                .extracting(Request::getStatus)
                .containsExactly(
                        "UNKNOWN_MODEL", "UNKNOWN_MODEL", "NO_CAPACITY", "QUOTA_EXCEEDED", "POLICY_STALE", "DRAINING");
        assertThat(requireNonNull(unknownVersion.failure).message()).contains("'model'", "'1.0.0'");
        assertThat(requireNonNull(overQuota.failure).message())
                .isEqualTo("QUOTA_EXCEEDED: model 'model' is over its quota of 100 requests/s");
        assertThat(overQuota.failure.fallback()).isEqualTo("manual-review");
        assertThat(overQuota.failure.retryAfterMillis()).isBetween(100, 200);
        pool.clock.advanceBy(2 * SECOND);
        assertThat(requests).allMatch(request -> request.replyCount == 1 && request.executionCount == 0);
    }

    @Test
    void impairedGatewaySendsCriticalRequestsToAnother() {
        pool.addModel("model", Priority.CRITICAL, 180);
        gateway.impaired = true;

        Request refused = pool.sendRequest(0, "model");
        addReplicas(1, 20);
        Request served = pool.sendRequest(0, "model");
        gateway.tokenAvailable = false;
        Request overQuota = pool.sendRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(List.of(refused, served, overQuota))
                .extracting(Request::getStatus)
                .containsExactly("POLICY_STALE", "OK", "POLICY_STALE");
        assertThat(requireNonNull(refused.failure).fallback()).isEqualTo("manual-review");
    }

    @Test
    void impairedGatewayKeepsTheReasonForOtherModelsAndSaysThatItIsDegraded() {
        pool.addModel("model", Priority.STANDARD, 1000);
        addReplicas(1, 20);
        gateway.tokenAvailable = false;
        Request before = pool.sendRequest(0, "model");
        gateway.impaired = true;
        Request refused = pool.sendRequest(0, "model");
        gateway.tokenAvailable = true;
        pool.workers.getFirst().setPaused(true);
        Request expired = pool.sendRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(List.of(before, refused, expired))
                .extracting(request -> request.getStatus() + " "
                        + requireNonNull(request.failure).degraded())
                .containsExactly("QUOTA_EXCEEDED false", "QUOTA_EXCEEDED true", "DEADLINE true");
    }

    @Test
    void versionIsADigestInEitherLetterCase() {
        pool.addModel("model", Priority.STANDARD, 1000);
        addReplicas(1, 20);

        Request request = pool.sendRequest(0, "model", DIGEST.toUpperCase(Locale.ROOT), Long.MAX_VALUE);
        pool.clock.advanceBy(SECOND);

        assertThat(request.digest).isEqualTo(DIGEST);
    }

    @Test
    void labelNamesAVersionAndAnInactiveOneIsNoDemand() {
        pool.addModel("model", Priority.STANDARD, 1000);
        pool.changeModel(
                "model",
                model -> model.addApproved(ApprovedArtifact.newBuilder().setDigest("sha256:old"))
                        .putVersionLabels("1", "sha256:old")
                        .putVersionLabels("2", DIGEST));
        addReplicas(1, 20);

        Request inactive = pool.sendRequest(0, "model", "1", Long.MAX_VALUE);
        Request active = pool.sendRequest(0, "model", "2", Long.MAX_VALUE);
        pool.clock.advanceBy(SECOND);

        assertThat(active.digest).isEqualTo(DIGEST);
        assertThat(inactive.failure.message()).contains("a retry will not help");
        List<ModelDemand> demands = gateway.reports.stream()
                .flatMap(report -> report.getModelsList().stream())
                .toList();
        assertThat(demands.stream().mapToInt(ModelDemand::getOfferedCount).sum())
                .isEqualTo(1);
        assertThat(demands).allMatch(demand -> demand.getCapacityRefusalCount() == 0);
    }

    @Test
    void refusalNamesATimeoutThatNoRequestCouldMeet() {
        pool.addModel("model", Priority.STANDARD, 1000);
        addReplicas(1, 20);
        pool.sendRequest(0, "model", "", Long.MAX_VALUE);
        pool.clock.advanceBy(SECOND);

        List<Request> requests = IntStream.range(0, 20)
                .mapToObj(_ -> pool.sendRequest(0, "model", "", 30_000))
                .toList();
        pool.clock.advanceBy(SECOND);

        assertThat(requests)
                .allSatisfy(request -> assertThat(request.failure.message()).contains("timeout is 30 microseconds"));
    }

    @Test
    void requestWaitsForALoadThatFitsItsDeadlineAndIsReportedAtOnce() {
        pool.addModel("model", Priority.STANDARD, 6000);
        pool.clock.advanceBy(10 * MILLISECOND);

        Request waiting = pool.sendRequest(0, "model");
        Request urgent = pool.sendRequest(0, "model", "", 100 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);

        assertThat(urgent.getStatus()).isEqualTo("MODEL_LOADING");
        assertThat(gateway.reports.getFirst().getModelsList())
                .containsExactly(ModelDemand.newBuilder()
                        .setModel("model")
                        .setWaitingCount(1)
                        .setUnserved(true)
                        .build());
        pool.clock.advanceBy(50 * MILLISECOND);
        ModelDemand demand = gateway.reports.get(1).getModels(0);
        assertThat(List.of(demand.getOfferedCount(), demand.getWaitingCount(), demand.getLoadingRefusalCount()))
                .containsExactly(2, 1, 1);
        pool.clock.advanceBy(2 * SECOND);
        assertThat(gateway.reports.getLast().getModels(0).getWaitingCount()).isEqualTo(1);
        addReplicas(1, 20);
        pool.clock.advanceBy(SECOND);
        assertThat(waiting.getStatus()).isEqualTo("OK");
    }

    @Test
    void requestWhoseLoadNeverStartsEndsInAFallback() {
        pool.addModel("model", Priority.STANDARD, 6000);

        Request request = pool.sendRequest(0, "model");
        pool.clock.advanceBy(6 * SECOND);

        assertThat(request.getStatus()).isEqualTo("DEADLINE");
        assertThat(request.releaseCount).isEqualTo(1);
        assertThat(pool.sendRequest(0, "model").getStatus()).isEqualTo("MODEL_LOADING");
    }

    @Test
    void burstThatFitsTheDeadlineIsAdmittedInFull() {
        pool.addModel("model", Priority.STANDARD, 1000);
        addReplicas(2, 20);

        List<Request> burst = IntStream.range(0, 100)
                .mapToObj(index -> pool.sendRequest(0, "model"))
                .toList();
        pool.clock.advanceBy(SECOND);

        assertThat(burst).allMatch(Request::hasResult);
    }

    @Test
    void surgeIsNotAdmittedForLoadsThatTakeLongerThanTheDeadline() {
        pool.addModel("model", Priority.BULK, 1500);
        addReplicas(4, 100);
        IntStream.range(0, 100).forEach(index -> pool.addWorker(2).startLoad("model"));

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 1000, 1, 0);
        pool.clock.advanceBy(4 * SECOND);

        assertThat(traffic.getGoodput(1, 3)).isGreaterThan(0.97 * 80);
        assertThat(traffic.selectRequests(0, 2)
                        .filter(request -> request.getStatus().equals("DEADLINE")))
                .as("fallbacks among about 2,000 requests")
                .hasSizeLessThan(20);
    }

    @ParameterizedTest
    @EnumSource(Load.class)
    void sustainedOverloadFillsTheSlotsAndKeepsNoStandingQueue(Load load) {
        pool.addModel("model", Priority.BULK, 2000);
        addReplicas(load.replicaCount, 100);
        double capacity = load.replicaCount * 20;

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", load.factor * capacity, 1, 0, 0, 0, 1, 2, 3);
        pool.clock.advanceBy(14 * SECOND);

        assertThat(traffic.getGoodput(1, 11)).isGreaterThan(0.97 * capacity);
        assertThat(traffic.selectRequests(5, 11))
                .allMatch(request -> request.hasResult()
                        || (request.getStatus().equals("NO_CAPACITY")
                                && request.latencyNanos == 0
                                && request.executionCount == 0));
        assertThat(traffic.selectRequests(5, 11)
                        .filter(Request::hasResult)
                        .mapToLong(request -> request.latencyNanos)
                        .average()
                        .orElseThrow())
                .isLessThan((double) load.maxMeanLatencyMillis * MILLISECOND);

        traffic.rate = 0.7 * capacity;
        pool.clock.advanceBy(8 * SECOND);
        assertThat(traffic.getSuccessRatio(16, 20)).isEqualTo(1);
    }

    enum Load {
        SLIGHT(100, 1.05, 300),
        HEAVY(100, 3, 300),
        FEW_REPLICAS(4, 8, 500);

        final int replicaCount;
        final double factor;
        final long maxMeanLatencyMillis;

        Load(int replicaCount, double factor, long maxMeanLatencyMillis) {
            this.replicaCount = replicaCount;
            this.factor = factor;
            this.maxMeanLatencyMillis = maxMeanLatencyMillis;
        }
    }

    @Test
    void hedgeThatWaitsForASecondWorkerBlocksNoOtherRequest() {
        pool.addModel("model", Priority.STANDARD, 4000);
        long[] serviceNanos = {10 * MILLISECOND};
        VirtualPool.ModelProcess process = pool.addWorker(2).addReplica("model", 0, 0, () -> serviceNanos[0]);
        pool.clock.advanceBy(MILLISECOND);
        serviceNanos[0] = 3900 * MILLISECOND;
        Request slow = pool.sendRequest(0, "model");
        pool.clock.advanceBy(MILLISECOND);
        process.setPaused(true);
        pool.clock.advanceBy(600 * MILLISECOND);
        process.setPaused(false);
        serviceNanos[0] = 10 * MILLISECOND;

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 20, 1, 0);
        pool.clock.advanceBy(5 * SECOND);

        assertThat(pool.countAttempts("model", ModelStatistics.AttemptEvent.HEDGED))
                .isEqualTo(1);
        assertThat(slow.getStatus()).isEqualTo("OK");
        assertThat(traffic.getSuccessRatio(0, 4)).isEqualTo(1);
    }

    @Test
    void serviceTimeInflatedByAStallRecoversWithTheNextMeasurement() {
        pool.addModel("model", Priority.STANDARD, 180);
        long[] serviceNanos = {30 * MILLISECOND};
        pool.addWorker(128).addReplica("model", 0, 0, () -> serviceNanos[0]);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 500, 1, 0);
        pool.clock.advanceBy(2 * SECOND);
        serviceNanos[0] = 800 * MILLISECOND;
        pool.clock.advanceBy(SECOND / 2);
        serviceNanos[0] = 30 * MILLISECOND;

        pool.clock.advanceBy(8 * SECOND);

        assertThat(traffic.getSuccessRatio(6, 9)).isEqualTo(1);
    }

    @Test
    void serviceTimeAboveTheDeadlineIsMeasuredAgain() {
        pool.addModel("model", Priority.STANDARD, 100);
        long[] serviceNanos = {500 * MILLISECOND};
        pool.addWorker(2).addReplica("model", 0, 0, () -> serviceNanos[0]);
        pool.clock.advanceBy(MILLISECOND);
        serviceNanos[0] = 10 * MILLISECOND;

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 20, 1, 0);
        pool.clock.advanceBy(5 * SECOND);

        assertThat(traffic.getSuccessRatio(2, 4)).isEqualTo(1);
    }

    @Test
    void requestThatPreemptionWouldMakeLateIsRefused() {
        pool.addModel("model", Priority.BULK, 1000);
        pool.addModel("other", Priority.STANDARD, 1000);
        VirtualPool.Worker worker = pool.addWorker(1);
        worker.addReplica("model", 0, 0, () -> 100 * MILLISECOND);
        worker.addReplica("other", 0, 0, () -> 7 * MILLISECOND);
        pool.clock.scheduleRepeating(10 * MILLISECOND, () -> pool.sendRequest(1, "other"));
        pool.clock.advanceBy(10 * MILLISECOND);
        Request measured = pool.sendRequest(0, "model");
        pool.clock.advanceBy(SECOND / 2);

        assertThat(measured.trace.serviceNanos()).isEqualTo(100 * MILLISECOND);
        assertThat(measured.trace.queueNanos()).isGreaterThan(200 * MILLISECOND);
        assertThat(pool.sendRequest(0, "model", "", 200 * MILLISECOND).getStatus())
                .isEqualTo("NO_CAPACITY");
    }

    @ParameterizedTest
    @CsvSource({"NO_CAPACITY, 25, MODEL_LOADING", "NO_CAPACITY, 500, DEADLINE", "LOADS_FAIL, 25, MODEL_FAILED"})
    void requestStopsWaitingWhenTheLeaderCannotLoadItsModel(BlockedModel.Cause cause, long delayMillis, String status) {
        pool.addModel("model", Priority.STANDARD, 6000);
        Request waiting = pool.sendRequest(0, "model");
        pool.clock.advanceBy(delayMillis * MILLISECOND);
        gateway.router.applyBlockedModels(BlockedModels.newBuilder()
                .addModels(BlockedModel.newBuilder().setModel("model").setCause(cause))
                .build());

        assertThat(waiting.getStatus()).isEqualTo(status);
        assertThat(pool.sendRequest(0, "model").getStatus()).isEqualTo("MODEL_LOADING");
        pool.clock.advanceBy(3 * SECOND);
        assertThat(pool.sendRequest(0, "model").getStatus()).isEqualTo("NONE");
    }

    @Test
    void modelThatFillsTheGatewayDoesNotShutOutTheOthers() {
        pool.addModel("model", Priority.BULK, 60_000);
        pool.addModel("other", Priority.STANDARD, 60_000);
        gateway.payloadBytes = 1 << 20;
        List<Request> flood = IntStream.range(0, 400)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();

        assertThat(flood)
                .filteredOn(request -> request.getStatus().equals("NONE"))
                .hasSize(257);
        assertThat(pool.sendRequest(0, "other").getStatus()).isEqualTo("NONE");
    }

    /** The backlog of a cold start takes longer to drain than an overload takes to count as sustained. */
    @Test
    void popularModelLosesNoRequestWhileItsReplicasLoad() {
        pool.addModel("model", Priority.STANDARD, 6000);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 600, 1, 0, 1, 2, 3);
        List<VirtualPool.Worker> workers =
                IntStream.range(0, 10).mapToObj(_ -> pool.addWorker(2)).toList();
        for (int index = 0; index < workers.size(); index++) {
            VirtualPool.Worker worker = workers.get(index);
            long startNanos = index == 0 ? 0 : SECOND / 2;
            pool.clock.schedule(startNanos, () -> worker.startLoad("model"));
            pool.clock.schedule(startNanos + 2 * SECOND, () -> {
                worker.table.clearReplicas();
                worker.addReplica("model", 0, 0, () -> 20 * MILLISECOND);
            });
        }
        pool.clock.advanceBy(14 * SECOND);

        assertThat(traffic.getSuccessRatio(0, 9)).isEqualTo(1);
    }

    @Test
    void fewReplicasNearTheirCapacityRefuseNothing() {
        pool.addModel("model", Priority.STANDARD, 1000);
        addReplicas(2, 20);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 190, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(61 * SECOND);

        assertThat(traffic.getSuccessRatio(0, 60)).isGreaterThan(0.9999);
    }

    @Test
    void requestsThatCanNoLongerFinishAreNotStarted() {
        pool.addModel("model", Priority.BULK, 2000);
        addReplicas(8, 200);
        List<Request> burst = IntStream.range(0, 100)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        pool.clock.advanceBy(50 * MILLISECOND);
        pool.workers.subList(0, 6).forEach(VirtualPool.Worker::kill);
        pool.clock.advanceBy(3 * SECOND);

        assertThat(burst.stream()
                        .filter(request -> !request.hasResult() && request.lastStartNanos > SECOND)
                        .count())
                .isZero();
    }

    @Test
    void modelThatHasNeverLoadedIsExpectedToLoadAsFastAsTheOthers() {
        pool.addModel("model", Priority.STANDARD, 1000);
        pool.addModel("unloaded", Priority.STANDARD, 1500);
        assertThat(pool.sendRequest(0, "unloaded").getStatus()).isEqualTo("NONE");

        // This replica reports a load of 2 s.
        addReplicas(1, 20);
        assertThat(pool.sendRequest(0, "unloaded").getStatus()).isEqualTo("MODEL_LOADING");
    }

    @Test
    void slowLoadOfALargeModelDoesNotRefuseAModelThatHasNeverLoaded() {
        pool.addModel("model", Priority.STANDARD, 1000);
        pool.addModel("unloaded", Priority.STANDARD, 6000);
        VirtualPool.Worker worker = pool.addWorker(1);
        worker.table.addReplicas(ReplicaStatus.newBuilder()
                .setModel("model")
                .setDigest(DIGEST)
                .setState(ReplicaState.READY)
                .setLoadNanos(20 * SECOND));
        worker.publishTable();
        pool.clock.advanceBy(MILLISECOND);

        assertThat(pool.sendRequest(0, "unloaded").getStatus()).isEqualTo("NONE");
    }

    @Test
    void shortTimeoutsAreAdmittedSoonAfterAStallHasInflatedTheServiceTime() {
        pool.addModel("model", Priority.STANDARD, 2000);
        long[] serviceNanos = {500 * MILLISECOND};
        pool.addWorker(64).addReplica("model", 0, 0, () -> serviceNanos[0]);
        pool.clock.advanceBy(MILLISECOND);
        IntStream.range(0, 64).forEach(_ -> pool.sendRequest(0, "model"));
        pool.clock.advanceBy(MILLISECOND);
        serviceNanos[0] = 10 * MILLISECOND;
        pool.clock.advanceBy(2 * SECOND);

        List<Request> requests = new ArrayList<>();
        for (int count = 0; count < 10; count++) {
            requests.add(pool.sendRequest(0, "model", "", 100 * MILLISECOND));
            pool.clock.advanceBy(100 * MILLISECOND);
        }
        assertThat(requests).allMatch(Request::hasResult);
    }

    /** The requests that are running at 2 s report a service time that includes a stall of 2 s. */
    private VirtualTraffic sendTrafficThroughStall() {
        pool.addModel("model", Priority.CRITICAL, 180);
        VirtualPool.Worker worker = pool.addWorker(128);
        worker.addReplica("model", 128, 0, () -> 30 * MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 3000, 1, 0);
        pool.clock.advanceBy(2 * SECOND);
        worker.links.getFirst().reportedStallNanos = 2 * SECOND;
        traffic.rate = 0;
        pool.clock.advanceBy(31 * MILLISECOND);
        worker.links.getFirst().reportedStallNanos = 0;
        VirtualTraffic resumed = new VirtualTraffic(pool, "model", 3000, 1, 0);
        pool.clock.advanceBy(3 * SECOND);
        return resumed;
    }

    @Test
    void serviceTimeThatAStallRaisedAboveTheDeadlineIsMeasuredAgainAtOnce() {
        assertThat(sendTrafficThroughStall().getSuccessRatio(2.1, 4)).isEqualTo(1);
    }

    @Test
    void stallCausesNoRefusalAfterItHasEnded() {
        assertThat(sendTrafficThroughStall().getSuccessRatio(2, 2.1))
                .as("success during the measurement")
                .isEqualTo(1);
    }

    @Test
    void burstsNearTheCapacityWaitWhileTheirDeadlineHasCapacity() {
        pool.addModel("model", Priority.STANDARD, 6000);
        addReplicas(2, 20);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 180, 10, 0, 1, 2, 3);
        pool.clock.advanceBy(126 * SECOND);

        assertThat(traffic.getSuccessRatio(0, 120)).as("success of bursts").isGreaterThan(0.999);
    }

    private long countFallbacksOfColdSurge() {
        pool.addModel("model", Priority.BULK, 1500);
        addReplicas(4, 100);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 1000, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(4 * SECOND);
        return traffic.selectRequests(0, 2)
                .filter(request -> request.getStatus().equals("DEADLINE"))
                .count();
    }

    @Test
    void burstThatPrecedesItsFirstResultIsAdmittedInFull() {
        pool.addModel("model", Priority.STANDARD, 10_000);
        addReplicas(4, 500);
        List<Request> burst = new ArrayList<>();
        while (burst.size() < 80) {
            burst.add(pool.sendRequest(0, "model"));
            pool.clock.advanceBy(5 * MILLISECOND);
        }
        pool.clock.advanceBy(10 * SECOND);

        assertThat(burst).allMatch(Request::hasResult);
    }

    @Test
    @ExpectedFailure(journal = "cold-surge-admitted-late.md", message = "fallbacks of the surge")
    void coldSurgeAtSeveralGatewaysIsRefusedInsteadOfTimingOut() {
        assertThat(countFallbacksOfColdSurge()).as("fallbacks of the surge").isLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7})
    void stallCausesNoRefusalOfAModelThatNeedsMostOfItsDeadline(long seed) {
        VirtualPool stalledPool = new VirtualPool(4, true, seed);
        stalledPool.addModel("model", Priority.CRITICAL, 180);
        VirtualPool.Worker worker = stalledPool.addWorker(128);
        worker.addReplica("model", 128, 0, () -> 120 * MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(stalledPool, "model", 600, 1, 0);
        stalledPool.clock.advanceBy(2 * SECOND);
        worker.links.getFirst().reportedStallNanos = 2 * SECOND;
        stalledPool.clock.advanceBy(120 * MILLISECOND);
        worker.links.getFirst().reportedStallNanos = 0;
        stalledPool.clock.advanceBy(3 * SECOND);

        assertThat(traffic.getSuccessRatio(2, 4)).isEqualTo(1);
    }

    /** Sends 50 requests/s with a timeout of 200 ms for 10 s, while another caller always has one of 1 s running. */
    private List<Request> sendShortTimeoutsBesideLongRequests(long serviceMillis) {
        startLongRequests();
        return sendShortTimeouts(500, serviceMillis);
    }

    private void startLongRequests() {
        pool.addModel("model", Priority.STANDARD, 5000);
        addReplicas(4, 1000);
        pool.clock.scheduleRepeating(900 * MILLISECOND, () -> pool.sendRequest(0, "model"));
        pool.clock.advanceBy(40 * SECOND);
    }

    private List<Request> sendShortTimeouts(int requestCount, long serviceMillis) {
        List<Request> requests = new ArrayList<>();
        while (requests.size() < requestCount) {
            requests.add(pool.sendRequest(0, "model", "", 200 * MILLISECOND));
            requests.getLast().serviceNanos = serviceMillis * MILLISECOND;
            pool.clock.advanceBy(20 * MILLISECOND);
        }
        pool.clock.advanceBy(SECOND);
        return requests;
    }

    @Test
    void shortRequestsAreAdmittedAlthoughTheMeanExceedsTheirTimeout() {
        assertThat(sendShortTimeoutsBesideLongRequests(1).subList(50, 500)).allMatch(Request::hasResult);
    }

    @Test
    @ExpectedFailure(journal = "long-requests-refuse-short-ones.md", message = "refusals in the first second")
    void shortRequestsAreAdmittedInTheirFirstSecond() {
        assertThat(sendShortTimeoutsBesideLongRequests(1).subList(0, 50))
                .extracting(Request::getStatus)
                .as("refusals in the first second")
                .doesNotContain("NO_CAPACITY");
    }

    @Test
    @ExpectedFailure(journal = "long-requests-refuse-short-ones.md", message = "refusals after a probe's timeout")
    void shortRequestsAreAdmittedAfterAProbeHasTimedOut() {
        startLongRequests();
        assertThat(sendShortTimeouts(60, 1000)).extracting(Request::getStatus).containsOnlyOnce("DEADLINE");
        assertThat(sendShortTimeouts(250, 1).subList(60, 250))
                .extracting(Request::getStatus)
                .as("refusals after a probe's timeout")
                .doesNotContain("NO_CAPACITY");
    }

    @Test
    void requestsThatExceedTheirTimeoutAreTriedOnceInTenExecutionsAndCountAgainstNoVersion() {
        assertThat(sendShortTimeoutsBesideLongRequests(1000))
                .filteredOn(request -> !request.getStatus().equals("NO_CAPACITY"))
                .hasSize(1);
        assertThat(gateway.reports.stream()
                        .flatMap(report -> report.getModelsList().stream())
                        .flatMap(demand -> demand.getDigestsList().stream()))
                .isNotEmpty()
                .allMatch(outcomes -> outcomes.getTimeoutCount() == 0);
    }

    @Test
    void probeThatTimesOutEndsTheProbesThatResultsHaveAllowed() {
        pool.addModel("model", Priority.STANDARD, 10_000);
        addReplicas(4, 4000);
        pool.clock.scheduleRepeating(3 * SECOND, () -> pool.sendRequest(0, "model"));
        pool.clock.advanceBy(100 * SECOND);
        List<Request> requests = new ArrayList<>();
        while (requests.size() < 100) {
            requests.add(pool.sendRequest(0, "model", "", 200 * MILLISECOND));
            requests.getLast().serviceNanos = requests.size() < 20 ? MILLISECOND : 4 * SECOND;
            pool.clock.advanceBy(250 * MILLISECOND);
        }

        assertThat(requests).extracting(Request::getStatus).contains("OK").containsOnlyOnce("DEADLINE");
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "60, 15", "28, 28"})
    void burstsAtSeveralGatewaysThatFitTheDeadlineAreAdmittedInFull(int firstGatewayCount, int otherGatewayCount) {
        pool.addModel("model", Priority.BULK, 2000);
        addReplicas(4, 100);
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < firstGatewayCount; index++) {
            IntStream.range(0, index < otherGatewayCount ? 4 : 1)
                    .forEach(gatewayIndex -> requests.add(pool.sendRequest(gatewayIndex, "model")));
            pool.clock.advanceBy(2 * MILLISECOND);
        }
        pool.clock.advanceBy(2 * SECOND);

        assertThat(requests.stream().filter(request -> !request.hasResult()).count())
                .isZero();
    }

    @Test
    void gatewaysCountEachOthersWaitingRequestsInAColdSurge() {
        assertThat(countFallbacksOfColdSurge()).isLessThan(70);
    }
}
