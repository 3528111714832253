package com.dinvale.modelpool.core.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class DigestDefinitionsTest {
    private ModelPolicy model = ModelPolicy.newBuilder()
            .setName("model")
            .setRuntime("onnx")
            .setMemoryBytes(200)
            .addApproved(ApprovedArtifact.newBuilder().setDigest("first"))
            .setActiveDigest("first")
            .build();

    private void editModel(boolean undo, UnaryOperator<ModelPolicy.Builder> edit) {
        model = RecordChanges.updateRecord(model, edit.apply(model.toBuilder()).build(), undo);
    }

    /** Commits the deployment of {@code digest}, and then its {@code verdict} as the leader does. */
    private void deployDigest(String digest, Stage verdict, UnaryOperator<ModelPolicy.Builder> edit) {
        editModel(
                false,
                next -> edit.apply(
                        next.addApproved(ApprovedArtifact.newBuilder().setDigest(digest))
                                .setActiveDigest(digest)));
        RolloutRecord.Builder record = model.getRollout().toBuilder();
        record.getActiveBuilder().setStage(verdict);
        if (verdict == Stage.COMPLETE) {
            RecordChanges.addProven(record.clearStable(), model, false);
        }
        model = RolloutRecords.replaceRecord(model, record.build());
    }

    /** Returns to the first version, and then gives it a batch size of 8. */
    private void undoAndAddBatching() {
        editModel(
                true,
                next -> next.setActiveDigest("first")
                        .setRuntime("onnx")
                        .setMemoryBytes(200)
                        .clearThreads());
        editModel(false, next -> next.setMaxBatchSize(8));
    }

    private void assertDefinition(String digest, String runtime, long memoryBytes, int maxBatchSize, int threadCount) {
        VersionDefinition.Builder expected =
                VersionDefinition.newBuilder().setMaxBatchSize(maxBatchSize).setThreads(threadCount);
        expected.getVersionBuilder().setDigest(digest).setRuntime(runtime).setMemoryBytes(memoryBytes);
        assertThat(DigestDefinitions.listIdleDigests(model)).contains(digest);
        assertThat(DigestDefinitions.resolveDefinition(model, digest, VersionDefinitions.getActiveDefinition(model)))
                .isEqualTo(expected.build());
    }

    @Test
    void undoneVersionKeepsItsSettings() {
        deployDigest(
                "second",
                Stage.COMPLETE,
                next -> next.setRuntime("python").setMemoryBytes(900).setThreads(2));
        undoAndAddBatching();

        assertDefinition("second", "python", 900, 0, 2);
    }

    @Test
    void haltedVersionKeepsOnlyItsRuntimeAndBatching() {
        deployDigest(
                "second",
                Stage.HALTED,
                next -> next.setRuntime("python")
                        .setMemoryBytes(900)
                        .setMaxBatchSize(4)
                        .setThreads(2));
        undoAndAddBatching();

        assertDefinition("second", "python", 200, 4, 0);
    }

    @Test
    void versionsThatLeaveTheRecordKeepTheirBatchingInFewBytes() {
        for (int number = 1; number <= 100; number++) {
            int maxBatchSize = 1 + number;
            deployDigest("d" + number, Stage.COMPLETE, next -> next.setMaxBatchSize(maxBatchSize));
        }

        assertDefinition("first", "onnx", 200, 0, 0);
        for (int number = 1; number <= 92; number++) {
            assertDefinition("d" + number, "onnx", 200, 1 + number, 0);
        }
        assertThat(model.getDigestDefinitionsList()).allMatch(definition -> definition.getSerializedSize() <= 24);
    }
}
