package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Purpose;
import org.jspecify.annotations.Nullable;

/**
 * The kind of replica that a search looks for.
 *
 * @param coldStart null unless requests wait for the replica, because no other answers them
 */
public record ReplicaRequest(
        ModelState model,
        ReplicaVersion version,
        ReplicaClass replicaClass,
        Purpose purpose,
        @Nullable ColdStart coldStart) {

    /**
     * The wait of a model's requests for its first replica.
     *
     * @param limitNanos when the load must begin at the latest
     * @param evictsBusyReplicas false while the model can wait for an idle replica instead
     */
    record ColdStart(long sinceNanos, long limitNanos, boolean evictsBusyReplicas) {}

    public ReplicaRequest(ModelState model, ReplicaVersion version, ReplicaClass replicaClass, Purpose purpose) {
        this(model, version, replicaClass, purpose, null);
    }

    /** Requests a replica of the version that is safe to serve now. */
    ReplicaRequest(ModelState model, ReplicaClass replicaClass, Purpose purpose) {
        this(model, model.getRollout().getSafeVersion(), replicaClass, purpose);
    }

    boolean isPinned() {
        return replicaClass == ReplicaClass.PINNED;
    }

    boolean isStandby() {
        return replicaClass == ReplicaClass.STANDBY;
    }

    /** Returns whether every request can be served without the replica, which therefore takes only spare capacity. */
    boolean isOptional() {
        return isStandby() || purpose == Purpose.LOCALITY;
    }

    /** Returns whether the request is for a held canary, or for a version that has yet to pass its canary stage. */
    boolean isCanary() {
        return model.isHeldCanary()
                || (purpose != Purpose.RESERVE
                        && !version.equals(model.getRollout().getSafeVersion()));
    }
}
