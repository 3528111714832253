package com.dinvale.modelpool.artifact;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * The verified bytes of an artifact, from which one model process loads.
 *
 * @param unchanged tells on any thread, until the image is released, whether {@code path} has held only those bytes
 */
public record VerifiedImage(Path path, BooleanSupplier unchanged) {
    public static VerifiedImage ofImmutableFile(Path path) {
        return new VerifiedImage(path, () -> true);
    }
}
