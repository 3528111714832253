package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.rules.TrialLayout.UNPINNED;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.REPACKING;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.core.placement.rules.TrialLayout.Entry;
import com.dinvale.modelpool.core.placement.rules.TrialLayout.Step;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans the moves that bring a whole reserve down to {@code reserve.replicas}, and spread it evenly over the zones. */
final class Rebalancer {
    private Rebalancer() {}

    /** Returns the reserves that have too many replicas, in all or in one zone, and that nothing else is changing. */
    static List<Reserve> listUnbalanced(ClusterState state) {
        Set<String> zones = countByZone(state.getOccupancies().stream()
                        .map(Occupancy::getWorker)
                        .filter(WorkerState::isSchedulable))
                .keySet();
        List<Reserve> unbalanced = new ArrayList<>();
        for (ModelState model : state.getModels()) {
            List<Replica> pinned = state.selectReplicas(model, Replica::isPinned);
            if ((pinned.size() > model.getReserveReplicas() || (zones.size() > 1 && isSkewed(pinned, zones)))
                    && (!model.getRollout().isReplacing()
                            || model.getPendingCause(Purpose.ROLLOUT) == PendingCause.NO_CAPACITY)
                    && Shortfall.computeForReserve(model, pinned).isCovered()
                    && pinned.stream()
                            .allMatch(replica -> replica.isEstablished(state.getNanos())
                                    && replica.getWorker().isSchedulable())) {
                unbalanced.add(Reserve.of(model));
            }
        }
        return unbalanced;
    }

    private static boolean isSkewed(List<Replica> pinned, Set<String> zones) {
        Map<String, Long> counts = countByZone(pinned.stream().map(Replica::getWorker));
        LongSummaryStatistics statistics =
                zones.stream().mapToLong(zone -> counts.getOrDefault(zone, 0L)).summaryStatistics();
        return statistics.getMax() - statistics.getMin() > 1;
    }

    private static Map<String, Long> countByZone(Stream<WorkerState> workers) {
        return workers.collect(Collectors.groupingBy(worker -> worker.getSpec().getZone(), Collectors.counting()));
    }

    static List<Step> planSteps(ClusterState state, List<Reserve> reserves) {
        TrialLayout layout = new TrialLayout(state, WorkerState::isSchedulable);
        LayoutSearch search = new LayoutSearch(state, layout, LayoutSearch.Mode.COMPACT);
        // A chain that does not exist may use up the search, so the moves to free capacity come first.
        reserves.forEach(reserve -> mergeSurplus(layout, search, reserve, 0));
        if (layout.getSteps().isEmpty()) {
            LayoutSearch zoneSearch = new LayoutSearch(state, layout, LayoutSearch.Mode.COMPACT);
            reserves.forEach(reserve -> spreadOverZones(layout, zoneSearch, reserve));
        }
        for (int length = 1;
                length <= REPACKING.maxChainLength() && layout.getSteps().isEmpty();
                length++) {
            for (Reserve reserve : reserves) {
                mergeSurplus(layout, search, reserve, length);
            }
        }
        return layout.getSteps();
    }

    private static void mergeSurplus(TrialLayout layout, LayoutSearch search, Reserve reserve, int chainLength) {
        for (Entry entry : layout.listBySlots(reserve)) {
            if (entry.slots != UNPINNED && layout.getEntries(reserve).size() > reserve.replicaCount()) {
                search.mergeEntry(entry, chainLength);
            }
        }
    }

    private static void spreadOverZones(TrialLayout layout, LayoutSearch search, Reserve reserve) {

        // If a replica cannot leave its zone, neither can one with more slots.
        Set<String> finishedZones = new HashSet<>();
        for (Entry entry : layout.listBySlots(reserve)) {
            String zone = entry.node.getWorker().getSpec().getZone();
            if (finishedZones.contains(zone)) {
                continue;
            }
            Map<String, Long> counts =
                    countByZone(layout.getEntries(reserve).stream().map(other -> other.node.getWorker()));
            if (!search.moveEntry(
                    entry,
                    node -> counts.getOrDefault(node.getWorker().getSpec().getZone(), 0L) + 1
                                    < counts.getOrDefault(zone, 0L)
                            && node.computeCapacity(reserve, List.of()).spareSlots() >= entry.slots - SLOT_TOLERANCE)) {
                finishedZones.add(zone);
            }
        }
    }
}
