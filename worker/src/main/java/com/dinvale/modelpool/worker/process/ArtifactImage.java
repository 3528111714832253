package com.dinvale.modelpool.worker.process;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** The verified, immutable file from which one model process loads. */
public interface ArtifactImage {
    /** Called once, when the replica's memory is reserved. The future completes on the worker's loop. */
    CompletableFuture<Path> loadImage();

    /** The process has loaded, and no longer needs the path. */
    default void releaseImage() {}
}
