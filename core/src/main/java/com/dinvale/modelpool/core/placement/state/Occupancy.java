package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.policy.CacheCapacity;
import com.dinvale.modelpool.core.policy.Footprint;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's replicas, those of unacknowledged assignments included, and the slots and memory that they leave.
 * A worker may have thousands, so the totals are kept up to date and no estimate visits them all.
 */
public final class Occupancy {
    /** Slots are summed as integers, so that adding and removing a replica leaves no error. */
    private static final double UNITS_PER_SLOT = 0x1p40;

    private final WorkerState worker;
    private final Map<String, List<Replica>> replicasByName = new HashMap<>();
    private List<Replica> replicas = List.of();

    private final Set<Replica> loadingReplicas = new LinkedHashSet<>();

    /** By priority rank. */
    private final Usage[] usages = {new Usage(), new Usage(), new Usage()};

    private Footprint footprint = Footprint.NONE;
    private long sharedArtifactBytes;
    private int exclusiveSlots;
    private int neededCount;

    /** What one replica has added to the totals. It keeps {@code busyUnits} of the shared slots busy. */
    record Entry(
            Footprint footprint,
            long sharedArtifactBytes,
            int exclusiveSlots,
            boolean needed,
            int priorityRank,
            long busyUnits,
            long guaranteedUnits) {}

    /** The use of the shared slots by some replicas. */
    private static final class Usage {
        long busyUnits;
        long guaranteedUnits;
        /** The rest of the use by replicas that need less than any fair part. */
        long lightUnits;

        int heavyCount;

        void addEntry(Entry entry, int sign) {
            boolean light = entry.busyUnits() < DEMAND.minSlots() * UNITS_PER_SLOT;
            busyUnits += sign * entry.busyUnits();
            guaranteedUnits += sign * entry.guaranteedUnits();
            lightUnits += light ? sign * (entry.busyUnits() - entry.guaranteedUnits()) : 0;
            heavyCount += light ? 0 : sign;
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
    public Collection<Replica> getLoadingReplicas() {
        return Collections.unmodifiableSet(loadingReplicas);
    }

    /** Returns the size of the artifacts of the replicas in shared processes. */
    public long getSharedArtifactBytes() {
        return sharedArtifactBytes;
    }

    void addReplica(Replica replica) {
        replicas = changeCopy(replicas, list -> list.add(replica));
        String name = replica.getModel().getName();
        replicasByName.put(name, changeCopy(getReplicas(name), list -> list.add(replica)));
        replaceEntry(replica, createEntry(replica));
    }

    void removeReplica(Replica replica) {
        replicas = changeCopy(replicas, list -> list.remove(replica));
        replicasByName.computeIfPresent(
                replica.getModel().getName(),
                (_, known) -> known.size() == 1 ? null : changeCopy(known, list -> list.remove(replica)));
        replaceEntry(replica, null);
    }

    /** Callers iterate over the replicas while they remove some. */
    private static List<Replica> changeCopy(List<Replica> original, Consumer<List<Replica>> change) {
        List<Replica> copy = new ArrayList<>(original);
        change.accept(copy);
        return Collections.unmodifiableList(copy);
    }

    /** Must follow each change of {@code replica}, or of its model's priority or demand. */
    void updateReplica(Replica replica) {
        if (replica.findEntry() != null) {
            replaceEntry(replica, createEntry(replica));
        }
    }

    private Entry createEntry(Replica replica) {
        ModelState model = replica.getModel();
        double busySlots = Math.clamp(getSharedSlots(), 0, model.getSlots().getSharedSlotsPerReplica());
        return new Entry(
                replica.getFootprint(),
                replica.isShared() ? replica.getArtifactBytes() : 0,
                replica.getExclusiveSlots(),
                !replica.isStandby(),
                model.getPriorityRank(),
                (long) (busySlots * UNITS_PER_SLOT),
                (long) (Math.min(busySlots, replica.getReservedShare()) * UNITS_PER_SLOT));
    }

    private void replaceEntry(Replica replica, @Nullable Entry next) {
        int previousExclusiveSlots = exclusiveSlots;
        addEntry(replica.findEntry(), -1);
        addEntry(next, 1);
        replica.setEntry(next);
        if (next != null && !replica.isReady()) {
            loadingReplicas.add(replica);
        } else if (!loadingReplicas.isEmpty()) {
            loadingReplicas.remove(replica);
        }
        if (exclusiveSlots != previousExclusiveSlots) {
            replicas.forEach(this::updateReplica);
        }
    }

    private void addEntry(@Nullable Entry entry, int sign) {
        if (entry != null) {
            footprint = sign > 0 ? footprint.plus(entry.footprint()) : footprint.minus(entry.footprint());
            sharedArtifactBytes += sign * entry.sharedArtifactBytes();
            exclusiveSlots += sign * entry.exclusiveSlots();
            neededCount += entry.needed() ? sign : 0;
            usages[entry.priorityRank()].addEntry(entry, sign);
        }
    }

    /** Returns by how much the replicas exceed the worker's limits; the values are negative while there is capacity. */
    public Footprint computeExcess() {
        return footprint.subtractLimits(worker.getSpec());
    }

    /** Counts the pinned and elastic replicas of the other models. */
    public int countOtherNeededReplicas(ModelState model) {
        int count = neededCount;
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

    public boolean hasReplicaOf(ModelState model) {
        return findReplica(model.getName(), replica -> replica.getModel() == model) != null;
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
        return worker.getSpec().getSlotCount() - exclusiveSlots;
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
        Usage own = new Usage();
        for (Replica replica : getReplicas(model.getName())) {
            if (replica.getModel() == model) {
                own.addEntry(Objects.requireNonNull(replica.findEntry()), 1);
            }
        }
        long takenUnits = -own.guaranteedUnits;
        for (int index = 0; index < usages.length; index++) {
            takenUnits += index > rank ? usages[index].busyUnits : usages[index].guaranteedUnits;
        }
        double available = sharedSlots - takenUnits / UNITS_PER_SLOT;
        Usage equal = usages[rank];
        long equalUnits = equal.busyUnits - equal.guaranteedUnits - (own.busyUnits - own.guaranteedUnits);
        double fairSlots = (available - (equal.lightUnits - own.lightUnits) / UNITS_PER_SLOT)
                / (1 + equal.heavyCount - own.heavyCount);
        double slots = Math.max(available - equalUnits / UNITS_PER_SLOT, fairSlots);
        // The slots beyond a multiple of its threads stay idle, unless there are too few for one request.
        double usableSlots = model.getShape().roundDownSlots(sharedSlots);
        return Math.clamp(slots, 0, usableSlots > 0 ? usableSlots : Math.max(0, sharedSlots));
    }
}
