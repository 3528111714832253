package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.policy.CacheCapacity;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One worker's replicas, those of unacknowledged assignments included, and the slots and memory that they leave. */
public final class Occupancy {
    private final WorkerState worker;
    private List<Replica> replicas = List.of();

    Occupancy(WorkerState worker) {
        this.worker = worker;
    }

    public WorkerState getWorker() {
        return worker;
    }

    public List<Replica> getReplicas() {
        return replicas;
    }

    void addReplica(Replica replica) {
        replicas = Stream.concat(replicas.stream(), Stream.of(replica)).toList();
    }

    void removeReplica(Replica replica) {
        replicas = replicas.stream().filter(other -> other != replica).toList();
    }

    public @Nullable Replica findReplica(Predicate<Replica> filter) {
        for (Replica replica : replicas) {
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
        return findReplica(replica -> replica.getModel().getName().equals(modelName)
                && RolloutRecords.matchesVersion(reported, replica.getVersion()));
    }

    /** Finds the replica that cannot stay beside a new one of {@code version}. */
    public @Nullable Replica findConflict(String modelName, ReplicaVersion version) {
        return findReplica(replica -> replica.getModel().getName().equals(modelName)
                && replica.getVersion().equals(version));
    }

    public int getSharedSlots() {
        int slots = worker.getSpec().getSlotCount();
        for (Replica replica : replicas) {
            slots -= replica.getExclusiveSlots();
        }
        return slots;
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
        long freeBytes = worker.getSpec().getMemoryBytes();
        int freeCount = worker.getSpec().getMaxModels();
        for (Replica replica : replicas) {
            if (replica.getModel() != model && retained.test(replica)) {
                freeBytes -= replica.getMemoryBytes();
                freeCount--;
            }
        }
        return freeCount > 0
                && freeBytes >= model.getMemoryBytes()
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
        double available = sharedSlots;
        double equalSlots = 0;
        int equalCount = 1;
        for (Replica other : replicas) {
            if (other.getModel() != model) {
                double busySlots =
                        Math.min(sharedSlots, other.getModel().getSlots().getSharedSlotsPerReplica());
                int order = Integer.compare(other.getModel().getPriorityRank(), model.getPriorityRank());
                double guaranteed = order > 0 ? busySlots : Math.min(busySlots, other.getReservedShare());
                available -= guaranteed;
                equalSlots += order == 0 ? busySlots - guaranteed : 0;
                equalCount += order == 0 ? 1 : 0;
            }
        }
        // The slots beyond a multiple of its threads stay idle, unless there are too few for one request.
        double usableSlots = model.getShape().roundDownSlots(sharedSlots);
        return Math.clamp(
                Math.max(available - equalSlots, available / equalCount),
                0,
                usableSlots > 0 ? usableSlots : Math.max(0, sharedSlots));
    }
}
