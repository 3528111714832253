package com.dinvale.modelpool.artifact;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** A replica's hold on an artifact. The cache keeps the file until {@link #release}. Confined to the worker's loop. */
public interface ArtifactLease {
    /**
     * Completes on the worker's loop, never during {@code acquire}, with the verified file, or with an {@code
     * OperationFailedException}. After {@link #release} it never completes.
     */
    CompletableFuture<Path> getFile();

    /** Cancels the fetch, or gives up the file. Further calls have no effect. */
    void release();
}
