package com.dinvale.modelpool.core.routing.overload;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;

import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.slots.CpuPressure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The replicas that are loading on one machine. A load gets little more than the CPU time that requests leave idle, so
 * requests must yield to one whose model has no ready replica (journal/bugs/loads-starve-in-shortage.md).
 */
public final class MachineLoads {
    /** A younger load counts for nothing, so that a stream of short loads limits no request. */
    private static final long MIN_AGE_NANOS = 500 * MILLISECOND;

    private static final long SCAN_PERIOD_NANOS = 100 * MILLISECOND;

    private record Key(String workerId, String modelName) {}

    private record Load(ModelContext model, BooleanSupplier hasReadyReplica, long startNanos) {}

    private final Map<Key, Load> loads = new LinkedHashMap<>();
    private int priorityIndex = CpuPressure.PRIORITY_COUNT;
    private long scanNanos;

    MachineLoads(long nowNanos) {
        scanNanos = nowNanos;
    }

    /** Has no effect if that load is known. {@code hasReadyReplica} covers the model's replicas on all machines. */
    public void addLoad(String workerId, ModelContext model, BooleanSupplier hasReadyReplica) {
        loads.putIfAbsent(
                new Key(workerId, model.name), new Load(model, hasReadyReplica, model.gateway.scheduler.getNanos()));
    }

    public void removeLoad(String workerId, String modelName) {
        loads.remove(new Key(workerId, modelName));
    }

    /** Returns the highest priority whose first replica is loading; {@link CpuPressure#PRIORITY_COUNT} if there is none. */
    int findFirstReplicaPriorityIndex(long nowNanos) {
        if (nowNanos - scanNanos >= SCAN_PERIOD_NANOS) {
            scanNanos = nowNanos;
            priorityIndex = loads.values().stream()
                    .filter(load -> nowNanos - load.startNanos >= MIN_AGE_NANOS && !load.hasReadyReplica.getAsBoolean())
                    .mapToInt(load -> load.model.getPriorityIndex())
                    .min()
                    .orElse(CpuPressure.PRIORITY_COUNT);
        }
        return priorityIndex;
    }
}
