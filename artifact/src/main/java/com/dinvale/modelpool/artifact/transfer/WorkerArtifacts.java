package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.*;
import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TrackerRequest;
import com.dinvale.modelpool.artifact.ArtifactLease;
import com.dinvale.modelpool.artifact.TransferSettings;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.NodeSettings;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.nio.file.Path;
import java.util.concurrent.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * A worker's artifacts. Its methods are called on the worker's loop and hand the work to a loop of its own, so no
 * transfer, hashing or disk I/O delays a request.
 */
public final class WorkerArtifacts implements MeterBinder, AutoCloseable {
    private final NodeLoop loop = new NodeLoop("artifact");
    private final Executor workerLoop;
    private final TransferEngine engine;

    private volatile boolean closed;

    /**
     * @param tracker called on the worker's loop with each message for the leader; it may drop them while there is none
     * @param threadInitializer runs first on each thread that hashes or transfers, to lower its priority
     */
    public WorkerArtifacts(
            NodeSettings node,
            TransferSettings settings,
            Executor workerLoop,
            Consumer<TrackerRequest> tracker,
            Runnable threadInitializer) {
        this.workerLoop = workerLoop;
        try {
            engine = new TransferEngine(
                    loop,
                    node,
                    settings,
                    request -> workerLoop.execute(() -> tracker.accept(request)),
                    threadInitializer);
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
        loop.execute(threadInitializer);
    }

    public Address getAdvertisedAddress() {
        return engine.getAdvertisedAddress();
    }

    public ArtifactLease acquire(ApprovedArtifact artifact, Priority priority) {
        Lease lease = new Lease(artifact.getDigest());
        submitTask(() -> engine.acquireArtifact(artifact, priority, lease.fetched));
        return lease;
    }

    /** Fetches {@code artifact} into the cache with the lowest priority until a replica needs it, unless the cache is disabled. */
    public void prefetchArtifact(ApprovedArtifact artifact) {
        submitTask(() -> engine.prefetchArtifact(artifact));
    }

    public void cancelPrefetch(String digest) {
        submitTask(() -> engine.cancelPrefetch(digest));
    }

    /** Evicts unused artifacts until the disk has space for {@code byteCount} bytes of other files. */
    public void freeDiskSpace(long byteCount) {
        submitTask(() -> engine.freeDiskSpace(byteCount));
    }

    /** Returns the memory of the images that are kept for later loads. */
    public long getResidentImageBytes() {
        return engine.getResidentImageBytes();
    }

    /**
     * Those images may take a share of {@code byteCount}, which includes what they have. {@code onReleased} runs on the
     * worker's loop when the excess is free.
     */
    public void setUnreservedBytes(long byteCount, Runnable onReleased) {
        submitTask(() -> engine.setUnreservedBytes(byteCount).thenRunAsync(onReleased, workerLoop));
    }

    /** Limits prefetches to {@code idleCpus}, and other transfers that are not critical to {@code spareCpus}. */
    public void setSpareCpus(double spareCpus, double idleCpus) {
        engine.setSpareCpus(spareCpus, idleCpus);
    }

    /** {@code protectedWorker} means that transfers compete with a reserve for a CPU, so other workers should upload. */
    public void setProtected(boolean protectedWorker) {
        submitTask(() -> engine.setProtected(protectedWorker));
    }

    /** A leader has welcomed the worker. */
    public void onLeaderSession() {
        submitTask(engine::onLeaderSession);
    }

    public void onLeaderLost() {
        submitTask(engine::onLeaderLost);
    }

    public void onTrackerReply(TrackerReply reply) {
        submitTask(
                reply.hasUpload() ? () -> engine.repairStore(reply.getUpload()) : () -> engine.onTrackerReply(reply));
    }

    private void submitTask(Runnable task) {
        if (!closed) {
            loop.execute(task);
        }
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        engine.bindMeters(registry);
    }

    /** Blocks until the transfer loop has stopped. */
    @Override
    public void close() {
        submitTask(engine::close);
        closed = true;
        loop.close();
    }

    private final class Lease implements ArtifactLease {
        private final String digest;
        // These two complete on the transfer loop.
        private final CompletableFuture<Path> fetched = new CompletableFuture<>();
        private final CompletableFuture<VerifiedImage> image = new CompletableFuture<>();

        private final CompletableFuture<Path> file = forwardToWorkerLoop(fetched);
        private boolean released;
        private volatile long progress;

        Lease(String digest) {
            this.digest = digest;
        }

        private <T> CompletableFuture<T> forwardToWorkerLoop(CompletableFuture<T> source) {
            CompletableFuture<T> target = new CompletableFuture<>();
            source.whenCompleteAsync(
                    (value, cause) -> {
                        if (released) {
                            return;
                        }
                        if (cause == null) {
                            target.complete(value);
                        } else {
                            target.completeExceptionally(cause);
                        }
                    },
                    workerLoop);
            return target;
        }

        @Override
        public CompletableFuture<Path> getFile() {
            return file;
        }

        @Override
        public CompletableFuture<VerifiedImage> loadImage(Runnable threadInitializer) {
            submitTask(() -> {
                if (fetched.state() == Future.State.FAILED) {
                    image.completeExceptionally(fetched.exceptionNow());
                } else {
                    engine.loadImage(digest, threadInitializer, image);
                }
            });
            return forwardToWorkerLoop(image);
        }

        @Override
        public long sampleProgress() {
            long previous = progress;
            submitTask(() -> progress = engine.sampleProgress(digest, image));
            return previous;
        }

        @Override
        public void releaseImage() {
            submitTask(() -> engine.releaseImage(digest, image));
        }

        @Override
        public void release() {
            released = true;
            releaseImage();
            submitTask(() -> engine.releaseArtifact(digest, fetched));
        }
    }
}
