package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.REPACKING;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;
import static com.dinvale.modelpool.core.placement.state.Replica.UNPINNED;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Books the moves that bring a satisfied reserve down to {@code reserve.replicas}, and that even out its replicas and
 * exclusive slots over the zones, so that the loss of any one zone leaves as much of it as possible.
 */
final class ReserveBalancer {
    private final ClusterState state;
    private final TargetLayout layout;

    ReserveBalancer(ClusterState state, TargetLayout layout) {
        this.state = state;
        this.layout = layout;
    }

    /** Returns the reserves that have too many replicas, or too much in one zone, and that nothing else is changing. */
    List<Reserve> listUnbalanced() {
        Set<String> zones = new HashSet<>();
        for (Occupancy occupancy : state.getOccupancies()) {
            if (occupancy.getWorker().isSchedulable()) {
                zones.add(occupancy.getWorker().getSpec().getZone());
            }
        }
        Set<String> changingNames = new HashSet<>();
        layout.getSteps().forEach(step -> changingNames.add(step.getReserve().name()));
        List<Reserve> unbalanced = new ArrayList<>();
        for (ModelState model : state.getReservedModels()) {
            List<Replica> pinned = state.selectReplicas(model, Replica::isPinned);
            if ((pinned.size() > model.getReserveReplicas()
                            || (mayMoveToZones(model)
                                    && (isSkewed(pinned, zones, _ -> 1)
                                            || isSkewed(
                                                    pinned,
                                                    zones,
                                                    replica -> (double) replica.getExclusiveSlots()
                                                            / model.getShape().threadCount()))))
                    && !changingNames.contains(model.getName())
                    && Shortfall.computeForReserve(model, pinned).isCovered()
                    && pinned.stream()
                            .allMatch(replica -> replica.isEstablished(state.getNanos())
                                    && replica.getWorker().isSchedulable())) {
                unbalanced.add(layout.getReserve(model));
            }
        }
        return unbalanced;
    }

    /** A rollout that proceeds replaces the replicas anyway. */
    private static boolean mayMoveToZones(ModelState model) {
        return !model.getRollout().isReplacing() || model.getPendingCause(Purpose.ROLLOUT) == PendingCause.NO_CAPACITY;
    }

    private static boolean isSkewed(List<Replica> pinned, Set<String> zones, ToDoubleFunction<Replica> amount) {
        if (zones.size() < 2) {
            return false;
        }
        Map<String, Double> amounts = new HashMap<>();
        zones.forEach(zone -> amounts.put(zone, 0.0));
        pinned.forEach(replica ->
                amounts.merge(replica.getWorker().getSpec().getZone(), amount.applyAsDouble(replica), Double::sum));
        return Collections.max(amounts.values()) - Collections.min(amounts.values()) > 1;
    }

    /** Returns whether any step was booked. */
    boolean balanceReserves(List<Reserve> reserves) {
        int stepCount = layout.getSteps().size();
        layout.setCause(Step.Cause.MOVE);
        LayoutSearch search = new LayoutSearch(state, layout, LayoutSearch.Mode.COMPACT);
        // A chain that does not exist may use up the search, so the moves to free capacity come first.
        reserves.forEach(reserve -> mergeSurplus(search, reserve, 0));
        if (layout.getSteps().size() == stepCount) {
            LayoutSearch zoneSearch = new LayoutSearch(state, layout, LayoutSearch.Mode.COMPACT);
            for (Reserve reserve : reserves) {
                if (mayMoveToZones(Objects.requireNonNull(state.findModel(reserve.name())))) {
                    spreadReplicas(zoneSearch, reserve);
                    spreadExclusiveSlots(reserve);
                }
            }
        }
        for (int length = 1;
                length <= REPACKING.maxChainLength() && layout.getSteps().size() == stepCount;
                length++) {
            for (Reserve reserve : reserves) {
                mergeSurplus(search, reserve, length);
            }
        }
        return layout.getSteps().size() > stepCount;
    }

    /** A successor stays while an outdated replica is left, because the rollout would pin it again. */
    private void mergeSurplus(LayoutSearch search, Reserve reserve, int chainLength) {
        for (Entry entry : layout.listBySlots(reserve)) {
            List<Entry> entries = layout.getEntries(reserve);
            if (entry.slots != UNPINNED
                    && entries.size() > reserve.replicaCount()
                    && (entry.isOutdated() || entries.stream().noneMatch(Entry::isOutdated))) {
                search.mergeEntry(entry, chainLength);
            }
        }
    }

    private Map<String, Double> sumByZone(Reserve reserve, ToDoubleFunction<Entry> amount) {
        Map<String, Double> amounts = new HashMap<>();
        layout.getEntries(reserve)
                .forEach(entry -> amounts.merge(entry.getZone(), amount.applyAsDouble(entry), Double::sum));
        return amounts;
    }

    /** Moves only replicas of the version that a new one gets, so that no move undoes a step of a rollout. */
    private void spreadReplicas(LayoutSearch search, Reserve reserve) {
        // If a replica cannot leave its zone, neither can one with more slots.
        Set<String> finishedZones = new HashSet<>();
        for (Entry entry : layout.listBySlots(reserve)) {
            if (finishedZones.contains(entry.getZone()) || !entry.version.equals(reserve.version())) {
                continue;
            }
            Map<String, Double> counts = sumByZone(reserve, _ -> 1);
            if (!search.moveEntry(
                    entry,
                    added -> counts.getOrDefault(added.getZone(), 0.0) + 1 < counts.getOrDefault(entry.getZone(), 0.0)
                            && added.node.isAvailable()
                            && added.computeCapacity().spareSlots() >= entry.slots - SLOT_TOLERANCE)) {
                finishedZones.add(entry.getZone());
            }
        }
    }

    /** Moves the slots of one request at a time between the model's replicas, from the zone with the most to one that then has no more. */
    private void spreadExclusiveSlots(Reserve reserve) {
        int step = reserve.shape().threadCount();
        // No entry counts while every replica waits for its replacement.
        while (reserve.critical() && !layout.getEntries(reserve).isEmpty()) {
            Map<String, Double> slots = sumByZone(reserve, entry -> entry.slots);
            Comparator<Entry> fewestFirst = Comparator.comparingDouble(
                            (Entry entry) -> slots.getOrDefault(entry.getZone(), 0.0))
                    .thenComparingDouble(entry -> entry.slots);
            Entry source = Collections.max(layout.getEntries(reserve), fewestFirst);
            double sourceSlots = slots.getOrDefault(source.getZone(), 0.0);
            Entry destination = layout.getEntries(reserve).stream()
                    .filter(entry -> slots.getOrDefault(entry.getZone(), 0.0) + step < sourceSlots
                            && entry.computeCapacity().spareSlots() >= step)
                    .min(fewestFirst)
                    .orElse(null);
            if (destination == null) {
                return;
            }
            layout.setSlots(destination, destination.slots + step);
            layout.setSlots(source, source.slots - step);
        }
    }
}
