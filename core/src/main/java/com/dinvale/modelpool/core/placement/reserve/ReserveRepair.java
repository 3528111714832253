package com.dinvale.modelpool.core.placement.reserve;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Completes the reserves that free capacity cannot hold: by moves, and if none helps, a critical one by preemption. */
final class ReserveRepair {
    private final ClusterState state;
    private final TargetLayout layout;

    ReserveRepair(ClusterState state, TargetLayout layout) {
        this.state = state;
        this.layout = layout;
    }

    /**
     * Completes all of {@code reserves} without preemption and returns null, or leaves the layout as it was. The
     * reconciler and the admission of changes and drains all call this method, so what is admitted is also placed.
     *
     * <p>The booked steps may be what is in the way, so it also searches from fewer of them. A critical reserve first
     * tries without the steps of the others, for which it would have to wait.
     */
    LayoutSearch.@Nullable Failure completeReserves(List<Reserve> reserves, LayoutSearch.Mode mode) {
        List<Step> booked = List.copyOf(layout.getSteps());
        List<Reserve> ordered =
                reserves.stream().sorted(Reserve.PLACEMENT_ORDER).toList();
        boolean critical = ordered.stream().anyMatch(reserve -> reserve.critical() && !isComplete(reserve));
        Set<List<Step>> bases = new LinkedHashSet<>(List.of(critical ? selectCriticalSteps(booked) : booked));
        bases.addAll(List.of(
                booked,
                selectCriticalSteps(booked),
                booked.subList(0, Math.min(booked.size(), layout.getInheritedCount())),
                List.of()));
        layout.setCause(critical ? Step.Cause.CRITICAL_MOVE : Step.Cause.MOVE);
        LayoutSearch.Failure failure = null;
        for (List<Step> base : bases) {
            layout.replaceSteps(base);
            failure = LayoutSearch.completeReserves(state, layout, ordered, mode);
            if (failure == null) {
                return null;
            }
        }
        layout.replaceSteps(booked);
        return failure;
    }

    private static List<Step> selectCriticalSteps(List<Step> steps) {
        return steps.stream().filter(Step::servesCriticalReserve).toList();
    }

    private boolean isComplete(Reserve reserve) {
        return layout.computeShortfall(reserve).isCovered();
    }

    /**
     * Books what it can for {@code blocked}, and returns whether any of them has gained.
     *
     * @param rotation one reserve that fits nowhere may use up a search, so this selects the non-critical one that is first
     */
    boolean repairReserves(List<Reserve> blocked, int rotation) {
        Set<Reserve> reserves = new LinkedHashSet<>(blocked);
        reserves.removeIf(this::isComplete);
        if (reserves.isEmpty()) {
            return false;
        }
        List<Reserve> others = new ArrayList<>(reserves);
        boolean critical = others.removeIf(Reserve::critical);
        layout.getSteps().stream()
                .map(Step::getReserve)
                .distinct()
                .filter(this::isComplete)
                .forEach(reserves::add);
        if ((layout.hasTotalCapacity(reserves)
                        && completeReserves(List.copyOf(reserves), LayoutSearch.Mode.REPAIR) == null)
                || (critical && repairCriticalReserves(reserves))) {
            return true;
        }
        int stepCount = layout.getSteps().size();
        layout.setCause(Step.Cause.MOVE);
        Collections.rotate(others, -rotation);
        LayoutSearch search = new LayoutSearch(state, layout, LayoutSearch.Mode.REPAIR);
        others.forEach(reserve -> search.growReserve(reserve, reserve.replicaCount(), reserve.slots()));
        others.forEach(reserve -> search.growReserve(reserve, 0, reserve.slots()));
        return layout.getSteps().size() > stepCount;
    }

    /**
     * Runs when not every reserve fits. Moves then use only the capacity that no other reserve has booked: to take that
     * for a move would leave those reserves as short as a preemption does, and the critical one would wait for a second
     * load. The slots are restored also if not every replica fits.
     */
    private boolean repairCriticalReserves(Set<Reserve> reserves) {
        List<Reserve> critical = reserves.stream()
                .filter(Reserve::critical)
                .sorted(Reserve.PLACEMENT_ORDER)
                .toList();
        List<Step> booked = List.copyOf(layout.getSteps());
        double missingBefore = sumShortfalls(critical);
        layout.setCause(Step.Cause.CRITICAL_MOVE);
        boolean complete = critical.size() < reserves.size()
                && layout.hasTotalCapacity(Set.copyOf(critical))
                && LayoutSearch.completeReserves(state, layout, critical, LayoutSearch.Mode.REPAIR) == null;
        for (Reserve reserve : complete ? List.<Reserve>of() : critical) {
            Shortfall required = computeRequired(reserve);
            if (growByMoves(reserve, reserve.replicaCount())) {
                // The slots that a preempted replica leaves free are not worth the wait for a move either.
                if (growByPreemption(reserve, required.replicaCount(), 0) || growByMoves(reserve, 0)) {
                    growByPreemption(reserve, 0, required.slots());
                }
            }
        }
        if (sumShortfalls(critical) < missingBefore) {
            return true;
        }
        layout.replaceSteps(booked);
        return false;
    }

    private double sumShortfalls(List<Reserve> reserves) {
        return reserves.stream()
                .map(layout::computeShortfall)
                .mapToDouble(missing -> Math.max(0, missing.replicaCount()) + Math.max(0, missing.slots()))
                .sum();
    }

    /** Nothing is preempted for the replicas that still serve or load on a worker that they are to leave. */
    private Shortfall computeRequired(Reserve reserve) {
        ModelState model = Objects.requireNonNull(state.findModel(reserve.name()));
        return Shortfall.computeForReserve(
                model,
                state.selectReplicas(
                        model,
                        replica -> replica.isPinned()
                                && replica.isInService()
                                && !replica.getWorker().isTerminating()
                                && (state.mustMigrate(replica) || replica.isOverdue())));
    }

    /** Takes the capacity of the other reserves' steps before that of their replicas, and books the rest of those steps again. */
    private boolean growByPreemption(Reserve reserve, int replicaCount, double slots) {
        // A move's release may rely on any earlier step of its model.
        Set<Reserve> retained = layout.getSteps().stream()
                .filter(step -> step.servesCriticalReserve() && !step.preempts())
                .map(Step::getReserve)
                .collect(Collectors.toSet());
        Predicate<Step> kept = step -> step.servesCriticalReserve() || retained.contains(step.getReserve());
        List<Step> withdrawn = layout.getSteps().stream().filter(kept.negate()).toList();
        layout.replaceSteps(layout.getSteps().stream().filter(kept).toList());
        boolean gained =
                new LayoutSearch(state, layout, LayoutSearch.Mode.PREEMPT).growReserve(reserve, replicaCount, slots);
        layout.bookSteps(withdrawn);
        return gained;
    }

    /** Returns false if the search was still finding moves when it ran out of visits, so that the next may find more. */
    private boolean growByMoves(Reserve reserve, int replicaCount) {
        LayoutSearch search = new LayoutSearch(state, layout, LayoutSearch.Mode.REPAIR);
        return !search.growReserve(reserve, replicaCount, reserve.slots()) || !search.isExhausted();
    }
}
