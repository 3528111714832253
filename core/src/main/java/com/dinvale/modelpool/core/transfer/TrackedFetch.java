package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.api.proto.SourceRequest;
import com.dinvale.modelpool.api.proto.TransferScheme;
import java.util.*;

/** The tracker's record of one worker's fetch of one artifact. Peers are named by their artifact address. */
final class TrackedFetch {
    final Tracker.Peer worker;
    final String digest;
    final TransferScheme scheme;
    final FetchPriority priority;
    final List<String> peers = new ArrayList<>();
    /** The peers whose upload count includes this fetch. */
    final List<String> countedPeers = new ArrayList<>();
    /** The peers that have failed this fetch. */
    final Set<String> excludedPeers = new HashSet<>();
    /** The sources that this fetch has probed; an empty string stands for the store. */
    final Set<String> triedSources = new HashSet<>();

    final long startNanos;
    List<String> sparePeers = List.of();
    /** The fetch reads the store. */
    boolean readsStore;
    /** The store has won a probe against the fetch's peers. */
    boolean prefersStore;
    /** The store has failed this fetch. */
    boolean storeFailed;
    /** The fetch is not given to others as a source. Changes only while {@code countedPeers} is empty. */
    boolean leaf;
    /** Forwarding hops from a whole copy, when the fetch was last planned. */
    int depth;

    TrackedFetch(Tracker.Peer worker, SourceRequest request, long startNanos) {
        this.startNanos = startNanos;
        this.worker = worker;
        digest = request.getDigest();
        scheme = request.getScheme();
        priority = FetchPriority.of(request.getPriority(), request.getPrefetch());
    }

    boolean isCritical() {
        return priority == FetchPriority.CRITICAL;
    }

    boolean isPrefetch() {
        return priority == FetchPriority.PREFETCH;
    }

    /** A critical fetch takes the fastest sources, whatever that costs the reserves. */
    boolean prefersLeaf() {
        return scheme == TransferScheme.SWARM && worker.isProtected() && !isCritical();
    }
}
