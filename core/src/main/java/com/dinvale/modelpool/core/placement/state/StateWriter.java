package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.ModelChanges;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the policy and the planner's actions to a {@link ClusterState}, and sends the assignments that result. */
public final class StateWriter {
    private final ClusterState state;
    private final EventLog events;
    private final AssignmentQueue assignments;
    private int failedSearchCount;

    /** {@code output} sends an assignment to the worker with that id. */
    public StateWriter(ClusterState state, EventLog events, long term, BiConsumer<String, Assignment> output) {
        this.state = state;
        this.events = events;
        assignments = new AssignmentQueue(term, state, output);
    }

    AssignmentQueue getAssignments() {
        return assignments;
    }

    public boolean hasUnsentChanges() {
        return !assignments.isEmpty();
    }

    public void startRound() {
        state.startRound();
        long nowNanos = state.getNanos();
        failedSearchCount = 0;
        for (ModelState model : state.getDirtyModels()) {
            boolean waiting = model.isSearchDelayed(Purpose.RESERVE, nowNanos)
                    || model.isSearchDelayed(Purpose.DEMAND, nowNanos)
                    || model.isSearchDelayed(Purpose.LOCALITY, nowNanos);
            failedSearchCount += waiting ? 1 : 0;
        }
    }

    /** Sends the assignments of actions that were planned between two rounds. */
    public void flushUrgentChanges() {
        assignments.flushUrgent();
    }

    public void finishRound() {
        assignments.flushRound(state.getOccupancies().size());
    }

    public void applyActions(List<? extends Action> actions) {
        if (!actions.isEmpty()) {
            actions.forEach(this::applyAction);
            state.chargeRound(
                    (int) actions.stream().filter(Action.Load.class::isInstance).count());
        }
    }

    private void applyAction(Action action) {
        long nowNanos = state.getNanos();
        switch (action) {
            case Action.Load load -> {
                Replica replica = new Replica(load.worker(), load.model(), load.version(), nowNanos);
                state.attachReplica(replica);
                state.setStarting(replica, true);
                assignReplica(replica, load.replicaClass(), load.reservedSlots());
                events.addEvent(PlacementEvent.Kind.LOAD, replica, EventLog.formatKeyword(load.purpose()), "");
            }
            case Action.Assign(Replica replica, ReplicaClass replicaClass, double reservedSlots) -> {
                boolean wasPinned = replica.isPinned();
                assignReplica(replica, replicaClass, reservedSlots);
                if (wasPinned != replica.isPinned()) {
                    PlacementEvent.Kind kind = wasPinned ? PlacementEvent.Kind.UNPIN : PlacementEvent.Kind.PIN;
                    events.addEvent(kind, replica, wasPinned ? "surplus" : "reserve", "");
                }
            }
            case Action.Unpin(Replica replica, boolean preempted) -> {
                assignReplica(replica, ReplicaClass.ELASTIC, 0);
                events.addEvent(
                        PlacementEvent.Kind.UNPIN,
                        replica,
                        preempted ? "preempted" : "surplus",
                        preempted ? "a critical reserve fits nowhere else" : "");
                if (replica.isProtected()) {
                    // A worker refuses to displace a replica that it knows as pinned.
                    assignments.flushWorker(replica.getWorker());
                }
            }
            case Action.Evict(Replica replica, Eviction.Cause cause, String message) ->
                evictReplica(replica, cause, message);
            case Action.Retire(Replica replica, boolean retiring) -> {
                replica.setRetiring(retiring, nowNanos);
                state.markChanged(replica.getModel());
            }
            case Action.Prefetch(WorkerState worker, ApprovedArtifact artifact) -> {
                state.getArtifacts().recordPrefetch(worker, artifact, nowNanos);
                assignments.addPrefetch(worker, artifact);
            }
            case Action.SetPendingCause(ModelState model, Purpose purpose, PendingCause cause) -> {
                long visitCount = model.isCritical()
                        ? 0
                        : (long) failedSearchCount * state.getOccupancies().size();
                long delayNanos = Math.max(WORK.retryNanos(), WORK.retryNanosPerVisit() * visitCount);
                model.setPendingCause(purpose, cause, cause.delaysRetry() ? delayNanos : 0, nowNanos);
                state.markDirty(model);
            }
        }
    }

    private void assignReplica(Replica replica, ReplicaClass replicaClass, double reservedSlots) {
        boolean wasPinned = replica.isPinned();
        replica.setReserve(replicaClass, reservedSlots, replica.getModel().isCritical());
        if (replica.isReady() && !wasPinned && !replica.isPinned()) {
            // Every session promotes and demotes a replica, which no later round needs to follow up.
            state.updateTotals(replica);
        } else {
            state.markChanged(replica, wasPinned || replica.isPinned());
        }
        assignments.addReplica(replica);
    }

    private void evictReplica(Replica replica, Eviction.Cause cause, String message) {
        String name = replica.getModel().getName();
        if (cause == Eviction.Cause.DISPLACED && replica.isProtected()) {
            throw new IllegalStateException("the pinned replica of " + name + " on "
                    + replica.getWorker().getId() + " was displaced");
        }
        events.addEvent(PlacementEvent.Kind.EVICTION, replica, EventLog.formatKeyword(cause), message);
        state.detachReplica(replica);
        ModelState model = replica.getModel();
        if (cause == Eviction.Cause.DISPLACED
                && !model.isHeldCanary()
                && state.getReplicas(model).isEmpty()) {
            model.getDemand().markDisplaced();
        }
        assignments.addEviction(replica.getWorker(), name, replica.getVersion(), cause);
    }

    /** Returns the models whose state has been created or changed. */
    public List<ModelState> applyPolicy(PolicySnapshot next) {
        ModelChanges changes = next.compareModels(state.getPolicy());
        for (String name : changes.listRemovedNames()) {
            Stream.of(state.findModel(name), state.findHeldCanary(name))
                    .filter(Objects::nonNull)
                    .forEach(this::removeModel);
        }
        List<ModelState> changed =
                selectModels(next, changes).stream().map(this::applyModel).toList();
        state.setPolicy(next);
        Set<String> cordoned = Set.copyOf(next.getSettings().getCordonedWorkersList());
        for (Occupancy occupancy : state.getOccupancies()) {
            WorkerState worker = occupancy.getWorker();
            if (worker.isCordoned() != cordoned.contains(worker.getId())) {
                worker.setCordoned(!worker.isCordoned());
                occupancy.getReplicas().forEach(replica -> replica.setRetiring(false, state.getNanos()));
                state.markChanged(worker);
                events.addWorkerEvent(worker, worker.isCordoned() ? "cordoned" : "uncordoned", "");
            }
        }
        assignments.flushUrgent();
        return changed;
    }

    /** Returns the models of {@code next} that need a new or changed state. */
    private List<ModelPolicy> selectModels(PolicySnapshot next, ModelChanges changes) {
        PolicySnapshot previous = state.getPolicy();
        if (!ClusterState.hasLargeCatalog(next)) {
            return ClusterState.hasLargeCatalog(previous) ? next.listModels() : changes.changed();
        }
        // A gateway of release 0.4.0 learns the versions of a changed model only from the leader's state.
        return previous.getModelCount() == 0
                ? next.listSupervisedModels()
                : changes.changed().stream()
                        .filter(model -> PolicySnapshot.isSupervised(model) || previous.hasModel(model.getName()))
                        .toList();
    }

    private void removeModel(ModelState model) {
        List.copyOf(state.getReplicas(model))
                .forEach(replica -> evictReplica(replica, Eviction.Cause.NOT_APPROVED, "the model was removed"));
        state.removeModel(model);
    }

    private ModelState applyModel(ModelPolicy policy) {
        ModelState known = state.findModel(policy.getName());

        RolloutRecord record = RolloutRecords.getRecord(policy);
        ModelState model = updateModel(known, policy, record, null);
        ModelState canary = state.findHeldCanary(policy.getName());
        if (canary != null && !canary.getPolicy().getActiveDigest().equals(policy.getCanaryDigest())) {
            for (Replica replica : List.copyOf(state.getReplicas(canary))) {
                if (replica.getDigest().equals(policy.getActiveDigest()) || replica.isInService()) {
                    moveReplica(replica, model);
                } else {
                    evictReplica(replica, Eviction.Cause.REPLACED, "the canary was aborted");
                }
            }
            state.removeModel(canary);
            canary = null;
        }
        if (!policy.getCanaryDigest().isEmpty()) {
            ModelState held = updateModel(canary, createCanaryPolicy(policy), record, model);
            state.selectReplicas(model, replica -> !replica.isPinned() && !replica.isInService()).stream()
                    .filter(replica -> replica.getDigest().equals(policy.getCanaryDigest()))
                    .forEach(replica -> moveReplica(replica, held));
        }
        return model;
    }

    private ModelState updateModel(
            @Nullable ModelState known, ModelPolicy policy, RolloutRecord record, @Nullable ModelState parent) {
        ModelState model = known != null
                ? known
                : new ModelState(policy, record, parent, state.getTermStartNanos(), state.getNanos());

        Rollout before = model.getRollout();
        ReplicaVersion targetBefore = before.getTargetVersion();
        model.setPolicy(policy, record);
        state.putModel(model);
        boolean retargeted = model.getRollout() != before || !targetBefore.equals(before.getTargetVersion());
        state.markChanged(model);
        model.retrySearches();
        state.getReplicas(model).forEach(state::updateTotals);
        for (Replica replica : List.copyOf(state.getReplicas(model))) {
            if (model.findArtifact(replica.getDigest()) == null) {
                evictReplica(replica, Eviction.Cause.NOT_APPROVED, "the digest was revoked");
            } else if (retargeted && !replica.isPinned()) {
                replica.setRetiring(false, state.getNanos());
            }
        }
        return model;
    }

    private static ModelPolicy createCanaryPolicy(ModelPolicy policy) {
        ReplicaVersion version = RolloutRecords.getRecord(policy).getCanary().getVersion();
        return VersionDefinitions.applyDefinition(policy, VersionDefinitions.getDefinition(policy, version))
                // A worker decides by the model's own reserve.
                .setIsolation(
                        ModelState.getReserveReplicas(policy) > 0 ? Isolation.ISOLATION_PROCESS : policy.getIsolation())
                .clearReserveReplicas()
                .clearReserveSlots()
                .setStandbyReplicas(0)
                .build();
    }

    private void moveReplica(Replica replica, ModelState model) {
        state.detachReplica(replica);
        replica.setModel(model);
        state.attachReplica(replica);
    }
}
