package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.artifact.VerifiedImage;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The image of a model that also needs {@code environment}. */
public record EnvironmentImage(ArtifactImage artifact, EnvironmentCache.Environment environment)
        implements ArtifactImage {
    @Override
    public CompletableFuture<VerifiedImage> loadImage() {
        return environment.getPrefix().thenCombine(artifact.loadImage(), (_, image) -> image);
    }

    @Override
    public Path getEnvironmentDirectory() {
        return environment.getPrefix().resultNow();
    }

    @Override
    public @Nullable String findEnvironmentChange() {
        return environment.findChange();
    }

    @Override
    public long getSizeBytes() {
        return artifact.getSizeBytes();
    }

    @Override
    public void releaseImage() {
        artifact.releaseImage();
    }

    @Override
    public long sampleProgress() {
        return artifact.sampleProgress() + environment.sampleProgress();
    }

    @Override
    public void freeDiskSpace(long byteCount) {
        environment.deleteUnusedEnvironments();
        artifact.freeDiskSpace(byteCount);
    }

    @Override
    public String getDigest() {
        return artifact.getDigest();
    }
}
