package com.dinvale.modelpool.artifact;

/**
 * An entry in a store's listing.
 *
 * @param idleSeconds time since the last push or approval, by the store's clock
 * @param copyCount how many of the stores that answered have a copy that is not known to be damaged
 */
public record StoredArtifact(String digest, long sizeBytes, long idleSeconds, int copyCount) {
    /** Combines the entries that two stores have for one digest. */
    public StoredArtifact mergeEntry(StoredArtifact other) {
        return new StoredArtifact(
                digest,
                copyCount > 0 ? sizeBytes : other.sizeBytes,
                Math.min(idleSeconds, other.idleSeconds),
                copyCount + other.copyCount);
    }
}
