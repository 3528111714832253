package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.ArrayList;
import java.util.List;

/** Keeps the {@link ClusterState} in line with the workers' sessions, heartbeats and reports. */
final class WorkerTracker {
    private final ClusterState cluster;
    private long lastJoinNanos;
    private boolean roomAdded;

    WorkerTracker(ClusterState cluster) {
        this.cluster = cluster;
        lastJoinNanos = cluster.getNanos();
    }

    long getLastJoinNanos() {
        return lastJoinNanos;
    }

    void connectWorker(String id, WorkerSpec spec) {
        WorkerState worker = cluster.workersById.get(id);
        if (worker == null) {
            worker = new WorkerState(id, spec);
            worker.cordoned =
                    cluster.policy.getPolicy().getCordonedWorkersList().contains(id);
            cluster.workersById.put(id, worker);
            cluster.workers.add(worker);
            lastJoinNanos = cluster.getNanos();
        }
        cluster.assignments.discardChanges(worker);
        worker.prefetchNanosByDigest.clear();
        worker.spec = spec;
        worker.connected = true;
        worker.connectedNanos = cluster.getNanos();
        worker.unreachable = false;
        worker.ejected = false;
        worker.lost = false;
        worker.reconciled = false;
        worker.lastReport = null;
        worker.awaitedSequence = 0;
        worker.silentNanos = 0;
        worker.lastMessageNanos = cluster.getNanos();
        worker.responsiveSinceNanos = cluster.getNanos();
        cluster.events.addWorkerEvent(worker, "connected", "");
    }

    void recordHeartbeat(WorkerState worker) {
        worker.lastMessageNanos = cluster.getNanos();
        worker.ejected = false;
        if (worker.isResponsive() || worker.unreachable) {
            return;
        }
        worker.silentNanos = 0;
        worker.responsiveSinceNanos = cluster.getNanos();
        worker.markModelsChanged();
        if (worker.lost) {
            worker.lost = false;
            cluster.events.addWorkerEvent(worker, "returned", "");
            if (worker.lastReport != null && worker.awaitedSequence == 0) {
                reconcileReplicas(worker, worker.lastReport);
            }
        }
    }

    void recordEjection(String workerId) {
        WorkerState worker = cluster.workersById.get(workerId);
        if (worker != null && !worker.ejected) {
            worker.ejected = true;
            worker.ejectedNanos = cluster.getNanos();
        }
    }

    /** Classifies silent workers. {@code pausedNanos} is time in which this process could not have heard them. */
    void updateLiveness(long pausedNanos) {
        long nowNanos = cluster.getNanos();
        if (roomAdded) {
            roomAdded = false;
            cluster.retryPlacements();
        }
        for (WorkerState worker : cluster.workers) {
            if (worker.lost) {
                continue;
            }
            worker.lastMessageNanos += Math.min(pausedNanos, nowNanos - worker.lastMessageNanos);
            worker.ejected &= pausedNanos == 0;
            worker.silentNanos = computeSilence(worker, nowNanos);
            if (!worker.connected && nowNanos - worker.disconnectedNanos >= WorkerState.RECONNECT_NANOS) {
                loseWorker(worker, "its link closed");
            } else if (worker.silentNanos >= WorkerState.LOST_NANOS) {
                loseWorker(worker, "no message for " + worker.silentNanos / 1_000_000 + " ms");
            } else if (worker.unreachable) {
                loseWorker(worker, "most gateways have no link to " + worker.spec.getLinkAddress());
            } else if (!worker.isResponsive()) {
                worker.replicas.forEach(replica -> cluster.markChanged(replica.model));
            }
        }
    }

    /**
     * The limits on silence allow for a worker that stopped a whole heartbeat period after its last message. An ejection
     * shows that it stopped earlier, so the rest of that period counts as elapsed.
     */
    private static long computeSilence(WorkerState worker, long nowNanos) {
        long silentNanos = nowNanos - worker.lastMessageNanos;
        return worker.ejected && silentNanos >= WorkerState.SUSPECT_NANOS
                ? Math.max(silentNanos, nowNanos - worker.ejectedNanos + WorkerState.HEARTBEAT_NANOS)
                : silentNanos;
    }

    private void loseWorker(WorkerState worker, String message) {
        cluster.assignments.flushWorker(worker);
        worker.lost = true;
        worker.reconciled = false;
        cluster.events.addWorkerEvent(worker, "lost", message + "; it had " + worker.replicas.size() + " replicas");
        for (Replica replica : List.copyOf(worker.replicas)) {
            replica.model.reserveRetryNanos = cluster.getNanos();
            cluster.detachReplica(replica);
        }
    }

    void applyReport(WorkerState worker, WorkerReport report) {
        worker.lastReport = report;
        if (worker.terminating != report.getTerminating()) {
            worker.terminating = report.getTerminating();
            worker.markModelsChanged();
            if (worker.terminating) {
                cluster.events.addWorkerEvent(worker, "terminating", "");
            }
        }
        report.getFailuresList().forEach(failure -> applyFailure(worker, failure));
        if (report.getAssignmentTerm() == cluster.term && report.getAssignmentSequence() >= worker.awaitedSequence) {
            worker.awaitedSequence = 0;
        }
        // An earlier report would undo the assignments that are on their way. The worker reports again after them.
        if (worker.awaitedSequence == 0 && !worker.lost) {
            reconcileReplicas(worker, report);
        }
    }

    private void applyFailure(WorkerState worker, ReplicaFailure failure) {
        long nowNanos = cluster.getNanos();
        Replica replica = worker.findReplica(failure.getModel(), failure.getDigest());
        PlacementEvent event = cluster.events.addEvent(
                PlacementEvent.Kind.FAILURE,
                worker.id,
                failure.getModel(),
                failure.getDigest(),
                replica == null ? "" : EventLog.formatKeyword(replica.replicaClass),
                EventLog.formatKeyword(failure.getKind()),
                failure.getMessage());
        ModelState model = cluster.modelsByName.get(failure.getModel());
        if (model == null || !model.isApproved(failure.getDigest())) {
            return;
        }
        model.lastFailure = event;
        model.reserveChanged = true;
        model.rollout.recordFailure(failure);
        if (replica != null && replica.readingStore && failure.getKind() == ReplicaFailure.Kind.FETCH_FAILED) {
            cluster.store.recordFailure(model.backoffsByDigest.containsKey(failure.getDigest()), nowNanos);
        }
        boolean wasReady = replica != null && replica.isReady();
        worker.backoffsByModel.values().removeIf(backoff -> backoff.isExpired(nowNanos));
        worker.backoffsByModel
                .computeIfAbsent(model.name, unused -> new Backoff(wasReady ? 1 : 0))
                .recordFailure(nowNanos);
        // A fetch that fails while other workers serve the digest is that worker's problem.
        boolean local = failure.getKind() == ReplicaFailure.Kind.REJECTED
                || (failure.getKind() == ReplicaFailure.Kind.FETCH_FAILED
                        && model.replicas.stream()
                                .anyMatch(other -> other.isServing() && other.digest.equals(failure.getDigest())));
        if (!wasReady && !local) {
            model.getBackoff(failure.getDigest()).recordFailure(nowNanos);
        }
    }

    private void reconcileReplicas(WorkerState worker, WorkerReport report) {
        List<Replica> missing = new ArrayList<>(worker.replicas);
        worker.drainingCount = 0;
        for (ReplicaStatus status : report.getReplicasList()) {
            ModelState model = cluster.modelsByName.get(status.getModel());
            if (status.getState() == ReplicaState.DRAINING) {
                worker.drainingCount++;
            } else if (model != null && model.isApproved(status.getDigest())) {
                Replica known = worker.findReplica(status.getModel(), status.getDigest());
                missing.remove(known);
                Replica replica = known != null ? known : cluster.attachReplica(worker, model, status.getDigest());
                applyStatus(replica, status, known != null);
            } else if (cluster.policy.getRevision() >= Math.max(1, worker.policyRevision)) {
                cluster.sendEviction(worker, status.getModel(), status.getDigest(), Eviction.Cause.NOT_APPROVED);
            }
        }
        missing.forEach(cluster::detachReplica);
        if (!worker.reconciled) {
            worker.reconciled = true;
            roomAdded = true;
            cluster.lastChangeNanos = cluster.getNanos();
            worker.markModelsChanged();
        }
    }

    private void applyStatus(Replica replica, ReplicaStatus status, boolean known) {
        ModelState model = replica.model;
        boolean exclusive = status.getExclusiveSlots() > 0 || (status.getReservedShare() == 0 && model.isCritical());
        double reservedSlots = exclusive ? status.getExclusiveSlots() : status.getReservedShare();
        cluster.updateReplica(replica, status.getReplicaClass(), reservedSlots, exclusive);
        replica.sentClass = status.getReplicaClass();
        replica.memoryBytes = status.getMemoryBytes();
        if (status.getState() == ReplicaState.READY && !replica.isReady()) {
            replica.readyNanos = cluster.getNanos();
            model.rollout.recordReady(replica.digest);
            cluster.markChanged(model);
            if (known) {
                model.backoffsByDigest.remove(replica.digest);
                String message = "loaded in " + status.getLoadNanos() / 1_000_000 + " ms";
                cluster.events.addEvent(PlacementEvent.Kind.READY, replica, "", message);
            }
            if (status.getLoadNanos() > 0 && (model.loadNanos == 0 || status.getLoadNanos() < model.loadNanos)) {
                model.loadNanos = status.getLoadNanos();
            }
            // A warm-up request is slower than later ones, so the shortest is the best guess until gateways report.
            if (status.getServiceNanos() > 0
                    && (model.serviceNanos == 0 || status.getServiceNanos() < model.serviceNanos / 4 * 3)) {
                model.serviceNanos = status.getServiceNanos();
            }
        }
        replica.state = status.getState();
        if (replica.readingStore && replica.state != ReplicaState.FETCHING) {
            replica.readingStore = false;
            cluster.store.recordSuccess();
        }
    }
}
