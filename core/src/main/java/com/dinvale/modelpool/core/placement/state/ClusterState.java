package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers, models and replicas. Only this package changes them; the planning rules read them. In a pool with a large
 * catalog, a model has a state only from its first request, replica or change, unless its policy alone gives the leader work.
 */
public final class ClusterState {
    private final Scheduler scheduler;
    private final long termStartNanos;
    private final ArtifactState artifacts = new ArtifactState();
    private final LateWorkers lateWorkers = new LateWorkers();
    private final LoadFailures loadFailures = new LoadFailures();
    private final Map<String, Occupancy> occupanciesById = new HashMap<>();
    private final List<Occupancy> occupancies = new ArrayList<>();
    private final Map<String, Set<Occupancy>> occupanciesByMachine = new HashMap<>();
    private final Map<String, ModelState> modelsByName = new HashMap<>();
    private final Map<String, ModelState> canariesByName = new HashMap<>();
    private final OrderedModels models = new OrderedModels();
    private final Map<ModelState, List<Replica>> replicasByModel = new HashMap<>();
    private final SequencedSet<Replica> startingReplicas = new LinkedHashSet<>();
    /** The idle models without a replica, in the order in which they became so. Some have been used again. */
    private final SequencedSet<ModelState> unloadedModels = new LinkedHashSet<>();

    private final Map<String, String> zonesByGateway = new HashMap<>();
    private PolicySnapshot policy = PolicySnapshot.NONE;

    private Set<String> isolatedGateways = Set.of();
    private boolean demandUnknown;
    private int replicaCount;
    private long endedStartCount;
    private long changedNanos;
    private long meanStartNanos;
    private long meanLoadNanos;
    private Round round = Round.NONE;
    private int remainingLoadCount;
    private long searchNanos;
    private long searchLimitNanos = WORK.roundNanos();

    public ClusterState(Scheduler scheduler) {
        this.scheduler = scheduler;
        termStartNanos = scheduler.getNanos();
        changedNanos = termStartNanos;
    }

    long getTermStartNanos() {
        return termStartNanos;
    }

    /** Returns whether a gateway may be serving without reporting to this leader. */
    public boolean isDemandUnknown() {
        return demandUnknown;
    }

    void setDemandUnknown(boolean unknown) {
        demandUnknown = unknown;
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    /** Returns how many loads have released their part of the load budget in this term. */
    public long getEndedStartCount() {
        return endedStartCount;
    }

    public long getNanos() {
        return scheduler.getNanos();
    }

    public PolicySnapshot getPolicy() {
        return policy;
    }

    public ArtifactState getArtifacts() {
        return artifacts;
    }

    public LoadFailures getLoadFailures() {
        return loadFailures;
    }

    public LateWorkers getLateWorkers() {
        return lateWorkers;
    }

    public List<Occupancy> getOccupancies() {
        return Collections.unmodifiableList(occupancies);
    }

    /** {@code machineId} is as {@link WorkerState#getMachineId}. */
    public Set<Occupancy> getMachineOccupancies(String machineId) {
        return Collections.unmodifiableSet(occupanciesByMachine.getOrDefault(machineId, Set.of()));
    }

    public @Nullable Occupancy findOccupancy(String workerId) {
        return occupanciesById.get(workerId);
    }

    public Occupancy getOccupancy(WorkerState worker) {
        return occupancies.get(worker.getIndex());
    }

    /** Returns the models that have a state, in the order of their reserves: critical ones, then the largest. Held canaries come last. */
    public Collection<ModelState> getModels() {
        return models.getAll();
    }

    /** Returns those of {@link #getModels} that have a reserve. */
    public Collection<ModelState> getReservedModels() {
        return models.getReserved();
    }

    /** Returns those of {@link #getModels} that have a reserve, demand or anything left to do. Only they are planned. */
    public Collection<ModelState> getActiveModels() {
        return models.getActive();
    }

    /** Returns those of {@link #getActiveModels} that have new demand, have changed lately, or wait for something. */
    public Collection<ModelState> getDirtyModels() {
        return models.getDirty();
    }

    /** Returns the active models, and the others that are supervised by their policy, or had a failure when they became idle. */
    public Stream<ModelState> streamNotableModels() {
        return models.streamActiveAndNotable();
    }

    /** Returns the active models that this round plans although they have not changed, and makes them dirty. */
    public List<ModelState> takePeriodicModels() {
        return models.takeActive(round.index());
    }

    /** Returns whether {@code policy} has too many models for a pass to visit the idle ones. */
    public static boolean hasLargeCatalog(PolicySnapshot policy) {
        return policy.getModelCount() > WORK.modelsPerPass();
    }

    /**
     * Returns the models for a pass over standby replicas or prefetches, in the order of {@link #getModels}. Of a large
     * catalog, those in shared processes are left out unless they are supervised, because one replica is all that they need.
     */
    public List<ModelState> listPassModels() {
        return hasLargeCatalog(policy)
                ? models.streamActiveAndNotable()
                        .filter(model -> !ProcessSharing.mayShare(model.getPolicy())
                                || PolicySnapshot.isSupervised(model.getPolicy()))
                        .sorted(models::compareModels)
                        .toList()
                : List.copyOf(models.getAll());
    }

    /** Returns a number that stays the same for the model, and differs by 1 between models that were added in turn. */
    public int getSequence(ModelState model) {
        return models.getSequence(model);
    }

    /** The model is active again after its next change or demand. */
    void deactivateModel(ModelState model) {
        models.deactivateModel(
                model,
                PolicySnapshot.isSupervised(model.getPolicy())
                        || model.getRollout().getPhase() == Rollout.Phase.HALTED
                        || model.isFailingToLoad(getNanos())
                        || canariesByName.containsKey(model.getName()));
        if (isUnloaded(model)) {
            unloadedModels.addLast(model);
        }
        if (unloadedModels.size() > WORK.unloadedModelCount()) {
            ModelState oldest = unloadedModels.removeFirst();
            if (isUnloaded(oldest)) {
                removeModel(oldest);
            }
        }
    }

    private boolean isUnloaded(ModelState model) {
        return !models.isActive(model)
                && getReplicas(model).isEmpty()
                && !PolicySnapshot.isSupervised(model.getPolicy());
    }

    /** Has the next round visit the model. */
    void markDirty(ModelState model) {
        models.markDirty(model);
    }

    void markClean(ModelState model) {
        models.markClean(model);
    }

    /** Returns null if the model has no state. */
    public @Nullable ModelState findModel(String name) {
        return modelsByName.get(name);
    }

    /** Returns the state of the model, or one that describes it and is not kept. */
    public ModelState describeModel(ModelPolicy model) {
        ModelState known = modelsByName.get(model.getName());
        return known != null
                ? known
                : new ModelState(model, RolloutRecords.getRecord(model), null, termStartNanos, getNanos());
    }

    /** Creates the state if the model has none. Returns null if the policy has no such model. */
    @Nullable
    ModelState openModel(String name) {
        ModelState model = modelsByName.get(name);
        ModelPolicy unopened = model == null ? policy.findModel(name) : null;
        if (unopened != null) {
            model = describeModel(unopened);
            putModel(model);
        }
        return model;
    }

    public @Nullable ModelState findHeldCanary(String name) {
        return canariesByName.get(name);
    }

    public @Nullable ModelState findLargestModel() {
        return models.findLargest();
    }

    public List<Replica> getReplicas(ModelState model) {
        return Collections.unmodifiableList(replicasByModel.getOrDefault(model, List.of()));
    }

    /** Returns a new, mutable list. */
    public List<Replica> selectReplicas(ModelState model, Predicate<Replica> filter) {
        List<Replica> selected = new ArrayList<>();
        for (Replica replica : replicasByModel.getOrDefault(model, List.of())) {
            if (filter.test(replica)) {
                selected.add(replica);
            }
        }
        return selected;
    }

    public int countReplicas(ModelState model, Predicate<Replica> filter) {
        int count = 0;
        for (Replica replica : replicasByModel.getOrDefault(model, List.of())) {
            count += filter.test(replica) ? 1 : 0;
        }
        return count;
    }

    /** Returns whether the pinned replicas that pass {@code filter} satisfy the model's reserve. */
    public boolean isReserveSatisfied(ModelState model, Predicate<Replica> filter) {
        List<Replica> pinned =
                selectReplicas(model, replica -> replica.isPinned() && replica.isInService() && filter.test(replica));
        return Shortfall.computeForReserve(model, pinned).isCovered();
    }

    /** Returns the pinned replica of the same model, with another digest, on the same worker. */
    public @Nullable Replica findPinnedSibling(Replica replica) {
        return getOccupancy(replica.getWorker())
                .findReplica(
                        replica.getModel().getName(),
                        other -> other != replica && other.getModel() == replica.getModel() && other.isPinned());
    }

    /** Returns whether the replica must move: it retires, its worker is impaired, or it is misplaced. */
    public boolean mustMigrate(Replica replica) {
        return replica.isRetiring() || replica.getWorker().isImpaired() || isMisplaced(replica);
    }

    /** Returns whether the replica's worker cannot reload it, is draining, is not selected or has no slot for it. */
    public boolean isMisplaced(Replica replica) {
        return replica.isReloadBlocked()
                || replica.getWorker().isDraining()
                || !replica.getWorker().isSelectedBy(replica.getModel())
                || (replica.getExclusiveSlots() == 0
                        && getOccupancy(replica.getWorker()).getSharedSlots() <= 0
                        && findPinnedSibling(replica) == null);
    }

    /** Estimates the slots, exclusive and shared, that {@code replica} can get. */
    public double estimateSlots(Replica replica) {
        double sharedSlots = getOccupancy(replica.getWorker()).estimateSharedSlots(replica.getModel());
        return replica.getExclusiveSlots() + Math.max(replica.getReservedShare(), sharedSlots);
    }

    /**
     * Returns for how long a silent worker's replicas are waited for before others are loaded. A critical model waits
     * as long as its load time allows, and so does a model that has no other replica.
     */
    public long getSilenceLimitNanos(ModelState model) {
        if (!model.isCritical()
                && getReplicas(model).stream()
                        .anyMatch(replica -> replica.getWorker().isResponsive())) {
            return LIVENESS.lostNanos();
        }
        return Math.clamp(
                LIVENESS.criticalRecoveryNanos() - model.getLoadNanos(),
                LIVENESS.minReplacementNanos(),
                LIVENESS.lostNanos());
    }

    /** Returns the replicas whose process has not finished starting. */
    public Set<Replica> getStartingReplicas() {
        return Collections.unmodifiableSet(startingReplicas);
    }

    /** Returns how long the pool takes to run {@code count} starts that wait for the budget. */
    public long estimateStartWaitNanos(int count) {
        long oldestNanos = startingReplicas.isEmpty()
                ? 0
                : getNanos() - startingReplicas.getFirst().getCreatedNanos();
        return count
                * Math.max(meanStartNanos, oldestNanos < LOADS.startTimeoutNanos() ? oldestNanos : 0)
                / Math.max(1, round.totalBudget());
    }

    /** Returns the model's load time; if it has never loaded, that of the recent loads for single requests. */
    public long estimateLoadNanos(ModelState model) {
        return model.getLoadNanos() > 0 ? model.getLoadNanos() : meanLoadNanos;
    }

    /** Returns when a replica was last added, removed or became ready, or a worker or the policy changed. */
    public long getChangedNanos() {
        return changedNanos;
    }

    public Round getRound() {
        return round;
    }

    /** Returns how many more loads this round may start. */
    public int getRemainingLoadCount() {
        return remainingLoadCount;
    }

    /** Returns whether this round may rank the workers for another load. */
    public boolean hasSearchTime() {
        return searchNanos < searchLimitNanos;
    }

    /** Only searches use up a round's time. Otherwise the time to visit the models of a large pool would leave none for loads. */
    public void chargeSearch(long nanos) {
        searchNanos += nanos;
    }

    /** Returns whether the gateway is cut off from most workers. Its clients then fail over, so nothing is loaded for it. */
    public boolean isGatewayIsolated(String gatewayId) {
        return isolatedGateways.contains(gatewayId);
    }

    /** Returns the zone under which the gateway is registered; empty for none. */
    String getGatewayZone(String gatewayId) {
        return zonesByGateway.getOrDefault(gatewayId, "");
    }

    void setIsolatedGateways(Set<String> gatewayIds) {
        isolatedGateways = gatewayIds;
    }

    /** The searches get as long as the leader has spent on other things since the last round, so late rounds load no less. */
    void startRound() {
        searchLimitNanos =
                Math.clamp(getNanos() - round.startNanos() - searchNanos, WORK.roundNanos(), WORK.retryNanos());
        round = round.createNext(occupancies, getNanos());
        remainingLoadCount = WORK.loadsPerRound();
        searchNanos = 0;
    }

    void chargeRound(int loadCount) {
        remainingLoadCount -= loadCount;
    }

    void addWorker(WorkerState worker) {
        Occupancy occupancy = new Occupancy(worker);
        occupanciesById.put(worker.getId(), occupancy);
        worker.setIndex(occupancies.size());
        occupancies.add(occupancy);
    }

    /** A new process of the worker may run on another machine. */
    void openSession(WorkerState worker, WorkerSpec spec, long livenessNanos) {
        removeFromMachine(worker);
        worker.openSession(spec, livenessNanos);
        occupanciesByMachine
                .computeIfAbsent(worker.getMachineId(), _ -> new LinkedHashSet<>())
                .add(getOccupancy(worker));
    }

    private void removeFromMachine(WorkerState worker) {
        occupanciesByMachine.computeIfPresent(
                worker.getMachineId(),
                (_, members) -> members.remove(getOccupancy(worker)) && members.isEmpty() ? null : members);
    }

    void removeWorker(WorkerState worker) {
        removeFromMachine(worker);
        occupancies.remove(occupanciesById.remove(worker.getId()));
        for (int index = worker.getIndex(); index < occupancies.size(); index++) {
            occupancies.get(index).getWorker().setIndex(index);
        }
        artifacts.removeWorker(worker);
    }

    /** Must follow each change of the policy of {@code model}. */
    void putModel(ModelState model) {
        models.putModel(model);
        (model.isHeldCanary() ? canariesByName : modelsByName).put(model.getName(), model);
    }

    void removeModel(ModelState model) {
        (model.isHeldCanary() ? canariesByName : modelsByName).remove(model.getName());
        replicasByModel.remove(model);
        unloadedModels.remove(model);
        models.removeModel(model);
    }

    /** Follows the calls that put and remove the models of {@code next}. */
    void setPolicy(PolicySnapshot next) {
        policy = next;
        zonesByGateway.clear();
        next.getSettings().getGatewaysList().forEach(gateway -> zonesByGateway.put(gateway.getId(), gateway.getZone()));
        changedNanos = getNanos();
    }

    /** Returns the held canary of the model if {@code digest} is its own and no longer in service, and otherwise the model. */
    @Nullable
    ModelState findOwner(String name, String digest) {
        ModelState canary = canariesByName.get(name);
        return canary != null
                        && canary.getPolicy().getActiveDigest().equals(digest)
                        && !canary.getRollout().isServing(canary.getRollout().getVersion())
                ? canary
                : openModel(name);
    }

    void attachReplica(Replica replica) {
        if (!replica.getModel().isHeldCanary()
                && !modelsByName.containsKey(replica.getModel().getName())) {
            putModel(replica.getModel());
        }
        getOccupancy(replica.getWorker()).addReplica(replica);
        replicasByModel
                .computeIfAbsent(replica.getModel(), _ -> new ArrayList<>())
                .add(replica);
        replicaCount++;
        changedNanos = getNanos();
        markChanged(replica, replica.isPinned());
    }

    void detachReplica(Replica replica) {
        replicaCount--;
        changedNanos = getNanos();
        markChanged(replica, replica.isPinned());
        getOccupancy(replica.getWorker()).removeReplica(replica);
        Objects.requireNonNull(replicasByModel.get(replica.getModel())).remove(replica);
        startingReplicas.remove(replica);
    }

    void setStarting(Replica replica, boolean starting) {
        if (starting) {
            startingReplicas.add(replica);
        } else if (startingReplicas.remove(replica)) {
            endedStartCount++;
            long nanos = Math.min(getNanos() - replica.getCreatedNanos(), LOADS.startTimeoutNanos());
            meanStartNanos += (nanos - meanStartNanos) / Math.max(2, round.totalBudget());
        }
    }

    /** Has every model on {@code worker} planned again, and makes the pool unsettled. */
    void markChanged(WorkerState worker) {
        changedNanos = getNanos();
        markModelsChanged(worker);
    }

    /** As {@link #markChanged(WorkerState)}, but idle models stay so. */
    void markSilent(WorkerState worker) {
        changedNanos = getNanos();
        for (Replica replica : getOccupancy(worker).getReplicas()) {
            if (models.isActive(replica.getModel())) {
                markChanged(replica.getModel());
            }
        }
    }

    void markReady(Replica replica) {
        long nanos = getNanos() - replica.getCreatedNanos();
        if (nanos > 0 && replica.getModel().hasLightDemand()) {
            meanLoadNanos += (nanos - meanLoadNanos) / (meanLoadNanos == 0 ? 1 : Math.max(2, round.totalBudget()));
        }
        changedNanos = getNanos();
        markChanged(replica, false);
    }

    /**
     * Must follow each change of {@code replica}. The other models on its worker are planned again only if {@code
     * reserveChanged}. What else they lose or gain follows the demand, and their periodic turn finds it.
     */
    void markChanged(Replica replica, boolean reserveChanged) {
        updateTotals(replica);
        markChanged(replica.getModel());
        if (reserveChanged) {
            markModelsChanged(replica.getWorker());
        }
    }

    /** See {@link Occupancy#updateReplica}. */
    void updateTotals(Replica replica) {
        getOccupancy(replica.getWorker()).updateReplica(replica);
    }

    /** Leaves the idle models on a worker that has just reported to their periodic turn, because there may be thousands. */
    void deferIdleModels(WorkerState worker) {
        for (Replica replica : hasLargeCatalog(policy) ? getOccupancy(worker).getReplicas() : List.<Replica>of()) {
            ModelState model = replica.getModel();
            if (replica.isStandby()
                    && !model.isHeldCanary()
                    && !PolicySnapshot.isSupervised(model.getPolicy())
                    && model.getDemand().isIdle(getNanos())) {
                models.markClean(model);
            }
        }
    }

    void markModelsChanged(WorkerState worker) {
        getOccupancy(worker).getReplicas().forEach(replica -> markChanged(replica.getModel()));
    }

    /** Has {@code model} planned in each of the next rounds. */
    void markChanged(ModelState model) {
        model.markChanged(getNanos());
        models.markDirty(model);
    }
}
