package com.dinvale.modelpool.core.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import org.junit.jupiter.api.Test;

/** Models as release 0.5.0 has stored them, without definitions. */
class VersionMigrationTest {
    private static final long SESSION_BYTES = ProcessSharing.estimateSessionBytes(100);
    private static final long PROCESS_BYTES = 200 + ProcessSharing.WORKING_BYTES;
    private static final ReplicaVersion FIRST = createVersion("first", SESSION_BYTES);

    private static ReplicaVersion createVersion(String digest, long memoryBytes) {
        return ReplicaVersion.newBuilder()
                .setDigest(digest)
                .setRuntime("onnx")
                .setMemoryBytes(memoryBytes)
                .build();
    }

    /** Returns a model whose active digest is {@code second}. The memory of each {@code proven} version is derived. */
    private static ModelPolicy.Builder createModel(long memoryBytes, Stage stage, ReplicaVersion... proven) {
        RolloutRecord.Builder record = RolloutRecord.newBuilder()
                .setActive(RolloutRecords.createProgress(createVersion("second", memoryBytes), stage));
        for (ReplicaVersion version : proven) {
            record.addProven(ProvenVersion.newBuilder().setVersion(version).setMemoryDerived(true));
        }
        return ModelPolicy.newBuilder()
                .setName("model")
                .setRuntime("onnx")
                .addApproved(ApprovedArtifact.newBuilder().setDigest("first").setSizeBytes(100))
                .addApproved(ApprovedArtifact.newBuilder().setDigest("second").setSizeBytes(100))
                .setActiveDigest("second")
                .setMemoryBytes(memoryBytes)
                .setMaxBatchSize(8)
                .setRollout(stage == Stage.HALTED ? record.setStable(FIRST) : record);
    }

    @Test
    void undoSkipsTheSameDigestWithAnotherDerivedMemory() {
        ModelPolicy model = createModel(
                        PROCESS_BYTES,
                        Stage.COMPLETE,
                        FIRST,
                        createVersion("second", SESSION_BYTES),
                        createVersion("second", PROCESS_BYTES))
                .setMemoryDerived(true)
                .setReserveReplicas(1)
                .build();
        assertThat(RolloutRecords.getUndoDigest(model)).isEqualTo("first");

        RolloutRecord undone = RecordChanges.updateRecord(
                        model, model.toBuilder().setActiveDigest("first").build(), true)
                .getRollout();

        assertThat(undone.hasStable()).isFalse();
        assertThat(undone.getProvenList())
                .extracting(ProvenVersion::getVersion)
                .containsExactly(createVersion("first", PROCESS_BYTES));
    }

    @Test
    void undoTargetGetsNoBatchingFromTheEntry() {
        ModelPolicy model = createModel(PROCESS_BYTES, Stage.COMPLETE, FIRST, createVersion("second", PROCESS_BYTES))
                .setMemoryDerived(true)
                .build();

        assertThat(VersionDefinitions.findUndoTarget(model))
                .isEqualTo(VersionDefinition.newBuilder()
                        .setVersion(FIRST)
                        .setMemoryDerived(true)
                        .build());
    }

    @Test
    void digestOutsideTheRecordStartsWithoutBatching() {
        ModelPolicy model = createModel(PROCESS_BYTES, Stage.COMPLETE, createVersion("second", PROCESS_BYTES))
                .build();
        ModelPolicy edited = RecordChanges.updateRecord(
                model, model.toBuilder().setQuotaRate(5).build(), false);

        assertThat(DigestDefinitions.resolveDefinition(edited, "first", VersionDefinitions.getActiveDefinition(edited))
                        .getMaxBatchSize())
                .isZero();
    }

    @Test
    void stableVersionKeepsItsDerivedMemoryAndGetsNoBatchingFromTheEntry() {
        ModelPolicy model = createModel(512 << 20, Stage.HALTED, FIRST).build();
        VersionDefinition expected = VersionDefinition.newBuilder()
                .setVersion(FIRST)
                .setMemoryDerived(true)
                .build();
        assertThat(VersionDefinitions.getDefinition(model, FIRST)).isEqualTo(expected);

        ModelPolicy raised = RecordChanges.updateRecord(
                model, model.toBuilder().setMaxBatchSize(32).setThreads(2).build(), false);
        assertThat(VersionDefinitions.getDefinition(raised, FIRST)).isEqualTo(expected);

        ModelPolicy unbatched = RecordChanges.updateRecord(
                raised, raised.toBuilder().clearMaxBatchSize().build(), false);
        assertThat(VersionDefinitions.getDefinition(unbatched, FIRST).getMaxBatchSize())
                .isZero();
        assertThat(unbatched.getRollout().getActive().getStage()).isEqualTo(Stage.HALTED);
    }
}
