package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.REPACKING;

import com.dinvale.modelpool.core.placement.rules.TrialLayout.Step;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Moves pinned replicas and reserved slots, one {@link MigrationPlan} at a time: for the reserves for which {@link
 * ReserveRules} found no free capacity, and otherwise to release surplus replicas and to spread the others over the zones.
 */
public final class Repacker {
    private final ClusterState state;
    private final Consumer<List<Action>> writer;
    private MigrationPlan plan;
    /** The reserves that were without capacity, and the usable workers, at the last search. */
    private Set<Reserve> searchedReserves = Set.of();

    private List<WorkerState> searchedWorkers = List.of();
    /** Identifies the input of the last search, if that found nothing. */
    private long failedFingerprint;

    private long searchNanos;
    /** The next search waits this long, so that searches leave the leader at least half of its time. */
    private long searchDurationNanos;

    private int partialSearchCount;
    private boolean idle = true;

    /** {@code writer} must apply the actions to {@code state} at once. */
    public Repacker(ClusterState state, Consumer<List<Action>> writer) {
        this.state = state;
        this.writer = writer;
        plan = new MigrationPlan(state, List.of());
    }

    /** Returns whether no plan is under way, and none was found after the last. */
    public boolean isIdle() {
        return idle;
    }

    /** Returns whether the model has a surplus or a shortfall on purpose, which other rules must not undo. */
    public boolean isMoving(ModelState model) {
        return plan.involvesModel(model);
    }

    /** Follows the reserve rules in each round. Unless {@code periodic}, only a new lack of capacity starts a search. */
    public void planRound(boolean periodic) {
        plan.applyDueSteps(writer);
        List<ModelState> blocked = state.getModels().stream()
                .filter(model ->
                        model.hasTarget() && model.getPendingCause(Purpose.RESERVE) == PendingCause.NO_CAPACITY)
                .toList();
        if (!periodic
                && blocked.stream()
                        .allMatch(model -> model.getPendingNanos(
                                        Purpose.RESERVE, state.getRound().startNanos())
                                > 0)) {
            return;
        }
        if (searchDurationNanos > 0 && state.getNanos() - searchNanos < searchDurationNanos) {
            return;
        }
        List<Reserve> reserves = blocked.stream().map(Reserve::of).toList();
        List<WorkerState> workers = state.getOccupancies().stream()
                .map(Occupancy::getWorker)
                .filter(Repacker::isUsable)
                .toList();
        if (!plan.isFinished()
                && searchedReserves.containsAll(reserves)
                && (workers.equals(searchedWorkers) || reserves.stream().noneMatch(Reserve::critical))) {
            return;
        }
        searchedReserves = Set.copyOf(reserves);
        searchedWorkers = workers;
        List<Step> steps = searchSteps(reserves, plan.isFinished() ? Rebalancer.listUnbalanced(state) : List.of());
        if (!steps.isEmpty()) {
            plan = new MigrationPlan(state, steps);
            plan.applyDueSteps(writer);
        }
        idle = steps.isEmpty() && plan.isFinished();
    }

    /** A silent worker counts until it is lost, so that a pause takes nothing from another reserve. */
    static boolean isUsable(WorkerState worker) {
        return !worker.isLost() && !worker.isDraining();
    }

    private List<Step> searchSteps(List<Reserve> blocked, List<Reserve> unbalanced) {
        if (blocked.isEmpty() && unbalanced.isEmpty()) {
            return List.of();
        }
        long beginNanos = state.getNanos();
        long fingerprint = computeFingerprint(blocked, unbalanced);
        if (fingerprint == failedFingerprint && state.getNanos() - searchNanos < REPACKING.retryNanos()) {
            return List.of();
        }
        List<Step> steps = blocked.isEmpty() ? List.of() : repairReserves(blocked);
        if (steps.isEmpty() && !unbalanced.isEmpty()) {
            steps = Rebalancer.planSteps(state, unbalanced);
        }
        failedFingerprint = steps.isEmpty() ? fingerprint : 0;
        searchNanos = state.getNanos();
        searchDurationNanos = searchNanos - beginNanos;
        return steps;
    }

    private long computeFingerprint(List<Reserve> blocked, List<Reserve> unbalanced) {
        long hash = Objects.hash(
                state.getPolicy().getRevision(),
                blocked.stream().map(Reserve::name).toList(),
                unbalanced.stream().map(Reserve::name).toList());
        for (Occupancy occupancy : state.getOccupancies()) {
            hash = 31 * hash + (occupancy.getWorker().isSchedulable() ? 2 : isUsable(occupancy.getWorker()) ? 1 : 0);
            for (Replica replica : occupancy.getReplicas()) {
                if (replica.isPinned()) {
                    hash = 31 * hash
                            + Objects.hash(
                                    replica.getModel().getName(), replica.getDigest(), replica.getReservedSlots());
                }
            }
        }
        return hash;
    }

    private List<Step> repairReserves(List<Reserve> blocked) {
        TrialLayout layout = new TrialLayout(state, Repacker::isUsable);
        if (LayoutSearch.completeReserves(state, layout, blocked) == null || replanRound(layout, blocked)) {
            return layout.getSteps();
        }
        blocked.stream().filter(Reserve::critical).forEach(reserve -> growCriticalReserve(layout, reserve));
        if (layout.getSteps().isEmpty()) {
            // One reserve that fits nowhere may use up the search, so each gets its turn to be first.
            List<Reserve> others = new ArrayList<>(blocked);
            others.removeIf(Reserve::critical);
            Collections.rotate(others, -partialSearchCount++);
            LayoutSearch search = new LayoutSearch(state, layout, LayoutSearch.Mode.REPAIR);
            others.forEach(reserve -> search.growReserve(reserve, reserve.replicaCount(), reserve.slots()));
        }
        return layout.getSteps();
    }

    /** The choices of this round may be what is in the way. Returns whether all reserves fit with other ones. */
    private boolean replanRound(TrialLayout layout, List<Reserve> blocked) {
        Set<Reserve> affected = new HashSet<>(layout.revokeUnsentChanges());
        if (affected.isEmpty()) {
            return false;
        }
        affected.addAll(blocked);
        List<Reserve> ordered = state.getModels().stream()
                .map(Reserve::of)
                .filter(affected::contains)
                .toList();
        if (LayoutSearch.completeReserves(state, layout, ordered) == null) {
            return true;
        }
        layout.rollBack(0);
        return false;
    }

    /** Preempts only if no move helps, and not for the replicas that a cordoned worker still holds. */
    private void growCriticalReserve(TrialLayout layout, Reserve reserve) {
        if (!new LayoutSearch(state, layout, LayoutSearch.Mode.REPAIR)
                .growReserve(reserve, reserve.replicaCount(), reserve.slots())) {
            ModelState model = Objects.requireNonNull(state.findModel(reserve.name()));
            Shortfall required = Shortfall.computeForReserve(
                    model,
                    state.selectReplicas(
                            model,
                            replica -> replica.isPinned()
                                    && replica.isInService()
                                    && replica.getWorker().isCordoned()
                                    && !replica.getWorker().isTerminating()));
            new LayoutSearch(state, layout, LayoutSearch.Mode.PREEMPT)
                    .growReserve(reserve, required.replicaCount(), required.slots());
        }
    }
}
