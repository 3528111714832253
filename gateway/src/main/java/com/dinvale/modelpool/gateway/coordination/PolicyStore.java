package com.dinvale.modelpool.gateway.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.core.lease.StoredPolicy;
import com.dinvale.modelpool.core.recovery.EpochPromises;
import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's policy and promise on its disk, which a thread of its own writes. The file {@code resumable} names the inode of a
 * resumable {@code policy}, so a copy of either file, such as one from a backup, is not resumable.
 *
 * <p>A new policy is written as {@code policy.next}, and renamed only after {@code resumable} names it. So a crash at any point
 * leaves a resumable policy (journal/bugs/crash-during-policy-write.md).
 */
final class PolicyStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PolicyStore.class);
    private static final long RETRY_SECONDS = 1;

    private final Path directory;
    private final DirectorySync directorySync;
    private final Path policyFile;
    private final Path nextPolicyFile;
    private final Path resumableFile;
    private final Path promiseFile;
    private final PolicyFormat format;
    private final long storageId;
    private final boolean initiallyUnusable;
    private final EpochPromise initialPromise;
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("policy-store").daemon().factory());
    private @Nullable StoredPolicy initialPolicy;
    private @Nullable FileChannel lockChannel;

    /** The locked directory, also after its volume was unmounted or it was moved. */
    private @Nullable SecureDirectoryStream<Path> lockedDirectory;

    // Confined to the writer.
    private EpochPromise promise;
    private @Nullable Future<?> retry;
    private boolean failing;
    private boolean deletionUnsynced;

    /** Makes a deletion durable. */
    interface DirectorySync {
        void syncDirectory(FileChannel directory) throws IOException;
    }

    /** Throws if another process uses {@code directory}. Without a usable disk, the gateway still serves. */
    PolicyStore(Path directory) {
        this(directory, channel -> channel.force(true));
    }

    PolicyStore(Path directory, DirectorySync directorySync) {
        this.directorySync = directorySync;
        this.directory = directory;
        policyFile = directory.resolve("policy");
        nextPolicyFile = directory.resolve("policy.next");
        resumableFile = directory.resolve("resumable");
        promiseFile = directory.resolve("promise");
        format = new PolicyFormat(
                directory,
                task -> Thread.ofPlatform().name("policy-base").daemon().start(task));
        storageId = lockDirectory();
        StoredPolicy stored = readPolicy();
        promise = EpochPromise.getDefaultInstance();
        try {
            promise = StateFiles.readMessage(promiseFile, EpochPromise.parser());
        } catch (NoSuchFileException e) {
            LOG.debug("{} has no promise", directory);
        } catch (IOException e) {
            // A gateway that may have forgotten a promise must not pass for one with its own disk.
            LOG.warn("cannot read the promise in {}: {}", directory, e.toString());
            stored = new StoredPolicy(stored.storageId(), stored.policy(), false);
        }
        initialPolicy = stored;
        initiallyUnusable = storageId == 0 && stored.policy().getRevision() == 0;
        initialPromise = promise;
    }

    EpochPromise getInitialPromise() {
        return initialPromise;
    }

    /** Writes {@code request} if the stored promise allows it, and gives {@code callback} the promise that is stored then. */
    void storePromise(EpochPromise request, Consumer<EpochPromise> callback) {
        writer.execute(() -> {
            try {
                if (!request.equals(promise) && EpochPromises.acceptsRequest(promise, request)) {
                    checkDirectory();
                    StateFiles.writeMessage(promiseFile, request);
                    checkDirectory();
                    promise = request;
                    LOG.info("promised epoch {}; leaders of earlier epochs are refused", request.getEpoch());
                }
            } catch (IOException e) {
                LOG.error(
                        "cannot store the promise of epoch {} in {}: {}", request.getEpoch(), directory, e.toString());
            }
            callback.accept(promise);
        });
    }

    long getStorageId() {
        return storageId;
    }

    /** May be called once, so that this store does not keep a large, outdated policy in memory. */
    StoredPolicy takeInitialPolicy() {
        StoredPolicy stored = Objects.requireNonNull(initialPolicy);
        initialPolicy = null;
        return stored;
    }

    /** Returns the storage id. */
    @SuppressWarnings("StreamResourceLeak") // close() closes it.
    private long lockDirectory() {
        Path lockFile = directory.resolve("lock");
        try {
            Files.createDirectories(directory);
            lockChannel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lockChannel.tryLock() == null) {
                throw new OperationFailedException(
                        "another gateway process uses " + directory + "; give each its own --id");
            }
            lockedDirectory = (SecureDirectoryStream<Path>) Files.newDirectoryStream(directory);
            StateFiles.syncPath(directory.resolve(".."));
            return computeFileId(lockFile);
        } catch (IOException e) {
            LOG.error("cannot use {}; check --data-dir: {}", directory, e.toString());
            return 0;
        }
    }

    private void completeInterruptedWrite() {
        try {
            long fileId = computeFileId(nextPolicyFile);
            long resumableId = readResumableId();
            if (resumableId == fileId || resumableId == ~fileId) {
                renameNextPolicy();
            }
        } catch (NoSuchFileException e) {
            LOG.debug("{} has no interrupted write", directory);
        } catch (IOException e) {
            LOG.warn("cannot complete the write of {}: {}", nextPolicyFile, e.toString());
        }
    }

    private void renameNextPolicy() throws IOException {
        Files.move(nextPolicyFile, policyFile, StandardCopyOption.ATOMIC_MOVE);
        StateFiles.syncPath(directory);
    }

    private long readResumableId() throws IOException {
        return StateFiles.readMessage(resumableFile, Int64Value.parser()).getValue();
    }

    private StoredPolicy readPolicy() {
        completeInterruptedWrite();
        PolicySnapshot policy = PolicySnapshot.NONE;
        try {
            PolicyFormat.Content content = format.readPolicy(policyFile);
            policy = content.policy();
            long resumableId = readResumableId();
            return new StoredPolicy(
                    storageId,
                    policy,
                    storageId != 0 && resumableId == computeResumableId(policyFile, content.inline()));
        } catch (IOException e) {
            if (!(e instanceof NoSuchFileException)) {
                LOG.warn("cannot read the stored policy in {}: {}", directory, e.toString());
            }
            return new StoredPolicy(storageId, policy, false);
        }
    }

    /** Release 0.4.0 would take a difference for an empty policy, which must not be resumable. */
    private static long computeResumableId(Path file, boolean inline) throws IOException {
        return inline ? computeFileId(file) : ~computeFileId(file);
    }

    private static long computeFileId(Path file) throws IOException {
        String identity = Files.getAttribute(file, "unix:ino") + " " + Files.getAttribute(file, "creationTime");
        return ByteBuffer.wrap(Digests.createSha256().digest(identity.getBytes(UTF_8)))
                .getLong();
    }

    /**
     * Writes {@code policy}, and then runs {@code onStored} on the writer's thread. A full disk must not block a revocation,
     * so {@code onStored} also runs if the write fails and the earlier policy is not resumable any more.
     */
    void storePolicy(PolicySnapshot policy, boolean resumable, Runnable onStored) {
        writer.execute(() -> writeUntilStored(policy, resumable, onStored));
    }

    /** Blocks until each earlier {@link #storePolicy} has made its first attempt. */
    void awaitAttempts() {
        CompletableFuture.runAsync(() -> {}, writer).join();
    }

    private void writeUntilStored(PolicySnapshot policy, boolean resumable, Runnable onStored) {
        if (retry != null) {
            retry.cancel(false);
        }
        failing = !tryWrite(policy, resumable);
        if (failing && writer.isShutdown()) {
            // close() has interrupted the write. It is not confirmed, so the policy on the disk stays resumable.
            return;
        }
        deletionUnsynced &= failing;
        boolean confirmable = !failing || tryInvalidate();
        if (failing) {
            Runnable remaining = confirmable ? () -> {} : onStored;
            retry = writer.schedule(
                    () -> writeUntilStored(policy, resumable, remaining), RETRY_SECONDS, TimeUnit.SECONDS);
        }
        if (confirmable) {
            onStored.run();
        }
        if (!failing) {
            format.maintainBases(policy);
        }
    }

    private boolean tryWrite(PolicySnapshot policy, boolean resumable) {
        try {
            checkDirectory();
            boolean inline = format.writePolicy(nextPolicyFile, policy);
            if (resumable) {
                StateFiles.writeMessage(resumableFile, Int64Value.of(computeResumableId(nextPolicyFile, inline)));
            }
            renameNextPolicy();
            checkDirectory();
            return true;
        } catch (IOException e) {
            if (!failing && !writer.isShutdown()) {
                LOG.error(
                        "cannot store revision {} in {}, so a restart would lose it: {}",
                        policy.getRevision(),
                        directory,
                        e.toString());
            }
            return false;
        }
    }

    private void checkDirectory() throws IOException {
        if (lockedDirectory != null
                && !Objects.equals(
                        lockedDirectory
                                .getFileAttributeView(BasicFileAttributeView.class)
                                .readAttributes()
                                .fileKey(),
                        Files.getAttribute(directory, "fileKey"))) {
            throw new IOException("it is no longer the directory that was locked at the start");
        }
    }

    private void deleteResumableFile(SecureDirectoryStream<Path> parent) throws IOException {
        try {
            parent.deleteFile(resumableFile.getFileName());
        } catch (NoSuchFileException e) {
            // After a failed sync the file may still be on the disk, even if a later sync succeeds.
            if (deletionUnsynced) {
                throw e;
            }
        }
        try (FileChannel channel = (FileChannel) parent.newByteChannel(Path.of("."), Set.of(StandardOpenOption.READ))) {
            deletionUnsynced = true;
            directorySync.syncDirectory(channel);
            deletionUnsynced = false;
        }
    }

    private boolean tryInvalidate() {
        try {
            if (lockedDirectory != null) {
                deleteResumableFile(lockedDirectory);
            } else if (Files.deleteIfExists(resumableFile)) {
                StateFiles.syncPath(directory);
            }
            return true;
        } catch (IOException e) {
            // A directory that was unusable and without a policy at the start has nothing to resume from.
            return initiallyUnusable && !Files.exists(resumableFile);
        }
    }

    @Override
    public void close() {
        writer.shutdownNow();
        try {
            if (!writer.awaitTermination(RETRY_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("a write in {} has not ended within {} s", directory, RETRY_SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        try {
            if (lockChannel != null) {
                lockChannel.close();
            }
            if (lockedDirectory != null) {
                lockedDirectory.close();
            }
        } catch (IOException e) {
            LOG.warn("cannot unlock {}: {}", directory, e.toString());
        }
    }
}
