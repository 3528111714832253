package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.api.proto.SourceRequest;
import com.dinvale.modelpool.api.proto.TransferScheme;
import java.util.*;

/** The tracker's record of one worker's fetch of one artifact. Peers are named by their artifact address. */
final class TrackedFetch {
    final Tracker.Peer worker;
    final String digest;
    final TransferScheme scheme;
    final int rank;
    final long startNanos;
    final List<String> peers = new ArrayList<>();
    /** The peers whose upload count includes this fetch. */
    final List<String> countedPeers = new ArrayList<>();
    /** The peers that have failed this fetch. */
    final Set<String> excludedPeers = new HashSet<>();

    List<String> sparePeers = List.of();
    /** The fetch has a permit to read the store, or waits for one. */
    boolean readsStore;
    /** The fetch is not given to others as a source. Changes only while {@code countedPeers} is empty. */
    boolean leaf;
    /** Forwarding hops from a whole copy, when the fetch was last planned. */
    int depth;

    TrackedFetch(Tracker.Peer worker, SourceRequest request, long startNanos) {
        this.worker = worker;
        this.startNanos = startNanos;
        digest = request.getDigest();
        scheme = request.getScheme();
        rank = TransferPriorities.getRank(request.getPriority());
    }

    boolean isCritical() {
        return rank == 0;
    }

    /** A critical fetch takes the fastest sources, whatever that costs the exclusive slots. */
    boolean prefersLeaf() {
        return scheme == TransferScheme.SWARM && worker.isProtected() && !isCritical();
    }
}
