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
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The one limit on loads: a machine runs a few process starts or prefetches per CPU. A load counts only those of its own or
 * a higher rank, so it never waits for a lower one. A spare process, or one that has started, does not count, however long its model
 * takes to load, except that prefetches wait for it (journal/load-budget.md).
 */
public final class LoadBudget {
    /** From lowest to highest. */
    public enum Rank {
        PREFETCH,
        STANDBY,
        NORMAL,
        CRITICAL;

        public static Rank of(ModelState model, ReplicaClass replicaClass) {
            return replicaClass == ReplicaClass.STANDBY ? STANDBY : model.isCritical() ? CRITICAL : NORMAL;
        }
    }

    private final ClusterState state;
    private final Rank rank;
    private final Map<String, Integer> countsByMachine = new HashMap<>();
    private final Set<WorkerState> chargedWorkers = new HashSet<>();
    /** The machines that start no prefetch; empty for the other ranks. */
    private final Set<String> loadingMachineIds = new HashSet<>();

    private int fullMachineCount;

    public LoadBudget(ClusterState state, Rank rank) {
        this.state = state;
        this.rank = rank;
        long nowNanos = state.getNanos();
        for (Replica replica : state.getStartingReplicas()) {
            if (Rank.of(replica.getModel(), replica.getReplicaClass()).compareTo(rank) >= 0
                    && replica.getWorker().isSchedulable()
                    && nowNanos - replica.getCreatedNanos() < LOADS.startTimeoutNanos()) {
                addUnits(replica.getWorker(), LOADS.prefetchesPerStart());
            }
        }
        for (Occupancy occupancy : rank == Rank.PREFETCH ? state.getOccupancies() : List.<Occupancy>of()) {
            WorkerState worker = occupancy.getWorker();
            if (worker.isSchedulable() && state.getArtifacts().findPrefetch(worker, nowNanos) != null) {
                chargeLoad(worker);
            }
            if (worker.isSchedulable() && occupancy.hasReplica(replica -> isUrgentLoad(replica, nowNanos))) {
                loadingMachineIds.add(worker.getMachineId());
            }
        }
    }

    private static boolean isUrgentLoad(Replica replica, long nowNanos) {
        return !replica.isReady()
                && !replica.isStandby()
                && nowNanos - replica.getCreatedNanos() < LOADS.startTimeoutNanos();
    }

    /** Returns whether no worker may load. */
    boolean isExhausted() {
        return fullMachineCount > 0
                && fullMachineCount >= state.getRound().workerCountsByMachine().size()
                && (!takesSpares() || state.getRound().spareCount() == 0);
    }

    private boolean takesSpares() {
        return rank.compareTo(Rank.NORMAL) >= 0;
    }

    /** Standby replicas and prefetches also wait until the worker's link is free of other loads, and it has CPU time to spare. */
    public boolean allowsLoad(Occupancy occupancy) {
        WorkerState worker = occupancy.getWorker();
        return (countsByMachine.getOrDefault(worker.getMachineId(), 0) < getLimit(worker)
                        || (takesSpares() && worker.hasSpareProcess()))
                && !loadingMachineIds.contains(worker.getMachineId())
                && (takesSpares()
                        || !(worker.isShortOfCpu()
                                || chargedWorkers.contains(worker)
                                || occupancy.hasReplica(replica -> replica.getState() == ReplicaState.FETCHING)));
    }

    int getChargedWorkerCount() {
        return chargedWorkers.size();
    }

    /** Must precede the action of the load, which takes the worker's spare process. */
    public void chargeLoad(WorkerState worker) {
        if (!takesSpares() || !worker.hasSpareProcess()) {
            addUnits(worker, rank == Rank.PREFETCH ? 1 : LOADS.prefetchesPerStart());
        }
    }

    /** A unit is the CPU time of one prefetch. */
    private void addUnits(WorkerState worker, int unitCount) {
        chargedWorkers.add(worker);
        int count = countsByMachine.merge(worker.getMachineId(), unitCount, Integer::sum);
        fullMachineCount += count >= getLimit(worker) && count - unitCount < getLimit(worker) ? 1 : 0;
    }

    private static int getLimit(WorkerState worker) {
        return worker.getMachineBudget() * LOADS.prefetchesPerStart();
    }
}
