package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ReplicaClass;

/**
 * The kind of replica that a planner asks the {@link Placer} for.
 *
 * @param reservedSlots the reserve that a pinned replica should get
 * @param cause the keyword for the load event
 */
record ReplicaRequest(
        ModelState model, String digest, ReplicaClass replicaClass, double reservedSlots, Mode mode, String cause) {
    /** How the replica may come about. */
    enum Mode {
        /** By raising the class of a replica that exists, or by a load. */
        PROMOTE_OR_LOAD,
        /** Without a load. */
        PROMOTE,
        /** As the successor of an outdated replica, possibly on its worker, where it inherits the reserve. */
        SUCCEED
    }

    boolean isPinned() {
        return replicaClass == ReplicaClass.PINNED;
    }

    boolean isStandby() {
        return replicaClass == ReplicaClass.STANDBY;
    }
}
