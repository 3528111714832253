package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.artifact.ArtifactLease;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.runtime.UnpackedEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The unpacked environments of one worker. Each is unpacked once for all replicas that use it. Confined to the worker's loop. */
public final class EnvironmentCache {
    /** This many stay on the disk without a replica, the last used ones. */
    private static final int MAX_UNUSED_COUNT = 4;

    private static final Logger LOG = LoggerFactory.getLogger(EnvironmentCache.class);

    private final Executor loop;
    private final Path directory;
    private final Map<String, Environment> environmentsByDigest = new HashMap<>();
    private final Deque<Environment> unused = new ArrayDeque<>();

    /** Nothing has watched the files of an earlier process, so they are deleted. */
    private final CompletableFuture<@Nullable Void> cleanup;

    private long createdCount;

    /** The disk has less space than an environment unpacks to. */
    static final class DiskFullException extends OperationFailedException {
        private final long neededBytes;

        DiskFullException(String digest, long neededBytes, IOException cause) {
            super("the disk is full: the environment " + digest + " unpacks to " + neededBytes + " bytes", cause);
            this.neededBytes = neededBytes;
        }

        long getNeededBytes() {
            return neededBytes;
        }
    }

    public EnvironmentCache(Executor loop, Path directory) {
        this.loop = loop;
        this.directory = directory;
        cleanup = CompletableFuture.runAsync(() -> deleteFiles(directory), EnvironmentCache::startThread);
    }

    private static void startThread(Runnable task) {
        Thread.ofPlatform().name("environment").daemon().start(task);
    }

    private static void deleteFiles(Path path) {
        try {
            FileTrees.deleteTree(path);
        } catch (IOException e) {
            LOG.warn("cannot delete {}: {}", path, ErrorMessages.describeError(e));
        }
    }

    /**
     * Returns the environment {@code digest}, which stays on the disk until its {@link Environment#release}.
     *
     * @param threadInitializer runs first on each thread that verifies or unpacks it, to set its priority
     */
    public Environment acquireEnvironment(String digest, Supplier<ArtifactLease> fetcher, Runnable threadInitializer) {
        Environment environment = environmentsByDigest.get(digest);
        if (environment == null || environment.findChange() != null) {
            environment = new Environment(digest, fetcher.get(), threadInitializer);
            environmentsByDigest.put(digest, environment);
        }
        unused.remove(environment);
        environment.userCount++;
        return environment;
    }

    /** One unpacked copy. It is finished even if its first user leaves, because that one's successor would start again. */
    public final class Environment {
        private final String digest;
        private final ArtifactLease lease;
        private final Path files = directory.resolve(Long.toString(++createdCount));
        private final AtomicLong progress = new AtomicLong();
        private final CompletableFuture<Path> prefix = new CompletableFuture<>();
        private @Nullable UnpackedEnvironment unpacked;
        private int userCount;

        private Environment(String digest, ArtifactLease lease, Runnable threadInitializer) {
            this.digest = digest;
            this.lease = lease;
            lease.loadImage(threadInitializer)
                    .thenCombineAsync(
                            cleanup, (image, _) -> unpackImage(image, threadInitializer), EnvironmentCache::startThread)
                    .whenCompleteAsync(this::onUnpacked, loop);
        }

        private UnpackedEnvironment unpackImage(VerifiedImage image, Runnable threadInitializer) {
            threadInitializer.run();
            try {
                UnpackedEnvironment result = new UnpackedEnvironment(image.path(), files, progress);
                if (!image.unchanged().getAsBoolean()) {
                    result.close();
                    throw new IOException("its cached artifact was opened for writing");
                }
                return result;
            } catch (IOException e) {
                long neededBytes = UnpackedEnvironment.measureArchive(image.path());
                if (Objects.requireNonNull(directory.getParent()).toFile().getUsableSpace() < neededBytes) {
                    throw new DiskFullException(digest, neededBytes, e);
                }
                throw new OperationFailedException(
                        "cannot unpack the environment " + digest + ": " + ErrorMessages.describeError(e), e);
            } catch (InvalidInputException e) {
                throw new InvalidInputException("the environment " + digest + " is invalid: " + e.getMessage(), e);
            }
        }

        private void onUnpacked(@Nullable UnpackedEnvironment result, @Nullable Throwable failure) {
            lease.release();
            unpacked = result;
            if (result != null) {
                LOG.info("environment {} is unpacked in {}", digest, files);
                prefix.complete(result.getPrefix());
            } else {
                environmentsByDigest.remove(digest, this);
                prefix.completeExceptionally(failure);
            }
            retireIfUnused();
        }

        /** Completes on the worker's loop with the directory that has {@code bin/python}. */
        public CompletableFuture<Path> getPrefix() {
            return prefix;
        }

        /** Returns a value that keeps changing between calls, unless the fetch or the unpacking is stalled. */
        public long sampleProgress() {
            return prefix.isDone() ? 0 : lease.sampleProgress() + progress.get();
        }

        /** Returns how the files differ from the approved ones, or null if they do not. The next user then gets a new copy. */
        public @Nullable String findChange() {
            String change = unpacked == null ? null : unpacked.findChange();
            if (change != null && environmentsByDigest.remove(digest, this) && unused.remove(this)) {
                deleteEnvironment();
            }
            return change == null ? null : "the environment " + digest + " is damaged: " + change;
        }

        /** Frees the disk of the cache's environments that no replica uses. */
        void deleteUnusedEnvironments() {
            while (!unused.isEmpty()) {
                unused.remove().deleteEnvironment();
            }
        }

        public void release() {
            userCount--;
            retireIfUnused();
        }

        private void retireIfUnused() {
            if (userCount > 0 || !prefix.isDone()) {
                return;
            }
            if (!equals(environmentsByDigest.get(digest))) {
                deleteEnvironment();
                return;
            }
            unused.add(this);
            if (unused.size() > MAX_UNUSED_COUNT) {
                unused.remove().deleteEnvironment();
            }
        }

        private void deleteEnvironment() {
            environmentsByDigest.remove(digest, this);
            if (unpacked != null) {
                unpacked.close();
                unpacked = null;
            }
            startThread(() -> deleteFiles(files));
        }
    }
}
