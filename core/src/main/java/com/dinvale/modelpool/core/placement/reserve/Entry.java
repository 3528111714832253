package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.Replica.UNPINNED;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A pinned replica in a {@link TargetLayout}. While {@code slots} is {@link Replica#UNPINNED}, it is only a candidate. */
final class Entry {
    /** Every role takes the worker's capacity. */
    enum Role {
        /** It is part of the reserve. */
        COUNTED,
        /** It is in service beside its predecessor, whose slots it inherits. The worker counts once for the reserve. */
        SUCCESSOR,
        /** It serves, or goes on loading, until a replica on another worker has replaced it. */
        MIGRATING,
        /** Its version is not in service, like a canary's, so any reserve may take its capacity. */
        EXPENDABLE
    }

    final Node node;
    final Reserve reserve;
    final ReplicaVersion version;
    final ApprovedArtifact artifact;
    final Role role;
    double slots = UNPINNED;

    Entry(Node node, Reserve reserve, ReplicaVersion version, ApprovedArtifact artifact, Role role) {
        this.node = node;
        this.reserve = reserve;
        this.version = version;
        this.artifact = artifact;
        this.role = role;
    }

    /** Creates a candidate with the version that restores {@code reserve}. */
    Entry(Node node, Reserve reserve) {
        this(node, reserve, reserve.version(), reserve.artifact(), Role.COUNTED);
    }

    WorkerState getWorker() {
        return node.getWorker();
    }

    String getZone() {
        return getWorker().getSpec().getZone();
    }

    boolean isCounted() {
        return role == Role.COUNTED;
    }

    boolean isExpendable() {
        return role == Role.EXPENDABLE;
    }

    boolean isOutdated() {
        return !version.equals(reserve.targetVersion());
    }

    /** Returns the replica of any class that the worker has for this entry; null if it has yet to be loaded. */
    @Nullable
    Replica findReplica() {
        return node.occupancy.findReplica(
                reserve.name(),
                replica -> !replica.getModel().isHeldCanary()
                        && replica.getVersion().equals(version));
    }

    boolean isReady() {
        Replica replica = findReplica();
        return replica != null && replica.isReady();
    }

    boolean isEstablished(long nowNanos) {
        Replica replica = findReplica();
        return replica != null && replica.isEstablished(nowNanos);
    }

    Node.Capacity computeCapacity() {
        return node.computeCapacity(this, List.of());
    }
}
