package com.dinvale.modelpool.core.residency;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.policy.ExcerptFeed;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What a worker keeps of a model with many approved versions. */
class VersionHistoryTest {
    /** The heap that the worker's limit on shared replicas assumes for each. */
    private static final int REPLICA_HEAP_BYTES = 8 << 10;

    @Test
    @ExpectedFailure(journal = "version-history-exhausts-worker.md", message = "policy bytes of one replica")
    void unusedVersionsFitTheHeapBudgetOfAReplica() {
        ModelPolicy.Builder model = ModelPolicy.newBuilder().setName("model").setMemoryBytes(FakeWorker.MODEL_BYTES);
        model.setActiveDigest(FakeWorker.DIGEST).addApprovedBuilder().setDigest(FakeWorker.DIGEST);
        for (int version = 1; version < 200; version++) {
            String digest = "sha256:%064x".formatted(version);
            model.putVersionLabels(Integer.toString(version), digest)
                    .addApprovedBuilder()
                    .setDigest(digest);
        }
        PolicySnapshot policy = new PolicySnapshot(Policy.newBuilder()
                .setClusterId("cluster")
                .setRevision(1)
                .addModels(model)
                .build());
        Assignment assignment = Assignment.newBuilder()
                .setTerm(1)
                .setSequence(1)
                .addReplicas(FakeWorker.createDesired("model", ReplicaClass.ELASTIC, 0, 0))
                .build();
        FakeWorker worker = new FakeWorker(1, 1, 1);

        worker.core.applyAssignment(new ExcerptFeed(true).attachExcerpt(assignment, policy));

        assertThat(Objects.requireNonNull(worker.core.getPolicy().findModel("model"))
                        .getSerializedSize())
                .as("policy bytes of one replica")
                .isLessThan(REPLICA_HEAP_BYTES);
    }
}
