package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.WorkerReport;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns each worker's planned changes into one assignment. Most leave with the round that planned them. Changes of a
 * guaranteed share or between elastic and standby are spread over rounds: an assignment takes a worker some
 * milliseconds, and if all are busy together, no hedge finds a free one.
 */
final class AssignmentQueue {
    private record Changes(Set<Replica> replicas, Assignment.Builder assignment) {}

    private final long term;
    private final ClusterState state;
    private final BiConsumer<String, Assignment> output;
    private final SequencedMap<WorkerState, Changes> changesByWorker = new LinkedHashMap<>();
    private final SequencedSet<WorkerState> urgentWorkers = new LinkedHashSet<>();
    private long lastSequence;

    AssignmentQueue(long term, ClusterState state, BiConsumer<String, Assignment> output) {
        this.state = state;
        this.term = term;
        this.output = output;
    }

    /** Returns whether the worker would take this leader's next assignment for an outdated one. */
    boolean isBehind(WorkerReport report) {
        return report.getAssignmentTerm() > term
                || (report.getAssignmentTerm() == term && report.getAssignmentSequence() > lastSequence);
    }

    boolean isEmpty() {
        return changesByWorker.isEmpty();
    }

    private Changes getChanges(WorkerState worker, boolean urgent) {
        if (urgent) {
            urgentWorkers.add(worker);
        }
        return changesByWorker.computeIfAbsent(
                worker, _ -> new Changes(new LinkedHashSet<>(), Assignment.newBuilder()));
    }

    void addReplica(Replica replica) {
        boolean urgent = !replica.isReady()
                || replica.isPinned() != replica.isPinnedOnWorker()
                || (replica.isPinned() && replica.getModel().isCritical());
        replica.getWorker().markUnreconciled(replica.getModel().getName());
        getChanges(replica.getWorker(), urgent).replicas().add(replica);
    }

    void addEviction(WorkerState worker, String model, ReplicaVersion version, Eviction.Cause cause) {
        worker.markUnreconciled(model);
        Changes changes = getChanges(worker, true);
        changes.replicas()
                .removeIf(replica -> replica.getModel().getName().equals(model)
                        && replica.getVersion().equals(version));
        changes.assignment()
                .addEvictionsBuilder()
                .setModel(model)
                .setDigest(version.getDigest())
                .setRuntime(version.getRuntime())
                .setMemoryBytes(version.getMemoryBytes())
                .setCause(cause);
    }

    void addPrefetch(WorkerState worker, ApprovedArtifact artifact) {
        getChanges(worker, true).assignment().addPrefetches(artifact);
    }

    void flushUrgent() {
        while (!urgentWorkers.isEmpty()) {
            flushWorker(urgentWorkers.getFirst());
        }
    }

    void flushRound(int workerCount) {
        flushUrgent();
        for (int count = workerCount / WORK.deferralRoundCount() + 1; count > 0 && !isEmpty(); count--) {
            flushWorker(changesByWorker.sequencedKeySet().getFirst());
        }
    }

    void flushWorker(WorkerState worker) {
        Changes changes = takeChanges(worker);
        if (changes != null) {
            worker.recordAssignment(++lastSequence);
            Assignment.Builder assignment = changes.assignment()
                    .setReadsDeltas(true)
                    .setTerm(term)
                    .setSequence(lastSequence)
                    .setPolicyRevision(state.getPolicy().getRevision())
                    .setMachineWorkerCount(
                            state.getRound().workerCountsByMachine().getOrDefault(worker.getMachineId(), 0));
            changes.replicas().forEach(replica -> assignment.addReplicas(replica.takeDesired()));
            changes.replicas().stream()
                    .flatMap(replica -> Stream.ofNullable(replica.getModel().findRelayedRouting()))
                    .distinct()
                    .forEach(assignment::addRoutings);
            output.accept(worker.getId(), assignment.build());
        }
    }

    void discardChanges(WorkerState worker) {
        takeChanges(worker);
    }

    private @Nullable Changes takeChanges(WorkerState worker) {
        urgentWorkers.remove(worker);
        return changesByWorker.remove(worker);
    }
}
