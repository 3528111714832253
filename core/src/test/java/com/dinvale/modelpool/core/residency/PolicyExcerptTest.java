package com.dinvale.modelpool.core.residency;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.core.policy.ExcerptFeed;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker that gets only excerpts of the policy, and what it tells the gateways. */
class PolicyExcerptTest {
    private final FakeWorker worker = new FakeWorker(2, 3, 3);
    private final ExcerptFeed feed = new ExcerptFeed(true);
    private long sequence;

    @Test
    void feedSendsEachRevisionOnceAndOnlyAfterAReport() {
        PolicySnapshot policy = createPolicy("cluster", 1, "first", "second");
        assertThat(feed.takeExcerpt(policy, 0)).isNull();

        feed.recordReport(worker.report);

        assertThat(requireNonNull(feed.takeExcerpt(policy, 0)).getPolicy().getModelsList())
                .isEmpty();
        assertThat(feed.takeExcerpt(policy, 0)).isNull();
    }

    @Test
    void assignmentsBringTheirModelsWithinOneRevision() {
        PolicySnapshot policy = createPolicy("cluster", 1, "first", "second", "third");

        assignModel("first", policy);
        assignModel("second", policy);

        assertThat(worker.getOutcome(runAttempt("first"))).isEqualTo("OK");
        assertThat(worker.getOutcome(runAttempt("second"))).isEqualTo("OK");
        assertThat(worker.core.getPolicy().findModel("third")).isNull();
    }

    @Test
    void revocationReachesAReplicaThatTheLastReportDoesNotList() {
        assignModel("first", createPolicy("cluster", 1, "first"));
        feed.recordReport(WorkerReport.getDefaultInstance());

        worker.core.applyPolicyExcerpt(requireNonNull(feed.takeExcerpt(createPolicy("cluster", 2), 1)));

        assertThat(worker.core.getPolicy().getRevision()).isEqualTo(2);
        assertThat(worker.getOutcome(runAttempt("first"))).isEqualTo("NOT_APPROVED");
        assertThat(worker.listReplicas()).isEmpty();
    }

    @Test
    void feedForgetsAModelThatTheWorkerHasUnloaded() {
        assignModel("first", createPolicy("cluster", 1, "first"));
        worker.core.drainReplicas();
        worker.clock.advanceBy(FakeWorker.LOAD_NANOS);

        feed.recordReport(worker.report);

        assertThat(requireNonNull(feed.takeExcerpt(createPolicy("cluster", 2, "first"), 1))
                        .getPolicy()
                        .getModelsList())
                .isEmpty();
    }

    private static PolicySnapshot removeModels(PolicySnapshot policy, String... names) {
        return policy.changeModels(List.of(), List.of(names))
                .replaceSettings(policy.getSettings().toBuilder().setRevision(policy.getRevision() + 1));
    }

    @Test
    void laterExcerptsNameOnlyTheChangedAndTheAssignedModels() {
        PolicySnapshot policy = createPolicy("cluster", 1, "first", "second", "third", "other");
        feed.recordReport(worker.report);
        assignModel("first", policy);
        assignModel("second", policy);
        PolicySnapshot next = removeModels(policy, "first", "other");

        PolicyExcerpt excerpt = requireNonNull(feed.takeExcerpt(next, 1));
        worker.core.applyPolicyExcerpt(excerpt);
        Assignment assignment = feed.attachExcerpt(
                Assignment.newBuilder()
                        .addReplicas(FakeWorker.createDesired("third", ReplicaClass.ELASTIC, 0, 0))
                        .build(),
                next);

        assertThat(excerpt.getPolicy().getModelsList()).isEmpty();
        assertThat(excerpt.getAbsentModelsList()).containsExactly("first");
        assertThat(assignment.getPolicyExcerpt().getPolicy().getModelsList())
                .extracting(ModelPolicy::getName)
                .containsExactly("third");
        assertThat(worker.getOutcome(runAttempt("first"))).isEqualTo("NOT_APPROVED");
        assertThat(worker.getOutcome(runAttempt("second"))).isEqualTo("OK");
    }

    @Test
    void workerThatLacksTheBaseOfADifferenceGetsAFullExcerpt() {
        PolicySnapshot policy = createPolicy("cluster", 1, "first", "second");
        feed.recordReport(worker.report);
        assignModel("first", policy);
        PolicySnapshot lost = removeModels(policy, "first");
        PolicySnapshot next = removeModels(lost, "second");
        feed.takeExcerpt(lost, 1);

        worker.core.applyPolicyExcerpt(requireNonNull(feed.takeExcerpt(next, 1)));
        assertThat(worker.core.getPolicy().getRevision()).isEqualTo(1);
        feed.recordReport(worker.report);
        worker.core.applyPolicyExcerpt(requireNonNull(feed.takeExcerpt(next, 1)));

        assertThat(worker.core.getPolicy().getRevision()).isEqualTo(3);
        assertThat(worker.report.getNeedsFullExcerpt()).isFalse();
        assertThat(worker.getOutcome(runAttempt("first"))).isEqualTo("NOT_APPROVED");
    }

    @Test
    void workerForgetsAModelWithoutAReplicaAtTheNextRevision() {
        PolicySnapshot policy = createPolicy("cluster", 1, "first");
        feed.recordReport(worker.report);
        assignModel("first", policy);
        worker.core.drainReplicas();
        worker.clock.advanceBy(FakeWorker.LOAD_NANOS);
        feed.recordReport(worker.report);

        worker.core.applyPolicyExcerpt(requireNonNull(feed.takeExcerpt(removeModels(policy, "first"), 1)));

        assertThat(worker.core.getPolicy().getRevision()).isEqualTo(2);
        assertThat(worker.core.getPolicy().getModelCount()).isZero();
    }

    @Test
    void incompleteOlderAndForeignExcerptsAreIgnored() {
        assignModel("first", createPolicy("cluster", 5, "first"));

        worker.core.applyPolicyExcerpt(
                createPolicy("cluster", 6, "first", "second").createExcerpt(List.of("second")));
        worker.core.applyPolicyExcerpt(createPolicy("cluster", 4).createExcerpt(List.of("first")));
        worker.core.applyPolicyExcerpt(createPolicy("other", 7).createExcerpt(List.of("first")));

        assertThat(worker.core.getPolicy().getRevision()).isEqualTo(5);
        assertThat(worker.getOutcome(runAttempt("first"))).isEqualTo("OK");
    }

    @Test
    void relayedExcerptCountsOnlyWithoutALeader() {
        assignModel("first", createPolicy("cluster", 5, "first"));
        GatewayMessage relay = GatewayMessage.newBuilder()
                .setPolicyExcerpt(createPolicy("cluster", 6).createExcerpt(List.of("first")))
                .build();

        worker.core.onLeaderWelcome();
        worker.session.onMessage(relay, null);
        assertThat(worker.core.getPolicy().getRevision()).isEqualTo(5);

        worker.core.onLeaderLost();
        worker.session.onMessage(relay, null);
        assertThat(worker.core.getPolicy().getRevision()).isEqualTo(6);
    }

    @Test
    void workerWithoutALeaderIgnoresTheHistoryOfACopiedCluster() {
        PolicySnapshot original = createPolicy("cluster", 5, "first");
        assignModel(
                "first",
                original.replaceSettings(PolicyLineage.extendLineage(original.getSettings().toBuilder(), 1, false)));
        PolicySnapshot copy = createPolicy("cluster", 6);
        worker.core.onLeaderLost();

        worker.session.onMessage(
                GatewayMessage.newBuilder()
                        .setPolicyExcerpt(copy.replaceSettings(
                                        PolicyLineage.extendLineage(copy.getSettings().toBuilder(), 2, false))
                                .createRelayedExcerpt(List.of("first")))
                        .build(),
                null);

        assertThat(worker.core.getPolicy().getRevision())
                .as("revision after the relay of a copy")
                .isEqualTo(5);
    }

    @Test
    void revisionFromTheLeaderReachesOnlyAGatewayThatRelaysIt() {
        assignModel("first", createPolicy("cluster", 5, "first"));
        worker.core.onLeaderWelcome();
        worker.messages.clear();
        PolicyExcerpt excerpt = createPolicy("cluster", 6, "first").createExcerpt(List.of("first"));

        worker.core.applyPolicyExcerpt(excerpt);
        assertThat(worker.messages).isEmpty();

        worker.session.onMessage(
                GatewayMessage.newBuilder().setPolicyExcerpt(excerpt).build(), null);
        assertThat(worker.messages)
                .extracting(message -> message.getReplicaTable().getPolicyRevision())
                .containsExactly(6L);
    }

    @Test
    void replacingAReplicaSendsAGatewayTwoTables() {
        worker.approveModel("second");
        worker.loadModel("first", 0, 0);
        worker.messages.clear();

        worker.applyAssignment(
                List.of(FakeWorker.createEviction("first", Eviction.Cause.DISPLACED)),
                FakeWorker.createDesired("second", ReplicaClass.ELASTIC, 0, 0));
        worker.clock.advanceBy(2 * FakeWorker.LOAD_NANOS);

        assertThat(worker.messages)
                .filteredOn(WorkerMessage::hasReplicaTable)
                .extracting(message -> message.getReplicaTable().getReplicasList().stream()
                        .map(replica -> replica.getModel() + " " + replica.getState())
                        .toList())
                .containsExactly(List.of("first DRAINING", "second FETCHING"), List.of("second READY"));
    }

    private void assignModel(String name, PolicySnapshot policy) {
        worker.core.applyAssignment(feed.attachExcerpt(
                Assignment.newBuilder()
                        .setTerm(1)
                        .setSequence(++sequence)
                        .addReplicas(FakeWorker.createDesired(name, ReplicaClass.ELASTIC, 0, 0))
                        .build(),
                policy));
        worker.clock.advanceBy(FakeWorker.LOAD_NANOS);
    }

    private long runAttempt(String model) {
        long attemptId = worker.sendDispatch(model);
        worker.clock.advanceBy(FakeWorker.SERVICE_NANOS);
        return attemptId;
    }

    private static PolicySnapshot createPolicy(String clusterId, long revision, String... modelNames) {
        Policy.Builder policy = Policy.newBuilder().setClusterId(clusterId).setRevision(revision);
        for (String name : modelNames) {
            policy.addModels(ModelPolicy.newBuilder()
                    .setName(name)
                    .setMemoryBytes(FakeWorker.MODEL_BYTES)
                    .addApproved(ApprovedArtifact.newBuilder().setDigest(FakeWorker.DIGEST)));
        }
        return new PolicySnapshot(policy.build());
    }

    private static PolicySnapshot createPolicyOfDigest(long revision, String digest) {
        return new PolicySnapshot(Policy.newBuilder()
                .setRevision(revision)
                .addModels(ModelPolicy.newBuilder()
                        .setName("prefetched")
                        .addApproved(ApprovedArtifact.newBuilder().setDigest(digest)))
                .build());
    }

    @Test
    void prefetchNeedsAnApprovalAndEndsWithIt() {
        FakeWorker prefetcher = new FakeWorker(1, 1, 1);
        ExcerptFeed excerpts = new ExcerptFeed(true);
        Assignment.Builder assignment = Assignment.newBuilder().setTerm(1).setSequence(1);
        assignment.addPrefetchesBuilder().setDigest("approved");
        assignment.addPrefetchesBuilder().setDigest("revoked");

        prefetcher.core.applyAssignment(
                excerpts.attachExcerpt(assignment.build(), createPolicyOfDigest(1, "approved")));
        assertThat(prefetcher.prefetchedDigests).containsExactly("approved");

        excerpts.recordReport(prefetcher.report);
        prefetcher.core.applyPolicyExcerpt(excerpts.takeExcerpt(createPolicyOfDigest(2, "next"), 1));
        assertThat(prefetcher.prefetchedDigests).isEmpty();
    }
}
