package com.dinvale.modelpool.controller.console;

import com.dinvale.modelpool.core.placement.ClusterInspector.WorkerLoad;
import org.jspecify.annotations.Nullable;

/**
 * How much of a worker is in use.
 *
 * @param busySlots the mean over 2 s; null if the worker has not reported it
 */
record WorkerUtilization(
        String id,
        String zone,
        String state,
        int slots,
        @Nullable Float busySlots,
        float reservedSlots,
        int replicaCount,
        long memoryBytes,
        long usedMemoryBytes) {

    static WorkerUtilization convertLoad(WorkerLoad load, @Nullable Float busySlots) {
        int slots = load.spec().getSlotCount();
        return new WorkerUtilization(
                load.id(),
                load.spec().getZone(),
                load.state(),
                slots,
                // A request's whole time counts when it ends, so a long one can exceed the period.
                busySlots == null || load.state().equals("lost")
                        ? null
                        : Math.round(Math.min(busySlots, slots) * 100) / 100f,
                Math.round(load.reservedSlots() * 100) / 100f,
                load.replicaCount(),
                load.spec().getMemoryBytes(),
                load.memoryBytes());
    }
}
