package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.DIGEST;
import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.routing.VirtualPool.ModelProcess;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.core.routing.VirtualPool.Worker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TerminalReplyTest {
    private static final String NEW_DIGEST = "sha256:b";

    private final VirtualPool pool = new VirtualPool(1, true, 1);

    private ModelProcess startModel(long serviceMillis) {
        pool.addModel("model", Priority.STANDARD, 1000);
        ModelProcess process = pool.addWorker(1).addReplica("model", 0, 0, () -> serviceMillis * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        return process;
    }

    private void approveNewDigest() {
        pool.changePolicy(policy -> policy.setModels(
                0,
                policy.getModels(0).toBuilder()
                        .addApproved(ApprovedArtifact.newBuilder().setDigest(NEW_DIGEST))
                        .setActiveDigest(NEW_DIGEST)
                        .setRollout(RolloutRecord.newBuilder()
                                .setStable(ReplicaVersion.newBuilder().setDigest(VirtualPool.DIGEST))
                                .setActive(RolloutRecords.createProgress(
                                        ReplicaVersion.newBuilder()
                                                .setDigest(NEW_DIGEST)
                                                .build(),
                                        VersionProgress.Stage.ROLLING)))));
    }

    private void revokeOldDigest() {
        pool.changePolicy(
                policy -> policy.setModels(0, policy.getModels(0).toBuilder().removeApproved(0)));
    }

    @Test
    void deadlineFiresWhileTheSlotsStayBlocked() {
        ModelProcess process = startModel(20);
        process.setPaused(true);

        List<Request> requests = IntStream.range(0, 3)
                .mapToObj(index -> pool.sendRequest(0, "model", "", 100 * MILLISECOND))
                .toList();
        pool.clock.advanceBy(100 * MILLISECOND);

        assertThat(requests).extracting(Request::getStatus).containsOnly("DEADLINE");
        process.setPaused(false);
        pool.clock.advanceBy(SECOND);
        assertThat(process.executionCount).isEqualTo(1);
        assertThat(requests).allMatch(request -> request.replyCount == 1);
    }

    @Test
    void attemptThatExpiresInASocketBufferNeverStarts() {
        ModelProcess process = startModel(20);
        pool.workers.getFirst().setPaused(true);

        Request request = pool.sendRequest(0, "model");
        pool.clock.advanceBy(1100 * MILLISECOND);
        pool.workers.getFirst().setPaused(false);
        pool.clock.advanceBy(SECOND);

        assertThat(request.getStatus()).isEqualTo("DEADLINE");
        assertThat(process.executionCount).isZero();
    }

    @Test
    void attemptThatReachesItsWorkerTooLateToFinishNeverStarts() {
        ModelProcess process = startModel(200);
        pool.sendRequest(0, "model");
        pool.clock.advanceBy(210 * MILLISECOND);
        pool.workers.getFirst().setPaused(true);
        pool.sendRequest(0, "model");
        pool.clock.advanceBy(900 * MILLISECOND);
        pool.workers.getFirst().setPaused(false);
        pool.clock.advanceBy(SECOND);

        assertThat(process.executionCount).isEqualTo(1);
    }

    @Test
    void cancellationReachesTheWorkerQueue() {
        startModel(20);
        pool.sendRequest(0, "model");
        Request cancelled = pool.sendRequest(0, "model");

        requireNonNull(cancelled.call).cancel();
        pool.clock.advanceBy(2 * SECOND);

        assertThat(List.of(cancelled.replyCount, cancelled.executionCount, cancelled.releaseCount))
                .containsExactly(0, 0, 1);
        assertThat(pool.gateways.getFirst().router.getActiveCallCount()).isZero();
    }

    @Test
    void resultOfADigestThatAStaleWorkerStillApprovesIsReplaced() {
        startModel(20);
        approveNewDigest();
        pool.workers.getFirst().stalePolicy = pool.policy;
        Request request = pool.sendRequest(0, "model");
        pool.addWorker(1).addReplica("model", NEW_DIGEST, 0, 0, () -> 20 * MILLISECOND);
        pool.clock.advanceBy(10 * MILLISECOND);

        revokeOldDigest();
        pool.clock.advanceBy(SECOND);

        assertThat(request.digest).isEqualTo(NEW_DIGEST);
        assertThat(request.executionCount).isEqualTo(2);
    }

    @Test
    void resultOfARequestedDigestThatWasRevokedIsAFallback() {
        startModel(20);
        approveNewDigest();
        pool.workers.getFirst().stalePolicy = pool.policy;
        Request request = pool.sendRequest(0, "model", DIGEST, Long.MAX_VALUE);
        pool.clock.advanceBy(10 * MILLISECOND);

        revokeOldDigest();
        pool.clock.advanceBy(100 * MILLISECOND);

        assertThat(request.getStatus()).isEqualTo("DIGEST_REVOKED");
    }

    @Test
    void runningRequestEndsWithItsAttemptWhenTheLastDigestIsRevoked() {
        startModel(20);
        Request request = pool.sendRequest(0, "model");
        pool.clock.advanceBy(10 * MILLISECOND);

        pool.changePolicy(policy -> policy.setModels(
                0, policy.getModels(0).toBuilder().clearApproved().clearActiveDigest()));
        pool.clock.advanceBy(100 * MILLISECOND);

        assertThat(request.getStatus()).isEqualTo("DIGEST_REVOKED");
    }

    @Test
    void resultIsWithheldOnceTheLeaseHasExpired() {
        startModel(20);
        Request request = pool.sendRequest(0, "model");

        pool.gateways.getFirst().leased = false;
        pool.clock.advanceBy(100 * MILLISECOND);

        assertThat(request.getStatus()).isEqualTo("DEADLINE");
    }

    @Test
    void policyIsRelayedOnlyToAWorkerThatLags() {
        startModel(20);
        Worker lagging = pool.workers.getFirst();
        Worker current = pool.addWorker(1);
        lagging.stalePolicy = pool.policy;

        approveNewDigest();
        current.publishTable();
        pool.clock.advanceBy(5 * SECOND);

        assertThat(requireNonNull(lagging.stalePolicy).getRevision()).isEqualTo(pool.policy.getRevision());
        assertThat(lagging.stalePolicy.findModel("model")).isEqualTo(pool.policy.findModel("model"));
        assertThat(lagging.relayedPolicies).hasSize(1);
        assertThat(current.relayedPolicies).isEmpty();
    }

    @Test
    void policyIsNotRelayedToAWorkerThatTheLeaderConfirmsDuringRapidChanges() {
        startModel(20);
        Worker confirmed = pool.workers.getFirst();
        confirmed.stalePolicy = pool.policy;

        for (int index = 0; index < 50; index++) {
            pool.changePolicy(policy -> policy);
            long revision = pool.policy.getRevision();
            pool.clock.schedule(
                    6 * SECOND / 10,
                    () -> pool.gateways.forEach(gateway -> gateway.router.confirmRevision(revision, _ -> true)));
            pool.clock.advanceBy(SECOND / 10);
        }
        pool.clock.advanceBy(5 * SECOND);

        assertThat(confirmed.relayedPolicies).isEmpty();
    }

    @Test
    void invalidInputIsNotRetried() {
        ModelProcess process = startModel(20);
        process.status = Completed.Status.INVALID_INPUT;

        Request request = pool.sendRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(request.getStatus()).isEqualTo("BAD_REQUEST");
        assertThat(request.executionCount).isEqualTo(1);
    }

    @Test
    void everyRequestGetsOneReplyByItsDeadlineUnderRandomFaults() {
        for (int seed = 0; seed < 10; seed++) {
            VirtualPool faulty = new VirtualPool(2, true, seed);
            faulty.oneWayNanos = () -> (long) (MILLISECOND * faulty.random.nextExponential());
            faulty.addModel("critical", Priority.CRITICAL, 180);
            faulty.addModel("bulk", Priority.BULK, 1000);
            for (int index = 0; index < 12; index++) {
                Worker worker = faulty.addWorker(3);
                worker.addReplica("critical", index % 3, 0, () -> faulty.random.nextLong(60 * MILLISECOND));
                worker.addReplica("bulk", 0, 0.5, () -> faulty.random.nextLong(200 * MILLISECOND));
            }
            VirtualTraffic critical = new VirtualTraffic(faulty, "critical", 300, 3, 0, 1);
            VirtualTraffic bulk = new VirtualTraffic(faulty, "bulk", 300, 1, 0, 1);
            for (int step = 0; step < 40; step++) {
                injectFault(faulty, step);
                faulty.clock.advanceBy(100 * MILLISECOND);
            }
            critical.rate = 0;
            bulk.rate = 0;
            faulty.clock.advanceBy(2 * SECOND);

            checkReplies(critical, 180 * MILLISECOND);
            checkReplies(bulk, SECOND);
            assertThat(faulty.gateways).allMatch(gateway -> gateway.router.getActiveCallCount() == 0);
        }
    }

    private static void injectFault(VirtualPool faulty, int step) {
        Worker worker = faulty.workers.get(faulty.random.nextInt(1, faulty.workers.size()));
        ModelProcess process = worker.processes.get(faulty.random.nextInt(2));
        switch (faulty.random.nextInt(4)) {
            case 0 -> worker.setPaused(faulty.random.nextBoolean());
            case 1 -> process.setPaused(faulty.random.nextBoolean());
            case 2 ->
                process.status = faulty.random.nextBoolean() ? Completed.Status.OK : Completed.Status.MODEL_FAILED;
            default -> faulty.changePolicy(policy -> policy);
        }
        if (step == 20) {
            faulty.workers.getFirst().kill();
        }
    }

    private static void checkReplies(VirtualTraffic traffic, long deadlineNanos) {
        assertThat(traffic.requests).anyMatch(Request::hasResult).allSatisfy(request -> {
            boolean refused =
                    request.failure != null && request.failure.reason().getOutcome() == Outcome.OVERLOAD;
            assertThat(request.replyCount).isEqualTo(1);
            assertThat(request.latencyNanos).isBetween(0L, refused ? 0 : deadlineNanos);
            assertThat(request.releaseCount).isEqualTo(refused ? 0 : 1);
            assertThat(request.executionCount).isBetween(0, refused ? 0 : THRESHOLDS.maxExecutions());
            assertThat(request.lastStartNanos).isLessThan(request.arrivalNanos + deadlineNanos);
        });
    }

    @Test
    void traceNamesTheWorkerTheAttemptsAndTheTimes() {
        startModel(20).status = Completed.Status.MODEL_FAILED;
        Request request = pool.sendRequest(0, "model");
        pool.addWorker(1).addReplica("model", 0, 0, () -> 25 * MILLISECOND);
        pool.clock.advanceBy(SECOND);

        assertThat(request.trace).isEqualTo(new CallTrace("worker-1", 2, 0, 25 * MILLISECOND));
    }

    @Test
    void reportHasABoundedSampleOfTheServiceTimes() {
        startModel(1);
        IntStream.range(0, 20).forEach(_ -> pool.sendRequest(0, "model"));
        pool.clock.advanceBy(SECOND);

        assertThat(pool.gateways.getFirst().reports.getFirst().getModels(0).getServiceMicrosList())
                .hasSize(8)
                .containsOnly(1000);
    }

    @Test
    void requestThatComputesUntilItsDeadlineCountsAgainstItsDigest() {
        startModel(20);
        Request request = pool.sendRequest(0, "model");
        request.serviceNanos = 5 * SECOND;
        pool.clock.advanceBy(2 * SECOND);

        assertThat(request.getStatus()).isEqualTo("DEADLINE");
        assertThat(pool.gateways
                        .getFirst()
                        .reports
                        .getLast()
                        .getModels(0)
                        .getDigests(0)
                        .getTimeoutCount())
                .isEqualTo(1);
    }
}
