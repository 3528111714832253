package com.dinvale.modelpool.gateway.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.lease.StoredPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyStoreTest {
    private static final Policy FIRST = Policy.newBuilder().setRevision(1).build();
    private static final Policy SECOND = Policy.newBuilder().setRevision(2).build();

    @TempDir
    Path directory;

    /** Stores {@code policy} as one incarnation, and returns what that found at its start. */
    private static StoredPolicy storePolicy(Path storeDirectory, Policy policy, boolean resumable) {
        try (PolicyStore store = new PolicyStore(storeDirectory)) {
            CompletableFuture<Void> stored = new CompletableFuture<>();
            store.storePolicy(policy, resumable, () -> stored.complete(null));
            stored.orTimeout(60, TimeUnit.SECONDS).join();
            return store.getInitialPolicy();
        }
    }

    private static StoredPolicy readPolicy(Path storeDirectory) {
        try (PolicyStore store = new PolicyStore(storeDirectory)) {
            return store.getInitialPolicy();
        }
    }

    @Test
    void restartFindsThePolicyAndTheStorageId() {
        long storageId = storePolicy(directory, FIRST, false).storageId();

        assertThat(storePolicy(directory, SECOND, true)).isEqualTo(new StoredPolicy(storageId, FIRST, false));
        assertThat(readPolicy(directory)).isEqualTo(new StoredPolicy(storageId, SECOND, true));
    }

    @Test
    void copyHasAnotherStorageIdAndIsNotResumable(@TempDir Path copy) throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        for (String name : List.of("lock", "policy", "resumable")) {
            Files.copy(directory.resolve(name), copy.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
        }

        StoredPolicy copied = readPolicy(copy);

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
                store.storePolicy(policy, true, () -> confirmedRevision.set(policy.getRevision()));
                LockSupport.parkNanos(writeNanos * step / stepCount);
            }

            StoredPolicy stored = readPolicy(directory);

            assertThat(stored.resumable()).isTrue();
            assertThat(stored.policy().getRevision()).isBetween(confirmedRevision.get(), policy.getRevision());
        }
    }

    @Test
    void crashBeforeTheRenameLeavesTheNewPolicyResumable() throws IOException {
        long storageId = storePolicy(directory, SECOND, true).storageId();
        Files.move(directory.resolve("policy"), directory.resolve("policy.next"));
        StateFiles.writeMessage(directory.resolve("policy"), FIRST);

        assertThat(readPolicy(directory)).isEqualTo(new StoredPolicy(storageId, SECOND, true));
    }

    @Test
    void crashBeforeTheNewPolicyIsMarkedLeavesTheEarlierOneResumable() throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        StateFiles.writeMessage(directory.resolve("policy.next"), SECOND);

        assertThat(readPolicy(directory)).isEqualTo(new StoredPolicy(storageId, FIRST, true));
    }

    @Test
    void failedWriteIsConfirmedOnceTheEarlierPolicyIsNotResumable() throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        Files.createDirectory(directory.resolve("partial.tmp"));

        storePolicy(directory, SECOND, true);

        assertThat(readPolicy(directory)).isEqualTo(new StoredPolicy(storageId, FIRST, false));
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
            store.storePolicy(SECOND, true, () -> stored.complete(null));
            stored.orTimeout(60, TimeUnit.SECONDS).join();
        }

        assertThat(readPolicy(detached)).isEqualTo(new StoredPolicy(storageId, FIRST, false));
    }

    @Test
    void nothingIsConfirmedAfterAFailedSyncUntilAWriteSucceeds() throws IOException {
        storePolicy(directory, FIRST, true);
        Path obstacle = Files.createDirectory(directory.resolve("partial.tmp"));
        AtomicBoolean syncFails = new AtomicBoolean(true);
        AtomicBoolean confirmed = new AtomicBoolean();
        try (PolicyStore store = new PolicyStore(directory, _ -> {
            if (syncFails.getAndSet(false)) {
                throw new IOException("Input/output error");
            }
        })) {
            store.storePolicy(SECOND, true, () -> confirmed.set(true));
            store.storePolicy(SECOND, true, () -> confirmed.set(true));
            store.awaitAttempts();
            assertThat(confirmed).isFalse();

            Files.delete(obstacle);
            store.storePolicy(SECOND, true, () -> confirmed.set(true));
            store.awaitAttempts();
            assertThat(confirmed).isTrue();
        }
    }

    @Test
    void damagedPolicyCountsAsAnEmptyDisk() throws IOException {
        long storageId = storePolicy(directory, FIRST, true).storageId();
        Files.writeString(directory.resolve("policy"), "damaged");

        assertThat(readPolicy(directory)).isEqualTo(StoredPolicy.createEmpty(storageId));
    }

    @Test
    void unusableDirectoryBlocksNoConfirmation() throws IOException {
        Path unusable = Files.createFile(directory.resolve("file")).resolve("data");

        assertThat(storePolicy(unusable, FIRST, true)).isEqualTo(StoredPolicy.createEmpty(0));
    }
}
