package com.dinvale.modelpool.core.transfer;

import com.dinvale.modelpool.core.transfer.Tracker.Peer;

/** The measures by which a peer is chosen as a source. Whatever lowers one must call {@link Peer#resetCosts}. */
enum SourceCost {
    /** In forwarding hops. */
    CHAIN,
    /** The peer's uploads. */
    UPLOADS,
    /** The same, but a protected peer counts as having more. */
    WEIGHTED_UPLOADS,
    /** The peer's uploads, those to leaves included, plus {@link #LEAVES_FULL} or {@link #UNAVAILABLE}. */
    LEAF_UPLOADS;

    /** The peer serves {@link #MAX_LEAF_UPLOADS} leaves. */
    static final int LEAVES_FULL = 1 << 20;

    static final int UNAVAILABLE = Integer.MAX_VALUE;

    /** Leaves at most double the uploads of a swarm's member. */
    private static final int MAX_LEAF_UPLOADS = Tracker.SWARM_DEGREE;
    /** A second upload halves the rate of two whole chains, so only a very long chain branches. */
    private static final int UPLOAD_HOPS = 512;

    private static final int OTHER_FETCH_HOPS = 32;
    private static final int PROTECTED_HOPS = 64;
    private static final int PROTECTED_UPLOADS = 3;

    int computeCost(Peer peer, String digest) {
        int uploadCount = peer.getUploadCount();
        return switch (this) {
            case CHAIN -> {
                TrackedFetch fetch = peer.fetches.get(digest);
                yield UPLOAD_HOPS * uploadCount
                        + (peer.isProtected() ? PROTECTED_HOPS : 0)
                        + (fetch == null ? 0 : OTHER_FETCH_HOPS * (peer.fetches.size() - 1) + fetch.depth);
            }
            case UPLOADS -> uploadCount;
            case WEIGHTED_UPLOADS -> uploadCount + (peer.isProtected() ? PROTECTED_UPLOADS : 0);
            case LEAF_UPLOADS -> {
                int leafCount = peer.getLeafUploadCount();
                yield peer.isProtected()
                        ? UNAVAILABLE
                        : uploadCount + leafCount + (leafCount < MAX_LEAF_UPLOADS ? 0 : LEAVES_FULL);
            }
        };
    }
}
