package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.REPACKING;

import com.dinvale.modelpool.core.placement.rules.Rule;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The only owner of pinned replicas and reserved slots (journal/placement-reconciler.md). Each round it releases what no
 * reserve needs, books the pending steps in a {@link TargetLayout}, plans on that layout for the models that are due, and
 * applies the steps whose turn has come. The steps are not stored: a new leader finds a surplus at worst, and plans again.
 */
public final class Reconciler {
    private final ClusterState state;
    private final Consumer<List<Action>> writer;
    private List<Step> pendingSteps = List.of();

    /** Identifies the input of the last search for moves, if that found nothing. */
    private long failedFingerprint;

    private long searchNanos;

    /** The next search for moves waits this long, so that searches leave the leader at least half of its time. */
    private long searchDurationNanos;

    private int searchCount;
    private boolean newlyBlocked;
    private boolean idle = true;

    /** {@code writer} must apply the actions to {@code state} at once. */
    public Reconciler(ClusterState state, Consumer<List<Action>> writer) {
        this.state = state;
        this.writer = writer;
        searchNanos = state.getNanos();
    }

    /** Returns whether no step is pending, and no move was found after the last. */
    public boolean isIdle() {
        return idle && pendingSteps.isEmpty();
    }

    /** Returns a check that is valid until the next round. */
    public ReserveAdmission createAdmission() {
        return new ReserveAdmission(state, pendingSteps);
    }

    /**
     * Plans and applies one round.
     *
     * @param dueModels in the order of their reserves
     * @param mayMove every worker that is expected has reported, so a lack of capacity is real
     * @param periodic also repeats the searches for moves that have failed, and balances the reserves
     */
    public void planRound(List<ModelState> dueModels, boolean mayMove, boolean periodic) {
        Set<String> movingNames = pendingSteps.stream()
                .filter(Step::isMove)
                .map(step -> step.getReserve().name())
                .collect(Collectors.toSet());
        List<ModelState> reserved = new ArrayList<>();
        for (ModelState model : dueModels) {
            if (model.hasTarget()) {
                applyRules(ReleaseRules.RULES, model);
                // A move has a surplus on purpose, and its own step releases that.
                applyRules(movingNames.contains(model.getName()) ? List.of() : ReleaseRules.SURPLUS_RULES, model);
            }
            if (model.hasTarget() && model.getReserveReplicas() > 0) {
                reserved.add(model);
            } else {
                setPendingCause(model, Purpose.RESERVE, PendingCause.NONE);
                setPendingCause(model, Purpose.ROLLOUT, PendingCause.NONE);
            }
        }
        TargetLayout layout = new TargetLayout(state, selectNeededSteps(), _ -> true, Reserve::of);
        boolean planned = true;
        for (ModelState model : reserved) {
            PendingCause cause =
                    isIntact(model) ? PendingCause.NONE : new ReserveGrowth(state, layout, model).restoreReserve();
            planned &= cause != PendingCause.DEFERRED;
            newlyBlocked |= cause == PendingCause.NO_CAPACITY && cause != model.getPendingCause(Purpose.RESERVE);
            setPendingCause(model, Purpose.RESERVE, cause);
        }
        if (mayMove && (periodic || newlyBlocked) && state.getNanos() - searchNanos >= searchDurationNanos) {
            searchMoves(layout, periodic && planned);
        }
        // A successor takes no capacity before every reserve has booked its own.
        for (ModelState model : planned ? reserved : List.<ModelState>of()) {
            addSuccessors(layout, model, movingNames.contains(model.getName()));
        }
        pendingSteps = new StepExecutor(state, writer).applyDueSteps(layout.getSteps());
        for (Step step : pendingSteps) {
            ModelState model = getModel(step);
            if (!step.isRelease()
                    && step.cause() != Step.Cause.ROLLOUT
                    && model.getPendingCause(Purpose.RESERVE) == PendingCause.NONE) {
                setPendingCause(model, Purpose.RESERVE, PendingCause.DEFERRED);
            }
        }
    }

    /** Most reserves that are due lack nothing, and this check copies none of their workers into the layout. */
    private boolean isIntact(ModelState model) {
        return state.isReserveSatisfied(
                model,
                replica -> replica.isReady()
                        && replica.getWorker().isSchedulable()
                        && !replica.isOutdated()
                        && !state.mustMigrate(replica));
    }

    private void applyRules(List<Rule> rules, ModelState model) {
        rules.forEach(rule -> writer.accept(rule.planActions(state, model)));
    }

    /** A null {@code cause} keeps the last one. */
    private void setPendingCause(ModelState model, Purpose purpose, @Nullable PendingCause cause) {
        if (cause != null && (cause != PendingCause.NONE || model.getPendingCause(purpose) != cause)) {
            writer.accept(List.of(new Action.SetPendingCause(model, purpose, cause)));
        }
    }

    private ModelState getModel(Step step) {
        return Objects.requireNonNull(state.findModel(step.getReserve().name()));
    }

    /**
     * Leaves out the pending steps that would wait for failing loads, and those in free capacity whose worker has fallen
     * silent or whose reserve has been restored otherwise, such as by a worker that has returned.
     */
    private List<Step> selectNeededSteps() {
        long nowNanos = state.getNanos();
        Map<ModelState, Shortfall> shortfalls = new HashMap<>();
        List<Step> needed = new ArrayList<>();
        for (Step step : pendingSteps) {
            ModelState model = state.findModel(step.getReserve().name());
            WorkerState worker = step.entry().getWorker();
            if (model == null
                    || (!step.isMove() && !worker.isSchedulable())
                    || (step.addsReplica()
                            && (model.getBackoffs().isFailing(step.entry().version, nowNanos)
                                    || worker.getBackoffs().isDelayed(model.getName(), nowNanos)))) {
                continue;
            }
            if (step.cause() == Step.Cause.FREE_CAPACITY) {
                Shortfall shortfall = shortfalls.computeIfAbsent(model, this::computeShortfall);
                if (shortfall.isCovered()) {
                    continue;
                }
                shortfalls.put(
                        model,
                        new Shortfall(
                                shortfall.replicaCount() - (step.addsReplica() ? 1 : 0),
                                shortfall.slots() - step.getAddedSlots()));
            }
            needed.add(step);
        }
        return needed;
    }

    private Shortfall computeShortfall(ModelState model) {
        return new ReserveGrowth(state, new TargetLayout(state, List.of(), _ -> true, Reserve::of), model)
                .computeShortfall();
    }

    private void searchMoves(TargetLayout layout, boolean mayBalance) {
        long beginNanos = state.getNanos();
        newlyBlocked = false;
        List<Reserve> blocked = state.getReservedModels().stream()
                .filter(model ->
                        model.hasTarget() && model.getPendingCause(Purpose.RESERVE) == PendingCause.NO_CAPACITY)
                .map(layout::getReserve)
                .toList();
        ReserveBalancer balancer = new ReserveBalancer(state, layout);
        List<Reserve> unbalanced = mayBalance ? balancer.listUnbalanced() : List.of();
        boolean found = false;
        long fingerprint =
                blocked.isEmpty() && unbalanced.isEmpty() ? 0 : computeFingerprint(layout, blocked, unbalanced);
        if (fingerprint != 0
                && (fingerprint != failedFingerprint || beginNanos - searchNanos >= REPACKING.retryNanos())) {
            List<Step> booked = List.copyOf(layout.getSteps());
            if (new ReserveRepair(state, layout).repairReserves(blocked, searchCount++)) {
                found = true;
                // The next round finds out what these reserves still lack.
                booked.forEach(step -> setPendingCause(getModel(step), Purpose.RESERVE, PendingCause.DEFERRED));
                blocked.forEach(reserve -> setPendingCause(
                        Objects.requireNonNull(state.findModel(reserve.name())),
                        Purpose.RESERVE,
                        PendingCause.DEFERRED));
            }
            found = found || balancer.balanceReserves(unbalanced);
            failedFingerprint = found ? 0 : fingerprint;
            searchNanos = state.getNanos();
            searchDurationNanos = searchNanos - beginNanos;
        }
        idle = !found && (mayBalance ? layout.getSteps().stream().noneMatch(Step::isMove) : idle);
    }

    private long computeFingerprint(TargetLayout layout, List<Reserve> blocked, List<Reserve> unbalanced) {
        long hash = Objects.hash(blocked, unbalanced) + layout.computeFingerprint();
        for (Node node : layout.getNodes()) {
            hash = 31 * hash + (node.isAvailable() ? 2 : 1);
        }
        return hash;
    }

    private void addSuccessors(TargetLayout layout, ModelState model, boolean moving) {
        if (!model.getRollout().isInCanaryStage()
                && state.countReplicas(model, replica -> replica.isPinned() && replica.isOutdated()) == 0) {
            setPendingCause(model, Purpose.ROLLOUT, PendingCause.NONE);
        } else if (!moving && !model.isSearchDelayed(Purpose.ROLLOUT, state.getNanos())) {
            setPendingCause(model, Purpose.ROLLOUT, new ReserveGrowth(state, layout, model).addSuccessors());
        }
    }
}
