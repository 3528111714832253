package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides whether a preemption between two status samples had an alternative. It shares no code with the planner.
 * Capacity counts as free only if it is free in both samples, because other preemptions may have freed some in between.
 */
final class PreemptionCheck {
    private final Workload workload;
    private final StatusView before;
    private final StatusView status;

    /** The indexes of the models that each healthy worker has pinned in either sample. */
    private final Map<String, Set<Integer>> pinnedByWorker = new HashMap<>();

    PreemptionCheck(Workload workload, StatusView before, StatusView status, Set<String> healthyIds) {
        this.workload = workload;
        this.before = before;
        this.status = status;
        for (String id : healthyIds) {
            Set<Integer> pinned = listPinnedModels(before, id);
            pinned.addAll(listPinnedModels(status, id));
            pinnedByWorker.put(id, pinned);
        }
    }

    /**
     * Returns whether {@code victim} had to give up worker {@code id} for a critical reserve that is short by {@code
     * readyCounts}, and for which neither free capacity nor a chain of moves was available.
     */
    boolean isNecessary(int victim, String id, int[] readyCounts) {
        Set<Integer> remaining = listPinnedModels(status, id);
        // A victim that is only unpinned may be waiting for the critical load to start.
        boolean evicted = listReplicas(status, id).stream()
                .noneMatch(replica -> replica.hasReadyState() && workload.findModelIndex(replica.model()) == victim);
        return !getGroup(victim).hasCriticalPriority()
                && IntStream.range(0, readyCounts.length)
                        .filter(model -> getGroup(model).hasCriticalPriority()
                                && readyCounts[model] < getGroup(model).minReplicas())
                        .filter(model -> !evicted || (remaining.contains(model) && !hasCapacity(remaining, victim)))
                        .anyMatch(model -> !hasAlternative(model, id));
    }

    private boolean hasAlternative(int critical, String id) {
        Map<String, Set<Integer>> layout = new HashMap<>(pinnedByWorker);
        layout.put(id, listPinnedModels(before, id));
        int[] assignedCounts = new int[workload.getModels().size()];
        pinnedByWorker.values().forEach(pinned -> pinned.forEach(model -> assignedCounts[model]++));
        // Free capacity is not available for a move while another reserve waits for it, so no model may then move.
        boolean awaited = IntStream.range(0, assignedCounts.length)
                .anyMatch(model -> !getGroup(model).hasCriticalPriority()
                        && assignedCounts[model] < getGroup(model).minReplicas());
        return canPlace(
                layout,
                critical,
                awaited
                        ? IntStream.range(0, assignedCounts.length)
                                .boxed()
                                .collect(Collectors.toCollection(HashSet::new))
                        : new HashSet<>(Set.of(critical)));
    }

    /** Searches for free capacity, or for a replica whose move frees some. It moves each model and changes each worker once. */
    private boolean canPlace(Map<String, Set<Integer>> layout, int model, Set<Integer> movedModels) {
        for (String id : new TreeSet<>(layout.keySet())) {
            Set<Integer> pinned = Objects.requireNonNull(layout.get(id));
            if (pinned.contains(model)) {
                continue;
            }
            if (hasCapacity(pinned, model)) {
                return true;
            }
            for (int resident : pinned) {
                Set<Integer> others = new HashSet<>(pinned);
                others.remove(resident);
                if (hasCapacity(others, model) && movedModels.add(resident)) {
                    Map<String, Set<Integer>> rest = new HashMap<>(layout);
                    rest.remove(id);
                    if (canPlace(rest, resident, movedModels)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private static List<ReplicaStatus> listReplicas(StatusView view, String id) {
        return Objects.requireNonNull(view.workers().get(id)).replicas();
    }

    private Set<Integer> listPinnedModels(StatusView view, String id) {
        return listReplicas(view, id).stream()
                .filter(replica -> replica.replicaClass().equals("pinned")
                        && !List.of("draining", "failed").contains(replica.state()))
                .map(replica -> workload.findModelIndex(replica.model()))
                .filter(model -> model >= 0)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Returns whether a worker can hold a replica of {@code added} beside {@code pinned}, each with its part of its reserve's slots. */
    private boolean hasCapacity(Set<Integer> pinned, int added) {
        List<Model> models = Stream.concat(pinned.stream(), Stream.of(added))
                .map(workload.getModels()::get)
                .toList();
        double slots = models.stream()
                .map(Model::group)
                .mapToDouble(group -> {
                    double share = group.reserveSlots() / Math.max(1, group.minReplicas());
                    return group.hasCriticalPriority() ? Math.ceil(share) : share;
                })
                .sum();
        return models.size() <= workload.getScenario().pool().workerMaxModels()
                && slots <= workload.getScenario().pool().workerSlots()
                && models.stream().mapToLong(workload::computeMemoryBytes).sum() <= workload.computeWorkerMemoryBytes();
    }

    private ModelGroup getGroup(int model) {
        return workload.getModels().get(model).group();
    }
}
