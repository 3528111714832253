package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One planning round, with the totals of the schedulable workers at its start. In a pool that is larger than a sample,
 * the totals are up to one pass old.
 *
 * @param index counts from 1 within a term
 * @param workerCountsByMachine the keys are those of {@link WorkerState#getMachineId}
 * @param totalBudget the process starts that all machines may run at a time
 * @param meanSharedSlots the shared slots of a worker, on average, and at least 1
 */
public record Round(
        int index,
        long startNanos,
        Map<String, Integer> workerCountsByMachine,
        int totalBudget,
        double meanSharedSlots) {
    static final Round NONE = new Round(0, 0, Map.of(), 0, 1);

    /** Spaces a scan of {@code itemCount} items, so that a round visits about one sample of them on average. */
    public boolean isTurnOf(int itemCount) {
        return index % Math.min(1 + itemCount / WORK.sampleSize(), WORK.getRoundsPerPass()) == 0;
    }

    Round createNext(List<Occupancy> occupancies, long nowNanos) {
        if (!isTurnOf(occupancies.size())) {
            return new Round(index + 1, nowNanos, workerCountsByMachine, totalBudget, meanSharedSlots);
        }
        Map<String, Integer> workerCounts = new HashMap<>();
        int workerCount = 0;
        int budget = 0;
        double sharedSlots = 0;
        for (Occupancy occupancy : occupancies) {
            WorkerState worker = occupancy.getWorker();
            if (worker.isSchedulable()) {
                workerCount++;
                sharedSlots += occupancy.getSharedSlots();
                budget +=
                        workerCounts.merge(worker.getMachineId(), 1, Integer::sum) == 1 ? worker.getMachineBudget() : 0;
            }
        }
        return new Round(
                index + 1, nowNanos, workerCounts, budget, Math.max(1, sharedSlots / Math.max(1, workerCount)));
    }
}
