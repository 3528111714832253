package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One worker: its last report, with the assignments that it has not acknowledged yet applied on top. */
final class WorkerState {
    static final long HEARTBEAT_NANOS = 250_000_000;

    /** Three missed heartbeats, less a margin. The worker gets no new replicas, and standby ones take over. */
    static final long SUSPECT_NANOS = 600_000_000;

    /** Longer than a pause of two seconds plus a heartbeat period. The worker's replicas are replaced. */
    static final long LOST_NANOS = 2_500_000_000L;

    /** A live worker whose link broke has dialled again by then. */
    static final long RECONNECT_NANOS = 100_000_000;

    final String id;
    WorkerSpec spec;
    final List<Replica> replicas = new ArrayList<>(4);
    final Set<Replica> changedReplicas = new LinkedHashSet<>();
    final List<Eviction> pendingEvictions = new ArrayList<>();
    final List<ApprovedArtifact> pendingPrefetches = new ArrayList<>(0);

    /** When each digest was last prefetched in this session. */
    final Map<String, Long> prefetchNanosByDigest = new HashMap<>();

    final Map<String, Backoff> backoffsByModel = new HashMap<>();

    @Nullable
    WorkerReport lastReport;

    /** Sequence of the last assignment of this session; 0 once a report reflects it. */
    long awaitedSequence;

    /** Whether {@link #replicas} derives from a report of the current session. */
    boolean reconciled;

    int drainingCount;
    long policyRevision;
    long lastMessageNanos;
    long silentNanos;
    long responsiveSinceNanos;
    long connectedNanos;
    long disconnectedNanos;

    /** A gateway has ejected one of the replicas since the last message, first at {@link #ejectedNanos}. */
    boolean ejected;

    long ejectedNanos;

    /** Most gateways have no link to the worker, so it is lost although the leader may hear it. */
    boolean unreachable;

    boolean connected;
    boolean lost;
    boolean cordoned;
    boolean terminating;

    WorkerState(String id, WorkerSpec spec) {
        this.id = id;
        this.spec = spec;
    }

    boolean isResponsive() {
        return !lost && silentNanos < SUSPECT_NANOS;
    }

    boolean isLeaving() {
        return cordoned || terminating;
    }

    boolean isAssignable() {
        return connected && reconciled && isResponsive();
    }

    boolean isSchedulable() {
        return isAssignable() && !isLeaving();
    }

    int getSharedSlots() {
        int slots = spec.getSlotCount();
        for (int index = 0; index < replicas.size(); index++) {
            slots -= replicas.get(index).getExclusiveSlots();
        }
        return slots;
    }

    double getUnreservedSlots() {
        double slots = spec.getSlotCount();
        for (int index = 0; index < replicas.size(); index++) {
            slots -= replicas.get(index).reservedSlots;
        }
        return Math.max(0, slots);
    }

    /** Returns whether pinned replicas are moving away so that a larger one fits. */
    boolean isMakingRoom() {
        for (int index = 0; index < replicas.size(); index++) {
            if (replicas.get(index).retiring && replicas.get(index).isPinned()) {
                return true;
            }
        }
        return false;
    }

    int countLoads() {
        int count = 0;
        for (int index = 0; index < replicas.size(); index++) {
            count += replicas.get(index).isReady() ? 0 : 1;
        }
        return count;
    }

    @Nullable
    Replica findReplica(String model, String digest) {
        for (Replica replica : replicas) {
            if (replica.model.name.equals(model) && replica.digest.equals(digest)) {
                return replica;
            }
        }
        return null;
    }

    /**
     * Estimates the shared slots that a replica of {@code model} gets here: what the other models leave, and at least
     * its fair share among those of its priority. A model of lower priority counts in part, because its requests are
     * not preempted.
     */
    double estimateSharedSlots(ModelState model) {
        int sharedSlots = getSharedSlots();
        double higher = 0;
        double equal = 0;
        double lower = 0;
        int equalCount = 1;
        for (int index = 0; index < replicas.size(); index++) {
            Replica other = replicas.get(index);
            if (other.model != model) {
                double busySlots = Math.min(sharedSlots, other.model.sharedSlotsPerReplica);
                int order = Integer.compare(other.model.getPriorityRank(), model.getPriorityRank());
                double guaranteed = order > 0 ? busySlots : Math.min(busySlots, other.getReservedShare());
                higher += guaranteed;
                equal += order == 0 ? busySlots - guaranteed : 0;
                equalCount += order == 0 ? 1 : 0;
                lower += order < 0 ? busySlots - guaranteed : 0;
            }
        }
        double available = Math.max(0, sharedSlots - higher);
        available = Math.max(available - equal, available / equalCount);
        return available - 0.35 * Math.min(available, lower);
    }

    void markModelsChanged() {
        replicas.forEach(replica -> {
            replica.model.reserveChanged = true;
            replica.model.elasticChanged = true;
        });
    }
}
