package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;

/**
 * Turns each worker's planned changes into one assignment. Changes to exclusive slots and to which replicas are pinned
 * leave at once. The others are spread over a few rounds: an assignment takes a worker some milliseconds, and if all are
 * busy together, no hedge finds a free one.
 */
final class AssignmentQueue {
    /** Loads for every worker leave within this many rounds. */
    private static final int LOAD_ROUND_COUNT = 16;

    /** Per round. Workers that share a machine start their loads in turn, so that requests still get its CPUs. */
    private static final int LOADS_PER_MACHINE = 3;

    private static final int SHARE_ROUND_COUNT = 64;

    /** A change between elastic and standby alters nothing on the worker, which only keeps it for the next leader. */
    private static final int CLASS_ROUND_COUNT = 128;

    private final long term;
    private final BiConsumer<String, Assignment> output;
    private final SequencedSet<WorkerState> urgentWorkers = new LinkedHashSet<>();
    private final SequencedSet<WorkerState> loadingWorkers = new LinkedHashSet<>();
    private final SequencedSet<WorkerState> shareWorkers = new LinkedHashSet<>();
    private final SequencedSet<WorkerState> changedWorkers = new LinkedHashSet<>();
    private long lastSequence;

    AssignmentQueue(long term, BiConsumer<String, Assignment> output) {
        this.term = term;
        this.output = output;
    }

    boolean isEmpty() {
        return changedWorkers.isEmpty();
    }

    void addReplica(Replica replica) {
        WorkerState worker = replica.worker;
        worker.changedReplicas.add(replica);
        changedWorkers.add(worker);
        // The first replica of a model has requests waiting for it.
        boolean awaited = !replica.isReady() && replica.model.replicas.size() == 1;
        if (replica.isPinned()
                && replica.sentClass == ReplicaClass.PINNED
                && !replica.exclusive
                && !replica.model.isCritical()) {
            shareWorkers.add(worker);
        } else if (replica.isPinned() || replica.sentClass == ReplicaClass.PINNED || awaited) {
            urgentWorkers.add(worker);
        } else if (!replica.isReady()) {
            loadingWorkers.add(worker);
        }
    }

    void addEviction(WorkerState worker, Eviction eviction) {
        worker.pendingEvictions.add(eviction);
        changedWorkers.add(worker);
        if (eviction.getCause() != Eviction.Cause.DISPLACED) {
            urgentWorkers.add(worker);
        }
    }

    void addPrefetch(WorkerState worker, ApprovedArtifact artifact) {
        worker.pendingPrefetches.add(artifact);
        changedWorkers.add(worker);
    }

    void flushUrgent() {
        flushFirst(urgentWorkers, Integer.MAX_VALUE);
    }

    void flushRound(int workerCount) {
        flushUrgent();
        flushFirst(shareWorkers, Math.max(2, workerCount / SHARE_ROUND_COUNT));
        flushLoads(Math.max(16, workerCount / LOAD_ROUND_COUNT));
        if (loadingWorkers.isEmpty()) {
            flushFirst(changedWorkers, Math.max(2, workerCount / CLASS_ROUND_COUNT));
        }
    }

    private void flushLoads(int limit) {
        Map<String, Integer> countsByMachine = new HashMap<>();
        loadingWorkers.stream()
                .filter(worker -> worker.spec.getMachineId().isEmpty()
                        || countsByMachine.merge(worker.spec.getMachineId(), 1, Integer::sum) <= LOADS_PER_MACHINE)
                .limit(limit)
                .toList()
                .forEach(this::flushWorker);
    }

    private void flushFirst(SequencedSet<WorkerState> workers, int limit) {
        for (int count = 0; count < limit && !workers.isEmpty(); count++) {
            flushWorker(workers.getFirst());
        }
    }

    void flushWorker(WorkerState worker) {
        if (!changedWorkers.contains(worker)) {
            return;
        }
        worker.awaitedSequence = ++lastSequence;
        Assignment.Builder assignment = Assignment.newBuilder()
                .setTerm(term)
                .setSequence(lastSequence)
                .addAllEvictions(worker.pendingEvictions)
                .addAllPrefetches(worker.pendingPrefetches);
        for (Replica replica : worker.changedReplicas) {
            assignment.addReplicas(replica.toDesired());
            replica.sentClass = replica.replicaClass;
        }
        discardChanges(worker);
        output.accept(worker.id, assignment.build());
    }

    void discardChanges(WorkerState worker) {
        worker.pendingEvictions.clear();
        worker.pendingPrefetches.clear();
        worker.changedReplicas.clear();
        urgentWorkers.remove(worker);
        loadingWorkers.remove(worker);
        shareWorkers.remove(worker);
        changedWorkers.remove(worker);
    }
}
