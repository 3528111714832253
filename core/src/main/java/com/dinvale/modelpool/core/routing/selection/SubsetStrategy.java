package com.dinvale.modelpool.core.routing.selection;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BacklogStrategy} on only a subset of a model's replicas. A gateway learns a worker's backlog from its own
 * replies, so with many gateways on every worker, all of them would route on stale reports (journal/gateway-subsets.md).
 *
 * <p>A hash ranks the gateways for each worker. A gateway uses the workers for which its rank is below its width, which
 * follows its demand. Every subset is a random sample of the pool, so busy gateways overlap only by chance.
 */
final class SubsetStrategy extends BacklogStrategy {
    private final int gatewayCount;
    private final int gatewayIndex;
    private final Map<Replica, Integer> ranksByReplica = new HashMap<>();

    /** A model's few replicas with a reserved share must stay reachable among its many others. */
    private final Group reservedGroup = new Group();

    private final Group unreservedGroup = new Group();
    private int slotCount;
    private int peakDemand;
    private int previousPeakDemand;
    private long windowStartNanos;

    SubsetStrategy(ModelContext model, RoutingContext.GatewayGroup gateways) {
        super(model);
        gatewayCount = gateways.size();
        gatewayIndex = gateways.ownIndex();
        windowStartNanos = model.gateway.scheduler.getNanos();
    }

    @Override
    public void addReplica(Replica replica) {
        int rank = computeRank(replica.workerId);
        ranksByReplica.put(replica, rank);
        slotCount += replica.getSlotCount();
        Group group = getGroup(replica);
        group.replicasByRank.computeIfAbsent(rank, _ -> new LinkedHashSet<>()).add(replica);
        group.replicaCount++;
        if (rank < group.width) {
            super.addReplica(replica);
        }
    }

    @Override
    public void removeReplica(Replica replica) {
        Integer rank = ranksByReplica.remove(replica);
        if (rank != null) {
            slotCount -= replica.getSlotCount();
            getGroup(replica).getReplicas(rank).remove(replica);
            getGroup(replica).replicaCount--;
            super.removeReplica(replica);
        }
    }

    /** Every gateway derives the same sequence from {@code workerId}, so their ranks are a permutation. */
    private int computeRank(String workerId) {
        long[] hashes =
                new SplittableRandom(workerId.hashCode()).longs(gatewayCount).toArray();
        int rank = 0;
        for (long hash : hashes) {
            rank += hash < hashes[gatewayIndex] ? 1 : 0;
        }
        return rank;
    }

    private Group getGroup(Replica replica) {
        return replica.slots.reserved() ? reservedGroup : unreservedGroup;
    }

    @Override
    public @Nullable Target selectTarget(ReplicaCriteria criteria, long nowNanos) {
        if (nowNanos - windowStartNanos >= THRESHOLDS.demandWindowNanos()) {
            previousPeakDemand = nowNanos - windowStartNanos < 2 * THRESHOLDS.demandWindowNanos() ? peakDemand : 0;
            peakDemand = 0;
            windowStartNanos = nowNanos;
        }
        peakDemand = Math.max(peakDemand, model.getInFlightCount() + model.getWaitingCount());
        int demandWidth = Math.ceilDiv(
                THRESHOLDS.subsetSlotsPerRequest() * Math.max(peakDemand, previousPeakDemand) * gatewayCount,
                Math.max(1, (int) (slotCount * model.getMeanBatchSize())));
        reservedGroup.adjustWidth(demandWidth);
        unreservedGroup.adjustWidth(demandWidth);
        return super.selectTarget(criteria, nowNanos);
    }

    /** Replicas of which the subset has those whose rank is below {@code width}. */
    private final class Group {
        final Map<Integer, Set<Replica>> replicasByRank = new HashMap<>();
        int replicaCount;
        int width;

        Set<Replica> getReplicas(int rank) {
            return replicasByRank.getOrDefault(rank, Set.of());
        }

        void adjustWidth(int demandWidth) {
            int sampleWidth = Math.ceilDiv(THRESHOLDS.minPoolCount() * gatewayCount, Math.max(1, replicaCount));
            int nextWidth =
                    Math.clamp(Math.max(demandWidth, sampleWidth), THRESHOLDS.gatewaysPerWorker(), gatewayCount);
            while (width < nextWidth) {
                getReplicas(width++).forEach(SubsetStrategy.super::addReplica);
            }
            while (width > nextWidth) {
                getReplicas(--width).forEach(SubsetStrategy.super::removeReplica);
            }
        }
    }
}
