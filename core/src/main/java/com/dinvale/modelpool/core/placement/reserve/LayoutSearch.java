package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.REPACKING;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;
import static com.dinvale.modelpool.core.placement.state.Replica.UNPINNED;

import com.dinvale.modelpool.api.pool.WorkerLabels;
import com.dinvale.modelpool.core.placement.reserve.Node.Capacity;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches a {@link TargetLayout} for chains of moves. A move adds a replica or slots elsewhere before it releases them, so
 * no reserve shrinks on the way (journal/placement-repacking.md).
 *
 * <p>The search backtracks: a method with a parameter {@code next} makes a change and calls it for the remaining work. If
 * the method returns false, the layout is as it was.
 */
final class LayoutSearch {
    /** Adding up this many entries takes about as long as one visit. */
    private static final int ENTRIES_PER_VISIT = 16;

    /** The victims of preemption are sorted again after one step for each this many workers. */
    private static final int NODES_PER_UNSORTED_STEP = 32;

    enum Mode {
        /** A replica that moves may be split into several. */
        REPAIR,
        /** As {@link #REPAIR}, but as if no load had failed. */
        CHECK,
        /** Non-critical reserves are preempted without a replacement. */
        PREEMPT,
        /** No model ends with more replicas than it has. */
        COMPACT
    }

    /**
     * The totals that a model must reach.
     *
     * @param source the entry that is then released or reduced, and so must not grow
     * @param parent the goal that needs the capacity of {@code source}
     */
    private record Goal(
            Reserve reserve,
            int replicaCount,
            double slots,
            long maxCount,
            Predicate<Entry> destinations,
            @Nullable Entry source,
            @Nullable Goal parent) {
        Goal(Reserve reserve, int replicaCount, double slots) {
            this(reserve, replicaCount, slots, reserve.maxReplicas(), _ -> true, null, null);
        }

        Goal(Reserve reserve) {
            this(reserve, reserve.replicaCount(), reserve.slots());
        }

        boolean involvesModel(String name) {
            return reserve.name().equals(name) || (parent != null && parent.involvesModel(name));
        }
    }

    /**
     * One way to get closer to {@code goal}: {@code entry}, which may be new, gains {@code minSlots} to {@code maxSlots}.
     *
     * @param replaced the entry that a new one replaces, because the model may have no more
     */
    private record Growth(
            Goal goal,
            Entry entry,
            double minSlots,
            double maxSlots,
            @Nullable Entry replaced) {
        Capacity computeCapacity(List<Entry> removed) {
            return entry.node.computeCapacity(entry, removed);
        }

        boolean hasSlots(Capacity capacity) {
            return capacity.sharedSlots() > 0 && capacity.spareSlots() >= minSlots;
        }

        boolean fitsWithout(List<Entry> removed) {
            Capacity capacity = computeCapacity(removed);
            return hasSlots(capacity) && (entry.slots != UNPINNED || capacity.fitsReplica());
        }
    }

    private final ClusterState state;
    private final TargetLayout layout;
    private final Mode mode;
    private final Map<Reserve, List<Node>> destinationsByReserve = new HashMap<>();
    /** The workers that this search has changed at some time, and that may therefore have more capacity than is cached. */
    private final Set<Node> changedNodes = new LinkedHashSet<>();

    /** The replicas that earlier steps add. Moving one would load it twice, so the caller withdraws those steps instead. */
    private final Set<Entry> bookedEntries = new HashSet<>();

    /** The entries that {@link #growByLongChain} has tried to move; null during any other search. */
    private @Nullable Set<Entry> chainEntries;

    private int remainingChainVisitCount = REPACKING.visitsPerSearch();
    private List<Node> sources = List.of();
    private int sourcesStepCount;

    private final Comparator<Entry> leastValuableFirst;
    private int remainingVisitCount = REPACKING.visitsPerSearch();
    private int committedStepCount;
    private int nodeCursor;

    LayoutSearch(ClusterState state, TargetLayout layout, Mode mode) {
        this.state = state;
        this.layout = layout;
        this.mode = mode;
        committedStepCount = layout.getSteps().size();
        layout.getSteps().stream().filter(Step::addsReplica).forEach(step -> bookedEntries.add(step.entry()));
        leastValuableFirst = Comparator.comparing((Entry entry) -> entry.isCounted())
                .thenComparingInt(entry -> entry.reserve.priorityRank())
                .thenComparingInt(entry -> -layout.getEntries(entry.reserve).size());
    }

    /** A reserve that a search left with {@code shortfall}. {@code exhausted} says that it ran out of visits. */
    record Failure(Reserve reserve, Shortfall shortfall, boolean exhausted) {
        String formatMessage(String allWorkers) {
            String workers = reserve.workerSelector().isEmpty()
                    ? allWorkers
                    : allWorkers + " that match worker_selector " + WorkerLabels.formatLabels(reserve.workerSelector());
            return shortfall.replicaCount() > 0
                    ? String.format(
                            Locale.ROOT,
                            "models[%s].reserve.replicas is %d, but %s can hold only %d",
                            reserve.name(),
                            reserve.replicaCount(),
                            workers,
                            reserve.replicaCount() - shortfall.replicaCount())
                    : String.format(
                            Locale.ROOT,
                            "models[%s].reserve.slots is %.2f, but %s can hold only %.2f",
                            reserve.name(),
                            reserve.slots(),
                            workers,
                            reserve.slots() - shortfall.slots());
        }
    }

    /** Completes all of {@code reserves} and returns null, or changes nothing. */
    static @Nullable Failure completeReserves(
            ClusterState state, TargetLayout layout, List<Reserve> reserves, Mode mode) {
        int stepCount = layout.getSteps().size();
        LayoutSearch search = new LayoutSearch(state, layout, mode);
        List<Reserve> incomplete = reserves.stream()
                .filter(reserve -> !layout.computeShortfall(reserve).isCovered())
                .toList();
        for (Reserve reserve : incomplete) {
            search.growReserve(reserve, reserve.replicaCount(), reserve.slots());
            Shortfall shortfall = layout.computeShortfall(reserve);
            if (!shortfall.isCovered()) {
                layout.rollBack(stepCount);
                LayoutSearch joint = new LayoutSearch(state, layout, mode);
                return joint.deepenSearch(depth -> joint.reachAll(incomplete, depth))
                                || joint.deepenSearch(count -> joint.moveAnyReplicas(
                                        count + 1,
                                        new HashSet<>(),
                                        () -> joint.reachAll(incomplete, REPACKING.maxChainLength())))
                        ? null
                        : new Failure(reserve, shortfall, search.isExhausted());
            }
        }
        return null;
    }

    /** Brings the model as close to {@code replicaCount} and {@code slots} as it can, and returns whether it gained any. */
    boolean growReserve(Reserve reserve, int replicaCount, double slots) {
        int stepCount = layout.getSteps().size();
        Goal goal = new Goal(reserve, replicaCount, slots);
        List<Node> nodes = layout.getNodes();
        // Free capacity takes one pass, however many replicas are missing.
        Shortfall missing = computeShortfall(goal);
        for (int count = 0; count < nodes.size() && missing.replicaCount() > 0 && remainingVisitCount > 0; count++) {
            Growth growth = findGrowth(goal, missing, nodes.get(nodeCursor++ % nodes.size()));
            if (growth != null
                    && growth.fitsWithout(List.of())
                    && growth.computeCapacity(List.of()).spareSlots() >= growth.maxSlots() - SLOT_TOLERANCE) {
                applyGrowth(growth, () -> true);
                missing = computeShortfall(goal);
            } else {
                remainingVisitCount--;
            }
        }
        while (!computeShortfall(goal).isCovered()
                && (deepenSearch(depth -> growOnce(goal, depth, () -> true)) || growByLongChain(goal))) {}
        return layout.getSteps().size() > stepCount;
    }

    /**
     * Searches for a chain that is too long for {@link #deepenSearch}. Like the search for an augmenting path in a matching,
     * it tries to move each replica only once, so its cost does not grow with the length. It has visits of its own.
     */
    private boolean growByLongChain(Goal goal) {
        int visitCount = remainingVisitCount;
        remainingVisitCount = remainingChainVisitCount;
        chainEntries = new HashSet<>();
        boolean found = mode != Mode.PREEMPT && growOnce(goal, REPACKING.maxOpenSteps() / 2, () -> true);
        chainEntries = null;
        remainingChainVisitCount = remainingVisitCount;
        remainingVisitCount = visitCount;
        return found;
    }

    /** Moves the slots of {@code entry} to the model's other replicas, and releases it, after up to {@code chainLength} other moves. */
    boolean mergeEntry(Entry entry, int chainLength) {
        committedStepCount = layout.getSteps().size();
        return releaseEntry(entry, layout.getEntries(entry.reserve).size(), _ -> true, null, chainLength, () -> true);
    }

    /** Moves {@code entry} to free capacity on one of {@code destinations}. */
    boolean moveEntry(Entry entry, Predicate<Entry> destinations) {
        committedStepCount = layout.getSteps().size();
        return releaseEntry(entry, getMaxCount(entry.reserve) + 1, destinations, null, 0, () -> true);
    }

    boolean isExhausted() {
        return remainingVisitCount <= 0;
    }

    /** Tries the shortest chains first. */
    private boolean deepenSearch(IntPredicate search) {
        committedStepCount = layout.getSteps().size();
        return IntStream.rangeClosed(0, REPACKING.maxChainLength()).anyMatch(search);
    }

    private long getMaxCount(Reserve reserve) {
        return mode == Mode.COMPACT ? layout.getEntries(reserve).size() : reserve.maxReplicas();
    }

    private Shortfall computeShortfall(Goal goal) {
        return new Shortfall(
                goal.replicaCount() - layout.getEntries(goal.reserve()).size(),
                goal.slots() - layout.sumSlots(goal.reserve()));
    }

    private boolean reachAll(List<Reserve> reserves, int depth) {
        return reserves.isEmpty()
                || reachGoal(
                        new Goal(reserves.getFirst()),
                        depth,
                        () -> reachAll(reserves.subList(1, reserves.size()), depth));
    }

    /**
     * Tries every sequence of {@code moveCount} moves to free capacity. A chain lacks those that move one model twice, or
     * that help only another move. {@code visited} has the layouts that were tried.
     */
    private boolean moveAnyReplicas(int moveCount, Set<Long> visited, BooleanSupplier next) {
        remainingVisitCount -= layout.getNodes().size();
        if (remainingVisitCount <= 0 || !visited.add(layout.computeFingerprint() + moveCount)) {
            return false;
        }
        BooleanSupplier rest = () -> moveAnyReplicas(moveCount - 1, visited, next);
        List<Entry> entries = layout.getNodes().stream()
                .flatMap(node -> node.entries.stream())
                .filter(entry -> entry.isCounted() && !bookedEntries.contains(entry))
                .toList();
        if (moveCount == 0) {
            // A model may have gained one replica beyond max_replicas, to move its slots in parts.
            List<Entry> excess = entries.stream()
                    .filter(entry -> layout.getEntries(entry.reserve).size() > entry.reserve.maxReplicas())
                    .toList();
            BooleanSupplier others = () -> moveAnyReplicas(0, visited, next);
            return excess.isEmpty()
                    ? next.getAsBoolean()
                    : excess.stream()
                            .anyMatch(entry ->
                                    releaseEntry(entry, getMaxCount(entry.reserve) + 1, _ -> true, null, 1, others));
        }
        for (Entry entry : entries) {
            long maxCount = getMaxCount(entry.reserve) + 1;
            if (releaseEntry(entry, maxCount, _ -> true, null, 0, rest)
                    || (entry.slots > SLOT_TOLERANCE
                            && moveSlots(
                                    entry,
                                    entry.reserve.critical()
                                            ? entry.reserve.shape().threadCount()
                                            : entry.slots,
                                    maxCount,
                                    null,
                                    0,
                                    rest))) {
                return true;
            }
        }
        return false;
    }

    private boolean reachGoal(Goal goal, int depth, BooleanSupplier next) {
        return computeShortfall(goal).isCovered()
                ? next.getAsBoolean()
                : growOnce(goal, depth, () -> reachGoal(goal, depth, next));
    }

    /** Adds one replica or some slots, after a chain of at most {@code depth} moves. */
    private boolean growOnce(Goal goal, int depth, BooleanSupplier next) {
        if (remainingVisitCount <= 0 || layout.getSteps().size() - committedStepCount > REPACKING.maxOpenSteps()) {
            return false;
        }
        return visitNodes(
                        goal,
                        listDestinations(goal.reserve()),
                        growth -> growth.fitsWithout(List.of()) && applyGrowth(growth, next))
                || (depth > 0
                        && visitNodes(
                                goal,
                                listSources(goal.reserve()),
                                growth -> !growth.fitsWithout(List.of())
                                        && freeCapacity(growth, listMovable(growth), depth - 1, next)));
    }

    /** Tries the model's own workers, those with the fewest slots first, and then {@code nodes}. */
    private boolean visitNodes(Goal goal, List<Node> nodes, Predicate<Growth> visitor) {
        Shortfall missing = computeShortfall(goal);
        remainingVisitCount -= 1 + layout.getEntries(goal.reserve()).size() / ENTRIES_PER_VISIT;
        Predicate<Node> visit = node -> {
            Growth growth = findGrowth(goal, missing, node);
            return growth != null && visitor.test(growth);
        };
        for (Entry entry : missing.replicaCount() <= 0 ? layout.listBySlots(goal.reserve()) : List.<Entry>of()) {
            if (remainingVisitCount-- > 0 && visit.test(entry.node)) {
                return true;
            }
        }
        // The visitor may append to the list.
        for (int index = 0; index < nodes.size() && remainingVisitCount-- > 0; index++) {
            if (nodes.get(index).findCountedEntry(goal.reserve()) == null && visit.test(nodes.get(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the workers that may have free capacity: first those with the slots, and of those, with a replica to pin. */
    private List<Node> listDestinations(Reserve reserve) {
        return destinationsByReserve.computeIfAbsent(reserve, _ -> {
            remainingVisitCount -= layout.getNodes().size();
            double evenSlots = reserve.slots() / Math.max(1, reserve.replicaCount());
            Map<Integer, List<Node>> nodesByRank = new TreeMap<>();
            for (Node node : layout.getNodes()) {
                Capacity capacity = new Entry(node, reserve).computeCapacity();
                if (capacity.fitsReplica() || changedNodes.contains(node)) {
                    boolean loaded = !node.occupancy.getReplicas(reserve.name()).isEmpty();
                    nodesByRank
                            .computeIfAbsent(
                                    (capacity.spareSlots() < evenSlots ? 2 : 0) + (loaded ? 0 : 1),
                                    _ -> new ArrayList<>())
                            .add(node);
                }
            }
            return nodesByRank.values().stream().flatMap(List::stream).collect(Collectors.toCollection(ArrayList::new));
        });
    }

    /** Returns the workers on which to free capacity. Preemption begins where it costs least. */
    private List<Node> listSources(Reserve reserve) {
        record Victim(Entry entry, double freedSlots) {}
        if (mode != Mode.PREEMPT) {
            return layout.getNodes();
        }
        if (sources.isEmpty() || committedStepCount - sourcesStepCount > sources.size() / NODES_PER_UNSORTED_STEP) {
            sourcesStepCount = committedStepCount;
            remainingVisitCount -= layout.getNodes().size();
            sources = layout.getNodes().stream()
                    .filter(node -> !node.entries.isEmpty())
                    .map(node -> Collections.min(node.entries, leastValuableFirst))
                    .map(entry -> new Victim(
                            entry,
                            entry.node
                                    .computeCapacity(new Entry(entry.node, reserve), List.of(entry))
                                    .spareSlots()))
                    .sorted(Comparator.comparing(Victim::entry, leastValuableFirst)
                            .thenComparingDouble(victim -> -victim.freedSlots()))
                    .map(victim -> victim.entry().node)
                    .toList();
        }
        return sources;
    }

    private List<Entry> listMovable(Growth growth) {
        return growth.entry().node.entries.stream()
                .filter(entry -> entry.isExpendable()
                        ? isPreemptible(entry)
                        : (entry.isCounted() || isPreemptible(entry))
                                && !bookedEntries.contains(entry)
                                && !growth.goal().involvesModel(entry.reserve.name()))
                .sorted(leastValuableFirst)
                .toList();
    }

    private boolean isPreemptible(Entry entry) {
        return entry.isExpendable() ? mode != Mode.COMPACT : mode == Mode.PREEMPT && !entry.reserve.critical();
    }

    private @Nullable Growth findGrowth(Goal goal, Shortfall missing, Node node) {
        Reserve reserve = goal.reserve();
        double minSlots = reserve.critical() ? reserve.shape().threadCount() : SLOT_TOLERANCE;
        Entry existing = node.findCountedEntry(reserve);
        if (existing != null) {
            return missing.replicaCount() > 0 || existing == goal.source()
                    ? null
                    : new Growth(goal, existing, minSlots, missing.slots(), null);
        }
        Entry added = new Entry(node, reserve);
        if (!canLoad(reserve, node) || !goal.destinations().test(added)) {
            return null;
        }
        if (missing.replicaCount() > 0) {
            double slots = Math.max(0, missing.slots()) / missing.replicaCount();
            return new Growth(
                    goal, added, 0, reserve.critical() ? reserve.shape().roundUpSlots(slots) : slots, null);
        }
        if (layout.getEntries(reserve).size() < goal.maxCount()) {
            return new Growth(goal, added, minSlots, missing.slots(), null);
        }
        return layout.getEntries(reserve).stream()
                .filter(entry -> entry != goal.source())
                .min(Comparator.comparingDouble(entry -> entry.slots))
                .map(entry -> new Growth(goal, added, entry.slots + minSlots, entry.slots + missing.slots(), entry))
                .orElse(null);
    }

    /** A critical reserve must not wait for a move whose loads keep failing. */
    private boolean canLoad(Reserve reserve, Node node) {
        ModelState model = state.findModel(reserve.name());
        WorkerState worker = node.getWorker();
        if (!reserve.allowsWorker(worker)
                || !worker.allowsRuntime(reserve.version())
                || node.findByVersion(reserve, reserve.version()) != null) {
            return false;
        }
        if (mode == Mode.CHECK) {
            return true;
        }
        long nowNanos = state.getRound().startNanos();
        return (reserve.critical()
                        ? !worker.getBackoffs().isDelayed(reserve.name(), nowNanos)
                        : !worker.getBackoffs().isFailing(reserve.name(), nowNanos))
                && (model == null || !model.isFailingToLoad(nowNanos));
    }

    /** Moves slots or replicas of {@code movable} away until {@code growth} fits, and applies it. It uses the shortest prefix first. */
    private boolean freeCapacity(Growth growth, List<Entry> movable, int depth, BooleanSupplier next) {
        if (growth.fitsWithout(List.of())) {
            return applyGrowth(growth, next);
        }
        for (int index = 0; index < movable.size() && remainingVisitCount-- > 0; index++) {
            Entry entry = movable.get(index);
            List<Entry> earlier = movable.subList(0, index);
            List<Entry> prefix = movable.subList(0, index + 1);
            if (entry.slots == UNPINNED
                    || !growth.fitsWithout(prefix)
                    || (chainEntries != null && !chainEntries.add(entry))) {
                continue;
            }
            double slots = computeSlotsToMove(growth, entry, earlier);
            BooleanSupplier afterSlots = () -> freeCapacity(growth, prefix, depth, next);
            BooleanSupplier afterReplica = () -> freeCapacity(growth, earlier, depth, next);
            boolean found = isPreemptible(entry)
                    ? (slots > SLOT_TOLERANCE
                                    && tryChange(() -> layout.revokeSlots(entry, entry.slots - slots), afterSlots))
                            || tryChange(() -> layout.revokeSlots(entry, UNPINNED), afterReplica)
                    : (slots > SLOT_TOLERANCE
                                    && moveSlots(
                                            entry, slots, getMaxCount(entry.reserve), growth.goal(), depth, afterSlots))
                            || releaseEntry(
                                    entry,
                                    getMaxCount(entry.reserve) + 1,
                                    _ -> true,
                                    growth.goal(),
                                    depth,
                                    afterReplica);
            if (found) {
                return true;
            }
        }
        return false;
    }

    /** Returns how many slots {@code entry} should give up; none if it is the replica itself that is in the way. */
    private double computeSlotsToMove(Growth growth, Entry entry, List<Entry> earlier) {
        Capacity capacity = growth.computeCapacity(isPreemptible(entry) ? earlier : List.of());
        if (growth.hasSlots(capacity)
                || (growth.entry().slots == UNPINNED
                        && !growth.computeCapacity(earlier).fitsReplica())) {
            return 0;
        }
        double requiredSlots = growth.goal().reserve().critical() ? growth.minSlots() : growth.maxSlots();
        return Math.min(
                entry.slots,
                entry.reserve.critical()
                        ? entry.reserve.shape().threadCount()
                        : requiredSlots - capacity.unreservedSlots());
    }

    /** Moves up to {@code slots} from {@code entry} to one other worker. */
    private boolean moveSlots(
            Entry entry, double slots, long maxCount, @Nullable Goal parent, int depth, BooleanSupplier next) {
        Reserve reserve = entry.reserve;
        double minSlots = layout.computeMinimum(reserve).slots();
        Goal goal = new Goal(reserve, 0, minSlots + slots, maxCount, _ -> true, entry, parent);
        BooleanSupplier release = () -> tryChange(
                () -> layout.setSlots(entry, Math.max(0, entry.slots - (layout.sumSlots(reserve) - minSlots))), next);
        return computeShortfall(goal).isCovered() ? release.getAsBoolean() : growOnce(goal, depth, release);
    }

    /** Replaces {@code entry} with at most {@code maxCount} replicas at a time, itself included, and releases it. */
    private boolean releaseEntry(
            Entry entry,
            long maxCount,
            Predicate<Entry> destinations,
            @Nullable Goal parent,
            int depth,
            BooleanSupplier next) {
        Shortfall minimum = layout.computeMinimum(entry.reserve);
        Goal goal = new Goal(
                entry.reserve,
                minimum.replicaCount() + 1,
                minimum.slots() + entry.slots,
                maxCount,
                destinations,
                entry,
                parent);
        return reachGoal(goal, depth, () -> tryChange(() -> layout.setSlots(entry, UNPINNED), next));
    }

    private boolean applyGrowth(Growth growth, BooleanSupplier next) {
        return tryChange(
                () -> {
                    double slots = Math.min(
                            growth.maxSlots(), growth.computeCapacity(List.of()).spareSlots());
                    layout.setSlots(growth.entry(), Math.max(0, growth.entry().slots) + slots);
                    if (growth.replaced() != null) {
                        layout.setSlots(growth.replaced(), UNPINNED);
                    }
                },
                next);
    }

    private boolean tryChange(Runnable change, BooleanSupplier next) {
        int stepCount = layout.getSteps().size();
        change.run();
        for (Step step : layout.getSteps().subList(stepCount, layout.getSteps().size())) {
            Node node = step.entry().node;
            if (changedNodes.add(node)) {
                remainingVisitCount -= destinationsByReserve.size();
                destinationsByReserve.values().stream()
                        .filter(nodes -> !nodes.contains(node))
                        .forEach(nodes -> nodes.add(node));
            }
        }
        if (next.getAsBoolean()) {
            return true;
        }
        layout.rollBack(stepCount);
        return false;
    }
}
