package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.ImpairmentThresholds.THRESHOLDS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.MILLISECOND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.proto.ReplicaState;
import java.util.ArrayList;
import java.util.List;

/**
 * Marks the pinned replicas that load far too slowly as overdue, so that others are loaded elsewhere. An overdue replica
 * keeps loading, and stays if it is ready first; a wrong verdict therefore costs one load and no time.
 */
final class OverdueLoads {
    private final ClusterState state;
    private final EventLog events;
    private long nextCheckNanos;

    OverdueLoads(ClusterState state, EventLog events) {
        this.state = state;
        this.events = events;
        nextCheckNanos = state.getNanos();
    }

    /** Checks once a second. While most workers load, the cause is shared, and further loads would add to it. */
    void markOverdueReplicas() {
        long nowNanos = state.getNanos();
        if (nowNanos - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = nowNanos + SECOND;
        List<Replica> loading = new ArrayList<>();
        int liveCount = 0;
        for (Occupancy occupancy : state.getOccupancies()) {
            liveCount += occupancy.getWorker().isLost() ? 0 : 1;
            occupancy.getReplicas().stream()
                    .filter(replica -> replica.isPinned() && !replica.isReady())
                    .forEach(loading::add);
        }
        if (2 * loading.stream().map(Replica::getWorker).distinct().count() > liveCount) {
            return;
        }
        for (Replica replica : loading) {
            long ageNanos = nowNanos - replica.getCreatedNanos();
            if (!replica.isOverdue() && ageNanos > THRESHOLDS.minLoadTimeoutNanos() && isOverdue(replica, ageNanos)) {
                replica.markOverdue();
                replica.getWorker()
                        .getBackoffs()
                        .recordFailure(replica.getModel().getName(), 0, nowNanos);
                state.markChanged(replica.getWorker());
                events.addEvent(
                        PlacementEvent.Kind.FAILURE,
                        replica,
                        "overdue",
                        "not ready after " + ageNanos / MILLISECOND
                                + " ms; another worker loads it if one has capacity");
            }
        }
    }

    /** Compares with the replicas of its version that have loaded since. Without most of them, only a slow fetch counts. */
    private boolean isOverdue(Replica replica, long ageNanos) {
        List<Replica> peers = state.selectReplicas(
                replica.getModel(),
                other -> other != replica
                        && other.getVersion().equals(replica.getVersion())
                        && (!other.isReady() || other.getReadyNanos() - replica.getCreatedNanos() > 0));
        if (peers.isEmpty()) {
            double fetchSeconds = (double) replica.getArtifact().getSizeBytes() / THRESHOLDS.minFetchBytesPerSecond();
            return replica.getState() == ReplicaState.FETCHING
                    && ageNanos > THRESHOLDS.minLoadTimeoutNanos() + fetchSeconds * SECOND;
        }
        long fasterCount = peers.stream()
                .filter(peer -> peer.isReady()
                        && THRESHOLDS.loadTimeoutFactor() * (peer.getReadyNanos() - peer.getCreatedNanos()) < ageNanos)
                .count();
        return 2 * fasterCount >= peers.size();
    }
}
