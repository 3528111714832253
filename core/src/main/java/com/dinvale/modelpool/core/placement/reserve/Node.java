package com.dinvale.modelpool.core.placement.reserve;

import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import com.dinvale.modelpool.core.policy.CacheCapacity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker in a {@link TargetLayout}. Replicas that are not pinned take none of its capacity, because they can be evicted. */
final class Node {
    /**
     * What the worker has left for one entry.
     *
     * @param fitsReplica the memory, the cache and the limit on models allow the entry as a further replica
     * @param freeBytes the memory for a further replica; 0 at the limit on models
     * @param spareSlots what the entry's model can add to its reserve
     */
    record Capacity(
            boolean fitsReplica, long freeBytes, double sharedSlots, double unreservedSlots, double spareSlots) {}

    final Occupancy occupancy;
    final List<Entry> entries = new ArrayList<>();

    /** The pending steps that release something here. A step that is booked after one of them waits for it. */
    int pendingReleaseCount;

    Node(Occupancy occupancy) {
        this.occupancy = occupancy;
    }

    WorkerState getWorker() {
        return occupancy.getWorker();
    }

    /** Returns whether a step that is booked now would wait for neither the worker nor a release. */
    boolean isAvailable() {
        return pendingReleaseCount == 0 && getWorker().isSchedulable();
    }

    @Nullable
    Entry findEntry(Reserve reserve, Predicate<Entry> filter) {
        for (Entry entry : entries) {
            if (entry.reserve.name().equals(reserve.name()) && filter.test(entry)) {
                return entry;
            }
        }
        return null;
    }

    @Nullable
    Entry findCountedEntry(Reserve reserve) {
        return findEntry(reserve, Entry::isCounted);
    }

    @Nullable
    Entry findByVersion(Reserve reserve, ReplicaVersion version) {
        return findEntry(reserve, entry -> entry.version.equals(version));
    }

    /** Returns the capacity for {@code added} that would be left without the entries in {@code removed}. */
    Capacity computeCapacity(Entry added, List<Entry> removed) {
        WorkerSpec spec = getWorker().getSpec();
        long freeBytes = spec.getMemoryBytes();
        int freeCount = spec.getMaxModels();
        double sharedSlots = spec.getSlotCount();
        double unreservedSlots = sharedSlots;
        boolean needsSharedSlot = false;
        for (Entry entry : entries) {
            if (!removed.contains(entry)) {
                double exclusiveSlots = entry.reserve.critical() ? entry.slots : 0;
                freeBytes -= entry.version.getMemoryBytes();
                freeCount--;
                sharedSlots -= exclusiveSlots;
                unreservedSlots -= entry.slots;
                needsSharedSlot |= exclusiveSlots == 0 && !entry.reserve.name().equals(added.reserve.name());
            }
        }
        return new Capacity(
                freeCount > 0
                        && freeBytes >= added.version.getMemoryBytes()
                        && CacheCapacity.fitsCache(
                                spec,
                                () -> Stream.concat(
                                                Stream.of(added),
                                                entries.stream().filter(entry -> !removed.contains(entry)))
                                        .map(entry -> entry.artifact)),
                freeCount > 0 ? freeBytes : 0,
                sharedSlots,
                unreservedSlots,
                added.reserve.critical()
                        ? Occupancy.limitExclusiveSlots(
                                added.reserve.shape(), unreservedSlots, sharedSlots, needsSharedSlot)
                        : Math.max(0, unreservedSlots));
    }
}
