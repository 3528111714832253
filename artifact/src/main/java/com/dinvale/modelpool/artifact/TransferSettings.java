package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.proto.TransferScheme;

/**
 * How a worker fetches and keeps artifacts.
 *
 * @param port where other workers fetch chunks
 * @param bytesPerSecond cap on artifact traffic in each direction; 0 means no limit
 * @param cacheBytes limit on the cache's files, those in use included
 * @param cacheEnabled false deletes a file as soon as no replica uses it
 * @param pacingEnabled whether uploads have a {@link SendWindow}
 * @param leavesEnabled whether a worker whose reserves leave little CPU time asks to be a leaf of swarms
 */
public record TransferSettings(
        StoreLocation store,
        int port,
        long bytesPerSecond,
        TransferScheme scheme,
        long cacheBytes,
        boolean cacheEnabled,
        boolean pacingEnabled,
        boolean leavesEnabled) {}
