package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.policy.CacheCapacity;
import com.dinvale.modelpool.core.policy.Footprint;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One worker's replicas, those of unacknowledged assignments included, and the slots and memory that they leave. */
public final class Occupancy {
    private final WorkerState worker;
    private final Map<String, List<Replica>> replicasByName = new HashMap<>();
    private List<Replica> replicas = List.of();

    /** Null after a change of a replica. A worker may have thousands, so no query visits them all. */
    private @Nullable Totals totals;

    /** By priority rank; null after a change of a replica or of the demand. */
    private Usage @Nullable [] usages;

    private static final class Totals {
        final List<Replica> loadingReplicas = new ArrayList<>(0);
        Footprint footprint = Footprint.NONE;
        int exclusiveSlots;
        int neededCount;
    }

    /** The shared slots that some replicas keep busy. */
    private static final class Usage {
        double busySlots;
        double guaranteedSlots;
        /** The rest of the use by replicas that need less than any fair part. */
        double lightSlots;

        int heavyCount;

        void addReplica(Replica replica, int sharedSlots) {
            double slots = Math.min(sharedSlots, replica.getModel().getSlots().getSharedSlotsPerReplica());
            double guaranteed = Math.min(slots, replica.getReservedShare());
            boolean light = slots < DEMAND.minSlots();
            busySlots += slots;
            guaranteedSlots += guaranteed;
            lightSlots += light ? slots - guaranteed : 0;
            heavyCount += light ? 0 : 1;
        }
    }

    Occupancy(WorkerState worker) {
        this.worker = worker;
    }

    public WorkerState getWorker() {
        return worker;
    }

    public List<Replica> getReplicas() {
        return replicas;
    }

    /** Returns the replicas of a model and of its held canary. */
    public List<Replica> getReplicas(String modelName) {
        return replicasByName.getOrDefault(modelName, List.of());
    }

    /** Returns the replicas that are not ready. */
    public List<Replica> getLoadingReplicas() {
        return getTotals().loadingReplicas;
    }

    void addReplica(Replica replica) {
        replicas = changeCopy(replicas, list -> list.add(replica));
        String name = replica.getModel().getName();
        replicasByName.put(name, changeCopy(getReplicas(name), list -> list.add(replica)));
        markReplicaChanged();
    }

    void removeReplica(Replica replica) {
        replicas = changeCopy(replicas, list -> list.remove(replica));
        replicasByName.computeIfPresent(
                replica.getModel().getName(),
                (_, known) -> known.size() == 1 ? null : changeCopy(known, list -> list.remove(replica)));
        markReplicaChanged();
    }

    /** Callers iterate over the replicas while they remove some. */
    private static List<Replica> changeCopy(List<Replica> original, Consumer<List<Replica>> change) {
        List<Replica> copy = new ArrayList<>(original);
        change.accept(copy);
        return Collections.unmodifiableList(copy);
    }

    void markReplicaChanged() {
        totals = null;
        usages = null;
    }

    void markDemandChanged() {
        usages = null;
    }

    private Totals getTotals() {
        if (totals == null) {
            totals = new Totals();
            long memoryBytes = 0;
            int sharedCount = 0;
            for (Replica replica : replicas) {
                memoryBytes += replica.getMemoryBytes();
                sharedCount += replica.isShared() ? 1 : 0;
                totals.exclusiveSlots += replica.getExclusiveSlots();
                totals.neededCount += replica.isStandby() ? 0 : 1;
                if (!replica.isReady()) {
                    totals.loadingReplicas.add(replica);
                }
            }
            totals.footprint = new Footprint(memoryBytes, replicas.size() - sharedCount, sharedCount);
        }
        return totals;
    }

    /** Returns by how much the replicas exceed the worker's limits; the values are negative while there is room. */
    public Footprint computeExcess() {
        return getTotals().footprint.subtractLimits(worker.getSpec());
    }

    /** Counts the pinned and elastic replicas of the other models. */
    public int countOtherNeededReplicas(ModelState model) {
        int count = getTotals().neededCount;
        for (Replica replica : getReplicas(model.getName())) {
            count -= replica.getModel() == model && !replica.isStandby() ? 1 : 0;
        }
        return count;
    }

    public @Nullable Replica findReplica(Predicate<Replica> filter) {
        return findFirst(replicas, filter);
    }

    /** Searches the replicas of a model and of its held canary. */
    public @Nullable Replica findReplica(String modelName, Predicate<Replica> filter) {
        return findFirst(getReplicas(modelName), filter);
    }

    private static @Nullable Replica findFirst(List<Replica> candidates, Predicate<Replica> filter) {
        for (Replica replica : candidates) {
            if (filter.test(replica)) {
                return replica;
            }
        }
        return null;
    }

    public boolean hasReplica(Predicate<Replica> filter) {
        return findReplica(filter) != null;
    }

    /** Finds the replica that a worker's report names. */
    public @Nullable Replica findByVersion(String modelName, ReplicaVersion reported) {
        return findReplica(modelName, replica -> RolloutRecords.matchesVersion(reported, replica.getVersion()));
    }

    /** Finds the replica that cannot stay beside a new one of {@code version}. */
    public @Nullable Replica findConflict(String modelName, ReplicaVersion version) {
        return findReplica(modelName, replica -> replica.getVersion().equals(version));
    }

    public int getSharedSlots() {
        return worker.getSpec().getSlotCount() - getTotals().exclusiveSlots;
    }

    public double getUnreservedSlots() {
        return Math.max(0, worker.getSpec().getSlotCount() - Replica.sumReservedSlots(replicas));
    }

    /** Returns how much of {@code slots} a replica of {@code model} can reserve without reducing another reserve. */
    public double limitReserve(ModelState model, double slots) {
        double unreserved = getUnreservedSlots();
        return Math.min(
                slots,
                !model.isCritical()
                        ? unreserved
                        : limitExclusiveSlots(
                                model.getShape(),
                                unreserved,
                                getSharedSlots(),
                                hasReplica(other -> other.getModel() != model
                                        && other.isPinned()
                                        && other.getExclusiveSlots() == 0)));
    }

    /** Returns how many slots can become exclusive. {@code needsSharedSlot} keeps one for other models' pinned replicas. */
    public static double limitExclusiveSlots(
            ExecutionShape shape, double unreservedSlots, double sharedSlots, boolean needsSharedSlot) {
        return Math.max(
                0,
                shape.roundDownSlots(
                        Math.min(unreservedSlots + SLOT_TOLERANCE / 1000, sharedSlots - (needsSharedSlot ? 1 : 0))));
    }

    /** Returns whether a replica of {@code model} fits beside the other replicas that pass {@code retained}. */
    public boolean canFit(ModelState model, Predicate<Replica> retained) {
        Footprint excess =
                model.getFootprint(model.getRollout().getSafeVersion(), worker).subtractLimits(worker.getSpec());
        for (Replica replica : replicas) {
            if (replica.getModel() != model && retained.test(replica)) {
                excess = excess.plus(replica.getFootprint());
            }
        }
        return !excess.isPositive()
                && fitsCache(
                        model,
                        model.getRollout().getSafeVersion(),
                        replica -> replica.getModel() != model && retained.test(replica));
    }

    /** Returns whether the artifact of {@code version} fits beside those of the replicas that pass {@code retained}. */
    public boolean fitsCache(ModelState model, ReplicaVersion version, Predicate<Replica> retained) {
        return CacheCapacity.fitsCache(
                worker.getSpec(),
                () -> Stream.concat(
                        Stream.of(ModelState.getArtifact(model.getPolicy(), version)),
                        replicas.stream().filter(retained).map(Replica::getArtifact)));
    }

    /**
     * Estimates the shared slots that a replica of {@code model} gets here: what higher priorities and guaranteed shares
     * leave, less the use by its own priority, but at least its fair part of that. It preempts lower priorities.
     */
    public double estimateSharedSlots(ModelState model) {
        int sharedSlots = getSharedSlots();
        int rank = model.getPriorityRank();
        Usage[] all = getUsages();
        Usage own = new Usage();
        for (Replica replica : getReplicas(model.getName())) {
            if (replica.getModel() == model) {
                own.addReplica(replica, sharedSlots);
            }
        }
        double available = sharedSlots + own.guaranteedSlots;
        for (int index = 0; index < all.length; index++) {
            available -= index > rank ? all[index].busySlots : all[index].guaranteedSlots;
        }
        Usage equal = all[rank];
        double equalSlots = equal.busySlots - equal.guaranteedSlots - (own.busySlots - own.guaranteedSlots);
        double fairSlots =
                (available - equal.lightSlots + own.lightSlots) / Math.max(1, 1 + equal.heavyCount - own.heavyCount);
        // The differences of sums are inexact.
        double slots = Math.rint(Math.max(available - equalSlots, fairSlots) * 0x1p30) / 0x1p30;
        // The slots beyond a multiple of its threads stay idle, unless there are too few for one request.
        double usableSlots = model.getShape().roundDownSlots(sharedSlots);
        return Math.clamp(slots, 0, usableSlots > 0 ? usableSlots : Math.max(0, sharedSlots));
    }

    private Usage[] getUsages() {
        if (usages == null) {
            usages = new Usage[] {new Usage(), new Usage(), new Usage()};
            int sharedSlots = getSharedSlots();
            for (Replica replica : replicas) {
                usages[replica.getModel().getPriorityRank()].addReplica(replica, sharedSlots);
            }
        }
        return usages;
    }
}
