package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The workers, models and replicas. Every planned change goes through here, and becomes part of an assignment. */
final class ClusterState {
    final Scheduler scheduler;
    final long term;
    final EventLog events;
    final AssignmentQueue assignments;
    final StoreHealth store = new StoreHealth();
    final Map<String, WorkerState> workersById = new LinkedHashMap<>();
    final List<WorkerState> workers = new ArrayList<>();
    final Map<String, ModelState> modelsByName = new LinkedHashMap<>();
    PolicySnapshot policy = PolicySnapshot.NONE;

    /** By the order in which reserves are placed: critical models, then the largest. */
    List<ModelState> models = List.of();

    /** The models for which placement leaves room: the largest ones, and the largest critical ones. */
    List<ModelState> protectedModels = List.of();

    /** When a replica was last added, removed or became ready, or a worker or the policy changed. */
    long lastChangeNanos;

    /** Many replicas are loading, which stretches service times wherever loads and requests share a CPU or a link. */
    boolean loadingHeavily;

    ClusterState(Scheduler scheduler, long term, BiConsumer<String, Assignment> output) {
        assignments = new AssignmentQueue(term, output);
        this.scheduler = scheduler;
        this.term = term;
        events = new EventLog(scheduler);
        lastChangeNanos = scheduler.getNanos();
    }

    long getNanos() {
        return scheduler.getNanos();
    }

    void applyPolicy(PolicySnapshot next) {
        policy = next;
        lastChangeNanos = getNanos();
        for (ModelState model : models) {
            if (next.findModel(model.name) == null) {
                List.copyOf(model.replicas)
                        .forEach(
                                replica -> evictReplica(replica, Eviction.Cause.NOT_APPROVED, "the model was removed"));
                modelsByName.remove(model.name);
            }
        }
        next.getPolicy().getModelsList().forEach(this::applyModel);
        Comparator<ModelState> largestFirst = Comparator.comparingLong(model -> -model.getMemoryBytes());
        models = modelsByName.values().stream()
                .sorted(Comparator.comparing((ModelState model) -> !model.isCritical())
                        .thenComparing(largestFirst))
                .toList();
        protectedModels = Stream.concat(
                        models.stream().sorted(largestFirst).limit(3),
                        models.stream().filter(ModelState::isCritical).limit(2))
                .distinct()
                .toList();
        Set<String> cordoned = Set.copyOf(next.getPolicy().getCordonedWorkersList());
        for (WorkerState worker : workers) {
            if (worker.cordoned != cordoned.contains(worker.id)) {
                worker.cordoned = !worker.cordoned;
                worker.replicas.forEach(replica -> replica.retiring = false);
                worker.markModelsChanged();
                events.addWorkerEvent(worker, worker.cordoned ? "cordoned" : "uncordoned", "");
            }
        }
    }

    private void applyModel(ModelPolicy next) {
        ModelState model = modelsByName.computeIfAbsent(next.getName(), unused -> new ModelState(next, getNanos()));
        if (model.policy.equals(next)) {
            return;
        }
        model.policy = next;
        model.reserveChanged = true;
        model.elasticChanged = true;
        model.reserveRetryNanos = getNanos();
        model.backoffsByDigest.keySet().removeIf(digest -> !model.isApproved(digest));
        if (!next.getActiveDigest().equals(model.rollout.activeDigest)) {
            model.rollout = new Rollout(next.getActiveDigest());
            model.backoffsByDigest.remove(next.getActiveDigest());
        }
        for (Replica replica : model.selectReplicas(replica -> !model.isApproved(replica.digest))) {
            evictReplica(replica, Eviction.Cause.NOT_APPROVED, "the digest was revoked");
        }
    }

    /** Adds a replica to the state only. */
    Replica attachReplica(WorkerState worker, ModelState model, String digest) {
        Replica replica = new Replica(worker, model, digest, model.getMemoryBytes());
        worker.replicas.add(replica);
        model.replicas.add(replica);
        model.standbyCount++;
        model.unplaced = false;
        markChanged(model);
        return replica;
    }

    /** Removes a replica from the state only. */
    void detachReplica(Replica replica) {
        replica.worker.replicas.remove(replica);
        replica.worker.changedReplicas.remove(replica);
        replica.model.replicas.remove(replica);
        replica.model.standbyCount -= replica.isStandby() ? 1 : 0;
        markChanged(replica.model);
    }

    void markChanged(ModelState model) {
        model.reserveChanged = true;
        model.elasticChanged = true;
        lastChangeNanos = getNanos();
    }

    /** Lets the models that found no room search again in the next round. */
    void retryPlacements() {
        for (ModelState model : models) {
            model.reserveRetryNanos = getNanos();
            model.elasticRetryNanos = getNanos();
        }
    }

    /** Sets a class and a reserve in the state only. */
    void updateReplica(Replica replica, ReplicaClass replicaClass, double reservedSlots, boolean exclusive) {
        int exclusiveBefore = replica.getExclusiveSlots();
        boolean changed = replica.replicaClass != replicaClass || replica.reservedSlots != reservedSlots;
        replica.model.reserveChanged |= changed;
        replica.model.elasticChanged |= changed;
        replica.model.standbyCount += (replicaClass == ReplicaClass.STANDBY ? 1 : 0) - (replica.isStandby() ? 1 : 0);
        replica.replicaClass = replicaClass;
        replica.reservedSlots = reservedSlots;
        replica.exclusive = exclusive;
        if (replica.getExclusiveSlots() != exclusiveBefore) {
            replica.worker.markModelsChanged();
        }
    }

    void loadReplica(WorkerState worker, ReplicaRequest request, double reservedSlots) {
        Replica replica = attachReplica(worker, request.model(), request.digest());
        sendReplica(replica, request.replicaClass(), reservedSlots);
        events.addEvent(PlacementEvent.Kind.LOAD, replica, request.cause(), "");
    }

    /** Changes the class and the reserve of an existing replica. */
    void assignReplica(Replica replica, ReplicaClass replicaClass, double reservedSlots) {
        boolean wasPinned = replica.isPinned();
        sendReplica(replica, replicaClass, reservedSlots);
        if (wasPinned != replica.isPinned()) {
            PlacementEvent.Kind kind = wasPinned ? PlacementEvent.Kind.UNPIN : PlacementEvent.Kind.PIN;
            events.addEvent(kind, replica, wasPinned ? "surplus" : "reserve", "");
        }
    }

    private void sendReplica(Replica replica, ReplicaClass replicaClass, double reservedSlots) {
        updateReplica(replica, replicaClass, reservedSlots, replica.model.isCritical());
        assignments.addReplica(replica);
    }

    void evictReplica(Replica replica, Eviction.Cause cause, String message) {
        if (cause == Eviction.Cause.DISPLACED && (replica.isPinned() || replica.sentClass == ReplicaClass.PINNED)) {
            throw new IllegalStateException(
                    "the pinned replica of " + replica.model.name + " on " + replica.worker.id + " was displaced");
        }
        events.addEvent(PlacementEvent.Kind.EVICTION, replica, EventLog.formatKeyword(cause), message);
        detachReplica(replica);
        replica.worker.markModelsChanged();
        sendEviction(replica.worker, replica.model.name, replica.digest, cause);
    }

    void sendEviction(WorkerState worker, String model, String digest, Eviction.Cause cause) {
        assignments.addEviction(
                worker,
                Eviction.newBuilder()
                        .setModel(model)
                        .setDigest(digest)
                        .setCause(cause)
                        .build());
    }
}
