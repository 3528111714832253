package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.BlockedModels;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Limits the loads of models that have no replica, and finds the models for which requests would wait in vain. */
final class ColdStarts {
    /** A machine runs this many cold starts at a time, or one for every three of its workers if that is more. */
    private static final int MIN_STARTS_PER_MACHINE = 8;

    private static final int WORKERS_PER_START = 3;

    /** Room often appears by the second search. */
    private static final long NO_ROOM_NANOS = 250_000_000;

    private static final long CHECK_PERIOD_NANOS = 100_000_000;
    private static final long REPEAT_PERIOD_NANOS = 1_000_000_000;

    /** A model that failed to load stays listed this long after a request, so that the next one is not admitted. */
    private static final long LISTING_NANOS = 60_000_000_000L;

    private final ClusterState cluster;
    private int permitCount;
    private boolean permitsCounted;
    private BlockedModels published = BlockedModels.getDefaultInstance();
    private long publishedNanos;
    private long checkedNanos;

    ColdStarts(ClusterState cluster) {
        this.cluster = cluster;
        publishedNanos = cluster.getNanos();
        checkedNanos = publishedNanos;
    }

    void startRound() {
        permitsCounted = false;
    }

    /**
     * Returns whether another model may load its first replica. Without a limit, loads that share a machine's CPUs slow
     * one another until none is in time: journal/placement-long-tail.md.
     */
    boolean hasPermit() {
        if (!permitsCounted) {
            permitsCounted = true;
            permitCount = countPermits();
        }
        return permitCount > 0;
    }

    void takePermit() {
        permitCount--;
    }

    private int countPermits() {
        Map<String, Integer> workerCountsByMachine = new HashMap<>();
        int count = 0;
        for (WorkerState worker : cluster.workers) {
            if (worker.isSchedulable()) {
                String machineId = worker.spec.getMachineId();
                workerCountsByMachine.merge(machineId.isEmpty() ? worker.id : machineId, 1, Integer::sum);
            }
        }
        for (int workerCount : workerCountsByMachine.values()) {
            count += Math.max(MIN_STARTS_PER_MACHINE, workerCount / WORKERS_PER_START);
        }
        count = Math.max(MIN_STARTS_PER_MACHINE, count);
        for (ModelState model : cluster.models) {
            if (model.replicas.size() == 1) {
                Replica replica = model.replicas.getFirst();
                count -= replica.isReady() || replica.isPinned() || replica.isStandby() ? 0 : 1;
            }
        }
        return count;
    }

    /** Returns the list for the gateways if it has changed or must be repeated, and otherwise null. */
    @Nullable
    BlockedModels pollBlockedModels() {
        long nowNanos = cluster.getNanos();
        if (nowNanos - checkedNanos < CHECK_PERIOD_NANOS) {
            return null;
        }
        checkedNanos = nowNanos;
        BlockedModels.Builder builder = BlockedModels.newBuilder();
        for (ModelState model : cluster.models) {
            BlockedModel.Cause cause = findCause(model, nowNanos);
            if (cause != null) {
                builder.addModels(BlockedModel.newBuilder().setModel(model.name).setCause(cause));
            }
        }
        BlockedModels blocked = builder.build();
        if (blocked.equals(published)
                && (blocked.getModelsCount() == 0 || nowNanos - publishedNanos < REPEAT_PERIOD_NANOS)) {
            return null;
        }
        published = blocked;
        publishedNanos = nowNanos;
        return blocked;
    }

    private BlockedModel.@Nullable Cause findCause(ModelState model, long nowNanos) {
        if (!model.demand.wasRequestedWithin(LISTING_NANOS, nowNanos)) {
            return null;
        }
        if (model.replicas.isEmpty()) {
            if (model.isFailingToLoad() && model.getLoadLimit(model.rollout.getTargetDigest(), nowNanos) == 0) {
                return BlockedModel.Cause.LOADS_FAIL;
            }
            long limitNanos = model.elasticIncomplete ? NO_ROOM_NANOS : model.policy.getDeadlineNanos() / 2;
            return !model.unplaced || nowNanos - model.unplacedSinceNanos < limitNanos
                    ? null
                    : model.elasticIncomplete ? BlockedModel.Cause.NO_ROOM : BlockedModel.Cause.TOO_MANY_LOADS;
        }
        boolean awaitingStore = cluster.store.isDown(nowNanos);
        for (Replica replica : model.replicas) {
            if (replica.isReady()) {
                return null;
            }
            awaitingStore &= replica.readingStore;
        }
        return awaitingStore
                ? BlockedModel.Cause.STORE_DOWN
                : model.isFailingToLoad() ? BlockedModel.Cause.LOADS_FAIL : null;
    }
}
