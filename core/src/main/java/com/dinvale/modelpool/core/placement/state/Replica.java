package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.policy.Footprint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica that a worker has or has been assigned. It leaves the planner's state when it is evicted. */
public final class Replica {
    /** Stands for the reserved slots of a replica that is not pinned. */
    public static final double UNPINNED = -1;

    private final WorkerState worker;
    private final ReplicaVersion version;
    private final long createdNanos;
    private final long artifactBytes;
    private ModelState model;
    private ReplicaState state = ReplicaState.FETCHING;
    private ReplicaClass replicaClass = ReplicaClass.STANDBY;
    private double sentSlots = UNPINNED;
    private double reportedSlots = UNPINNED;

    private double reservedSlots;
    private boolean exclusive;
    private long readyNanos;
    private boolean retiring;
    private boolean reloadBlocked;
    private int threadCount = 1;
    private long retiringSinceNanos;
    private boolean overdue;
    private boolean shared;
    private Occupancy.@Nullable Entry entry;

    Replica(WorkerState worker, ModelState model, ReplicaVersion version, long nowNanos) {
        this.worker = worker;
        this.model = model;
        this.version = version;
        createdNanos = nowNanos;
        artifactBytes = getArtifact().getSizeBytes();
        shared = model.sharesProcess(version, worker);
    }

    public static double sumReservedSlots(List<Replica> replicas) {
        double slots = 0;
        for (Replica replica : replicas) {
            slots += replica.reservedSlots;
        }
        return slots;
    }

    public WorkerState getWorker() {
        return worker;
    }

    public ModelState getModel() {
        return model;
    }

    public ReplicaVersion getVersion() {
        return version;
    }

    public String getDigest() {
        return version.getDigest();
    }

    public ApprovedArtifact getArtifact() {
        return ModelState.getArtifact(model.getPolicy(), version);
    }

    public long getMemoryBytes() {
        return version.getMemoryBytes();
    }

    public ReplicaState getState() {
        return state;
    }

    public ReplicaClass getReplicaClass() {
        return replicaClass;
    }

    public long getCreatedNanos() {
        return createdNanos;
    }

    public long getReadyNanos() {
        return readyNanos;
    }

    public long getRetiringSinceNanos() {
        return retiringSinceNanos;
    }

    /** Returns the exclusive slots of a critical model, or the guaranteed share of another. */
    public double getReservedSlots() {
        return reservedSlots;
    }

    /** Returns the reserved slots that the worker was last sent or last reported, or {@link #UNPINNED}. */
    public double getSentSlots() {
        return sentSlots;
    }

    /** Returns the reserved slots that the worker has reported and will keep, or {@link #UNPINNED}. */
    public double getConfirmedSlots() {
        return Math.min(reservedSlots, Math.min(sentSlots, reportedSlots));
    }

    /** Returns the part of its reserved slots that suits the model's present priority and threads. */
    public double getUsableReserve() {
        return model.isCritical() ? model.getShape().roundDownSlots(getExclusiveSlots()) : getReservedShare();
    }

    public int getExclusiveSlots() {
        return exclusive ? (int) reservedSlots : 0;
    }

    public double getReservedShare() {
        return exclusive ? 0 : reservedSlots;
    }

    /** Returns whether it runs in a process that other models share. */
    public boolean isShared() {
        return shared;
    }

    public Footprint getFootprint() {
        return Footprint.ofReplica(getMemoryBytes(), shared);
    }

    public boolean isPinned() {
        return replicaClass == ReplicaClass.PINNED;
    }

    /** Returns whether the worker would refuse to give the replica's memory to another model. */
    public boolean isProtected() {
        return isPinned() || isPinnedOnWorker();
    }

    public boolean isStandby() {
        return replicaClass == ReplicaClass.STANDBY;
    }

    public boolean isReady() {
        return state == ReplicaState.READY;
    }

    public boolean isServing() {
        return isReady() && worker.isResponsive();
    }

    /** Returns whether the replica serves only until a successor is ready. */
    public boolean isRetiring() {
        return retiring;
    }

    /** Returns whether the replica is still loading, so slowly that another worker should try. */
    public boolean isOverdue() {
        return overdue && !isReady();
    }

    /** Returns whether the replica has a version that is being replaced. */
    public boolean isOutdated() {
        return !version.equals(model.getRollout().getTargetVersion());
    }

    /** Returns whether the replica, once it is replaced, should stay loaded until its rollout can no longer halt. */
    public boolean isRetainedForHalt() {
        return isReady()
                && !model.getPolicy().hasMaxReplicas()
                && model.getRollout().retainsVersion(version);
    }

    /** Returns whether the replica has been replaced, and stays only for a halt. Any load may evict it. */
    public boolean isHaltStandby() {
        return retiring && isStandby() && isRetainedForHalt();
    }

    /** Returns whether the replica has a version under evaluation beside the one that serves. */
    public boolean isCanary() {
        return (model.isHeldCanary() || model.getRollout().isInCanaryStage()) && !isOutdated();
    }

    /** Returns whether the replica is the canary of a rollout, as opposed to a held one. */
    public boolean isInCanaryStage() {
        return model.getRollout().isInCanaryStage() && !isOutdated();
    }

    /** Returns whether gateways may send any request to the replica's version. No other counts toward the reserve. */
    public boolean isInService() {
        return model.getRollout().isServing(version);
    }

    /** Returns whether this replica can replace another: the gateways know it, and its version is proven. */
    public boolean isEstablished(long nowNanos) {
        return isServing()
                && !worker.isLinkMissing()
                && (model.isHeldCanary() || isInService())
                && nowNanos - readyNanos >= LIVENESS.propagationNanos();
    }

    long getArtifactBytes() {
        return artifactBytes;
    }

    /** Returns what the replica adds to its worker's totals; null while it is not on the worker. */
    Occupancy.@Nullable Entry findEntry() {
        return entry;
    }

    void setEntry(Occupancy.@Nullable Entry next) {
        entry = next;
    }

    void markOverdue() {
        overdue = true;
    }

    void setModel(ModelState next) {
        model = next;
    }

    void setReserve(ReplicaClass nextClass, double slots, boolean nextExclusive) {
        replicaClass = nextClass;
        reservedSlots = slots;
        exclusive = nextExclusive;
    }

    /** It stays in the state until a report reflects the assignments under way, which may load it again. */
    void markFailed() {
        state = ReplicaState.FETCHING;
    }

    void setRetiring(boolean next, long nowNanos) {
        retiringSinceNanos = retiring ? retiringSinceNanos : nowNanos;
        retiring = next;
    }

    /** Returns the threads with which a ready replica was loaded. */
    public int getThreadCount() {
        return threadCount;
    }

    /** Returns whether it runs with an earlier value of {@code threads}, and its worker has no capacity to load it again. */
    public boolean isReloadBlocked() {
        return reloadBlocked;
    }

    boolean isPinnedOnWorker() {
        return sentSlots != UNPINNED;
    }

    /** Returns whether anything that planning depends on has changed. */
    boolean applyStatus(ReplicaStatus status, long nowNanos) {
        double slots = status.getExclusiveSlots() + status.getReservedShare();
        boolean changed = replicaClass != status.getReplicaClass()
                || reservedSlots != slots
                || state != status.getState()
                || shared != status.getShared()
                || reloadBlocked != status.getReloadBlocked();
        reloadBlocked = status.getReloadBlocked();
        shared = status.getShared();
        threadCount = Math.max(1, status.getThreads());
        setReserve(status.getReplicaClass(), slots, status.getExclusiveSlots() > 0);
        sentSlots = isPinned() ? reservedSlots : UNPINNED;
        reportedSlots = sentSlots;
        readyNanos = isReady() ? readyNanos : nowNanos;
        state = status.getState();
        return changed;
    }

    /** Returns the replica as an assignment names it, and takes that as sent. */
    DesiredReplica takeDesired() {
        sentSlots = isPinned() ? reservedSlots : UNPINNED;
        return DesiredReplica.newBuilder()
                .setModel(model.getName())
                .setDigest(version.getDigest())
                .setRuntime(version.getRuntime())
                .setMemoryBytes(version.getMemoryBytes())
                .setReplicaClass(replicaClass)
                .setExclusiveSlots(getExclusiveSlots())
                .setReservedShare(getReservedShare())
                .setQuarantined(model.isQuarantined(version.getDigest()))
                .build();
    }
}
