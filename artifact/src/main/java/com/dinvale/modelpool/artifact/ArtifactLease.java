package com.dinvale.modelpool.artifact;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * A replica's hold on an artifact. The cache keeps the file until {@link #release}. Its futures complete on the worker's
 * loop, never during a call, and fail with an {@code OperationFailedException}. Confined to the worker's loop.
 */
public interface ArtifactLease {
    /** Completes with the cached file once it is complete. That file may change at any time, so no model may load it. */
    CompletableFuture<Path> getFile();

    /**
     * Brings the artifact into memory and verifies it. Called at most once, when the replica's memory is reserved.
     *
     * @param threadInitializer runs first on each thread that does so, to set its priority
     */
    CompletableFuture<VerifiedImage> loadImage(Runnable threadInitializer);

    /** Returns a value that keeps changing between calls, unless the transfer loop or the verification is blocked. */
    long sampleProgress();

    /** Invalidates the path of the image. Its memory is freed unless a process has opened or mapped it. */
    void releaseImage();

    /** Cancels the fetch, or gives up the file and the image. No future completes later. May be repeated. */
    void release();
}
