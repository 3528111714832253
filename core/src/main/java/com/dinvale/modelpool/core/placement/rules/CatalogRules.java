package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ArtifactState;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives each idle model of a large catalog one standby replica and one copy of each artifact on disk, from free capacity only.
 * The models are visited once, and again only after their own change or one of the workers (journal/cold-starts.md).
 */
public final class CatalogRules {
    private final ClusterState state;
    private final SequencedSet<String> changedNames = new LinkedHashSet<>();
    private Iterator<String> remainingNames = Collections.emptyIterator();

    /** A visit of all models follows the current one. */
    private boolean restartRequested = true;

    /** The model that waits for the load budget. */
    private @Nullable String waitingName;

    private long waitingBytes;
    private int workerIndex;
    private int visitCount;

    public CatalogRules(ClusterState state) {
        this.state = state;
    }

    public void requestVisit(Collection<String> modelNames) {
        changedNames.addAll(modelNames);
    }

    public void requestVisitOfAll() {
        restartRequested = true;
    }

    /** Returns the size of the artifact whose prefetch is the next, and waits for an idle worker; 0 if none does. */
    public long getWaitingBytes() {
        return waitingBytes;
    }

    /** Continues the visits until one must wait. {@code writer} must apply each action at once. */
    public void planNextModels(Consumer<Action> writer) {
        waitingBytes = 0;
        if (!ClusterState.hasLargeCatalog(state.getPolicy())) {
            changedNames.clear();
            return;
        }
        visitCount = 0;
        LoadBudget standbyBudget = new LoadBudget(state, LoadBudget.Rank.STANDBY);
        LoadBudget prefetchBudget = new LoadBudget(state, LoadBudget.Rank.PREFETCH);
        while (visitCount < WORK.prefetchVisitsPerRound()) {
            String name = waitingName != null ? waitingName : takeNextName();
            if (name == null) {
                return;
            }
            // Parsing a model takes about as long as checking this many workers.
            visitCount += WORK.prefetchVisitsPerRound() / WORK.sampleSize();
            ModelPolicy policy = state.getPolicy().findModel(name);
            boolean done = policy == null
                    || (planStandby(policy, standbyBudget, writer) && planCopies(policy, prefetchBudget, writer));
            waitingName = done ? null : name;
            if (!done) {
                return;
            }
        }
    }

    private @Nullable String takeNextName() {
        if (!remainingNames.hasNext() && restartRequested) {
            restartRequested = false;
            changedNames.clear();
            remainingNames = state.getPolicy().listModelNames().iterator();
        }
        return !changedNames.isEmpty()
                ? changedNames.removeFirst()
                : remainingNames.hasNext() ? remainingNames.next() : null;
    }

    /** Returns false if the load must wait. */
    private boolean planStandby(ModelPolicy policy, LoadBudget budget, Consumer<Action> writer) {
        if (policy.hasStandbyReplicas() || PolicySnapshot.isSupervised(policy)) {
            // It needs none, or every pass visits it.
            return true;
        }
        ModelState model = state.describeModel(policy);
        ReplicaVersion version = model.getRollout().getSafeVersion();
        if (!model.hasTarget()
                || model.getMaxReplicas() == 0
                || !state.getReplicas(model).isEmpty()
                || model.isFailingToLoad(state.getNanos())) {
            return true;
        }
        Predicate<Occupancy> fits = occupancy -> !occupancy
                        .computeExcess()
                        .plus(model.getFootprint(version, occupancy.getWorker()))
                        .isPositive()
                && occupancy.getSharedSlots() > 0
                && occupancy.getWorker().allowsRuntime(version)
                && occupancy.fitsCache(model, version, _ -> true);
        Consumer<WorkerState> load = worker ->
                writer.accept(new Action.Load(worker, model, version, ReplicaClass.STANDBY, 0, Purpose.STANDBY));
        for (WorkerState holder : state.getArtifacts().getHolders(version.getDigest())) {
            Occupancy occupancy = state.getOccupancy(holder);
            if (isHost(holder, model) && fits.test(occupancy) && startLoad(occupancy, budget, load)) {
                return true;
            }
        }
        return startOnNextWorker(model, fits, budget, load);
    }

    /** Returns false if a prefetch must wait. */
    private boolean planCopies(ModelPolicy policy, LoadBudget budget, Consumer<Action> writer) {
        if (policy.getPrefetchDisabled() || PolicySnapshot.isSupervised(policy)) {
            return true;
        }
        ArtifactState artifacts = state.getArtifacts();
        for (ApprovedArtifact artifact : policy.getApprovedList()) {
            if (!artifacts.getHolders(artifact.getDigest()).isEmpty()) {
                continue;
            }
            ModelState model = state.describeModel(policy);
            boolean fetched =
                    state.countReplicas(model, replica -> replica.getDigest().equals(artifact.getDigest())) > 0
                            || state.getOccupancies().stream()
                                    .anyMatch(occupancy -> artifacts.wasPrefetchedRecently(
                                            occupancy.getWorker(), artifact.getDigest(), state.getNanos()));
            visitCount += state.getOccupancies().size();
            if (!fetched
                    && !startOnNextWorker(
                            model,
                            occupancy -> artifacts.getFreeBytes(occupancy.getWorker()) >= artifact.getSizeBytes(),
                            budget,
                            worker -> writer.accept(new Action.Prefetch(worker, artifact)))) {
                waitingBytes = artifact.getSizeBytes();
                return false;
            }
        }
        return true;
    }

    /** The workers take turns. Returns false if some pass {@code fits}, and none of them has budget. */
    private boolean startOnNextWorker(
            ModelState model, Predicate<Occupancy> fits, LoadBudget budget, Consumer<WorkerState> load) {
        List<Occupancy> all = state.getOccupancies();
        boolean fitting = false;
        for (int count = 0; count < all.size(); count++) {
            workerIndex = (workerIndex + 1) % all.size();
            visitCount++;
            Occupancy occupancy = all.get(workerIndex);
            if (isHost(occupancy.getWorker(), model) && fits.test(occupancy)) {
                fitting = true;
                if (startLoad(occupancy, budget, load)) {
                    return true;
                }
            }
        }
        return !fitting;
    }

    private static boolean isHost(WorkerState worker, ModelState model) {
        return worker.isSchedulable() && worker.isSelectedBy(model);
    }

    private static boolean startLoad(Occupancy occupancy, LoadBudget budget, Consumer<WorkerState> load) {
        boolean allowed = budget.allowsLoad(occupancy);
        if (allowed) {
            budget.chargeLoad(occupancy.getWorker());
            load.accept(occupancy.getWorker());
        }
        return allowed;
    }
}
