package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;
import static com.dinvale.modelpool.core.placement.state.Replica.UNPINNED;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.rules.LoadBudget;
import com.dinvale.modelpool.core.placement.rules.ReplicaRequest;
import com.dinvale.modelpool.core.placement.rules.VictimSelector;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies the steps of a {@link TargetLayout} that are due in one round. A growth waits for the earlier releases on its
 * worker, and for the load budget. A release waits for the earlier steps of its model, and until the workers have
 * confirmed what replaces it; a preemption waits only for the earlier releases. The first step waits for no other, so the steps cannot deadlock.
 */
final class StepExecutor {
    private enum Outcome {
        APPLIED,
        WAITING,
        OBSOLETE
    }

    private final ClusterState state;
    private final Consumer<List<Action>> writer;
    private final Map<LoadBudget.Rank, LoadBudget> budgets = new EnumMap<>(LoadBudget.Rank.class);

    /** Critical reserves have a limit of their own, so that the steps that were booked before theirs do not delay them. */
    private int remainingCriticalLoadCount = WORK.loadsPerRound();

    /** {@code writer} must apply the actions to {@code state} at once. */
    StepExecutor(ClusterState state, Consumer<List<Action>> writer) {
        this.state = state;
        this.writer = writer;
    }

    /** Returns the steps that are still pending. */
    List<Step> applyDueSteps(List<Step> steps) {
        List<Step> pending = new ArrayList<>();
        Set<Node> releasingNodes = new HashSet<>();
        Set<Entry> waitingEntries = new HashSet<>();
        Set<String> waitingModels = new HashSet<>();
        Set<String> releasingModels = new HashSet<>();
        for (Step step : steps) {
            Entry entry = step.entry();
            boolean blocked = step.isRelease()
                    ? waitingEntries.contains(entry)
                            || (step.preempts() ? releasingModels : waitingModels).contains(entry.reserve.name())
                    : releasingNodes.contains(entry.node) || waitingEntries.contains(entry);
            Outcome outcome = blocked || !entry.getWorker().isAssignable() ? Outcome.WAITING : applyStep(step);
            if (outcome == Outcome.WAITING) {
                pending.add(step);
            }
            // The steps that depend on an obsolete one wait until the next layout drops them.
            if (outcome != Outcome.APPLIED) {
                waitingEntries.add(entry);
                waitingModels.add(entry.reserve.name());
                if (step.isRelease()) {
                    releasingNodes.add(entry.node);
                    releasingModels.add(entry.reserve.name());
                }
            }
        }
        return pending;
    }

    private Outcome applyStep(Step step) {
        Replica replica = step.entry().findReplica();
        if (step.isRelease()) {
            return releaseReplica(step, Objects.requireNonNull(replica));
        }
        ModelState model =
                Objects.requireNonNull(state.findModel(step.getReserve().name()));
        // A worker that is not assignable keeps slots that the layout has released after a change of priority.
        if (step.entry().node.occupancy.limitReserve(model, step.getAddedSlots())
                < step.getAddedSlots() - SLOT_TOLERANCE) {
            return Outcome.OBSOLETE;
        }
        if (replica == null) {
            return loadReplica(step, model);
        }
        writer.accept(List.of(
                new Action.Retire(replica, false), new Action.Assign(replica, ReplicaClass.PINNED, step.newSlots())));
        return Outcome.APPLIED;
    }

    private Outcome releaseReplica(Step step, Replica replica) {
        boolean unpins = step.newSlots() == UNPINNED;
        Shortfall unconfirmed = unpins ? step.minimum() : step.minimum().subtractReplica(step.newSlots());
        Set<WorkerState> workers = new HashSet<>();
        for (Replica other : state.getReplicas(replica.getModel())) {
            if (other.getWorker() != replica.getWorker()
                    && other.isPinned()
                    && !state.mustMigrate(other)
                    && other.isEstablished(state.getNanos())
                    && other.getConfirmedSlots() != UNPINNED) {
                unconfirmed = new Shortfall(
                        unconfirmed.replicaCount() - (workers.add(other.getWorker()) ? 1 : 0),
                        unconfirmed.slots() - other.getConfirmedSlots());
            }
        }
        if (!unconfirmed.isCovered()) {
            return Outcome.WAITING;
        }
        // A reserve that was incomplete when the move was planned stays complete once it is.
        if (unpins && step.minimum().replicaCount() > 0 && breaksReserve(replica, Replica::isReady)) {
            return breaksReserve(replica, _ -> true) ? Outcome.OBSOLETE : Outcome.WAITING;
        }
        if (!unpins) {
            writer.accept(List.of(new Action.Assign(replica, ReplicaClass.PINNED, step.newSlots())));
        } else if (!replica.isReady() && replica.getSentSlots() == UNPINNED) {
            writer.accept(
                    List.of(new Action.Evict(replica, Eviction.Cause.REPLACED, "by a replica on another worker")));
        } else {
            writer.accept(List.of(new Action.Unpin(replica, step.preempts())));
        }
        return Outcome.APPLIED;
    }

    /** Returns whether the reserve, or only its replica count, is satisfied, but not by the other replicas that pass {@code filter}. */
    private boolean breaksReserve(Replica released, Predicate<Replica> filter) {
        ModelState model = released.getModel();
        List<Replica> pinned = state.selectReplicas(model, other -> other.isPinned() && other.isInService());
        Shortfall before = Shortfall.computeForReserve(model, pinned);
        pinned.removeIf(other -> other == released || !filter.test(other));
        Shortfall after = Shortfall.computeForReserve(model, pinned);
        return before.isCovered() ? !after.isCovered() : before.replicaCount() <= 0 && after.replicaCount() > 0;
    }

    private Outcome loadReplica(Step step, ModelState model) {
        Entry entry = step.entry();
        Occupancy occupancy = entry.node.occupancy;
        LoadBudget.Rank rank = LoadBudget.Rank.of(model, ReplicaClass.PINNED);
        if ((step.servesCriticalReserve() ? remainingCriticalLoadCount : state.getRemainingLoadCount()) <= 0
                || occupancy.hasReplica(other -> other.isProtected() && !other.isPinned())
                || !budgets.computeIfAbsent(rank, _ -> new LoadBudget(state, rank))
                        .allowsLoad(occupancy)) {
            return Outcome.WAITING;
        }
        Purpose purpose = step.cause() == Step.Cause.ROLLOUT ? Purpose.ROLLOUT : Purpose.RESERVE;
        ReplicaRequest request = new ReplicaRequest(model, entry.version, ReplicaClass.PINNED, purpose);
        VictimSelector.Selection victims = new VictimSelector(state, request).selectVictims(occupancy, 0);
        // An entry of another version was planned for a replica that has since been evicted.
        if (victims == null || (purpose == Purpose.RESERVE && !entry.version.equals(entry.reserve.version()))) {
            return Outcome.OBSOLETE;
        }
        List<Action> actions = new ArrayList<>();
        victims.replicas().forEach(victim -> actions.add(VictimSelector.createEviction(victim, model)));
        actions.add(new Action.Load(
                entry.getWorker(), model, entry.version, ReplicaClass.PINNED, step.newSlots(), purpose));
        remainingCriticalLoadCount -= step.servesCriticalReserve() ? 1 : 0;
        budgets.forEach((other, budget) -> {
            if (other.compareTo(rank) <= 0) {
                budget.chargeLoad(entry.getWorker());
            }
        });
        writer.accept(actions);
        return Outcome.APPLIED;
    }
}
