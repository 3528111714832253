package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;
import static com.dinvale.modelpool.core.placement.state.Replica.UNPINNED;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pinned replicas and their slots as they will be after every pending {@link Step}. All planning for reserves reads
 * and changes this layout, so no plan can take the capacity that another has booked (journal/placement-reconciler.md).
 *
 * <p>A worker or a model is copied from the state when it is first used, so the cost follows what is planned. The state
 * must not change while the layout is in use.
 */
final class TargetLayout {
    private static final Shortfall NO_MINIMUM = new Shortfall(0, 0);

    /** The entries of one model. {@code complete} says that all of its workers have been copied. */
    private static final class ModelEntries {
        final List<Entry> all = new ArrayList<>();
        final List<Entry> counted = new ArrayList<>();
        boolean complete;
    }

    private final ClusterState state;
    private final Predicate<WorkerState> included;
    private final Function<ModelState, @Nullable Reserve> reserveFinder;
    private final Map<ModelState, Reserve> reservesByModel = new HashMap<>();
    private final Map<WorkerState, Node> nodesByWorker = new HashMap<>();
    private final Map<String, ModelEntries> entriesByModel = new HashMap<>();
    private final List<Step> steps = new ArrayList<>();
    private final int inheritedCount;
    private @Nullable List<Node> allNodes;
    private Step.Cause cause = Step.Cause.MOVE;

    /**
     * @param included selects, from the workers that accept replicas, those that the layout has
     * @param reserveFinder gives each model's reserve, or null to leave the model out
     */
    TargetLayout(
            ClusterState state,
            List<Step> pendingSteps,
            Predicate<WorkerState> included,
            Function<ModelState, @Nullable Reserve> reserveFinder) {
        this.state = state;
        this.included = included;
        this.reserveFinder = reserveFinder;
        bookSteps(pendingSteps);
        inheritedCount = steps.size();
    }

    @Nullable
    Reserve findReserve(ModelState model) {
        return reservesByModel.computeIfAbsent(model, reserveFinder);
    }

    Reserve getReserve(ModelState model) {
        return Objects.requireNonNull(findReserve(model));
    }

    /** A silent worker stays in the layout until it is lost, so that a pause takes nothing from another reserve. */
    @Nullable
    Node findNode(WorkerState worker) {
        Node node = nodesByWorker.get(worker);
        if (node == null && worker.acceptsReplicas() && included.test(worker)) {
            node = new Node(state.getOccupancy(worker));
            nodesByWorker.put(worker, node);
            for (Replica replica : node.occupancy.getReplicas()) {
                Reserve reserve = replica.isPinned() ? findReserve(replica.getModel()) : null;
                if (reserve != null) {
                    copyReplica(node, reserve, replica);
                }
            }
        }
        return node;
    }

    private void copyReplica(Node node, Reserve reserve, Replica replica) {
        Replica sibling = state.findPinnedSibling(replica);
        boolean successor = node.findCountedEntry(reserve) != null
                || (!replica.isOutdated() && sibling != null && sibling.isInService());
        Entry.Role role = !replica.isInService()
                ? Entry.Role.EXPENDABLE
                : state.mustMigrate(replica) || replica.isOverdue() || !reserve.allowsWorker(node.getWorker())
                        ? Entry.Role.MIGRATING
                        : successor ? Entry.Role.SUCCESSOR : Entry.Role.COUNTED;
        // After a change of priority or threads, the slots that no longer suit the model are released.
        writeSlots(
                new Entry(node, reserve, replica.getVersion(), replica.getArtifact(), role),
                reserve.critical()
                        ? reserve.shape().roundDownSlots(replica.getExclusiveSlots())
                        : replica.getReservedShare());
    }

    /** Copies every worker. */
    List<Node> getNodes() {
        if (allNodes == null) {
            allNodes = new ArrayList<>();
            for (Occupancy occupancy : state.getOccupancies()) {
                Node node = findNode(occupancy.getWorker());
                if (node != null) {
                    allNodes.add(node);
                }
            }
        }
        return allNodes;
    }

    private ModelEntries getModelEntries(Reserve reserve) {
        ModelEntries entries = entriesByModel.computeIfAbsent(reserve.name(), _ -> new ModelEntries());
        ModelState model = entries.complete ? null : state.findModel(reserve.name());
        entries.complete = true;
        for (Replica replica : model == null ? List.<Replica>of() : state.selectReplicas(model, Replica::isPinned)) {
            findNode(replica.getWorker());
        }
        return entries;
    }

    /** Returns the entries that count toward {@code reserve}. */
    List<Entry> getEntries(Reserve reserve) {
        return getModelEntries(reserve).counted;
    }

    /** Returns the model's entries of every role. */
    List<Entry> getAllEntries(Reserve reserve) {
        return getModelEntries(reserve).all;
    }

    /** Returns a copy of the counted entries, from the fewest slots to the most. */
    List<Entry> listBySlots(Reserve reserve) {
        return getEntries(reserve).stream()
                .sorted(Comparator.comparingDouble(entry -> entry.slots))
                .toList();
    }

    static double sumSlots(List<Entry> entries) {
        double slots = 0;
        for (Entry entry : entries) {
            slots += entry.slots;
        }
        return slots;
    }

    double sumSlots(Reserve reserve) {
        return sumSlots(getEntries(reserve));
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

    /** Returns false if the workers' totals show, without a search, that {@code reserves} do not fit beside the others. */
    boolean hasTotalCapacity(Set<Reserve> reserves) {
        double slots = SLOT_TOLERANCE;
        long replicaCount = 0;
        Set<Reserve> all = new LinkedHashSet<>(reserves);
        for (Node node : getNodes()) {
            slots += node.getWorker().getSpec().getSlotCount();
            replicaCount += node.getWorker().getSpec().getMaxModels();
        }
        for (ModelEntries entries : entriesByModel.values()) {
            entries.counted.stream().limit(1).forEach(entry -> all.add(entry.reserve));
        }
        for (Reserve reserve : all) {
            boolean required = reserves.contains(reserve);
            slots -= required ? reserve.slots() : computeMinimum(reserve).slots();
            replicaCount -=
                    required ? reserve.replicaCount() : computeMinimum(reserve).replicaCount();
        }
        return slots >= 0 && replicaCount >= 0;
    }

    /** Returns a hash of the entries that does not depend on the order of the steps. */
    long computeFingerprint() {
        long hash = 0;
        for (Node node : getNodes()) {
            for (Entry entry : node.entries) {
                hash += new SplittableRandom(Objects.hash(entry.reserve.name(), entry.slots, entry.isCounted())
                                + ((long) node.getWorker().getId().hashCode() << 32))
                        .nextLong();
            }
        }
        return hash;
    }

    List<Step> getSteps() {
        return steps;
    }

    /** Returns how many of the first steps come from earlier rounds. */
    int getInheritedCount() {
        return inheritedCount;
    }

    /** Sets the cause of the steps that are added from now on. */
    void setCause(Step.Cause next) {
        cause = next;
    }

    /** A step that reduces {@code entry} waits until the workers have confirmed what the model is left with here. */
    void setSlots(Entry entry, double slots) {
        double oldSlots = entry.slots;
        writeSlots(entry, slots);
        Shortfall minimum = slots < oldSlots ? computeMinimum(entry.reserve) : NO_MINIMUM;
        addStep(new Step(entry, oldSlots, slots, minimum, false, cause));
    }

    /** Reduces {@code entry} to {@code slots} in a step that waits for no replacement. */
    void revokeSlots(Entry entry, double slots) {
        addStep(new Step(entry, entry.slots, slots, NO_MINIMUM, !entry.isExpendable(), cause));
        writeSlots(entry, slots);
    }

    private void addStep(Step step) {
        steps.add(step);
        step.entry().node.pendingReleaseCount += step.isRelease() ? 1 : 0;
    }

    /** Undoes all steps but the first {@code stepCount}. */
    void rollBack(int stepCount) {
        while (steps.size() > stepCount) {
            Step step = steps.removeLast();
            step.entry().node.pendingReleaseCount -= step.isRelease() ? 1 : 0;
            writeSlots(step.entry(), step.oldSlots());
        }
    }

    void replaceSteps(List<Step> planned) {
        rollBack(0);
        bookSteps(planned);
    }

    /**
     * Books those of {@code planned}, which may come from another layout, that are valid here. A step that depends on an
     * invalid one is invalid too: a growth lacks its capacity, and a release lacks its replacement.
     */
    void bookSteps(List<Step> planned) {
        for (Step step : planned) {
            Entry entry = findCurrentEntry(step);
            if (entry == null || Math.abs(entry.slots - step.oldSlots()) > SLOT_TOLERANCE) {
                continue;
            }
            if (step.isRelease() ? keepsMinimum(entry, step) : hasCapacity(entry, step)) {
                addStep(new Step(entry, entry.slots, step.newSlots(), step.minimum(), step.preempts(), step.cause()));
                writeSlots(entry, step.newSlots());
            }
        }
    }

    private @Nullable Entry findCurrentEntry(Step step) {
        Entry planned = step.entry();
        ModelState model = state.findModel(planned.reserve.name());
        Reserve reserve = model == null ? null : findReserve(model);
        Node node = findNode(planned.getWorker());
        if (node == null || reserve == null || !reserve.equals(planned.reserve)) {
            return null;
        }
        Entry entry = node.findByVersion(reserve, planned.version);
        if (entry != null) {
            return entry.role == planned.role ? entry : null;
        }
        boolean hasCountedEntry = node.findCountedEntry(reserve) != null;
        return reserve.allowsWorker(node.getWorker())
                        && (planned.isExpendable() || planned.isCounted() != hasCountedEntry)
                ? new Entry(node, reserve, planned.version, planned.artifact, planned.role)
                : null;
    }

    private boolean keepsMinimum(Entry entry, Step step) {
        int count = getEntries(entry.reserve).size() - (step.newSlots() == UNPINNED ? 1 : 0);
        double slots = sumSlots(entry.reserve) - entry.slots + Math.max(0, step.newSlots());
        return !entry.isCounted()
                || (count >= step.minimum().replicaCount()
                        && slots >= step.minimum().slots() - SLOT_TOLERANCE);
    }

    private static boolean hasCapacity(Entry entry, Step step) {
        Node.Capacity capacity = entry.computeCapacity();
        // A successor needs no shared slot beside the predecessor whose slots it inherits.
        return capacity.spareSlots() >= step.getAddedSlots() - SLOT_TOLERANCE
                && (!step.addsReplica()
                        || (capacity.fitsReplica()
                                && (capacity.sharedSlots() > 0 || entry.node.findCountedEntry(entry.reserve) != null)));
    }

    private void writeSlots(Entry entry, double slots) {
        ModelEntries entries = entriesByModel.computeIfAbsent(entry.reserve.name(), _ -> new ModelEntries());
        if (slots == UNPINNED) {
            entry.node.entries.remove(entry);
            entries.all.remove(entry);
            entries.counted.remove(entry);
        } else if (entry.slots == UNPINNED) {
            entry.node.entries.add(entry);
            entries.all.add(entry);
            if (entry.isCounted()) {
                entries.counted.add(entry);
            }
        }
        entry.slots = slots;
    }
}
