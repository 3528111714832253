package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.LateWorkers;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Rollout;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Books, in free capacity, what one model's reserve lacks and the next successors of its rollout. */
final class ReserveGrowth {
    private final ClusterState state;
    private final TargetLayout layout;
    private final ModelState model;
    private final Reserve reserve;
    private final long silenceLimitNanos;

    ReserveGrowth(ClusterState state, TargetLayout layout, ModelState model) {
        this.state = state;
        this.layout = layout;
        this.model = model;
        reserve = layout.getReserve(model);
        silenceLimitNanos = state.getSilenceLimitNanos(model);
    }

    /** Returns what the reserve lacks in the layout, with the workers that are late and without those silent for too long. */
    Shortfall computeShortfall() {
        return computeShortfall(selectRetained(silenceLimitNanos));
    }

    private Shortfall computeShortfall(List<Entry> retained) {
        LateWorkers.Totals late = state.getLateWorkers().getTotals(model);
        return new Shortfall(
                reserve.replicaCount() - retained.size() - late.pinnedCount(),
                reserve.slots() - TargetLayout.sumSlots(retained) - late.reservedSlots());
    }

    private List<Entry> selectRetained(long limitNanos) {
        List<Entry> retained = new ArrayList<>(layout.getEntries(reserve));
        retained.removeIf(entry -> entry.getWorker().getSilentNanos() >= limitNanos);
        return retained;
    }

    /** Returns why the reserve is still incomplete, or null if the last search failed too recently to be repeated. */
    @Nullable
    PendingCause restoreReserve() {
        layout.setCause(Step.Cause.FREE_CAPACITY);
        PendingCause cause = computeShortfall().isCovered() ? PendingCause.NONE : addReplicasAndSlots();
        if (reserve.critical()) {
            // Pinning a replica that exists costs nothing, so a critical model does not wait for a silent worker.
            List<Entry> responsive = selectRetained(LIVENESS.suspectNanos());
            Shortfall shortfall = computeShortfall(responsive);
            if (shortfall.replicaCount() > 0) {
                startSearch(shortfall, responsive).placeReplicas(shortfall, shortfall.replicaCount());
            }
        }
        return cause;
    }

    private @Nullable PendingCause addReplicasAndSlots() {
        boolean maySearch = !model.isSearchDelayed(Purpose.RESERVE, state.getNanos());
        PendingCause cause = null;
        if (computeShortfall().replicaCount() > 0) {
            addEvenSlots();
            cause = maySearch ? addReplicas(computeShortfall().replicaCount()) : null;
        }
        if (cause != PendingCause.DEFERRED) {
            addSlots(selectRetained(silenceLimitNanos), computeShortfall().slots());
        }
        Shortfall shortfall = computeShortfall();
        if (maySearch && shortfall.replicaCount() <= 0 && !shortfall.isCovered()) {
            // Replicas beyond reserve.replicas are pinned only for the slots that they bring.
            cause = addReplicas(Math.min(
                    reserve.maxReplicas() - selectRetained(silenceLimitNanos).size(),
                    state.getOccupancies().size()));
        }
        return computeShortfall().isCovered() ? PendingCause.NONE : cause;
    }

    private PendingCause addReplicas(int maxCount) {
        List<Entry> retained = selectRetained(silenceLimitNanos);
        Shortfall shortfall = computeShortfall(retained);
        FreeCapacitySearch search = startSearch(shortfall, retained);
        search.allowLoads(maxCount);
        search.placeReplicas(shortfall, maxCount);
        return search.getPendingCause();
    }

    private FreeCapacitySearch startSearch(Shortfall shortfall, List<Entry> peers) {
        return new FreeCapacitySearch(
                state, layout, model, Purpose.RESERVE, shortfall.computeSlotsPerReplica(model), peers);
    }

    /** Ready replicas get their part of the missing slots before new ones, which cannot use them until they have loaded. */
    private void addEvenSlots() {
        List<Entry> ready = selectRetained(silenceLimitNanos);
        double missingSlots = computeShortfall(ready).slots();
        ready.removeIf(entry -> !entry.isReady());
        double slots =
                Math.min(missingSlots, ready.size() * model.getEvenReserveSlots() - TargetLayout.sumSlots(ready));
        addSlots(ready, reserve.critical() ? reserve.shape().roundDownSlots(slots + SLOT_TOLERANCE) : slots);
    }

    /**
     * Spreads {@code slots} over {@code entries}, as far as their workers have them: first to the zone with the fewest
     * slots, and there to the entry with the fewest. A share grows by at least a replica's even part, so that the loss of
     * a few workers does not change every other one.
     */
    private void addSlots(List<Entry> entries, double slots) {
        if (slots <= SLOT_TOLERANCE) {
            return;
        }
        Map<Entry, Double> addedSlots = new LinkedHashMap<>();
        Map<String, Double> slotsByZone = new HashMap<>();
        Map<String, PriorityQueue<Entry>> entriesByZone = new LinkedHashMap<>();
        Comparator<Entry> fewestFirst =
                Comparator.comparingDouble(entry -> entry.slots + addedSlots.getOrDefault(entry, 0.0));
        int count = 0;
        for (Entry entry : entries) {
            slotsByZone.merge(entry.getZone(), entry.slots, Double::sum);
            if (entry.node.isAvailable() && entry.computeCapacity().spareSlots() > SLOT_TOLERANCE) {
                count++;
                entriesByZone
                        .computeIfAbsent(entry.getZone(), _ -> new PriorityQueue<>(fewestFirst))
                        .add(entry);
            }
        }
        double increment = reserve.critical()
                ? reserve.shape().threadCount()
                : Math.max(slots / Math.max(1, count), model.getEvenReserveSlots());
        for (double missingSlots = slots; missingSlots > SLOT_TOLERANCE && !entriesByZone.isEmpty(); ) {
            Map.Entry<String, PriorityQueue<Entry>> zone = entriesByZone.entrySet().stream()
                    .min(Comparator.comparingDouble(other -> slotsByZone.getOrDefault(other.getKey(), 0.0)))
                    .orElseThrow();
            Entry entry = zone.getValue().remove();
            double spareSlots = entry.computeCapacity().spareSlots() - addedSlots.getOrDefault(entry, 0.0);
            double added = Math.min(Math.min(increment, missingSlots), spareSlots);
            addedSlots.merge(entry, added, Double::sum);
            slotsByZone.merge(zone.getKey(), added, Double::sum);
            missingSlots -= added;
            if (spareSlots - added > SLOT_TOLERANCE) {
                zone.getValue().add(entry);
            } else if (zone.getValue().isEmpty()) {
                entriesByZone.remove(zone.getKey());
            }
        }
        addedSlots.forEach((entry, added) -> layout.setSlots(entry, entry.slots + added));
    }

    /** Books the next batch of the target version, and returns why the rollout cannot proceed. */
    PendingCause addSuccessors() {
        List<Entry> successors = new ArrayList<>();
        int outdatedCount = 0;
        int pendingCount = 0;
        double largestSlots = 0;
        Shortfall shortfall = new Shortfall(reserve.replicaCount(), reserve.slots());
        for (Entry entry : layout.getAllEntries(reserve)) {
            if (entry.role == Entry.Role.MIGRATING || entry.getWorker().getSilentNanos() >= silenceLimitNanos) {
                continue;
            }
            if (entry.isOutdated()) {
                outdatedCount++;
                largestSlots = Math.max(largestSlots, entry.slots);
            } else {
                Entry predecessor = entry.node.findEntry(reserve, Entry::isOutdated);
                shortfall = shortfall.subtractReplica(entry.slots + (predecessor == null ? 0 : predecessor.slots));
                pendingCount += entry.isEstablished(state.getNanos()) ? 0 : 1;
                successors.add(entry);
            }
        }
        Rollout rollout = model.getRollout();
        int batchCount = (int) Math.ceil(ROLLOUT.batchShare() * reserve.replicaCount() - SLOT_TOLERANCE);
        int count = !rollout.isInCanaryStage()
                ? Math.min(batchCount, outdatedCount) - pendingCount
                : rollout.getPhase() == Rollout.Phase.CANARY ? model.getCanaryCount() - successors.size() : 0;
        if (count <= 0 || shortfall.isCovered()) {
            return PendingCause.NONE;
        }
        layout.setCause(Step.Cause.ROLLOUT);
        double slots = Math.min(largestSlots, shortfall.computeSlotsPerReplica(model));
        FreeCapacitySearch search = new FreeCapacitySearch(state, layout, model, Purpose.ROLLOUT, slots, successors);
        search.allowLoads(count);
        boolean placed = !search.placeReplicas(shortfall, count).equals(shortfall);
        return placed || pendingCount > 0 ? PendingCause.NONE : search.getPendingCause();
    }
}
