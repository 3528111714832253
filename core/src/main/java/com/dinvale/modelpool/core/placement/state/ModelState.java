package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.RESIDENCY;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.core.policy.Footprint;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One model's policy and what has been measured about it. A held canary is planned as a second model of the same name,
 * without a reserve, so that its replicas never count toward the reserve.
 */
public final class ModelState {
    /** {@code light} says that the search was for light demand, which may evict less and has less of the budget. */
    private record Outcome(PendingCause cause, long sinceNanos, long searchNanos, long retryNanos, boolean light) {}

    private final boolean heldCanary;
    private final DemandEstimator demand;
    private final ZoneDemand zoneDemand;
    private final VersionHistory history;
    private final SlotEstimate slots;
    private final Backoffs<ReplicaVersion> backoffs = new Backoffs<>();
    private final Map<Purpose, Outcome> outcomes = new EnumMap<>(Purpose.class);
    private ModelPolicy policy;
    private Map<String, String> workerSelector;
    private Rollout rollout;
    private Set<String> quarantinedDigests = Set.of();
    private long loadNanos;
    private long peakMemoryBytes;
    private long changedNanos;
    private @Nullable PlacementEvent lastFailure;

    /** {@code parent} is the model whose held canary this is, if it is one. */
    ModelState(
            ModelPolicy policy, RolloutRecord record, @Nullable ModelState parent, long termStartNanos, long nowNanos) {
        this.policy = policy;
        workerSelector = Map.copyOf(policy.getWorkerSelectorMap());
        heldCanary = parent != null;
        demand = parent == null ? new DemandEstimator(termStartNanos) : parent.demand;
        zoneDemand = parent == null ? new ZoneDemand() : parent.zoneDemand;
        history = parent == null ? new VersionHistory() : parent.history;
        slots = new SlotEstimate(nowNanos);
        changedNanos = nowNanos;
        history.setRecord(record);
        rollout = startRollout();
    }

    public String getName() {
        return policy.getName();
    }

    public ModelPolicy getPolicy() {
        return policy;
    }

    /** Returns a copy of that of the policy, whose accessor allocates. */
    Map<String, String> getWorkerSelector() {
        return workerSelector;
    }

    public DemandEstimator getDemand() {
        return demand;
    }

    public ZoneDemand getZoneDemand() {
        return zoneDemand;
    }

    public SlotEstimate getSlots() {
        return slots;
    }

    public Rollout getRollout() {
        return rollout;
    }

    /** Returns the outcomes since the last rollout or held canary began. */
    public DigestStatistics getStatistics(String digest) {
        return history.getStatistics(digest);
    }

    /** Returns the shortest load seen; 0 if unknown. */
    public long getLoadNanos() {
        return loadNanos;
    }

    /** Returns the most memory that a replica of the target version has used under this leader; 0 if unknown. */
    public long getPeakMemoryBytes() {
        return peakMemoryBytes;
    }

    /** Returns when the policy, a replica or one of their workers last changed. */
    public long getChangedNanos() {
        return changedNanos;
    }

    public @Nullable PlacementEvent findLastFailure() {
        return lastFailure;
    }

    public boolean isHeldCanary() {
        return heldCanary;
    }

    public boolean isCritical() {
        return policy.getPriority() == Priority.CRITICAL;
    }

    /** Returns 2 for critical, 1 for standard and 0 for bulk. */
    public static int computePriorityRank(ModelPolicy policy) {
        return policy.getPriority() == Priority.CRITICAL ? 2 : policy.getPriority() == Priority.BULK ? 0 : 1;
    }

    public int getPriorityRank() {
        return computePriorityRank(policy);
    }

    public boolean hasTarget() {
        return !rollout.getTargetVersion().getDigest().isEmpty();
    }

    public long getMemoryBytes() {
        return rollout.getSafeVersion().getMemoryBytes();
    }

    /** Returns whether a load of {@code version} on {@code worker} would go into a shared process. */
    public boolean sharesProcess(ReplicaVersion version, WorkerState worker) {
        return worker.getSpec().getMaxSharedReplicas() > 0
                && ProcessSharing.mayShare(
                        VersionDefinitions.isActive(policy, version)
                                ? policy
                                : VersionDefinitions.applyDefinition(
                                        policy, VersionDefinitions.getDefinition(policy, version)))
                && !isQuarantined(version.getDigest());
    }

    /** Returns what a load of {@code version} would take of {@code worker}. */
    public Footprint getFootprint(ReplicaVersion version, WorkerState worker) {
        return Footprint.ofReplica(version.getMemoryBytes(), sharesProcess(version, worker));
    }

    /** Returns whether a worker has found that the digest needs a process of its own. */
    public boolean isQuarantined(String digest) {
        return quarantinedDigests.contains(digest);
    }

    void quarantineDigest(String digest) {
        quarantinedDigests = Stream.concat(quarantinedDigests.stream(), Stream.of(digest))
                .filter(known -> findArtifact(known) != null)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns whether the model's demand is that of a few single requests, as opposed to a surge or a session. */
    public boolean hasLightDemand() {
        return slots.getRate() < DEMAND.urgentRate() && slots.getBusySlots() < 1;
    }

    public @Nullable ApprovedArtifact findArtifact(String digest) {
        return findArtifact(policy, digest);
    }

    /** Returns the artifact of {@code version}, or an empty one if {@code policy} does not approve it. */
    public static ApprovedArtifact getArtifact(ModelPolicy policy, ReplicaVersion version) {
        return Objects.requireNonNullElse(
                findArtifact(policy, version.getDigest()), ApprovedArtifact.getDefaultInstance());
    }

    private static @Nullable ApprovedArtifact findArtifact(ModelPolicy policy, String digest) {
        for (ApprovedArtifact artifact : policy.getApprovedList()) {
            if (artifact.getDigest().equals(digest)) {
                return artifact;
            }
        }
        return null;
    }

    /** Exclusive slots come in multiples of the model's threads. */
    public static double getReserveSlots(ModelPolicy policy) {
        return policy.getPriority() == Priority.CRITICAL
                ? VersionDefinitions.getServingShape(policy).roundUpSlots(policy.getReserveSlots() - SLOT_TOLERANCE)
                : policy.getReserveSlots();
    }

    public ExecutionShape getShape() {
        return heldCanary ? ExecutionShape.fromPolicy(policy) : VersionDefinitions.getServingShape(policy);
    }

    /** Returns the slots that {@code rate} requests per second keep busy; 0 if the service time is unknown. */
    public double computeBusySlots(double rate) {
        return rate * getShape().threadCount() * (double) slots.getServiceNanos() / PlacementThresholds.SECOND;
    }

    public double getReserveSlots() {
        return getReserveSlots(policy);
    }

    /** Reserved slots need a pinned replica to be on. */
    public static int getReserveReplicas(ModelPolicy policy) {
        return Math.max(policy.getReserveReplicas(), policy.getReserveSlots() > 0 ? 1 : 0);
    }

    public int getReserveReplicas() {
        return getReserveReplicas(policy);
    }

    /** Returns one pinned replica's part of the reserved slots, if all parts are equal. */
    public double getEvenReserveSlots() {
        return getReserveSlots() / Math.max(1, getReserveReplicas());
    }

    /** Returns how many replicas a version has during its canary stage. */
    public int getCanaryCount() {
        return Math.max(
                1, (int) Math.ceil(PlacementThresholds.ROLLOUT.canaryShare() * getReserveReplicas() - SLOT_TOLERANCE));
    }

    public static int getMaxReplicas(ModelPolicy policy) {
        return policy.hasMaxReplicas() ? policy.getMaxReplicas() : Integer.MAX_VALUE;
    }

    public int getMaxReplicas() {
        return getMaxReplicas(policy);
    }

    /** Returns how badly the model lacks slots: their utilization, weighted by its priority. */
    public double computePressure(double busySlots, double suppliedSlots) {
        return StrictMath.pow(RESIDENCY.priorityWeight(), getPriorityRank())
                * busySlots
                / Math.max(DEMAND.minSlots(), suppliedSlots);
    }

    /** While the loads of a version keep failing, only one at a time may run. */
    public Backoffs<ReplicaVersion> getBackoffs() {
        return backoffs;
    }

    public boolean isFailingToLoad(long nowNanos) {
        return backoffs.isFailing(rollout.getSafeVersion(), nowNanos);
    }

    public PendingCause getPendingCause(Purpose purpose) {
        Outcome outcome = outcomes.get(purpose);
        return outcome == null ? PendingCause.NONE : outcome.cause();
    }

    boolean hasPendingCause() {
        return !outcomes.isEmpty();
    }

    /** Returns for how long searches have been ending with the current cause. */
    public long getPendingNanos(Purpose purpose, long nowNanos) {
        Outcome outcome = outcomes.get(purpose);
        return outcome == null ? 0 : nowNanos - outcome.sinceNanos();
    }

    /** Returns whether the last search failed too recently to be repeated. */
    public boolean isSearchDelayed(Purpose purpose, long nowNanos) {
        Outcome outcome = outcomes.get(purpose);
        return outcome != null && nowNanos - outcome.retryNanos() < 0 && (!outcome.light() || hasLightDemand());
    }

    /** Returns whether the gateways have refused every request so far, because the last search for demand failed. */
    public boolean isDemandRefused(long nowNanos) {
        Outcome outcome = outcomes.get(Purpose.DEMAND);
        return outcome != null
                && (outcome.cause() == PendingCause.NO_CAPACITY || outcome.cause() == PendingCause.OVERLOADED)
                && !heldCanary
                && !rollout.needsStableReplica()
                && !demand.wasRequestedWithin(nowNanos - outcome.searchNanos(), nowNanos);
    }

    void setPendingCause(Purpose purpose, PendingCause cause, long delayNanos, long nowNanos) {
        long ageNanos = cause == getPendingCause(purpose) ? getPendingNanos(purpose, nowNanos) : 0;
        if (cause == PendingCause.NONE) {
            outcomes.remove(purpose);
        } else {
            outcomes.put(
                    purpose,
                    new Outcome(
                            cause,
                            nowNanos - ageNanos,
                            nowNanos,
                            nowNanos + delayNanos,
                            purpose == Purpose.DEMAND && hasLightDemand()));
        }
    }

    /** Lets every search that failed be repeated in the next round. */
    void retrySearches() {
        outcomes.values().removeIf(outcome -> outcome.cause().delaysRetry());
    }

    void markChanged(long nowNanos) {
        changedNanos = nowNanos;
    }

    VersionHistory getHistory() {
        return history;
    }

    /** Returns the routing for workers to relay; null if the policy leaves no choice of version. */
    @Nullable
    ModelRouting findRelayedRouting() {
        return RolloutRecords.hasVersionChoice(policy) ? history.findRouting() : null;
    }

    void setPolicy(ModelPolicy next, RolloutRecord record) {
        policy = next;
        workerSelector = Map.copyOf(policy.getWorkerSelectorMap());
        history.retainVersions(version -> findArtifact(version.getDigest()) != null);
        boolean wasComplete = rollout.getPhase() == Rollout.Phase.COMPLETE;
        boolean stableReplaced = !history.getRecord().getStable().equals(record.getStable());
        history.setRecord(record);
        // A version that returns to its canary stage is judged only by the requests that the stable one can repeat.
        if (!rollout.getProgress().getVersion().equals(rollout.getVersion())
                || (!heldCanary && (wasComplete || stableReplaced) && RolloutRecords.isInCanaryStage(record))) {
            rollout = startRollout();
        } else if (wasComplete && !next.hasRollout()) {
            rollout.markLoaded();
        }
    }

    private Rollout startRollout() {
        Rollout started = new Rollout(history, heldCanary);
        backoffs.clearFailures(started.getVersion());
        history.resetStatistics();
        peakMemoryBytes = 0;
        return started;
    }

    /** {@code canary} is this model's held canary, if it has one. */
    void recordOutcomes(DigestOutcomes counts, @Nullable ModelState canary, long intervalNanos, long nowNanos) {
        ReplicaVersion reported = ReplicaVersion.newBuilder()
                .setDigest(counts.getDigest())
                .setRuntime(counts.getRuntime())
                .setMemoryBytes(counts.getMemoryBytes())
                .build();
        // Outcomes that may be those of the stable version prove nothing about another.
        boolean stable = RolloutRecords.matchesVersion(reported, history.getBaselineVersion());
        history.recordOutcomes(reported, counts, !stable, nowNanos);
        if (canary != null && RolloutRecords.matchesVersion(reported, canary.rollout.getVersion())) {
            canary.rollout.recordOutcomes(counts, intervalNanos, nowNanos);
        } else if (stable) {
            rollout.recordStableOutcomes(counts);
            if (canary != null) {
                canary.rollout.recordStableOutcomes(counts);
            }
        } else if (RolloutRecords.matchesVersion(reported, rollout.getVersion())) {
            rollout.recordOutcomes(counts, intervalNanos, nowNanos);
        }
    }

    /** {@code loaded} says that this leader has seen the load, and has not only discovered the replica. */
    void recordReady(ReplicaVersion version, ReplicaStatus status, boolean loaded) {
        history.recordSignature(version, status.getSignature());
        rollout.recordReady(version);
        slots.recordWarmUp(status.getServiceNanos());
        if (status.getLoadNanos() > 0 && (loadNanos == 0 || status.getLoadNanos() < loadNanos)) {
            loadNanos = status.getLoadNanos();
        }
        if (loaded) {
            backoffs.clearFailures(version);
        }
    }

    void recordPeakMemory(long byteCount) {
        peakMemoryBytes = Math.max(peakMemoryBytes, byteCount);
    }

    void recordFailure(ReplicaVersion version, ReplicaFailure failure, PlacementEvent event) {
        lastFailure = event;
        rollout.recordFailure(version, failure);
    }
}
