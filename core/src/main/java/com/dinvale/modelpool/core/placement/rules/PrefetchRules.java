package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.COSTS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ArtifactState;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts artifacts on the disks of the workers that could need them, so that neither a surge nor the replacement of a
 * reserve has to fetch. Every model's first copy and the replacements of its reserve come first, then one copy of
 * every other approved artifact, from which the store can be repaired, and then what the quotas could need;
 * in each, critical models and then the largest, whose fetch takes longest (journal/prefetch.md).
 *
 * <p>An instance is one pass over the models, which a large pool spreads over many rounds.
 */
public final class PrefetchRules {
    private enum GoalKind {
        RESERVE,
        BACKUP,
        SURGE
    }

    private record Goal(ModelState model, GoalKind kind) {}

    private record Choice(Occupancy occupancy, double cost) {}

    private final ClusterState state;
    private final ArtifactState artifacts;
    private final List<ModelState> models;
    /** The cache's bytes that replicas and the goals so far leave, for each schedulable worker. */
    private final Map<WorkerState, Long> freeBytesByWorker = new LinkedHashMap<>();
    /** The workers whose copy of a digest, present or planned, {@link #freeBytesByWorker} accounts for. */
    private final Map<String, Set<WorkerState>> retainedByDigest = new HashMap<>();

    private final List<Action> actions = new ArrayList<>();
    private final Map<ModelState, PrefetchPlan.Readiness> readinessByModel = new HashMap<>();
    private LoadBudget budget;
    /** No cache has free space for an artifact of this size. */
    private long minOversizedBytes = Long.MAX_VALUE;

    /** Counts through the models once for each kind of goal. */
    private int goalIndex;

    private int visitCount;
    private int scanCount;
    private int pendingCopies;
    private long pendingBytes;

    public PrefetchRules(ClusterState state) {
        this.state = state;
        artifacts = state.getArtifacts();
        models = state.listPassModels();
        budget = new LoadBudget(state, LoadBudget.Rank.PREFETCH);
        state.getOccupancies().forEach(this::addWorker);
    }

    /** Continues the pass, and returns the prefetches to start now. */
    public List<Action> planNextGoals() {
        actions.clear();
        budget = new LoadBudget(state, LoadBudget.Rank.PREFETCH);
        visitCount = 0;
        while (visitCount < WORK.prefetchVisitsPerRound() && hasGoals()) {
            Goal goal = new Goal(models.get(goalIndex % models.size()), GoalKind.values()[goalIndex / models.size()]);
            goalIndex++;
            if (goal.kind() == GoalKind.BACKUP) {
                goal.model().getPolicy().getApprovedList().forEach(artifact -> planBackup(goal.model(), artifact));
            } else {
                planGoal(goal);
            }
        }
        return List.copyOf(actions);
    }

    private boolean hasGoals() {
        return goalIndex < GoalKind.values().length * models.size();
    }

    /** Returns null until the pass has ended. */
    public @Nullable PrefetchPlan findPlan() {
        return hasGoals()
                ? null
                : new PrefetchPlan(
                        readinessByModel, pendingCopies, pendingBytes, Math.max(1, budget.getChargedWorkerCount()));
    }

    private void addWorker(Occupancy occupancy) {
        WorkerState worker = occupancy.getWorker();
        if (worker.isSchedulable()) {
            // The pass has no goals for most of the models in shared processes of a large catalog.
            boolean large = ClusterState.hasLargeCatalog(state.getPolicy());
            freeBytesByWorker.put(
                    worker, worker.getSpec().getCacheBytes() - (large ? occupancy.getSharedArtifactBytes() : 0));
            for (Replica replica : occupancy.getReplicas()) {
                if (!large || !replica.isShared()) {
                    retainCopy(worker, replica.getArtifact());
                }
            }
        }
    }

    private Set<WorkerState> getRetained(ApprovedArtifact artifact) {
        return retainedByDigest.computeIfAbsent(artifact.getDigest(), _ -> new HashSet<>());
    }

    private void retainCopy(WorkerState worker, ApprovedArtifact artifact) {
        if (getRetained(artifact).add(worker)) {
            freeBytesByWorker.merge(worker, -artifact.getSizeBytes(), Long::sum);
        }
    }

    /** Keeps one copy of {@code artifact} on any worker that the model selects, also one that cannot run it. */
    private void planBackup(ModelState model, ApprovedArtifact artifact) {
        visitCount++;
        if (!getRetained(artifact).isEmpty()
                || model.getPolicy().getPrefetchDisabled()
                || state.getPolicy().findApproval(model.getName(), artifact.getDigest()) == null) {
            return;
        }
        artifacts.getHolders(artifact.getDigest()).stream()
                .filter(holder -> hasFreeSpace(holder, artifact))
                .findFirst()
                .ifPresentOrElse(
                        holder -> retainCopy(holder, artifact),
                        () -> addCopies(
                                model, artifact, 1, worker -> worker.isSchedulable() && worker.isSelectedBy(model)));
    }

    private void planGoal(Goal goal) {
        ModelState model = goal.model();
        ApprovedArtifact artifact =
                model.findArtifact(model.getRollout().getTargetVersion().getDigest());
        if (artifact == null || state.getPolicy().findApproval(model.getName(), artifact.getDigest()) == null) {
            return;
        }
        // Twice the replacements, because some of the chosen workers fail with the reserve, or are full by then.
        int count = Math.max(
                        model.getReserveReplicas(),
                        goal.kind() == GoalKind.SURGE ? ReplicaTargets.countQuotaReplicas(state, model) : 1)
                + 2 * ReplicaTargets.countFailoverReplicas(model);
        int requiredCount = Math.min(count, freeBytesByWorker.size());
        Set<WorkerState> holders = artifacts.getHolders(artifact.getDigest());
        Set<WorkerState> retained = getRetained(artifact);
        visitCount += 1 + holders.size();
        for (WorkerState holder : holders) {
            if (retained.size() < requiredCount
                    && !retained.contains(holder)
                    && hasFreeSpace(holder, artifact)
                    && canHost(holder, model)) {
                retainCopy(holder, artifact);
            }
        }
        long bytesBefore = pendingBytes;
        if (retained.size() < requiredCount && !model.getPolicy().getPrefetchDisabled()) {
            requiredCount -=
                    addCopies(model, artifact, requiredCount - retained.size(), worker -> canHost(worker, model));
        }
        int cachedCount = (int) retained.stream().filter(holders::contains).count();
        long ownBytes = pendingBytes - bytesBefore;
        PrefetchPlan.Readiness earlier = readinessByModel.getOrDefault(model, PrefetchPlan.Readiness.NONE);
        readinessByModel.put(
                model,
                new PrefetchPlan.Readiness(
                        requiredCount,
                        Math.min(requiredCount, cachedCount),
                        earlier.pendingBytes() + ownBytes,
                        ownBytes == 0 ? earlier.queuedBytes() : pendingBytes));
    }

    /** Returns whether the model could have a replica on {@code worker} beside the pinned ones. */
    private boolean canHost(WorkerState worker, ModelState model) {
        if (!worker.isSchedulable() || !worker.isSelectedBy(model)) {
            return false;
        }
        Occupancy occupancy = state.getOccupancy(worker);
        return worker.allowsRuntime(model.getRollout().getTargetVersion())
                && occupancy.canFit(model, Replica::isPinned)
                && (occupancy.getSharedSlots() > 0 || occupancy.hasReplicaOf(model));
    }

    private boolean hasFreeSpace(WorkerState worker, ApprovedArtifact artifact) {
        return freeBytesByWorker.getOrDefault(worker, -1L) >= artifact.getSizeBytes();
    }

    /** Plans up to {@code missingCount} copies, and returns for how many of them no worker passes {@code hostFilter}. */
    private int addCopies(
            ModelState model, ApprovedArtifact artifact, int missingCount, Predicate<WorkerState> hostFilter) {
        if (artifact.getSizeBytes() >= minOversizedBytes) {
            return 0;
        }
        if (scanCount >= WORK.prefetchScansPerPass()) {
            addPending(artifact, missingCount);
            return 0;
        }
        ReplicaRequest request = new ReplicaRequest(model, ReplicaClass.STANDBY, Purpose.STANDBY);
        Set<WorkerState> retained = getRetained(artifact);
        List<Choice> choices = new ArrayList<>();
        int hostCount = 0;
        long nowNanos = state.getNanos();
        visitCount += freeBytesByWorker.size();
        for (Map.Entry<WorkerState, Long> entry : freeBytesByWorker.entrySet()) {
            WorkerState worker = entry.getKey();
            if (!retained.contains(worker) && hostFilter.test(worker)) {
                hostCount++;
                Occupancy occupancy = state.getOccupancy(worker);
                if (artifact.equals(artifacts.findPrefetch(worker, nowNanos))) {
                    choices.add(new Choice(occupancy, Double.NEGATIVE_INFINITY));
                } else if (entry.getValue() >= artifact.getSizeBytes()
                        && worker.getSpec().getCacheBytes() > 0
                        && !artifacts.wasPrefetchedRecently(worker, artifact.getDigest(), nowNanos)) {
                    choices.add(new Choice(occupancy, computeCost(request, occupancy, entry.getValue())));
                }
            }
        }
        scanCount += choices.isEmpty() ? 0 : 1;
        if (choices.isEmpty()
                && freeBytesByWorker.values().stream().allMatch(bytes -> bytes < artifact.getSizeBytes())) {
            minOversizedBytes = artifact.getSizeBytes();
        }
        choices.sort(Comparator.comparingDouble(Choice::cost));
        for (Choice choice : choices.subList(0, Math.min(missingCount, choices.size()))) {
            WorkerState worker = choice.occupancy().getWorker();
            retainCopy(worker, artifact);
            addPending(artifact, 1);
            if (budget.allowsLoad(choice.occupancy())) {
                budget.chargeLoad(worker);
                actions.add(new Action.Prefetch(worker, artifact));
            }
        }
        return Math.max(0, missingCount - hostCount);
    }

    /** A successor prefers its predecessor's worker. Otherwise this is the cost of a standby load, and then the emptier cache. */
    private double computeCost(ReplicaRequest request, Occupancy occupancy, long freeBytes) {
        double cost = occupancy.hasReplicaOf(request.model())
                ? -COSTS.load()
                : CandidateScorer.computeFitCost(state, request, occupancy);
        return cost
                - COSTS.fetch() * freeBytes / occupancy.getWorker().getSpec().getCacheBytes();
    }

    private void addPending(ApprovedArtifact artifact, int count) {
        pendingCopies += count;
        pendingBytes += count * artifact.getSizeBytes();
    }
}
