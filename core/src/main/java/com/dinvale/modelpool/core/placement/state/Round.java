package com.dinvale.modelpool.core.placement.state;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One planning round, with the totals of the schedulable workers at its start.
 *
 * @param index counts from 1 within a term
 * @param totalBudget the process starts that all machines may run at a time
 * @param meanSharedSlots the shared slots of a worker, on average, and at least 1
 */
public record Round(int index, long startNanos, int machineCount, int totalBudget, double meanSharedSlots) {
    static final Round NONE = new Round(0, 0, 0, 0, 1);

    Round createNext(List<Occupancy> occupancies, long nowNanos) {
        Set<String> machineIds = new HashSet<>();
        int workerCount = 0;
        int budget = 0;
        double sharedSlots = 0;
        for (Occupancy occupancy : occupancies) {
            WorkerState worker = occupancy.getWorker();
            if (worker.isSchedulable()) {
                workerCount++;
                sharedSlots += occupancy.getSharedSlots();
                budget += machineIds.add(worker.getMachineId()) ? worker.getMachineBudget() : 0;
            }
        }
        return new Round(
                index + 1, nowNanos, machineIds.size(), budget, Math.max(1, sharedSlots / Math.max(1, workerCount)));
    }
}
