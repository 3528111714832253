package com.dinvale.modelpool.core.routing.selection;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.routing.health.ReplicaHealth;
import com.dinvale.modelpool.core.routing.overload.MachineLimiter;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.google.protobuf.ByteString;

/** A ready replica, and this gateway's attempts on it. */
public final class Replica {
    /**
     * The slots that a worker gives a replica. Routing counts the slots of one batch as one.
     *
     * @param reserved whether the replica is guaranteed a share of the shared slots
     */
    public record Slots(int exclusiveCount, int sharedCount, boolean reserved) {
        /** {@code sharedSlotCount} is the number of the worker's slots that are not exclusive. */
        public static Slots fromStatus(ReplicaStatus status, int sharedSlotCount) {
            ExecutionShape shape = new ExecutionShape(1, Math.max(1, status.getThreads()));
            int exclusiveCount = shape.countConcurrentBatches(status.getExclusiveSlots());
            return new Slots(
                    exclusiveCount,
                    shape.countConcurrentBatches(status.getExclusiveSlots() + sharedSlotCount) - exclusiveCount,
                    status.getReservedShare() > 0);
        }
    }

    public final ModelContext model;
    public final String workerId;
    /** The worker's; empty if it has none. */
    final String zone;

    public final ReplicaVersion version;
    public final String digest;

    /** What each dispatch repeats, as encoded once. */
    private final ByteString encodedModel;

    private final ByteString encodedDigest;
    private final ByteString encodedRuntime;

    public final Slots slots;
    public final ReplicaHealth health;
    public final MachineLimiter machine;

    private final WorkerUse workerUse;

    /** By slot index: attempts that the worker has not answered, also those whose call has ended. */
    private final int[] attemptCounts;

    private int inFlightCount;
    private int backoffRank;
    private long backoffEndNanos;

    public Replica(
            ModelContext model,
            String workerId,
            String zone,
            ReplicaVersion version,
            Slots slots,
            ReplicaHealth health,
            MachineLimiter machine,
            WorkerUse workerUse) {
        this.workerUse = workerUse;
        this.model = model;
        this.workerId = workerId;
        this.zone = zone;
        this.version = version;
        digest = version.getDigest();
        encodedModel = ByteString.copyFromUtf8(model.name);
        encodedDigest = ByteString.copyFromUtf8(digest);
        encodedRuntime = ByteString.copyFromUtf8(version.getRuntime());
        this.slots = slots;
        this.health = health;
        this.machine = machine;
        attemptCounts = new int[Math.max(1, slots.exclusiveCount + slots.sharedCount)];
        backoffEndNanos = model.gateway.scheduler.getNanos();
    }

    /** Returns a dispatch that names this replica. */
    public Dispatch.Builder createDispatch() {
        return Dispatch.newBuilder()
                .setModelBytes(encodedModel)
                .setDigestBytes(encodedDigest)
                .setRuntimeBytes(encodedRuntime)
                .setMemoryBytes(version.getMemoryBytes());
    }

    public int getSlotCount() {
        return attemptCounts.length;
    }

    /** No attempt of {@code minRank} or above is sent here before {@code endNanos}. */
    public void backOffUntil(int minRank, long endNanos) {
        backoffRank = minRank;
        backoffEndNanos = endNanos;
    }

    boolean isBackingOff(int rank, long nowNanos) {
        return rank >= backoffRank && backoffEndNanos - nowNanos > 0;
    }

    /** Returns the time that an attempt is expected to lose here, against a peer with the same backlog. */
    long getPenaltyNanos() {
        return health.isSlow() ? model.serviceTime.getMeanNanos() : 0;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    /** Whether this gateway's attempts for all models leave one of the worker's shared slots idle. */
    boolean hasIdleSharedSlot() {
        return workerUse.sharedAttemptCount < slots.sharedCount;
    }

    int getAttemptCount(int slotIndex) {
        return attemptCounts[slotIndex];
    }

    void addAttemptCount(int slotIndex, int change) {
        attemptCounts[slotIndex] += change;
        inFlightCount += change;
        workerUse.sharedAttemptCount += slotIndex >= slots.exclusiveCount ? change : 0;
        model.addInFlightCount(change);
    }
}
