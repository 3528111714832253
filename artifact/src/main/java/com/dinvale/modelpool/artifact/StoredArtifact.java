package com.dinvale.modelpool.artifact;

/**
 * An entry in a store's listing.
 *
 * @param idleSeconds time since the last push or approval, by the store's clock
 */
public record StoredArtifact(String digest, long sizeBytes, long idleSeconds) {}
