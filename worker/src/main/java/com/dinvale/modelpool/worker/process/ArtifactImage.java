package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.artifact.VerifiedImage;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The verified file from which one model process loads. */
public interface ArtifactImage {
    /** Is empty for a file that is not from the store, as in a training run. */
    default String getDigest() {
        return "";
    }

    /** Called once, when the replica's memory is reserved. The future completes on the worker's loop. */
    CompletableFuture<VerifiedImage> loadImage();

    /** Returns the directory of the model's environment, if it has one, once the image is loaded. */
    default @Nullable Path getEnvironmentDirectory() {
        return null;
    }

    /** Returns how the files of the model's environment differ from the approved ones, or null if they do not. */
    default @Nullable String findEnvironmentChange() {
        return null;
    }

    /** Returns the size that the policy gives, or 0. */
    default long getSizeBytes() {
        return 0;
    }

    /** The process has loaded, and no longer needs the path. */
    default void releaseImage() {}

    /** Returns a value that keeps changing between calls, unless the image is stalled. */
    default long sampleProgress() {
        return 0;
    }

    /** Evicts unused artifacts until the disk has space for {@code byteCount} bytes. */
    default void freeDiskSpace(long byteCount) {}
}
