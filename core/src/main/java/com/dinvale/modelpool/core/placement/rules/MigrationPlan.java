package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.rules.TrialLayout.UNPINNED;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.rules.TrialLayout.Entry;
import com.dinvale.modelpool.core.placement.rules.TrialLayout.Node;
import com.dinvale.modelpool.core.placement.rules.TrialLayout.Step;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Carries out the steps of a {@link LayoutSearch}. Steps on one worker keep their order, and a release waits until the
 * workers have confirmed what replaces it. The plan is dropped, at no risk to a reserve, once the state contradicts it.
 */
final class MigrationPlan {
    private enum Outcome {
        APPLIED,
        WAITING,
        OBSOLETE
    }

    private final ClusterState state;
    private final List<Step> steps;
    private final Set<String> preemptedModels = new HashSet<>();
    private final Set<String> waitingModels = new HashSet<>();

    MigrationPlan(ClusterState state, List<Step> steps) {
        this.state = state;
        this.steps = new ArrayList<>(steps);
        steps.stream()
                .filter(Step::preempts)
                .forEach(step -> preemptedModels.add(step.entry().reserve.name()));
    }

    boolean isFinished() {
        return steps.isEmpty();
    }

    boolean involvesModel(ModelState model) {
        return !isFinished() && (waitingModels.contains(model.getName()) || preemptedModels.contains(model.getName()));
    }

    /** Passes the actions of every step that is due to {@code writer}, which must apply them at once. */
    void applyDueSteps(Consumer<List<Action>> writer) {
        Set<Node> waitingNodes = new HashSet<>();
        waitingModels.clear();
        for (Iterator<Step> iterator = steps.iterator(); iterator.hasNext(); ) {
            Step step = iterator.next();
            Entry entry = step.entry();
            boolean blocked = waitingNodes.contains(entry.node)
                    || (step.isRelease() && waitingModels.contains(entry.reserve.name()));
            switch (applyStep(step, blocked, writer)) {
                case APPLIED -> iterator.remove();
                case WAITING -> {
                    waitingNodes.add(entry.node);
                    waitingModels.add(entry.reserve.name());
                }
                case OBSOLETE -> {
                    steps.clear();
                    return;
                }
            }
        }
    }

    private Outcome applyStep(Step step, boolean blocked, Consumer<List<Action>> writer) {
        Entry entry = step.entry();
        WorkerState worker = entry.node.getWorker();
        ModelState model = state.findModel(entry.reserve.name());
        if (model == null || !Reserve.of(model).equals(entry.reserve) || worker.isLost() || worker.isDraining()) {
            return Outcome.OBSOLETE;
        }
        if (blocked || !worker.isAssignable()) {
            return Outcome.WAITING;
        }
        Replica replica = entry.node.occupancy.findReplica(
                other -> other.getModel() == model && other.getVersion().equals(entry.version));
        double slots = replica != null && replica.isPinned() ? replica.getReservedSlots() : UNPINNED;
        if (Math.abs(slots - step.oldSlots()) > SLOT_TOLERANCE) {
            return Outcome.OBSOLETE;
        }
        if (step.isRelease()) {
            return releaseReplica(step, Objects.requireNonNull(replica), writer);
        }
        double addedSlots = step.newSlots() - Math.max(0, slots);
        if (entry.node.occupancy.getSharedSlots() <= 0
                || entry.node.occupancy.limitReserve(model, addedSlots) < addedSlots - SLOT_TOLERANCE) {
            return Outcome.OBSOLETE;
        }
        if (replica == null) {
            return loadReplica(step, model, writer);
        }
        writer.accept(List.of(
                new Action.Retire(replica, false), new Action.Assign(replica, ReplicaClass.PINNED, step.newSlots())));
        return Outcome.APPLIED;
    }

    private Outcome releaseReplica(Step step, Replica replica, Consumer<List<Action>> writer) {
        Shortfall planned =
                step.newSlots() == UNPINNED ? step.minimum() : step.minimum().subtractReplica(step.newSlots());
        Shortfall confirmed = planned;
        for (Replica other : state.getReplicas(replica.getModel())) {
            if (other.getWorker() != replica.getWorker()
                    && !other.getWorker().isDraining()
                    && other.isPinned()
                    && other.isInService()) {
                planned = planned.subtractReplica(other.getReservedSlots());
                if (other.isEstablished(state.getNanos()) && other.getConfirmedSlots() != UNPINNED) {
                    confirmed = confirmed.subtractReplica(other.getConfirmedSlots());
                }
            }
        }
        if (!confirmed.isCovered()) {
            return planned.isCovered() ? Outcome.WAITING : Outcome.OBSOLETE;
        }
        // A reserve that was incomplete when the move was planned stays whole once it is.
        if (step.newSlots() == UNPINNED
                && step.minimum().replicaCount() > 0
                && breaksReserve(replica, Replica::isReady)) {
            return breaksReserve(replica, _ -> true) ? Outcome.OBSOLETE : Outcome.WAITING;
        }
        if (step.newSlots() != UNPINNED) {
            writer.accept(List.of(new Action.Assign(replica, ReplicaClass.PINNED, step.newSlots())));
        } else if (!replica.isReady() && replica.getSentSlots() == UNPINNED) {
            writer.accept(
                    List.of(new Action.Evict(replica, Eviction.Cause.REPLACED, "by a replica on another worker")));
        } else {
            writer.accept(List.of(new Action.Unpin(replica, step.preempts())));
        }
        return Outcome.APPLIED;
    }

    /** Returns whether the reserve, or only its replica count, is whole, but not with the other replicas that pass {@code filter}. */
    private boolean breaksReserve(Replica released, Predicate<Replica> filter) {
        ModelState model = released.getModel();
        List<Replica> pinned = state.selectReplicas(model, other -> other.isPinned() && other.isInService());
        Shortfall before = Shortfall.computeForReserve(model, pinned);
        pinned.removeIf(other -> other == released || !filter.test(other));
        Shortfall after = Shortfall.computeForReserve(model, pinned);
        return before.isCovered() ? !after.isCovered() : before.replicaCount() <= 0 && after.replicaCount() > 0;
    }

    private Outcome loadReplica(Step step, ModelState model, Consumer<List<Action>> writer) {
        Occupancy occupancy = step.entry().node.occupancy;
        if (state.getRemainingLoadCount() <= 0
                || occupancy.hasReplica(other -> other.isProtected() && !other.isPinned())
                || !new LoadBudget(state, LoadBudget.Rank.of(model, ReplicaClass.PINNED)).allowsLoad(occupancy)) {
            return Outcome.WAITING;
        }
        ReplicaRequest request = new ReplicaRequest(model, ReplicaClass.PINNED, step.newSlots(), Purpose.RESERVE);
        VictimSelector.Selection victims = new VictimSelector(state, request).selectVictims(occupancy, 0);
        if (victims == null) {
            return Outcome.OBSOLETE;
        }
        List<Action> actions = new ArrayList<>();
        victims.replicas().forEach(victim -> actions.add(WorkerSearch.createEviction(victim, model)));
        actions.add(new Action.Load(
                occupancy.getWorker(),
                model,
                request.version(),
                ReplicaClass.PINNED,
                step.newSlots(),
                Purpose.RESERVE));
        writer.accept(actions);
        return Outcome.APPLIED;
    }
}
