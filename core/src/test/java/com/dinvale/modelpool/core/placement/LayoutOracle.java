package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Searches every layout of a small pool's pinned replicas. It shares no code with the planner, and counts in half slots. */
final class LayoutOracle {
    private static final int ABSENT = -1;

    private final List<ModelPolicy> models;
    private final List<SimulatedWorker> workers;
    /** The half slots of each model on each worker, by {@link #getIndex}. */
    private final List<Integer> current = new ArrayList<>();

    /** The replicas of other models, and on other workers, are ignored. */
    LayoutOracle(List<ModelPolicy> models, List<SimulatedWorker> workers) {
        this.models = models;
        this.workers = workers;
        for (ModelPolicy model : models) {
            workers.forEach(worker -> current.add(worker.listReady(model.getName()).stream()
                    .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                    .map(replica -> (int) (2 * (replica.getExclusiveSlots() + replica.getReservedShare()) + 1e-5))
                    .findFirst()
                    .orElse(ABSENT)));
        }
    }

    /** Returns whether any layout holds every reserve. */
    boolean canHoldReserves() {
        return !workers.isEmpty() && canComplete(new ArrayList<>(Collections.nCopies(current.size(), ABSENT)), 0);
    }

    private boolean canComplete(List<Integer> layout, int index) {
        if (index == layout.size()) {
            return true;
        }
        int model = index / workers.size();
        int worker = index % workers.size();
        for (int units : listValues(model, worker)) {
            layout.set(index, units);
            if (fitsWorker(layout, worker)
                    && sumUnits(layout, model) <= getRequiredUnits(model)
                    && (worker < workers.size() - 1 || isSatisfied(layout, model))
                    && canComplete(layout, index + 1)) {
                return true;
            }
        }
        layout.set(index, ABSENT);
        return false;
    }

    /** Returns whether such a layout can be reached in steps that never leave a model with less of its reserve. */
    boolean canReachReserves() {
        Set<List<Integer>> visited = new HashSet<>(Set.of(current));
        Deque<List<Integer>> queue = new ArrayDeque<>(canHoldReserves() ? visited : Set.of());
        while (!queue.isEmpty()) {
            List<Integer> layout = queue.removeFirst();
            if (IntStream.range(0, models.size()).allMatch(model -> isSatisfied(layout, model))) {
                return true;
            }
            for (int index = 0; index < layout.size(); index++) {
                int model = index / workers.size();
                int worker = index % workers.size();
                for (int units : listValues(model, worker)) {
                    List<Integer> next = new ArrayList<>(layout);
                    next.set(index, units);
                    if (fitsWorker(next, worker) && keepsReserve(layout, next, model) && visited.add(next)) {
                        queue.add(next);
                    }
                }
            }
        }
        return false;
    }

    private List<Integer> listValues(int model, int worker) {
        return IntStream.rangeClosed(
                        ABSENT,
                        Math.min(
                                getRequiredUnits(model),
                                2 * workers.get(worker).spec.getSlotCount()))
                .filter(units -> units == ABSENT || units % 2 == 0 || !isCritical(model))
                .boxed()
                .toList();
    }

    private boolean keepsReserve(List<Integer> before, List<Integer> after, int model) {
        return countReplicas(after, model)
                        >= Math.min(models.get(model).getReserveReplicas(), countReplicas(before, model))
                && countReplicas(after, model) - 1 <= getMaxReplicas(model)
                && sumUnits(after, model) >= Math.min(getRequiredUnits(model), sumUnits(before, model));
    }

    private boolean isSatisfied(List<Integer> layout, int model) {
        return countReplicas(layout, model) >= models.get(model).getReserveReplicas()
                && countReplicas(layout, model) <= getMaxReplicas(model)
                && sumUnits(layout, model) >= getRequiredUnits(model);
    }

    private boolean fitsWorker(List<Integer> layout, int worker) {
        WorkerSpec spec = workers.get(worker).spec;
        long freeBytes = spec.getMemoryBytes();
        int freeCount = spec.getMaxModels();
        int freeUnits = 2 * spec.getSlotCount();
        int sharedUnits = freeUnits;
        boolean needsSharedSlot = false;
        for (int model = 0; model < models.size(); model++) {
            int units = layout.get(getIndex(model, worker));
            if (units != ABSENT) {
                freeBytes -= models.get(model).getMemoryBytes();
                freeCount--;
                freeUnits -= units;
                sharedUnits -= isCritical(model) ? units : 0;
                needsSharedSlot |= !isCritical(model) || units == 0;
            }
        }
        return freeBytes >= 0 && freeCount >= 0 && freeUnits >= 0 && (sharedUnits > 0 || !needsSharedSlot);
    }

    private int getIndex(int model, int worker) {
        return model * workers.size() + worker;
    }

    private IntStream streamUnits(List<Integer> layout, int model) {
        return IntStream.range(0, workers.size())
                .map(worker -> layout.get(getIndex(model, worker)))
                .filter(units -> units != ABSENT);
    }

    private long countReplicas(List<Integer> layout, int model) {
        return streamUnits(layout, model).count();
    }

    private int sumUnits(List<Integer> layout, int model) {
        return streamUnits(layout, model).sum();
    }

    private boolean isCritical(int model) {
        return models.get(model).getPriority() == Priority.CRITICAL;
    }

    private int getRequiredUnits(int model) {
        return (int) (2 * models.get(model).getReserveSlots());
    }

    private int getMaxReplicas(int model) {
        return models.get(model).hasMaxReplicas() ? models.get(model).getMaxReplicas() : workers.size();
    }
}
