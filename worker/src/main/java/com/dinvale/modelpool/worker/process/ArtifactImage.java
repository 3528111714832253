package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.artifact.VerifiedImage;
import java.util.concurrent.CompletableFuture;

/** The verified file from which one model process loads. */
public interface ArtifactImage {
    /** Called once, when the replica's memory is reserved. The future completes on the worker's loop. */
    CompletableFuture<VerifiedImage> loadImage();

    /** The process has loaded, and no longer needs the path. */
    default void releaseImage() {}
}
