package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A replica's artifact cannot leave its worker's cache, so a small cache limits the replicas as memory does. */
public final class CacheCapacity {
    private CacheCapacity() {}

    /**
     * Returns whether replicas of {@code artifacts} fit the cache together. An artifact
     * that exceeds the cache alone is not counted, because its load fails with a message that says so.
     */
    public static boolean fitsCache(WorkerSpec spec, Supplier<Stream<ApprovedArtifact>> artifacts) {
        long cacheBytes = spec.getMaxArtifactBytes();
        return cacheBytes == 0
                || artifacts
                                .get()
                                .distinct()
                                .mapToLong(ApprovedArtifact::getSizeBytes)
                                .filter(size -> size <= cacheBytes)
                                .sum()
                        <= cacheBytes;
    }
}
