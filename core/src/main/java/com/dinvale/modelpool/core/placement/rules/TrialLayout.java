package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import com.dinvale.modelpool.core.policy.CacheCapacity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A copy of the pinned replicas and their slots. It records its changes as steps, and can roll them back. */
final class TrialLayout {
    /** The slots of an entry that is not pinned. */
    static final double UNPINNED = Replica.UNPINNED;

    private static final Shortfall NO_MINIMUM = new Shortfall(0, 0);

    /**
     * Changes the slots of {@code entry}.
     *
     * @param minimum what the model's ready replicas must hold after a step that releases something
     * @param preempts the step takes part of a reserve for a critical one
     */
    record Step(Entry entry, double oldSlots, double newSlots, Shortfall minimum, boolean preempts) {
        boolean isRelease() {
            return newSlots < oldSlots;
        }
    }

    /** A pinned replica. */
    static final class Entry {
        final Node node;
        final Reserve reserve;
        final ReplicaVersion version;
        /** False for one that takes capacity but is no part of the reserve, such as a canary. */
        final boolean counted;

        /** Its version is not in service, so it gives way to any reserve. */
        boolean expendable;

        double slots = UNPINNED;

        Entry(Node node, Reserve reserve, ReplicaVersion version, boolean counted) {
            this.node = node;
            this.reserve = reserve;
            this.version = version;
            this.counted = counted;
        }

        ApprovedArtifact getArtifact() {
            Replica replica = node.occupancy.findByVersion(reserve.name(), version);
            return replica == null ? reserve.artifact() : replica.getArtifact();
        }
    }

    /**
     * What a worker has left for one model.
     *
     * @param fitsReplica the memory and the limit on models allow another replica
     * @param spareSlots what the model can add to its reserve
     */
    record Capacity(boolean fitsReplica, double sharedSlots, double unreservedSlots, double spareSlots) {}

    /** A worker. */
    static final class Node {
        final Occupancy occupancy;
        final List<Entry> entries = new ArrayList<>();

        Node(Occupancy occupancy) {
            this.occupancy = occupancy;
        }

        WorkerState getWorker() {
            return occupancy.getWorker();
        }

        @Nullable
        Entry findEntry(Reserve reserve) {
            for (Entry entry : entries) {
                if (entry.counted && entry.reserve.name().equals(reserve.name())) {
                    return entry;
                }
            }
            return null;
        }

        /** Returns the capacity that would be left without the entries in {@code removed}. */
        Capacity computeCapacity(Reserve reserve, List<Entry> removed) {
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
                    needsSharedSlot |=
                            exclusiveSlots == 0 && !entry.reserve.name().equals(reserve.name());
                }
            }
            return new Capacity(
                    freeCount > 0
                            && freeBytes >= reserve.version().getMemoryBytes()
                            && CacheCapacity.fitsCache(
                                    spec,
                                    () -> Stream.concat(
                                            Stream.of(reserve.artifact()),
                                            entries.stream()
                                                    .filter(entry -> !removed.contains(entry))
                                                    .map(Entry::getArtifact))),
                    sharedSlots,
                    unreservedSlots,
                    reserve.critical()
                            ? Occupancy.limitExclusiveSlots(unreservedSlots, sharedSlots, needsSharedSlot)
                            : Math.max(0, unreservedSlots));
        }
    }

    private final List<Node> nodes = new ArrayList<>();
    private final Map<String, List<Entry>> entriesByModel = new HashMap<>();
    private final Map<Entry, Double> sentSlotsByEntry = new LinkedHashMap<>();
    private final List<Step> steps = new ArrayList<>();

    /** Copies the workers that pass {@code included}. */
    TrialLayout(ClusterState state, Predicate<WorkerState> included) {
        this(state, included, Reserve::of);
    }

    /** {@code findReserve} gives each model's reserve, or null to leave the model out. */
    TrialLayout(
            ClusterState state, Predicate<WorkerState> included, Function<ModelState, @Nullable Reserve> findReserve) {
        Map<ModelState, Reserve> reserves = new HashMap<>();
        for (Occupancy occupancy : state.getOccupancies()) {
            if (included.test(occupancy.getWorker())) {
                Node node = new Node(occupancy);
                nodes.add(node);
                for (Replica replica : occupancy.getReplicas()) {
                    Reserve reserve = reserves.computeIfAbsent(replica.getModel(), findReserve);
                    if (replica.isPinned() && reserve != null) {
                        Entry entry = new Entry(
                                node,
                                reserve,
                                replica.getVersion(),
                                replica.isInService()
                                        && !state.mustMigrate(replica)
                                        && node.findEntry(reserve) == null);
                        entry.expendable = !replica.isInService();
                        writeSlots(entry, replica.getReservedSlots());
                        if (entry.counted && replica.getSentSlots() < entry.slots) {
                            sentSlotsByEntry.put(entry, replica.getSentSlots());
                        }
                    }
                }
            }
        }
    }

    List<Node> getNodes() {
        return nodes;
    }

    List<Step> getSteps() {
        return steps;
    }

    /** Returns the entries that count toward {@code reserve}. */
    List<Entry> getEntries(Reserve reserve) {
        return entriesByModel.computeIfAbsent(reserve.name(), _ -> new ArrayList<>());
    }

    /** Returns a copy of those entries, from the fewest slots to the most. */
    List<Entry> listBySlots(Reserve reserve) {
        return getEntries(reserve).stream()
                .sorted(Comparator.comparingDouble(entry -> entry.slots))
                .toList();
    }

    /** Returns a hash of the entries that does not depend on the order of the steps. */
    long computeFingerprint() {
        long hash = 0;
        for (Node node : nodes) {
            for (Entry entry : node.entries) {
                hash += new SplittableRandom(Objects.hash(entry.reserve.name(), entry.slots)
                                + ((long) node.getWorker().getId().hashCode() << 32))
                        .nextLong();
            }
        }
        return hash;
    }

    double sumSlots(Reserve reserve) {
        double slots = 0;
        for (Entry entry : getEntries(reserve)) {
            slots += entry.slots;
        }
        return slots;
    }

    Shortfall computeShortfall(Reserve reserve) {
        return new Shortfall(reserve.replicaCount() - getEntries(reserve).size(), reserve.slots() - sumSlots(reserve));
    }

    /** Returns the part of {@code reserve} that is placed, which no move may reduce. */
    Shortfall computeMinimum(Reserve reserve) {
        return new Shortfall(
                Math.min(reserve.replicaCount(), getEntries(reserve).size()),
                Math.min(reserve.slots(), sumSlots(reserve)));
    }

    void setSlots(Entry entry, double slots) {
        double oldSlots = entry.slots;
        writeSlots(entry, slots);
        steps.add(
                new Step(entry, oldSlots, slots, slots < oldSlots ? computeMinimum(entry.reserve) : NO_MINIMUM, false));
    }

    /** Reduces the entry to {@code slots} in a step that waits for no replacement. */
    void revokeSlots(Entry entry, double slots, boolean preempts) {
        steps.add(new Step(entry, entry.slots, slots, NO_MINIMUM, preempts));
        writeSlots(entry, slots);
    }

    /** Takes back the replicas and slots of which no worker has been told yet, and returns their reserves. */
    List<Reserve> revokeUnsentChanges() {
        sentSlotsByEntry.forEach((entry, slots) -> revokeSlots(entry, slots, false));
        return sentSlotsByEntry.keySet().stream().map(entry -> entry.reserve).toList();
    }

    /** Undoes all steps but the first {@code stepCount}. */
    void rollBack(int stepCount) {
        while (steps.size() > stepCount) {
            Step step = steps.removeLast();
            writeSlots(step.entry(), step.oldSlots());
        }
    }

    private void writeSlots(Entry entry, double slots) {
        if (slots == UNPINNED) {
            entry.node.entries.remove(entry);
            getEntries(entry.reserve).remove(entry);
        } else if (entry.slots == UNPINNED) {
            entry.node.entries.add(entry);
            if (entry.counted) {
                getEntries(entry.reserve).add(entry);
            }
        }
        entry.slots = slots;
    }
}
