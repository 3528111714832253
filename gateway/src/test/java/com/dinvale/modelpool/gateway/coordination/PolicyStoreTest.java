package com.dinvale.modelpool.gateway.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.lease.StoredPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyStoreTest {
    private static final Policy FIRST = Policy.newBuilder().setRevision(1).build();
    private static final Policy SECOND = Policy.newBuilder().setRevision(2).build();

    @TempDir
    Path directory;

    /** A {@link StoredPolicy} that is compared by its content. */
    private record Found(long storageId, Policy policy, boolean resumable) {
        static Found read(PolicyStore store) {
            StoredPolicy stored = store.takeInitialPolicy();
            return new Found(stored.storageId(), stored.policy().toPolicy(), stored.resumable());
        }
    }

    private static PolicySnapshot changeModels(PolicySnapshot policy, int count) {
        long revision = policy.getRevision() + 1;
        return policy.changeModels(
                        IntStream.range(0, count)
                                .mapToObj(index -> ModelPolicy.newBuilder()
                                        .setName("model-" + index)
                                        .setFallback("f".repeat(1000))
                                        .setRevision(revision)
                                        .build())
                                .toList(),
                        List.of("model-" + (1000 - revision)))
                .replaceSettings(policy.getSettings().toBuilder().setRevision(revision));
    }

    private List<Path> listBases() throws IOException {
        try (Stream<Path> bases = Files.list(directory.resolve("bases"))) {
            return bases.toList();
        }
    }

    @Test
    void largePolicyIsStoredAsADifferenceFromABase() throws IOException {
        PolicySnapshot policy = changeModels(PolicySnapshot.NONE, 1000);
        try (PolicyStore store = new PolicyStore(directory)) {
            store.storePolicy(policy, true, () -> {});
            policy = changeModels(policy, 1);
            store.storePolicy(policy, true, () -> {});
            store.awaitAttempts();
        }

        assertThat(Files.size(directory.resolve("policy"))).isLessThan(2000);
        Found found = readPolicy(directory);
        assertThat(found).isEqualTo(new Found(found.storageId(), policy.toPolicy(), true));

        Files.delete(listBases().getFirst().resolve("policy"));
        assertThat(readPolicy(directory)).isEqualTo(new Found(found.storageId(), Policy.getDefaultInstance(), false));
    }

    @Test
    void baseIsRenewedAndItsPredecessorDeleted() throws IOException {
        PolicyFormat format = new PolicyFormat(directory, Runnable::run);
        Path file = directory.resolve("policy");
        PolicySnapshot policy = changeModels(PolicySnapshot.NONE, 1000);
        Set<Path> seenBases = new HashSet<>();

        for (int step = 0; step < 12; step++) {
            format.writePolicy(file, policy);
            format.maintainBases(policy);
            assertThat(format.readPolicy(file).policy().toPolicy()).isEqualTo(policy.toPolicy());
            assertThat(listBases()).hasSizeBetween(1, 2);
            seenBases.addAll(listBases());
            policy = changeModels(policy, 400);
        }
        format.writePolicy(file, new PolicySnapshot(SECOND));
        format.maintainBases(new PolicySnapshot(SECOND));

        assertThat(seenBases).hasSize(4);
        assertThat(listBases()).isEmpty();
        assertThat(StateFiles.readMessage(file, Policy.parser())).isEqualTo(SECOND);
    }

    /** Stores {@code policy} as one incarnation, and returns what that found at its start. */
    private static Found storePolicy(Path storeDirectory, Policy policy, boolean resumable) {
        try (PolicyStore store = new PolicyStore(storeDirectory)) {
            CompletableFuture<Void> stored = new CompletableFuture<>();
            store.storePolicy(new PolicySnapshot(policy), resumable, () -> stored.complete(null));
            stored.orTimeout(60, TimeUnit.SECONDS).join();
            return Found.read(store);
        }
    }

    private static Found readPolicy(Path storeDirectory) {
        try (PolicyStore store = new PolicyStore(storeDirectory)) {
            return Found.read(store);
        }
    }

    @Test
    void restartFindsThePolicyAndTheStorageId() {
        long storageId = storePolicy(directory, FIRST, false).storageId();

        assertThat(storePolicy(directory, SECOND, true)).isEqualTo(new Found(storageId, FIRST, false));
        assertThat(readPolicy(directory)).isEqualTo(new Found(storageId, SECOND, true));
    }

    @Test
    void copyHasAnotherStorageIdAndIsNotResumable(@TempDir Path copy) throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        for (String name : List.of("lock", "policy", "resumable")) {
            Files.copy(directory.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }

        Found copied = readPolicy(copy);

        assertThat(copied.policy()).isEqualTo(FIRST);
        assertThat(copied.resumable()).isFalse();
        assertThat(copied.storageId()).isNotEqualTo(storageId);
    }

    /** An interrupt ends a write at its next sync, and leaves the files as a crash at that point would. */
    @Test
    void interruptedWriteLeavesAResumablePolicyWithEveryConfirmedRevision() {
        storePolicy(directory, FIRST, true);
        long startNanos = System.nanoTime();
        storePolicy(directory, FIRST, true);
        long writeNanos = System.nanoTime() - startNanos;
        AtomicLong confirmedRevision = new AtomicLong(1);
        int stepCount = 50;
        for (int step = 0; step < stepCount; step++) {
            Policy policy = Policy.newBuilder().setRevision(2 + step).build();
            try (PolicyStore store = new PolicyStore(directory)) {
                store.storePolicy(new PolicySnapshot(policy), true, () -> confirmedRevision.set(policy.getRevision()));
                LockSupport.parkNanos(writeNanos * step / stepCount);
            }

            Found stored = readPolicy(directory);

            assertThat(stored.resumable()).isTrue();
            assertThat(stored.policy().getRevision()).isBetween(confirmedRevision.get(), policy.getRevision());
        }
    }

    @Test
    void crashBeforeTheRenameLeavesTheNewPolicyResumable() throws IOException {
        long storageId = storePolicy(directory, SECOND, true).storageId();
        Files.move(directory.resolve("policy"), directory.resolve("policy.next"));
        StateFiles.writeMessage(directory.resolve("policy"), FIRST);

        assertThat(readPolicy(directory)).isEqualTo(new Found(storageId, SECOND, true));
    }

    @Test
    void crashBeforeTheNewPolicyIsMarkedLeavesTheEarlierOneResumable() throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        StateFiles.writeMessage(directory.resolve("policy.next"), SECOND);

        assertThat(readPolicy(directory)).isEqualTo(new Found(storageId, FIRST, true));
    }

    @Test
    void failedWriteIsConfirmedOnceTheEarlierPolicyIsNotResumable() throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        Files.createDirectory(directory.resolve("partial.tmp"));

        storePolicy(directory, SECOND, true);

        assertThat(readPolicy(directory)).isEqualTo(new Found(storageId, FIRST, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void directoryThatWasDetachedDuringAConfirmationIsNotResumable(boolean pathStaysWritable) throws IOException {
        Path mounted = directory.resolve("mounted");
        Path detached = directory.resolve("detached");
        long storageId = storePolicy(mounted, FIRST, true).storageId();

        try (PolicyStore store = new PolicyStore(mounted)) {
            Files.move(mounted, detached);
            if (pathStaysWritable) {
                Files.createDirectory(mounted);
            }
            CompletableFuture<Void> stored = new CompletableFuture<>();
            store.storePolicy(new PolicySnapshot(SECOND), true, () -> stored.complete(null));
            stored.orTimeout(60, TimeUnit.SECONDS).join();
        }

        assertThat(readPolicy(detached)).isEqualTo(new Found(storageId, FIRST, false));
    }

    @Test
    void nothingIsConfirmedAfterAFailedSyncUntilAWriteSucceeds() throws IOException {
        storePolicy(directory, FIRST, true);
        Path blockingDirectory = Files.createDirectory(directory.resolve("partial.tmp"));
        AtomicBoolean syncFails = new AtomicBoolean(true);
        AtomicBoolean confirmed = new AtomicBoolean();
        try (PolicyStore store = new PolicyStore(directory, _ -> {
            if (syncFails.getAndSet(false)) {
                throw new IOException("Input/output error");
            }
        })) {
            store.storePolicy(new PolicySnapshot(SECOND), true, () -> confirmed.set(true));
            store.storePolicy(new PolicySnapshot(SECOND), true, () -> confirmed.set(true));
            store.awaitAttempts();
            assertThat(confirmed).isFalse();

            Files.delete(blockingDirectory);
            store.storePolicy(new PolicySnapshot(SECOND), true, () -> confirmed.set(true));
            store.awaitAttempts();
            assertThat(confirmed).isTrue();
        }
    }

    @Test
    void damagedPolicyCountsAsAnEmptyDisk() throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        Files.writeString(directory.resolve("policy"), "damaged");

        assertThat(readPolicy(directory)).isEqualTo(new Found(storageId, Policy.getDefaultInstance(), false));
    }

    @Test
    void unusableDirectoryBlocksNoConfirmation() throws IOException {
        Path unusable = Files.createFile(directory.resolve("file")).resolve("data");

        assertThat(storePolicy(unusable, FIRST, true)).isEqualTo(new Found(0, Policy.getDefaultInstance(), false));
    }
}
