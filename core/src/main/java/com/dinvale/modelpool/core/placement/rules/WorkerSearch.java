package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.proto.ReplicaClass;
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
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Ranks the workers for one request for elastic or standby replicas, and collects the actions that place its replicas on the cheapest ones. */
final class WorkerSearch {
    private final ClusterState state;
    private final ReplicaRequest request;
    private final ModelState model;
    private final VictimSelector victims;
    private final ZoneSupply zones;
    private final CandidateScorer scorer;
    /** Null if the search may not load, because counting the running starts takes longer than a promotion. */
    private final @Nullable LoadBudget budget;

    private final PriorityQueue<CandidateScorer.Candidate> candidates =
            new PriorityQueue<>(Comparator.comparingDouble(CandidateScorer.Candidate::cost));
    private final List<Action> actions = new ArrayList<>();
    private int remainingLoadCount;
    private int remainingRoundCount;
    private double suppliedSlots;
    private boolean placed;
    private boolean deferred;
    private boolean failing;
    /** A worker was not considered for lack of budget. */
    private boolean budgetLimited;

    /** At most {@code loadLimit} of the replicas are loads; the others exist, and are raised to the requested class. */
    WorkerSearch(ClusterState state, ReplicaRequest request, int loadLimit) {
        this(state, request, loadLimit, _ -> true);
    }

    /** Considers only the workers that pass {@code eligible}. */
    WorkerSearch(ClusterState state, ReplicaRequest request, int loadLimit, Predicate<WorkerState> eligible) {
        this.state = state;
        this.request = request;
        model = request.model();
        victims = new VictimSelector(state, request);
        zones = new ZoneSupply(state, model);
        scorer = new CandidateScorer(state, request, victims, zones, eligible);
        suppliedSlots = model.getSlots().getSuppliedSlots();
        remainingLoadCount = loadLimit;
        remainingRoundCount = state.hasSearchTime() ? state.getRemainingLoadCount() : 0;
        budget = loadLimit > 0 && remainingRoundCount > 0
                ? new LoadBudget(
                        state,
                        LoadBudget.Rank.of(model, request.isOptional() ? ReplicaClass.STANDBY : request.replicaClass()))
                : null;
        long nowNanos = state.getNanos();
        boolean loading = false;
        for (Replica replica : state.getReplicas(model)) {
            loading |= !replica.isReady() && replica.getVersion().equals(request.version());
            if (!replica.isPinned()) {
                addCandidate(scorer.evaluateWorker(state.getOccupancy(replica.getWorker()), false, suppliedSlots));
            }
        }
        if (loadLimit > 0 && model.getBackoffs().isFailing(request.version(), nowNanos)) {
            failing = true;
            remainingLoadCount = loading || model.getBackoffs().isDelayed(request.version(), nowNanos) ? 0 : 1;
        }
        if (remainingLoadCount > 0 && isBudgetSpent()) {
            deferred = true;
        } else if (remainingLoadCount > 0) {
            WorkerSampler.sampleWorkers(state, model, request.version(), computeSampleSize(), this::addLoadCandidate);
        }
    }

    private int computeSampleSize() {
        if (request.coldStart() != null) {
            // Hundreds of these searches run each second, and their time follows the replicas that they compare.
            // A worker itself takes as long as four of them.
            int meanCount =
                    state.getReplicaCount() / Math.max(1, state.getOccupancies().size());
            return WORK.sampleSize() / 2 / (4 + Math.min(meanCount, WORK.victimSampleSize()));
        }
        // The sample has two workers for each load that a surge may need in this round.
        double missingSlots = model.getSlots().getRequiredSlots() - suppliedSlots;
        return Math.max(WORK.sampleSize(), 2 * (int) Math.min(remainingRoundCount, missingSlots));
    }

    private boolean addLoadCandidate(WorkerState worker) {
        if (request.coldStart() != null
                && worker.isSchedulable()
                && !Objects.requireNonNull(budget).allowsLoad(state.getOccupancy(worker))) {
            budgetLimited = true;
            return false;
        }
        CandidateScorer.Candidate candidate = scorer.evaluateWorker(state.getOccupancy(worker), true, suppliedSlots);
        if (candidate == null || candidate.existing() != null) {
            return false;
        }
        if (worker.getBackoffs().isDelayed(model.getName(), state.getNanos())) {
            failing = true;
            return false;
        }
        addCandidate(candidate);
        return true;
    }

    private void addCandidate(CandidateScorer.@Nullable Candidate candidate) {
        if (candidate != null) {
            candidates.add(candidate);
        }
    }

    /**
     * Places up to {@code maxCount} replicas until they cover {@code shortfall}, and returns the rest of it. A load on a
     * machine without budget counts as placed, and is planned again in the next round, so that no worse worker takes it.
     */
    Shortfall placeReplicas(Shortfall shortfall, int maxCount) {
        Shortfall remaining = shortfall;
        for (int count = 0; count < maxCount && !remaining.isCovered(); count++) {
            CandidateScorer.Candidate candidate = takeCheapestCandidate();
            if (candidate == null) {
                break;
            }
            double sharedSlots = candidate.occupancy().estimateSharedSlots(model);
            suppliedSlots += sharedSlots;
            zones.addSlots(candidate.occupancy().getWorker(), sharedSlots);
            applyCandidate(candidate);
            placed = true;
            remaining = remaining.subtractReplica(sharedSlots);
        }
        return remaining;
    }

    private CandidateScorer.@Nullable Candidate takeCheapestCandidate() {
        while (!candidates.isEmpty()) {
            CandidateScorer.Candidate ranked = candidates.remove();
            // Earlier evictions may have made this worker's victims more valuable.
            CandidateScorer.Candidate current =
                    placed ? scorer.evaluateWorker(ranked.occupancy(), remainingLoadCount > 0, suppliedSlots) : ranked;
            if (current != null && current.cost() > ranked.cost() + 1) {
                candidates.add(current);
            } else if (current != null && current.existing() == null && isBudgetSpent()) {
                deferred = true;
                return null;
            } else if (current != null) {
                return current;
            }
        }
        deferred |= budgetLimited;
        return null;
    }

    private boolean isBudgetSpent() {
        return budget == null || remainingRoundCount <= 0 || budget.isExhausted();
    }

    private void applyCandidate(CandidateScorer.Candidate candidate) {
        Occupancy occupancy = candidate.occupancy();

        Replica existing = candidate.existing();
        remainingLoadCount -= existing == null ? 1 : 0;
        if (existing == null && !Objects.requireNonNull(budget).allowsLoad(occupancy)) {
            deferred = true;
            return;
        }
        for (Replica victim : candidate.victims()) {
            victims.recordEviction(victim);
            actions.add(VictimSelector.createEviction(victim, model));
        }
        if (existing != null) {
            actions.add(new Action.Assign(existing, request.replicaClass(), 0));
        } else {
            remainingRoundCount--;
            Objects.requireNonNull(budget).chargeLoad(occupancy.getWorker());
            actions.add(new Action.Load(
                    occupancy.getWorker(), model, request.version(), request.replicaClass(), 0, request.purpose()));
        }
    }

    boolean isFailing() {
        return failing;
    }

    /** Returns whether a load waits for the budget. */
    boolean isDeferred() {
        return deferred;
    }

    VictimSelector getVictims() {
        return victims;
    }

    List<Action> getActions() {
        return actions;
    }

    /** Returns the actions, followed by the outcome. {@code satisfied} says that no further replica is needed. */
    List<Action> finishSearch(boolean satisfied) {
        PendingCause cause = deferred
                ? PendingCause.DEFERRED
                : satisfied ? PendingCause.NONE : failing ? PendingCause.FAILING : PendingCause.NO_CAPACITY;
        actions.add(new Action.SetPendingCause(model, request.purpose(), cause));
        return actions;
    }

    /** Returns the outcome of a purpose that needs no search. */
    static List<Action> clearPendingCause(ModelState model, Purpose purpose) {
        return model.getPendingCause(purpose) == PendingCause.NONE
                ? List.of()
                : List.of(new Action.SetPendingCause(model, purpose, PendingCause.NONE));
    }
}
