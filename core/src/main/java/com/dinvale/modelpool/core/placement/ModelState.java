package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One model's policy, its replicas on workers that are not lost, and what has been measured about it. */
final class ModelState {
    private static final int TOLERATED_LOAD_FAILURES = 2;
    private static final double SERVICE_RISE_SECONDS = 8;

    final String name;
    ModelPolicy policy;
    final List<Replica> replicas = new ArrayList<>();
    final DemandEstimator demand = new DemandEstimator();
    final Map<String, Backoff> backoffsByDigest = new HashMap<>();
    Rollout rollout;
    int standbyCount;

    /** Mean service time; 0 if unknown. */
    long serviceNanos;

    private long serviceSampleNanos;

    /** Shortest load seen; 0 if unknown. */
    long loadNanos;

    @Nullable
    PlacementEvent lastFailure;

    /** The reserve must be planned in the next round. */
    boolean reserveChanged = true;

    boolean reserveIncomplete;
    long reserveRetryNanos;

    /** Slots that the admitted demand keeps busy, and the same with headroom. */
    double busySlots;

    double requiredSlots;

    /** The decaying peak of {@link #busySlots}. */
    final DecayingRate recentBusySlots = new DecayingRate(15);

    /** Slots that the pinned and elastic replicas can get, and the same for all replicas. */
    double suppliedSlots;

    double residentSlots;
    long supplyNanos;
    double sharedSlotsPerReplica;

    /** The peak of {@link #requiredSlots} since the last scale-in check. */
    double peakSlots;

    long scaleInNanos;

    /** Corrects the estimate of {@link #requiredSlots} where requests are refused although it is met. */
    double headroomFactor = 1;

    long headroomCheckNanos;
    boolean shortfallSeen;
    boolean elasticIncomplete;
    long elasticRetryNanos;

    /** The model has demand, and has had no replica since {@link #unplacedSinceNanos}. */
    boolean unplaced;

    long unplacedSinceNanos;
    int standbyTarget;

    /** The elastic replicas must be planned in the next round. */
    boolean elasticChanged = true;

    ModelState(ModelPolicy policy, long nowNanos) {
        name = policy.getName();
        this.policy = policy;
        rollout = new Rollout(policy.getActiveDigest());
        reserveRetryNanos = nowNanos;
        elasticRetryNanos = nowNanos;
        headroomCheckNanos = nowNanos;
        scaleInNanos = nowNanos;
        supplyNanos = nowNanos;
        serviceSampleNanos = nowNanos;
    }

    boolean isCritical() {
        return policy.getPriority() == Priority.CRITICAL;
    }

    /** Returns 2 for critical, 1 for standard and 0 for bulk. */
    int getPriorityRank() {
        return isCritical() ? 2 : policy.getPriority() == Priority.BULK ? 0 : 1;
    }

    long getMemoryBytes() {
        return policy.getMemoryBytes();
    }

    boolean isApproved(String digest) {
        return policy.getApprovedList().stream()
                .anyMatch(artifact -> artifact.getDigest().equals(digest));
    }

    /** Exclusive slots are whole ones. */
    double getReserveSlots() {
        return isCritical() ? Math.ceil(policy.getReserveSlots() - 1e-9) : policy.getReserveSlots();
    }

    /** Reserved slots need a pinned replica to be on. */
    int getReserveReplicas() {
        return Math.max(policy.getReserveReplicas(), policy.getReserveSlots() > 0 ? 1 : 0);
    }

    /** Returns one pinned replica's part of the reserved slots, if all parts are equal. */
    double getEvenReserveSlots() {
        return getReserveSlots() / Math.max(1, getReserveReplicas());
    }

    int getMaxReplicas() {
        return policy.hasMaxReplicas() ? policy.getMaxReplicas() : Integer.MAX_VALUE;
    }

    /** Returns how badly the model lacks slots now: its utilization, weighted by its priority. */
    double computePressure() {
        return weighUtilization(busySlots, suppliedSlots);
    }

    /** Returns the pressure after the loss of one replica. It uses the recent peak, so a short lull costs no replica. */
    double computePressureAfterEviction() {
        return weighUtilization(
                Math.max(busySlots, recentBusySlots.getRate(supplyNanos)), residentSlots * (1 - 1.0 / replicas.size()));
    }

    private double weighUtilization(double demandSlots, double slots) {
        return (1 << (2 * getPriorityRank())) * demandSlots / Math.max(0.05, slots);
    }

    List<Replica> selectReplicas(Predicate<Replica> filter) {
        List<Replica> selected = new ArrayList<>();
        for (Replica replica : replicas) {
            if (filter.test(replica)) {
                selected.add(replica);
            }
        }
        return selected;
    }

    int countReplicas(Predicate<Replica> filter) {
        int count = 0;
        for (Replica replica : replicas) {
            count += filter.test(replica) ? 1 : 0;
        }
        return count;
    }

    Backoff getBackoff(String digest) {
        return backoffsByDigest.computeIfAbsent(digest, unused -> new Backoff(TOLERATED_LOAD_FAILURES));
    }

    /** Follows a gateway's mean, slowly upward: a stall of the pool stretches it for seconds, and must set off no loads. */
    void recordServiceTime(long meanNanos, boolean loadingHeavily, long nowNanos) {
        if (meanNanos > 0) {
            double seconds = Math.min(1, (nowNanos - serviceSampleNanos) / 1e9);
            double riseSeconds = loadingHeavily ? 15 * SERVICE_RISE_SECONDS : SERVICE_RISE_SECONDS;
            long differenceNanos = Math.min(meanNanos, 2 * serviceNanos) - serviceNanos;
            serviceNanos += serviceNanos == 0
                    ? meanNanos
                    : (long) (differenceNanos * seconds / (differenceNanos > 0 ? riseSeconds : 1));
            serviceSampleNanos = nowNanos;
        }
    }

    boolean isFailingToLoad() {
        Backoff backoff = backoffsByDigest.get(rollout.getTargetDigest());
        return backoff != null && backoff.isActive();
    }

    /** Returns how many loads of {@code digest} may start: one at a time, with delays, while its loads keep failing. */
    int getLoadLimit(String digest, long nowNanos) {
        // Old failures must not hold the next surge to one load at a time.
        backoffsByDigest.values().removeIf(backoff -> backoff.isExpired(nowNanos));
        Backoff backoff = backoffsByDigest.get(digest);
        if (backoff == null || !backoff.isActive()) {
            return Integer.MAX_VALUE;
        }
        boolean loading = countReplicas(replica -> !replica.isReady() && replica.digest.equals(digest)) > 0;
        return loading || backoff.isWaiting(nowNanos) ? 0 : 1;
    }

    /** Returns whether {@code replica} has a digest that is being replaced. */
    boolean isOutdated(Replica replica) {
        return !replica.digest.equals(rollout.getTargetDigest());
    }
}
