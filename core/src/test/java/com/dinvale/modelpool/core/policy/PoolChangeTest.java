package com.dinvale.modelpool.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes as the leader validates and applies them. {@code $A} and {@code $B} stand for two digests in the store. */
class PoolChangeTest {
    private static final String DIGEST_A = "sha256:" + "a".repeat(64);
    private static final String DIGEST_B = "sha256:" + "b".repeat(64);
    private static final String TRIAGE = "{name: triage, approved_digests: [$A], quota: {rate: 1}}";
    private static final String RESERVED =
            "{name: %s, priority: %s, deadline: 1s, approved_digests: [$A], quota: {rate: 1}, memory: %d, reserve: {slots: %s, replicas: %d}}";

    private Map<String, ApprovedArtifact> store = Map.of(
            DIGEST_A,
                    ApprovedArtifact.newBuilder()
                            .setDigest(DIGEST_A)
                            .setSizeBytes(100)
                            .build(),
            DIGEST_B,
                    ApprovedArtifact.newBuilder()
                            .setDigest(DIGEST_B)
                            .setSizeBytes(300)
                            .build());
    private List<WorkerSpec> workers = Collections.nCopies(
            4,
            WorkerSpec.newBuilder()
                    .setSlotCount(2)
                    .setMemoryBytes(1000)
                    .setMaxModels(2)
                    .build());
    private ReplicatedState state =
            ReplicatedState.parseState(ReplicatedState.createInitial("cluster", HistoryEntry.getDefaultInstance()));

    private StateCommand.Builder createCommand(String models, boolean prune, boolean reapprove) {
        PoolChange change = new PoolChange(
                PoolFile.parseYaml("models: [" + models.replace("$A", DIGEST_A).replace("$B", DIGEST_B) + "]")
                        .models(),
                OptionalLong.empty(),
                prune,
                reapprove);
        PolicySnapshot current = state.policy();
        change.checkPreconditions(current, state.message().getRevocationsList());
        List<ModelPolicy> resolved = change.resolveModels(current, store);
        ReserveCheck.checkReserves(current, resolved, workers);
        PolicySnapshot next = new PolicySnapshot(current.toPolicy().toBuilder()
                .clearModels()
                .addAllModels(resolved)
                .setRevision(current.getRevision() + 1)
                .build());
        return StateCommand.newBuilder()
                .setFormatVersion(1)
                .setPolicyUpdate(next.createUpdate(current))
                .setHistory(HistoryEntry.getDefaultInstance());
    }

    private void applyModels(String models) {
        state = state.applyCommand(createCommand(models, false, false).build());
    }

    private ModelPolicy getTriage() {
        return Objects.requireNonNull(state.policy().findModel("triage"));
    }

    @Test
    void environmentIsApprovedWithItsDigestAndRevokedLikeOne() {
        String plain = TRIAGE.replace("quota:", "runtime: python, quota:");
        String packed = plain.replace("quota:", "environment: $B, quota:");
        applyModels(packed);
        assertThat(getTriage().getApproved(0).getEnvironment().getSizeBytes()).isEqualTo(300);
        assertThat(PoolChange.indexArtifacts(state.policy())).containsOnlyKeys(DIGEST_A, DIGEST_B);
        assertThat(state.policy().findApproval("triage", DIGEST_B)).isNull();
        assertThatThrownBy(() -> applyModels(plain)).hasMessageContaining("no environment, but it is approved with");

        state = state.applyCommand(createCommand(plain, false, true).build());

        assertThat(state.message().getLastRevokingRevision())
                .isEqualTo(state.policy().getRevision());
        assertThatThrownBy(() -> applyModels(plain + ", " + packed.replace("triage", "other")))
                .hasMessageContaining("models[other].environment has " + DIGEST_B + ", which revision");
        state = state.applyCommand(createCommand(packed, false, true).build());
        assertThat(state.message().getLastRevokingRevision())
                .isEqualTo(state.policy().getRevision());
        assertThat(state.message().getRevocationsList()).isEmpty();
    }

    @Test
    void changeOfAQuotaNeedsNoFence() {
        applyModels(TRIAGE);
        double rate = getTriage().getQuotaRate();

        applyModels(TRIAGE.replace("rate: ", "rate: 1"));

        assertThat(getTriage().getQuotaRate()).isGreaterThan(rate);
        assertThat(state.message().getLastRevokingRevision()).isEqualTo(2);
    }

    @Test
    void staleFileCanNeitherDropAModelNorBringADigestBack() {
        applyModels(TRIAGE);
        assertThat(state.message().getLastRevokingRevision()).isEqualTo(2);
        assertThatThrownBy(() -> applyModels("")).hasMessageContainingAll("(triage)", "prune");
        applyModels(TRIAGE.replace("$A", "$B"));
        assertThat(state.message().getLastRevokingRevision()).isEqualTo(3);

        assertThatThrownBy(() -> applyModels(TRIAGE)).hasMessageContainingAll(DIGEST_A, "revision 3", "reapprove");
        assertThatThrownBy(() -> createCommand(TRIAGE.replace("triage", "renamed"), true, false))
                .hasMessageContaining("reapprove");
        state = state.applyCommand(createCommand(TRIAGE, false, true).build());
        assertThat(state.message().getRevocationsList())
                .singleElement()
                .matches(revocation -> revocation.getDigest().equals(DIGEST_B));
    }

    @Test
    void ifMatchMustNameTheCurrentRevision() {
        new PoolChange(List.of(), OptionalLong.of(1), false, false).checkPreconditions(state.policy(), List.of());
        assertThatThrownBy(() -> new PoolChange(List.of(), OptionalLong.of(2), false, false)
                        .checkPreconditions(state.policy(), List.of()))
                .isInstanceOf(PoolChange.StaleRevisionException.class);
    }

    @Test
    void derivesMemoryAndRemembersThePreviousDigest() {
        applyModels(TRIAGE);
        assertThat(getTriage().getMemoryBytes()).isEqualTo(100);
        String rolledOut = TRIAGE.replace("[$A]", "[$A, $B], active_digest: $B");
        applyModels(rolledOut);
        applyModels(rolledOut.replace("rate: 1", "rate: 2"));
        assertThat(getTriage().getMemoryBytes()).isEqualTo(300);
        assertThat(getTriage().getPreviousDigest()).isEqualTo(DIGEST_A);
        applyModels(TRIAGE.replace("$A", "$B"));
        assertThat(getTriage().getPreviousDigest()).isEmpty();
    }

    @Test
    void storedDerivedMemoryOfAnUnchangedModelStays() {
        applyModels(TRIAGE);
        ModelPolicy stored = getTriage().toBuilder().setMemoryBytes(300).build();
        state = ReplicatedState.parseState(state.toMessage().toBuilder()
                .setPolicy(state.policy().toPolicy().toBuilder().setModels(0, stored))
                .build());

        applyModels(TRIAGE);

        assertThat(getTriage()).isEqualTo(stored);
    }

    @Test
    void onlyAChangeOfWhatReplicasRunMakesANewVersion() {
        applyModels(TRIAGE);
        String withCanary = TRIAGE.replace("[$A]", "[$A, $B], active_digest: $A, canary: {digest: $B, percent: 5}");
        applyModels(withCanary);
        assertThat(getTriage().getMemoryBytes()).isEqualTo(100);
        assertThat(getTriage().getCanaryMemoryBytes()).isEqualTo(300);
        assertThat(getTriage().hasPreviousVersion()).isFalse();

        applyModels(withCanary.replace("quota", "runtime: onnx, quota"));
        applyModels(withCanary.replace("quota: {rate: 1", "runtime: onnx, quota: {rate: 2"));
        assertThat(getTriage().getPreviousVersion())
                .isEqualTo(ReplicaVersion.newBuilder()
                        .setDigest(DIGEST_A)
                        .setRuntime("synthetic")
                        .setMemoryBytes(100)
                        .build());
    }

    @Test
    void derivedMemoryOfAnOnnxModelCountsOnlyItsSessionWhileItMayShareAProcess() {
        String small = "{name: triage, runtime: onnx, approved_digests: [$A], quota: {rate: 1}}";
        applyModels(small);
        assertThat(getTriage().getMemoryBytes()).isEqualTo(600 + (512 << 10));
        assertThat(ProcessSharing.mayShare(getTriage())).isTrue();
        assertThat(ProcessSharing.getMemoryLimitBytes(getTriage())).isGreaterThan(200 + (256 << 20));

        for (String key : List.of("isolation: process", "threads: 2")) {
            applyModels(small.replace("quota", key + ", quota"));
            assertThat(getTriage().getMemoryBytes()).isEqualTo(200 + (256 << 20));
            assertThat(ProcessSharing.mayShare(getTriage())).isFalse();
            applyModels(small);
            assertThat(ProcessSharing.mayShare(getTriage())).isTrue();
        }
        assertThat(ProcessSharing.deriveMemoryBytes(getTriage().toBuilder().setReserveReplicas(1), 100))
                .isEqualTo(200 + (256 << 20));
        applyModels(small.replace("quota", "memory: 1MiB, quota"));
        assertThat(ProcessSharing.mayShare(getTriage())).isFalse();
    }

    @Test
    void memoryMustHoldTheDeployedArtifactButNeverBlocksARevocation() {
        String sized = TRIAGE.replace("quota", "memory: 100, quota");
        assertThatThrownBy(() -> applyModels(sized.replace("100", "99")))
                .hasMessageContaining("models[triage].memory is 99 bytes; expected at least 100 bytes");
        applyModels(sized);
        applyModels(sized.replace("[$A]", "[$A, $B], active_digest: $A"));
        assertThatThrownBy(() -> applyModels(sized.replace("[$A]", "[$A, $B], active_digest: $B")))
                .hasMessageContaining("expected at least 300 bytes, the size of " + DIGEST_B);
        applyModels(sized.replace("$A", "$B"));
        assertThat(getTriage().getActiveDigest()).isEqualTo(DIGEST_B);
    }

    @Test
    void newDigestMustBeInTheStore() {
        store = Map.of();
        assertThatThrownBy(() -> applyModels(TRIAGE))
                .hasMessageContaining(
                        "models[triage].approved_digests has " + DIGEST_A + ", which is not in the store");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bulk     | 100  | 1   | 5 | models[b].reserve.replicas is 5; the limit is 4
            bulk     | 1001 | 1   | 1 | models[b].reserve.replicas is 1; the limit is 0
            critical | 100  | 3   | 1 | models[b].reserve.slots is 3; the limit is 2
            bulk     | 100  | 4.6 | 4 | models[b].reserve.slots is 4.6, and the total of all models rises to 8.1; the limit is 8
            critical | 100  | 4.1 | 4 | total of all models rises to 8.5; the limit is 8
            bulk     | 900  | 1   | 3 | total of all models rises to 4700 bytes; the limit is 4000 bytes
            """)
    void reservesMustFitTheLiveWorkers(
            String priority, int memory, String slots, int replicas, String expectedMessage) {
        String existing = RESERVED.formatted("a", "standard", 500, "3.5", 4) + ",";
        applyModels(existing);
        assertThatThrownBy(() -> applyModels(existing + RESERVED.formatted("b", priority, memory, slots, replicas)))
                .isInstanceOf(ReserveCheck.CapacityException.class)
                .hasMessageContaining(expectedMessage);
        applyModels(existing + RESERVED.formatted("b", "bulk", 500, "4.5", 4));
        assertThat(state.policy().getRevision()).isEqualTo(3);
    }

    @Test
    void revocationsAndReductionsPassWithoutWorkers() {
        applyModels(RESERVED.formatted("triage", "critical", 500, "8", 4));
        workers = List.of();
        applyModels(RESERVED.formatted("triage", "critical", 400, "7", 3));
        applyModels(RESERVED.formatted("triage", "critical", 400, "7", 3).replace("$A", ""));
        assertThat(getTriage().getActiveDigest()).isEmpty();
        assertThatThrownBy(() -> applyModels(
                        RESERVED.formatted("triage", "critical", 400, "7", 4).replace("$A", "")))
                .isInstanceOf(ReserveCheck.CapacityException.class);
    }

    @Test
    void commandTakesEffectOnlyInItsTermAndOnItsBase() {
        StateCommand command = createCommand(TRIAGE, false, false).setTerm(4).build();
        assertThat(state.acceptsCommand(command, 4)).isTrue();
        assertThat(state.acceptsCommand(command, 5)).isFalse();
        assertThat(state.applyCommand(command).acceptsCommand(command, 4)).isFalse();
        assertThat(state.applyCommand(StateCommand.newBuilder()
                                .setSuccessor(RaftGroupSpec.getDefaultInstance())
                                .build())
                        .acceptsCommand(command, 4))
                .isFalse();
        assertThatThrownBy(() -> state.acceptsCommand(
                        command.toBuilder().setFormatVersion(2).build(), 4))
                .isInstanceOf(InvalidInputException.class);
    }

    @Test
    void automaticChangesDoNotPushOperatorsOutOfTheHistory() {
        applyModels(TRIAGE);
        for (int count = 0; count < 2 * ReplicatedState.MAX_HISTORY_ENTRIES; count++) {
            state = state.applyCommand(StateCommand.newBuilder()
                    .setHistory(HistoryEntry.newBuilder().setAuthor(Author.SYSTEM.name()))
                    .build());
        }
        assertThat(state.message().getHistoryList()).hasSize(2 + ReplicatedState.MAX_SYSTEM_HISTORY_ENTRIES);
    }

    @Test
    void historyKeepsTheNewestEntries() {
        for (int count = 0; count < ReplicatedState.MAX_HISTORY_ENTRIES + 5; count++) {
            applyModels(TRIAGE);
        }
        assertThat(state.message().getHistoryList())
                .hasSize(ReplicatedState.MAX_HISTORY_ENTRIES)
                .last()
                .extracting(HistoryEntry::getRevision)
                .isEqualTo(state.policy().getRevision());
    }
}
