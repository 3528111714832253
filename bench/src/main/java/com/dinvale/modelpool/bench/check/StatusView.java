package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.HistoryEvent.StatusSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One status sample, with the state of every worker in it. */
public record StatusView(StatusSampled sample, Map<String, WorkerStatus> workers) {
    /** Passes the history's samples in order. */
    public static void replaySamples(History history, Consumer<StatusView> consumer) {
        Map<String, WorkerStatus> workers = new HashMap<>();
        for (StatusSampled sample : history.selectEvents(StatusSampled.class)) {
            workers = new HashMap<>(workers);
            sample.removedWorkers().forEach(workers::remove);
            for (WorkerStatus worker : sample.changedWorkers()) {
                workers.put(worker.id(), worker);
            }
            consumer.accept(new StatusView(sample, workers));
        }
    }

    /** Counts ready replicas, by model index, on the live workers that {@code included} accepts. */
    public int[] countReadyReplicas(Workload workload, Predicate<String> included) {
        return countReplicas(workload, included, ReplicaStatus::hasReadyState);
    }

    /** Counts the replicas that pass {@code filter} in the same way. */
    int[] countReplicas(Workload workload, Predicate<String> included, Predicate<ReplicaStatus> filter) {
        int[] counts = new int[workload.getModels().size()];
        for (WorkerStatus worker : workers.values()) {
            if (worker.live() && included.test(worker.id())) {
                worker.replicas().stream()
                        .filter(filter)
                        .mapToInt(replica -> workload.findModelIndex(replica.model()))
                        .filter(index -> index >= 0)
                        .forEach(index -> counts[index]++);
            }
        }
        return counts;
    }

    /** Counts ready replicas on the workers that had no fault when the sample was taken. */
    public int[] countServingReplicas(Workload workload, FaultTimeline faults) {
        return countReadyReplicas(
                workload, id -> !faults.isFaulted(id, sample.requestedMicros(), sample.receivedMicros()));
    }
}
