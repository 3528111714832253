package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.core.policy.ReplicatedState;

/** What a gateway or controller may do after it has stored an {@link EpochPromise}. A promise binds only in its cluster. */
public final class EpochPromises {
    private EpochPromises() {}

    /** Returns the epoch that {@code promise} has promised in {@code clusterId}, or 0. */
    public static long getPromisedEpoch(EpochPromise promise, String clusterId) {
        return promise.getClusterId().equals(clusterId) ? promise.getEpoch() : 0;
    }

    /** Returns whether {@code request} may replace {@code stored}. No epoch is promised to two groups. */
    public static boolean acceptsRequest(EpochPromise stored, EpochPromise request) {
        return request.equals(stored) || request.getEpoch() > getPromisedEpoch(stored, request.getClusterId());
    }

    /**
     * Returns whether a gateway may have a session with the leader of {@code term}. Without sessions, that leader gets no
     * confirmations, and so acknowledges nothing.
     *
     * @param clusterId empty for a leader of release 0.4.0, which may be of any cluster
     */
    public static boolean acceptsLeader(EpochPromise stored, String clusterId, long term) {
        return term >> ReplicatedState.EPOCH_SHIFT
                >= (clusterId.isEmpty() ? stored.getEpoch() : getPromisedEpoch(stored, clusterId));
    }
}
