package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Purpose;

/** The kind of replica that a search looks for. */
public record ReplicaRequest(ModelState model, ReplicaVersion version, ReplicaClass replicaClass, Purpose purpose) {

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

    /** Returns whether the request is for a held canary, or for a version that has yet to pass its trial. */
    boolean isCanary() {
        return model.isHeldCanary()
                || (purpose != Purpose.RESERVE
                        && !version.equals(model.getRollout().getSafeVersion()));
    }
}
