package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.policy.CacheCapacity;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.slots.SlotReplica;
import com.dinvale.modelpool.core.slots.SlotScheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one worker, within its limits on memory, models and slots.
 *
 * <pre>
 * FETCHING -> LOADING   memory is reserved, and the verified artifact is handed to the process
 * LOADING  -> READY     the process has loaded and warmed up
 * any      -> DRAINING  evicted or revoked; the process is stopped when it has no attempt left
 * DRAINING -> READY     assigned again before its process was stopped
 * DRAINING -> gone      the process has exited
 * any      -> gone      failed; its memory stays reserved until the process has exited
 * </pre>
 */
final class Residency<P> {
    private static final long MIN_PEAK_STEP_BYTES = 4 << 20;

    /** A pinned replica waits this long for the requests of the evicted replicas whose memory it needs. */
    private static final long EVICTION_GRACE_NANOS = 250_000_000;

    /** A reload that has failed, or has yielded to another load, is repeated after this time. */
    private static final long RELOAD_RETRY_NANOS = 30_000_000_000L;

    /** Receives the consequences of a change. */
    interface Listener {
        void onFailure(ReplicaFailure failure);

        void onCrash(ReplicaCrash.Builder crash);

        /** A replica has changed by itself. After a call to {@link Residency}, its caller publishes instead. */
        void onChanged();
    }

    private record ReplicaKey(String model, ReplicaVersion version) {}

    private final WorkerSpec spec;
    private final Scheduler scheduler;
    private final SlotScheduler<P> slots;
    private final ReplicaHost<P> host;
    private final Listener listener;
    private final Map<ReplicaKey, Replica> replicas = new LinkedHashMap<>();
    private final CoalescingTimer graceTimer;
    private long reservedBytes;
    private int processCount;
    private boolean terminating;

    Residency(WorkerSpec spec, Scheduler scheduler, SlotScheduler<P> slots, ReplicaHost<P> host, Listener listener) {
        this.spec = spec;
        this.scheduler = scheduler;
        this.slots = slots;
        this.host = host;
        this.listener = listener;
        graceTimer = new CoalescingTimer(scheduler, () -> {
            stopEvictedForPinned();
            listener.onChanged();
        });
    }

    long getReservedBytes() {
        return reservedBytes;
    }

    boolean isEmpty() {
        return replicas.isEmpty() && processCount == 0;
    }

    boolean isTerminating() {
        return terminating;
    }

    /** Rejects every later load. */
    void startTermination() {
        terminating = true;
    }

    void drainAll() {
        replicas.values().forEach(Replica::drain);
    }

    List<ReplicaStatus> listReplicas(boolean forLeader) {
        return replicas.values().stream()
                .map(replica -> replica.createStatus(forLeader))
                .toList();
    }

    /** Returns whether a service time has moved by a quarter since it was last listed. */
    boolean refreshServiceTimes() {
        boolean changed = false;
        for (Replica replica : replicas.values()) {
            long measuredNanos = replica.slotReplica.getServiceNanos();
            if (Math.abs(measuredNanos - replica.listedServiceNanos) > replica.listedServiceNanos / 4 + 500_000) {
                replica.listedServiceNanos = measuredNanos;
                changed = true;
            }
        }
        return changed;
    }

    void applyPolicy(PolicySnapshot policy) {
        for (Replica replica : replicas.values()) {
            ModelPolicy model = policy.findModel(replica.key.model());
            if (model == null
                    || policy.findApproval(
                                    model.getName(), replica.key.version().getDigest())
                            == null) {
                replica.drain();
                slots.refuseAttempts(replica.slotReplica, Refused.Cause.NOT_APPROVED);
            } else {
                slots.setPriority(replica.slotReplica, model.getPriority());
                replica.critical = model.getPriority() == Priority.CRITICAL;
                replica.instance.updateModel(model);
            }
        }
    }

    void applyAssignment(Assignment assignment, PolicySnapshot policy) {
        for (Eviction eviction : assignment.getEvictionsList()) {
            Replica replica = findReplica(
                    eviction.getModel(), eviction.getDigest(), eviction.getRuntime(), eviction.getMemoryBytes());
            if (replica != null
                    && (replica.replicaClass != ReplicaClass.PINNED
                            || eviction.getCause() != Eviction.Cause.DISPLACED)) {
                replica.drain();
            }
        }
        // Reserves that shrink come first, because the others may need their slots; then pinned replicas.
        assignment.getReplicasList().stream()
                .sorted(Comparator.comparing((DesiredReplica desired) -> getAddedSlots(desired) >= 0)
                        .thenComparingInt(desired -> -desired.getReplicaClassValue()))
                .toList()
                .forEach(desired -> applyDesired(desired, policy));
    }

    private @Nullable Replica findReplica(DesiredReplica desired) {
        return findReplica(desired.getModel(), desired.getDigest(), desired.getRuntime(), desired.getMemoryBytes());
    }

    /** Prefers a replica that is not draining. */
    private @Nullable Replica findReplica(String model, String digest, String runtime, long memoryBytes) {
        return replicas.values().stream()
                .filter(replica -> replica.key.model().equals(model)
                        && RolloutRecords.matchesVersion(digest, runtime, memoryBytes, replica.key.version()))
                .min(Comparator.comparing(replica -> replica.state == ReplicaState.DRAINING))
                .orElse(null);
    }

    private double getAddedSlots(DesiredReplica desired) {
        Replica replica = findReplica(desired);
        return desired.getExclusiveSlots()
                + desired.getReservedShare()
                - (replica == null
                        ? 0
                        : replica.slotReplica.getExclusiveSlotCount() + replica.slotReplica.getReservedShare());
    }

    private void applyDesired(DesiredReplica desired, PolicySnapshot policy) {
        ModelPolicy model = policy.findModel(desired.getModel());
        ApprovedArtifact artifact = policy.findApproval(desired.getModel(), desired.getDigest());
        Replica replica = findReplica(desired);
        if (model == null || artifact == null) {
            rejectReplica(desired, "policy revision " + policy.getRevision() + " does not approve the digest");
            return;
        }
        String violation = findReserveViolation(desired, model);
        if (replica == null || replica.state == ReplicaState.DRAINING) {
            model = overrideVersion(model, desired);
            violation = violation != null ? violation : findCapacityViolation(model);
            if (violation != null) {
                rejectReplica(desired, violation);
                return;
            }
            if (replica != null && replica.canResume(model)) {
                replica.startServing(replica.slotReplica.getServiceNanos());
            } else {
                if (replica != null) {
                    slots.refuseAttempts(replica.slotReplica, Refused.Cause.NOT_READY);
                    replica.stop("the replica was loaded again");
                }
                replica = new Replica(model, artifact, desired.getReplicaClass());
                replicas.put(replica.key, replica);
            }
        } else if (violation != null) {
            // The replica keeps serving with its previous class and reserve, which the next report shows.
            return;
        }
        replica.replicaClass = desired.getReplicaClass();
        slots.setReserve(replica.slotReplica, desired.getExclusiveSlots(), desired.getReservedShare());
    }

    private static ModelPolicy overrideVersion(ModelPolicy model, DesiredReplica desired) {
        return desired.getMemoryBytes() <= 0
                ? model
                : model.toBuilder()
                        .setRuntime(desired.getRuntime())
                        .setMemoryBytes(desired.getMemoryBytes())
                        .build();
    }

    private @Nullable String findReserveViolation(DesiredReplica desired, ModelPolicy model) {
        if (desired.getExclusiveSlots() < 0
                || !(desired.getReservedShare() >= 0)
                || desired.getReplicaClass() == ReplicaClass.UNRECOGNIZED) {
            return "exclusive_slots " + desired.getExclusiveSlots() + ", reserved_share " + desired.getReservedShare()
                    + " or replica_class " + desired.getReplicaClassValue() + " is out of range";
        }
        if (desired.getExclusiveSlots() > 0 && model.getPriority() != Priority.CRITICAL) {
            return "exclusive_slots is " + desired.getExclusiveSlots() + ", but the model is not critical";
        }
        if (!slots.canReserve(getAddedSlots(desired))) {
            return "the reserve needs " + getAddedSlots(desired) + " slots, but " + slots.getUnreservedSlots() + " of "
                    + spec.getSlotCount() + " are unreserved";
        }
        return null;
    }

    private @Nullable String findCapacityViolation(ModelPolicy model) {
        long memoryBytes = model.getMemoryBytes();
        List<Replica> remaining = replicas.values().stream()
                .filter(replica -> replica.state != ReplicaState.DRAINING)
                .toList();
        long freeBytes = spec.getMemoryBytes()
                - remaining.stream().mapToLong(replica -> replica.memoryBytes).sum();
        if (terminating) {
            return "the worker is terminating";
        }
        if (model.getRuntime().equals("process") && !spec.getAllowsProcessRuntime()) {
            return "the model's runtime is process, but the worker was started without --allow-process-runtime";
        }
        if (remaining.size() >= spec.getMaxModels()) {
            return "the worker already holds its limit of " + spec.getMaxModels() + " models";
        }
        if (memoryBytes > freeBytes) {
            return "the replica needs " + memoryBytes + " bytes, but " + freeBytes + " of " + spec.getMemoryBytes()
                    + " are free";
        }
        return null;
    }

    private void rejectReplica(DesiredReplica desired, String message) {
        ReplicaVersion version = ReplicaVersion.newBuilder()
                .setDigest(desired.getDigest())
                .setRuntime(desired.getRuntime())
                .setMemoryBytes(desired.getMemoryBytes())
                .build();
        reportFailure(new ReplicaKey(desired.getModel(), version), ReplicaFailure.Kind.REJECTED, message);
    }

    private void reportFailure(ReplicaKey key, ReplicaFailure.Kind kind, String message) {
        listener.onFailure(ReplicaFailure.newBuilder()
                .setModel(key.model())
                .setDigest(key.version().getDigest())
                .setRuntime(key.version().getRuntime())
                .setMemoryBytes(key.version().getMemoryBytes())
                .setKind(kind)
                .setMessage(message)
                .build());
    }

    /** Starts the processes for which exited ones have left enough memory; exclusive reserves first, then by class. */
    void startProcesses() {
        List<Replica> waiting = new ArrayList<>(replicas.values());
        waiting.removeIf(replica -> replica.started || replica.state == ReplicaState.DRAINING);
        waiting.sort(Comparator.comparingInt((Replica replica) -> -replica.slotReplica.getExclusiveSlotCount())
                .thenComparingInt(replica -> -replica.replicaClass.getNumber()));
        for (Replica replica : waiting) {
            if (waitsForCache(replica) || !reserveProcess(replica)) {
                replicas.values().forEach(other -> other.instance.cancelReload());
                stopEvictedForPinned();
                return;
            }
            replica.started = true;
            replica.instance.startProcess();
        }
        if (!terminating) {
            for (Replica replica : replicas.values()) {
                if (replica.needsReload() && reserveProcess(replica)) {
                    replica.instance.startReload();
                }
            }
        }
    }

    /** Returns whether the artifact of {@code waiting} fits the cache only once the evicted replicas have exited. */
    private boolean waitsForCache(Replica waiting) {
        return !fitsCache(replica -> replica == waiting || replica.started)
                && fitsCache(
                        replica -> replica == waiting || (replica.started && replica.state != ReplicaState.DRAINING));
    }

    private boolean fitsCache(Predicate<Replica> filter) {
        return CacheCapacity.fitsCache(
                spec, () -> replicas.values().stream().filter(filter).map(replica -> replica.artifact));
    }

    private boolean hasRoomForProcess(Replica replica) {
        return processCount < spec.getMaxModels() && reservedBytes + replica.memoryBytes <= spec.getMemoryBytes();
    }

    /** Returns false if the worker's limits leave no room for a further process of {@code replica}. */
    private boolean reserveProcess(Replica replica) {
        if (!hasRoomForProcess(replica)) {
            return false;
        }
        processCount++;
        reservedBytes += replica.memoryBytes;
        return true;
    }

    /**
     * Stops the draining replicas that have kept a pinned one from starting for {@link #EVICTION_GRACE_NANOS}. The gateways
     * send their requests elsewhere. A critical model, and a replica that its own model replaces, finish their requests.
     */
    private void stopEvictedForPinned() {
        List<Replica> overdue = new ArrayList<>();
        for (Replica replica : replicas.values()) {
            if (!replica.started
                    && replica.state != ReplicaState.DRAINING
                    && replica.replicaClass == ReplicaClass.PINNED) {
                if (scheduler.getNanos() - replica.createdNanos >= EVICTION_GRACE_NANOS) {
                    overdue.add(replica);
                } else {
                    graceTimer.scheduleBy(replica.createdNanos + EVICTION_GRACE_NANOS);
                }
            }
        }
        List<Replica> remaining = new ArrayList<>(replicas.values());
        remaining.removeIf(replica -> !overdue.contains(replica) && (!replica.started || replica.stopped));
        for (Replica replica : List.copyOf(remaining)) {
            boolean full = remaining.size() > spec.getMaxModels()
                    || remaining.stream().mapToLong(other -> other.memoryBytes).sum() > spec.getMemoryBytes()
                    || !fitsCache(remaining::contains);
            if (full
                    && replica.state == ReplicaState.DRAINING
                    && !replica.critical
                    && overdue.stream().anyMatch(pinned -> !pinned.key.model().equals(replica.key.model()))) {
                remaining.remove(replica);
                slots.refuseAttempts(replica.slotReplica, Refused.Cause.NOT_READY);
                replica.stop("a reserve needs the replica's memory");
            }
        }
    }

    private final class Replica implements ReplicaHost.Events {
        final ReplicaKey key;
        final ApprovedArtifact artifact;
        final String runtime;
        final long memoryBytes;
        final long createdNanos = scheduler.getNanos();
        final ReloadableInstance<P> instance;
        final SlotReplica<P> slotReplica;
        ReplicaClass replicaClass;
        ReplicaState state = ReplicaState.FETCHING;
        ModelSignature signature = ModelSignature.getDefaultInstance();
        int threadCount = 1;
        long loadNanos;
        long listedServiceNanos;
        long peakMemoryBytes;
        boolean critical;
        boolean started;
        boolean processRunning;
        boolean stopped;
        boolean reloadDelayed;

        Replica(ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass) {
            key = new ReplicaKey(
                    model.getName(),
                    ReplicaVersion.newBuilder()
                            .setDigest(artifact.getDigest())
                            .setRuntime(model.getRuntime())
                            .setMemoryBytes(model.getMemoryBytes())
                            .build());
            this.artifact = artifact;
            runtime = model.getRuntime();
            memoryBytes = model.getMemoryBytes();
            this.replicaClass = replicaClass;
            critical = model.getPriority() == Priority.CRITICAL;
            instance = new ReloadableInstance<>(
                    model,
                    (policy, events) -> host.createInstance(policy, artifact, replicaClass, events),
                    this,
                    this::onReloadEnded);
            slotReplica = slots.addReplica(
                    key.model(),
                    key.version().getDigest(),
                    model.getPriority(),
                    new GuardedExecutor<>(instance, this::onExecutorFailed),
                    () -> stop("the replica was evicted"));
            slotReplica.setVersion(key.version());
        }

        private void onExecutorFailed(Throwable cause) {
            scheduler.schedule(
                    0, () -> onFailed(ReplicaFailure.Kind.CRASHED, "the worker cannot run its requests: " + cause));
        }

        private boolean isOutdated() {
            return instance.hasOtherThreadCount() || (instance.isPromoted() && !host.canPromoteProcesses());
        }

        boolean needsReload() {
            return state == ReplicaState.READY && isOutdated() && !instance.isReloading() && !reloadDelayed;
        }

        private void onReloadEnded() {
            releaseProcess();
            threadCount = instance.getSlotsPerBatch();
            if (isOutdated()) {
                reloadDelayed = true;
                scheduler.schedule(RELOAD_RETRY_NANOS, () -> {
                    reloadDelayed = false;
                    listener.onChanged();
                });
            }
            listener.onChanged();
        }

        private void releaseProcess() {
            processCount--;
            reservedBytes -= memoryBytes;
        }

        boolean canResume(ModelPolicy model) {
            return !stopped
                    && loadNanos > 0
                    && runtime.equals(model.getRuntime())
                    && memoryBytes == model.getMemoryBytes();
        }

        ReplicaStatus createStatus(boolean forLeader) {
            ReplicaStatus.Builder status = ReplicaStatus.newBuilder()
                    .setModel(key.model())
                    .setDigest(key.version().getDigest())
                    .setState(state)
                    .setReplicaClass(replicaClass)
                    .setExclusiveSlots(slotReplica.getExclusiveSlotCount())
                    .setReservedShare(slotReplica.getReservedShare())
                    .setMemoryBytes(memoryBytes)
                    .setRuntime(runtime)
                    .setLoadNanos(loadNanos)
                    .setThreads(threadCount == 1 ? 0 : threadCount)
                    .setServiceNanos(listedServiceNanos);
            if (forLeader) {
                status.setPeakMemoryBytes(peakMemoryBytes == 0 ? 0 : Math.max(peakMemoryBytes, artifact.getSizeBytes()))
                        .setReloadBlocked(instance.hasOtherThreadCount()
                                && needsReload()
                                && !hasRoomForProcess(this)
                                && replicas.values().stream().noneMatch(other -> other.instance.isReloading()))
                        .setStarting(state == ReplicaState.FETCHING && !processRunning);
            }
            return (loadNanos > 0 ? status.setSignature(signature) : status).build();
        }

        void startServing(long serviceNanos) {
            state = ReplicaState.READY;
            threadCount = instance.getSlotsPerBatch();
            listedServiceNanos = serviceNanos;
            slots.startServing(slotReplica, serviceNanos);
        }

        void drain() {
            if (state != ReplicaState.DRAINING) {
                state = ReplicaState.DRAINING;
                slots.drainReplica(slotReplica);
            }
        }

        void stop(String errorMessage) {
            if (!stopped) {
                stopped = true;
                instance.stopProcess();
                slots.removeReplica(slotReplica, errorMessage);
            }
        }

        @Override
        public void onStarted() {
            processRunning = true;
            listener.onChanged();
        }

        @Override
        public void onLoading() {
            if (state == ReplicaState.FETCHING) {
                state = ReplicaState.LOADING;
                listener.onChanged();
            }
        }

        @Override
        public void onReady(ModelSignature loadedSignature, long warmUpNanos) {
            if (state == ReplicaState.FETCHING || state == ReplicaState.LOADING) {
                signature = loadedSignature;
                loadNanos = Math.max(1, scheduler.getNanos() - createdNanos);
                startServing(warmUpNanos);
                listener.onChanged();
            }
        }

        @Override
        public void onMemoryPeak(long bytes) {
            // Each report costs the leader, so small steps are left out.
            if (bytes - peakMemoryBytes > Math.max(peakMemoryBytes / 32, MIN_PEAK_STEP_BYTES)) {
                peakMemoryBytes = bytes;
                listener.onChanged();
            }
        }

        @Override
        public void onCrashed(ReplicaCrash.Cause cause, List<InputChecksum> inputs) {
            listener.onCrash(ReplicaCrash.newBuilder()
                    .setModel(key.model())
                    .setDigest(key.version().getDigest())
                    .setCause(cause)
                    .addAllInputs(inputs));
        }

        @Override
        public void onFailed(ReplicaFailure.Kind kind, String message) {
            if (!stopped) {
                if (state != ReplicaState.DRAINING) {
                    reportFailure(key, kind, message);
                }
                replicas.remove(key, this);
                state = ReplicaState.DRAINING;
                stop(message);
                listener.onChanged();
            }
        }

        @Override
        public void onExited() {
            replicas.remove(key, this);
            if (started) {
                started = false;
                releaseProcess();
            }
            listener.onChanged();
        }
    }
}
