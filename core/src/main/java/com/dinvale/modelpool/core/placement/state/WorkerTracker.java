package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.MILLISECOND;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Ejection;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.LinkedWorker;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link ClusterState} in line with the workers' sessions, heartbeats and reports. */
public final class WorkerTracker {
    private final ClusterState state;
    private final EventLog events;
    private final AssignmentQueue assignments;
    private final PauseAwareClock livenessClock;
    private final ImpairmentTracker impairments;
    private final long term;

    /** The workers that are not overdue, in the order of their last messages. */
    private final SequencedSet<WorkerState> heardWorkers = new LinkedHashSet<>();

    /** The only workers whose liveness a round checks. The removal of a worker keeps the order of the other indexes. */
    private final Set<WorkerState> doubtfulWorkers = new TreeSet<>(Comparator.comparingInt(WorkerState::getIndex));

    private long membershipVersion;
    private long lastJoinNanos;
    private long lastLateJoinNanos;
    private boolean capacityAdded;
    /** Most gateways lack links to most workers, so the fault is at the gateways. */
    private boolean gatewaysImpaired;

    /** {@code livenessClock} stands still while this process cannot read the workers' messages. */
    public WorkerTracker(
            ClusterState state, StateWriter writer, EventLog events, PauseAwareClock livenessClock, long term) {
        this.state = state;
        this.events = events;
        this.livenessClock = livenessClock;
        this.term = term;
        impairments = new ImpairmentTracker(state, events);
        assignments = writer.getAssignments();
        lastJoinNanos = livenessClock.getNanos();
        lastLateJoinNanos = lastJoinNanos;
    }

    /** Returns a number that changes whenever a worker has joined, has returned or is lost. */
    public long getMembershipVersion() {
        return membershipVersion;
    }

    public ImpairmentTracker getImpairments() {
        return impairments;
    }

    /** Returns whether a worker that this leader did not know has connected within the gap between joins. */
    public boolean isJoining() {
        return livenessClock.getNanos() - lastJoinNanos < LIVENESS.joinGapNanos();
    }

    /** Returns whether the report shows a later term: this leader is deposed, or the controllers have old disks. */
    public boolean showsLaterTerm(WorkerReport report) {
        return assignments.isBehind(report);
    }

    /** Returns whether the worker's current process has reported {@code revision} or a later one. */
    public boolean hasAppliedRevision(String id, long revision) {
        WorkerState worker = findWorker(id);
        return worker != null && worker.isAssignable() && worker.getPolicyRevision() >= revision;
    }

    private @Nullable WorkerState findWorker(String id) {
        Occupancy occupancy = state.findOccupancy(id);
        return occupancy == null ? null : occupancy.getWorker();
    }

    public WorkerState connectWorker(String id, WorkerSpec spec) {
        WorkerState worker = findWorker(id);
        if (worker == null) {
            worker = new WorkerState(id, spec);
            worker.setCordoned(
                    state.getPolicy().getSettings().getCordonedWorkersList().contains(id));
            state.addWorker(worker);
            lastJoinNanos = livenessClock.getNanos();
        }
        assignments.discardChanges(worker);
        state.getArtifacts().removeWorker(worker);
        state.openSession(worker, spec, livenessClock.getNanos());
        heardWorkers.addLast(worker);
        events.addWorkerEvent(worker, "connected", "");
        return worker;
    }

    public void disconnectWorker(String id) {
        WorkerState worker = findWorker(id);
        if (worker != null) {
            worker.closeSession(livenessClock.getNanos());
            doubtfulWorkers.add(worker);
            state.getArtifacts().removeWorker(worker);
        }
    }

    /** Forgets a worker, unless it is live. */
    public void removeWorker(String id) {
        WorkerState worker = findWorker(id);
        if (worker != null && worker.isLost()) {
            assignments.discardChanges(worker);
            heardWorkers.remove(worker);
            doubtfulWorkers.remove(worker);
            state.removeWorker(worker);
            events.addWorkerEvent(worker, "removed", "");
        }
    }

    /** Receives every message of a connected worker, heartbeats included. */
    public void applyMessage(String id, NodeMessage message) {
        WorkerState worker = findWorker(id);
        if (worker == null) {
            return;
        }
        long livenessNanos = livenessClock.getNanos();
        worker.recordMessage(message.getPolicyRevision(), livenessNanos);
        heardWorkers.addLast(worker);
        if (!worker.isResponsive() && worker.findLossCause(gatewaysImpaired, livenessNanos) == null) {
            restoreWorker(worker);
        }
        if (message.hasTracker()) {
            state.getArtifacts().applyRequest(worker, message.getTracker(), state.getPolicy(), state.getNanos());
        } else if (message.hasWorkerReport()) {
            // The report would undo what has not been sent, so that goes first and the worker reports again.
            assignments.flushWorker(worker);
            applyReport(worker, message.getWorkerReport());
        }
        assignments.flushUrgent();
    }

    /** Applies what a gateway reports about workers. */
    public void applyGatewayReport(String gatewayId, DemandReport report) {
        impairments.applyDemand(gatewayId, report);
        for (LinkedWorker linked : report.getLinkedWorkersList()) {
            if (findWorker(linked.getWorkerId()) == null) {
                state.getLateWorkers().addWorker(gatewayId, linked);
            }
        }
        for (String id : report.getUnreachableWorkerIdsList()) {
            WorkerState worker = findWorker(id);
            if (worker == null || worker.findReportedReplicas() == null) {
                state.getLateWorkers().removeLink(gatewayId, id);
            }
            if (worker != null) {
                worker.recordMissingLink(gatewayId, livenessClock.getNanos());
                doubtfulWorkers.add(worker);
            }
        }
        for (Ejection ejection : report.getEjectionsList()) {
            WorkerState worker = findWorker(ejection.getWorkerId());
            if (worker != null) {
                worker.recordEjection(livenessClock.getNanos());
            }
            String message = gatewayId + ": " + ejection.getCause();
            events.addEvent(
                    PlacementEvent.Kind.EJECTION,
                    ejection.getWorkerId(),
                    ejection.getModel(),
                    "",
                    "",
                    "ejected",
                    message);
        }
    }

    /**
     * Returns whether some of the {@code directorySize} workers are unreachable for most gateways, and all others have
     * reported. Those must be the majority, because otherwise the pool is probably starting.
     */
    public boolean accountsForDirectory(int directorySize) {
        long gatewayCount = state.getPolicy().getSettings().getGatewaysList().stream()
                .filter(gateway -> !gateway.getQuotaSuspended())
                .count();
        int unreachableCount = state.getLateWorkers().removeUnreachableWorkers((int) Math.max(1, gatewayCount));
        if (unreachableCount == 0) {
            return false;
        }
        long reportedCount = state.getOccupancies().stream()
                .filter(occupancy -> occupancy.getWorker().isAssignable())
                .count();
        return reportedCount > unreachableCount && reportedCount + unreachableCount >= directorySize;
    }

    /** Classifies silent and unreachable workers. */
    public void updateLiveness() {
        long livenessNanos = livenessClock.getNanos();
        if (livenessNanos - lastLateJoinNanos >= LIVENESS.lateJoinGapNanos()) {
            state.getLateWorkers().removeAll();
        }
        int gatewayCount = state.getPolicy().getSettings().getGatewaysCount();
        while (!heardWorkers.isEmpty() && heardWorkers.getFirst().isOverdue(livenessNanos)) {
            doubtfulWorkers.add(heardWorkers.removeFirst());
        }
        int liveCount = state.getOccupancies().size() - doubtfulWorkers.size();
        int missingLinkBalance = -liveCount;
        Map<String, Integer> cutOffCounts = new HashMap<>();
        for (WorkerState worker : doubtfulWorkers) {
            worker.updateSilence(gatewayCount, livenessNanos);
            missingLinkBalance += !worker.hasRecentMessage() ? 0 : worker.isLinkMissing() ? 1 : -1;
            if (worker.hasRecentMessage()) {
                liveCount++;
                worker.getCutOffGateways().forEach(id -> cutOffCounts.merge(id, 1, Integer::sum));
            }
        }
        gatewaysImpaired = missingLinkBalance > 0;
        int halfCount = liveCount / 2;
        cutOffCounts.values().removeIf(count -> count <= halfCount);
        // Clients leave an isolated gateway, but they have nowhere to go if most gateways lack the same workers.
        state.setIsolatedGateways(gatewaysImpaired ? Set.of() : cutOffCounts.keySet());
        doubtfulWorkers.removeIf(WorkerState::isHealthy);
        for (WorkerState worker : doubtfulWorkers) {
            Occupancy occupancy = state.getOccupancy(worker);
            String cause = worker.isLost() ? null : worker.findLossCause(gatewaysImpaired, livenessNanos);
            if (cause != null) {
                loseWorker(occupancy, cause);
            } else if (!worker.isResponsive() && !occupancy.getReplicas().isEmpty()) {
                state.markSilent(worker);
            }
        }
        impairments.updateImpairments();
        if (capacityAdded) {
            capacityAdded = false;
            for (ModelState model : state.getDirtyModels()) {
                if (model.getPendingCause(Purpose.RESERVE) != PendingCause.NONE) {
                    // So that it is planned before a rollout takes the capacity.
                    state.markChanged(model);
                }
                model.retrySearches();
            }
        }
    }

    private void loseWorker(Occupancy occupancy, String cause) {
        WorkerState worker = occupancy.getWorker();
        assignments.flushWorker(worker);
        worker.markLost();
        membershipVersion++;
        events.addWorkerEvent(
                worker,
                worker.isTerminating() ? "left" : "lost",
                cause + "; it had " + occupancy.getReplicas().size() + " replicas");
        for (Replica replica : occupancy.getReplicas()) {
            replica.getModel().retrySearches();
            state.detachReplica(replica);
        }
    }

    private void restoreWorker(WorkerState worker) {
        boolean wasLost = worker.isLost();
        worker.markResponsive(livenessClock.getNanos());
        state.markModelsChanged(worker);
        if (wasLost) {
            events.addWorkerEvent(worker, "returned", "");
            reconcileReplicas(worker);
        }
    }

    private void applyReport(WorkerState worker, WorkerReport report) {
        if (worker.isTerminating() != report.getTerminating()) {
            state.markChanged(worker);
            if (report.getTerminating()) {
                events.addWorkerEvent(worker, "terminating", "");
            }
        }
        worker.recordReport(report, term);
        report.getFailuresList().forEach(failure -> applyFailure(worker, failure));
        reconcileReplicas(worker);
    }

    private void applyFailure(WorkerState worker, ReplicaFailure failure) {
        long nowNanos = state.getNanos();
        Replica replica = state.getOccupancy(worker)
                .findByVersion(
                        failure.getModel(),
                        ReplicaVersion.newBuilder()
                                .setDigest(failure.getDigest())
                                .setRuntime(failure.getRuntime())
                                .setMemoryBytes(failure.getMemoryBytes())
                                .build());
        PlacementEvent event = events.addEvent(
                PlacementEvent.Kind.FAILURE,
                worker.getId(),
                failure.getModel(),
                failure.getDigest(),
                replica == null ? "" : EventLog.formatKeyword(replica.getReplicaClass()),
                EventLog.formatKeyword(failure.getKind()),
                failure.getMessage());
        if (replica == null) {
            return;
        }
        ModelState model = replica.getModel();
        model.recordFailure(replica.getVersion(), failure, event);
        if (failure.getQuarantined()) {
            model.quarantineDigest(replica.getDigest());
        }
        state.markChanged(model);
        // A replica that was ready is loaded again at once the first time.
        worker.getBackoffs().recordFailure(model.getName(), replica.isReady() ? 1 : 0, nowNanos);
        boolean local = failure.getKind() == ReplicaFailure.Kind.REJECTED;
        if (failure.getKind() == ReplicaFailure.Kind.FETCH_FAILED) {
            state.getArtifacts().recordFailedFetch(failure.getDigest(), nowNanos);
            // A fetch that fails while other workers serve the digest is that worker's problem.
            local = state.getReplicas(model).stream()
                    .anyMatch(other -> other.isServing() && other.getDigest().equals(failure.getDigest()));
        }
        if (!replica.isReady() && !isStoreFailure(failure)) {
            // A worker that fails again where another one serves is faulty, and must not delay the loads on the others.
            local |= state.getLoadFailures().recordFailure(replica, nowNanos) > 1
                    && state.getReplicas(model).stream()
                            .anyMatch(other ->
                                    other.isServing() && other.getVersion().equals(replica.getVersion()));
        }
        if (!replica.isReady() && !local) {
            model.getBackoffs().recordFailure(replica.getVersion(), LOADS.failureCount() - 1, nowNanos);
        }
        if (replica.isReady() && failure.getKind() != ReplicaFailure.Kind.REJECTED) {
            replica.markFailed();
            worker.markUnreconciled(model.getName());
            state.markChanged(replica, false);
        }
    }

    private boolean isStoreFailure(ReplicaFailure failure) {
        return failure.getKind() == ReplicaFailure.Kind.FETCH_FAILED
                && state.getArtifacts().isStoreDown(state.getNanos());
    }

    private void reconcileReplicas(WorkerState worker) {
        ReplicaListing reported = worker.findReportedReplicas();
        // An earlier report would undo the assignments that are on their way. The worker reports again after them.
        if (reported == null || worker.isAwaitingReport() || worker.isLost()) {
            return;
        }
        Occupancy occupancy = state.getOccupancy(worker);
        boolean first = worker.markReconciled();
        Set<String> names = worker.takeUnreconciledModels();
        if (first) {
            names.addAll(reported.getModels());
            occupancy
                    .getReplicas()
                    .forEach(replica -> names.add(replica.getModel().getName()));
        }
        Set<Replica> missing = new LinkedHashSet<>();
        names.forEach(name -> missing.addAll(occupancy.getReplicas(name)));
        for (ReplicaStatus status : reported.listReplicas(names)) {
            // A pinned replica is part of the reserve, also if its digest has since become the held canary.
            ModelState model = status.getReplicaClass() == ReplicaClass.PINNED
                    ? state.openModel(status.getModel())
                    : state.findOwner(status.getModel(), status.getDigest());
            if (status.getState() == ReplicaState.DRAINING) {
                continue;
            }
            if (model != null && model.findArtifact(status.getDigest()) != null) {
                missing.remove(applyStatus(occupancy, model, status));
            } else if (state.getPolicy().getRevision() >= Math.max(1, worker.getPolicyRevision())) {
                assignments.addEviction(
                        worker, status.getModel(), RolloutRecords.getVersion(status), Eviction.Cause.NOT_APPROVED);
            } else {
                worker.markUnreconciled(status.getModel());
            }
        }
        missing.forEach(state::detachReplica);
        if (state.getLateWorkers().removeWorker(worker.getId())) {
            lastLateJoinNanos = livenessClock.getNanos();
        }
        if (first) {
            capacityAdded = true;
            membershipVersion++;
            state.markChanged(worker);
            state.deferIdleModels(worker);
        }
    }

    private Replica applyStatus(Occupancy occupancy, ModelState model, ReplicaStatus status) {
        WorkerState worker = occupancy.getWorker();
        ReplicaVersion version = ReplicaVersion.newBuilder()
                .setDigest(status.getDigest())
                .setRuntime(status.getRuntime().isEmpty() ? model.getPolicy().getRuntime() : status.getRuntime())
                .setMemoryBytes(status.getMemoryBytes())
                .build();
        Replica replica = occupancy.findByVersion(status.getModel(), version);
        boolean known = replica != null && replica.getVersion().equals(version);
        if (replica == null || !known) {
            replica = new Replica(worker, model, version, state.getNanos());
            state.attachReplica(replica);
        }
        replica.getModel().recordPeakMemory(replica.isOutdated() ? 0 : status.getPeakMemoryBytes());
        boolean wasReady = replica.isReady();
        // A load into a shared process starts none, but waits for a CPU once its artifact is on disk.
        state.setStarting(
                replica,
                status.getStarting()
                        || (status.getShared()
                                && status.getState() == ReplicaState.FETCHING
                                && state.getArtifacts()
                                        .getHolders(status.getDigest())
                                        .contains(worker)));
        if (status.getQuarantined() && !replica.getModel().isQuarantined(status.getDigest())) {
            replica.getModel().quarantineDigest(status.getDigest());
        }
        boolean wasPinned = replica.isPinned();
        if (replica.applyStatus(status, state.getNanos())) {
            state.markChanged(replica, wasPinned || replica.isPinned());
        } else {
            state.updateTotals(replica);
        }
        if (replica.isReady() && !wasReady) {
            replica.getModel().recordReady(version, status, known);
            state.getLoadFailures().recordSuccess(replica);
            state.markReady(replica);
            if (known) {
                String message = "loaded in " + status.getLoadNanos() / MILLISECOND + " ms";
                events.addEvent(PlacementEvent.Kind.READY, replica, "", message);
            }
        }
        return replica;
    }
}
