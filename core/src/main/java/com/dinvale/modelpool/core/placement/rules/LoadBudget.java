package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The one limit on loads: a machine runs a few process starts or prefetches per CPU. A load counts only those of its own or
 * a higher rank, so it never waits for a lower one. A load counts until its victims have exited and its process has started,
 * which a spare one has. From then on only prefetches wait for it, however long its model takes to load
 * (journal/load-budget.md). Loads for single requests rank below those of a surge, but keep a part of the budget.
 */
public final class LoadBudget {
    /** From lowest to highest. */
    public enum Rank {
        PREFETCH,
        STANDBY,
        LIGHT,
        NORMAL,
        CRITICAL;

        public static Rank of(ModelState model, ReplicaClass replicaClass) {
            if (replicaClass == ReplicaClass.STANDBY) {
                return STANDBY;
            }
            boolean light = replicaClass == ReplicaClass.ELASTIC && model.hasLightDemand();
            return model.isCritical() ? CRITICAL : light ? LIGHT : NORMAL;
        }
    }

    private final ClusterState state;
    private final Rank rank;
    private final Map<String, Integer> countsByMachine = new HashMap<>();
    /** The part of those units that has exactly this rank. */
    private final Map<String, Integer> ownCountsByMachine = new HashMap<>();

    private final Set<WorkerState> chargedWorkers = new HashSet<>();
    /** The machines that start no prefetch beyond their guaranteed ones; empty for the other ranks. */
    private final Set<String> loadingMachineIds = new HashSet<>();

    /** The prefetches and the urgent loads, which count against the guaranteed prefetches. */
    private final Map<String, Integer> transferCountsByMachine = new HashMap<>();

    /** The machines that {@link #isExhausted} has not found full. */
    private final Iterator<String> uncheckedMachineIds;

    private @Nullable String checkedMachineId;

    /** The loads that run on a machine are counted when it is first considered, which must precede any action for it. */
    public LoadBudget(ClusterState state, Rank rank) {
        this.state = state;
        this.rank = rank;
        uncheckedMachineIds = state.getRound().workerCountsByMachine().keySet().iterator();
        checkedMachineId = uncheckedMachineIds.hasNext() ? uncheckedMachineIds.next() : null;
    }

    /** Returns the units that the machine uses. A unit is the CPU time of one prefetch, or of a load into a shared process. */
    private int getUnits(String machineId) {
        return countsByMachine.computeIfAbsent(machineId, _ -> {
            int count = 0;
            for (Occupancy occupancy : state.getMachineOccupancies(machineId)) {
                count += occupancy.getWorker().isSchedulable() ? countUnits(occupancy) : 0;
            }
            return count;
        });
    }

    private int countUnits(Occupancy occupancy) {
        long nowNanos = state.getNanos();
        WorkerState worker = occupancy.getWorker();
        int count = rank == Rank.PREFETCH && state.getArtifacts().findPrefetch(worker, nowNanos) != null ? 1 : 0;
        if (count > 0) {
            transferCountsByMachine.merge(worker.getMachineId(), count, Integer::sum);
        }
        for (Replica replica : occupancy.getLoadingReplicas()) {
            Rank other = Rank.of(replica.getModel(), replica.getReplicaClass());
            if (other.compareTo(rank) >= 0
                    && nowNanos - replica.getCreatedNanos() < LOADS.startTimeoutNanos()
                    && state.getStartingReplicas().contains(replica)) {
                int unitCount = replica.isShared() ? 1 : LOADS.prefetchesPerStart();
                count += unitCount;
                ownCountsByMachine.merge(worker.getMachineId(), other == rank ? unitCount : 0, Integer::sum);
            }
            if (rank == Rank.PREFETCH && isUrgentLoad(replica, nowNanos)) {
                loadingMachineIds.add(worker.getMachineId());
                transferCountsByMachine.merge(worker.getMachineId(), 1, Integer::sum);
            }
        }
        if (count > 0) {
            chargedWorkers.add(worker);
        }
        return count;
    }

    private static boolean isUrgentLoad(Replica replica, long nowNanos) {
        return !replica.isReady()
                && !replica.isStandby()
                && nowNanos - replica.getCreatedNanos() < LOADS.startTimeoutNanos();
    }

    /** Returns whether no worker may load. */
    boolean isExhausted() {
        if (checkedMachineId == null) {
            return false;
        }
        while (isFull(checkedMachineId)) {
            if (!uncheckedMachineIds.hasNext()) {
                return true;
            }
            checkedMachineId = uncheckedMachineIds.next();
        }
        return false;
    }

    private boolean isFull(String machineId) {
        Iterator<Occupancy> members = state.getMachineOccupancies(machineId).iterator();
        return !members.hasNext() || !isWithinLimit(members.next().getWorker());
    }

    private boolean isWithinLimit(WorkerState worker) {
        String machineId = worker.getMachineId();
        return getUnits(machineId) < getLimit(worker)
                || (rank == Rank.LIGHT
                        && ownCountsByMachine.getOrDefault(machineId, 0) < LOADS.lightBudgetShare() * getLimit(worker));
    }

    /** Standby replicas and prefetches also wait until the worker's link is free of other loads, and it has CPU time to spare. */
    public boolean allowsLoad(Occupancy occupancy) {
        WorkerState worker = occupancy.getWorker();
        boolean withinLimit = isWithinLimit(worker);
        if (rank.compareTo(Rank.LIGHT) >= 0) {
            return withinLimit;
        }
        return !chargedWorkers.contains(worker)
                && occupancy.getLoadingReplicas().stream()
                        .noneMatch(replica -> replica.getState() == ReplicaState.FETCHING)
                && ((withinLimit && !worker.isShortOfCpu() && !loadingMachineIds.contains(worker.getMachineId()))
                        || isGuaranteedPrefetch(worker.getMachineId()));
    }

    /** A machine with many workers may never be quiet, and a surge costs far more CPU time without its prefetches. */
    private boolean isGuaranteedPrefetch(String machineId) {
        return rank == Rank.PREFETCH
                && transferCountsByMachine.getOrDefault(machineId, 0)
                        < state.getMachineOccupancies(machineId).size() / LOADS.workersPerGuaranteedPrefetch();
    }

    int getChargedWorkerCount() {
        state.getRound().workerCountsByMachine().keySet().forEach(this::getUnits);
        return chargedWorkers.size();
    }

    public void chargeLoad(WorkerState worker) {
        int unitCount = rank == Rank.PREFETCH ? 1 : LOADS.prefetchesPerStart();
        countsByMachine.put(worker.getMachineId(), getUnits(worker.getMachineId()) + unitCount);
        ownCountsByMachine.merge(worker.getMachineId(), unitCount, Integer::sum);
        chargedWorkers.add(worker);
        transferCountsByMachine.merge(worker.getMachineId(), 1, Integer::sum);
    }

    private static int getLimit(WorkerState worker) {
        return worker.getMachineBudget() * LOADS.prefetchesPerStart();
    }
}
