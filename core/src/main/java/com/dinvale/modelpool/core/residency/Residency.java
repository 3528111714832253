package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.api.proto.Isolation;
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
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.policy.CacheCapacity;
import com.dinvale.modelpool.core.policy.Footprint;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import com.dinvale.modelpool.core.slots.SlotReplica;
import com.dinvale.modelpool.core.slots.SlotScheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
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
 * any      -> FETCHING  it has lost its shared process, and loads again without the leader
 * </pre>
 *
 * <p>There may be tens of thousands, so a change visits only the replicas that it concerns.
 */
final class Residency<P> {
    private static final long MIN_PEAK_STEP_BYTES = 4 << 20;

    /** A pinned replica waits this long for the requests of the evicted replicas whose memory it needs. */
    private static final long EVICTION_GRACE_NANOS = 250_000_000;

    /** A reload that has failed, or has yielded to another load, is repeated after this time. */
    private static final long RELOAD_RETRY_NANOS = 30_000_000_000L;

    /** After a shared process has failed, this many standby replicas load at once, so that no other load waits for them. */
    private static final int MAX_STANDBY_RESTARTS = 2;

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
    private final Map<String, List<Replica>> replicasByModel = new HashMap<>();
    private final SequencedSet<Replica> unstarted = new LinkedHashSet<>();
    /** Standby replicas that have lost their shared process, and are not among the {@link #unstarted} yet. */
    private final SequencedSet<Replica> postponed = new LinkedHashSet<>();
    /** Those that have left {@link #postponed} in their turn, until they are ready. */
    private final Set<Replica> restarting = new HashSet<>();
    /** The ready replicas that need another process, or have two. */
    private final Set<Replica> outdated = new LinkedHashSet<>();

    private final CoalescingTimer graceTimer;
    /** Reports the many changes that the failure of one process causes together. */
    private final CoalescingTimer changeTimer;

    private Set<String> changedModels = new LinkedHashSet<>();
    /** Of the replicas that are not draining. */
    private Footprint assigned = Footprint.NONE;
    /** Of the instances that have been started and have not exited. */
    private Footprint reserved = Footprint.NONE;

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
        changeTimer = new CoalescingTimer(scheduler, listener::onChanged);
    }

    long getReservedBytes() {
        return reserved.memoryBytes();
    }

    boolean isEmpty() {
        return replicas.isEmpty() && reserved.equals(Footprint.NONE);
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

    /** A replica that has not changed has the same status object as in the previous call. */
    List<ReplicaStatus> listReplicas(boolean forLeader) {
        return listStatuses(replicas.values(), forLeader);
    }

    List<ReplicaStatus> listReplicasOf(String model, boolean forLeader) {
        return listStatuses(replicasByModel.getOrDefault(model, List.of()), forLeader);
    }

    private List<ReplicaStatus> listStatuses(Collection<Replica> listed, boolean forLeader) {
        return listed.stream().map(replica -> replica.getStatus(forLeader)).toList();
    }

    /** Returns a live view of the names of the models that have a replica. */
    Set<String> getModels() {
        return Collections.unmodifiableSet(replicasByModel.keySet());
    }

    /** Returns the models of which a replica may have come, changed or gone since the previous call. */
    Set<String> takeChangedModels() {
        // Whether their reload is blocked depends on the other replicas.
        outdated.forEach(replica -> changedModels.add(replica.key.model()));
        Set<String> taken = changedModels;
        changedModels = new LinkedHashSet<>();
        return taken;
    }

    /** Returns whether a service time has moved by a quarter since it was last listed. */
    boolean refreshServiceTimes() {
        boolean changed = false;
        for (Replica replica : replicas.values()) {
            long measuredNanos = replica.slotReplica.getServiceNanos();
            if (Math.abs(measuredNanos - replica.listedServiceNanos) > replica.listedServiceNanos / 4 + 500_000) {
                replica.listedServiceNanos = measuredNanos;
                replica.recordChange();
                changed = true;
            }
        }
        return changed;
    }

    /** Drains the replicas of {@code model} that {@code policy} does not approve, and updates the others. */
    void applyPolicyTo(String model, PolicySnapshot policy) {
        List.copyOf(replicasByModel.getOrDefault(model, List.of())).forEach(replica -> replica.applyPolicy(policy));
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
        return replicasByModel.getOrDefault(model, List.of()).stream()
                .filter(replica -> RolloutRecords.matchesVersion(digest, runtime, memoryBytes, replica.key.version()))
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
            boolean quarantined = desired.getQuarantined() || (replica != null && replica.quarantined);
            model = resolveIsolation(overrideVersion(model, desired), quarantined);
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
                replica = addReplica(model, artifact, desired.getReplicaClass(), quarantined);
            }
        } else if (violation != null) {
            // The replica keeps serving with its previous class and reserve, which the next report shows.
            return;
        }
        replica.replicaClass = desired.getReplicaClass();
        slots.setReserve(replica.slotReplica, desired.getExclusiveSlots(), desired.getReservedShare());
        if (replica.replicaClass != ReplicaClass.STANDBY && postponed.remove(replica)) {
            unstarted.add(replica);
        }
        if (desired.getQuarantined() && replica.isShared()) {
            replica.quarantined = true;
            replica.updateModel(replica.model);
        }
        replica.recordChange();
    }

    /** Returns {@code model} with the isolation that its replica gets on this worker. */
    private ModelPolicy resolveIsolation(ModelPolicy model, boolean needsOwnProcess) {
        boolean shared = !needsOwnProcess && spec.getMaxSharedReplicas() > 0 && ProcessSharing.mayShare(model);
        return model.toBuilder()
                .setIsolation(shared ? Isolation.ISOLATION_SHARED : Isolation.ISOLATION_PROCESS)
                .build();
    }

    private Replica addReplica(
            ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, boolean quarantined) {
        Replica replica = new Replica(model, artifact, replicaClass, quarantined);
        Replica replaced = replicas.put(replica.key, replica);
        List<Replica> group = replicasByModel.computeIfAbsent(model.getName(), _ -> new ArrayList<>(1));
        group.remove(replaced);
        group.add(replica);
        unstarted.add(replica);
        replica.recordChange();
        return replica;
    }

    private void removeReplica(Replica replica) {
        if (replicas.remove(replica.key, replica)) {
            replicasByModel.computeIfPresent(
                    replica.key.model(), (_, group) -> group.remove(replica) && group.isEmpty() ? null : group);
        }
    }

    /** Returns {@code model} with the definition of the version that {@code desired} names. */
    private static ModelPolicy overrideVersion(ModelPolicy model, DesiredReplica desired) {
        boolean complete = desired.getMemoryBytes() > 0;
        ReplicaVersion version = ReplicaVersion.newBuilder()
                .setDigest(desired.getDigest())
                .setRuntime(complete ? desired.getRuntime() : model.getRuntime())
                .setMemoryBytes(complete ? desired.getMemoryBytes() : model.getMemoryBytes())
                .build();
        return VersionDefinitions.applyDefinition(model, VersionDefinitions.getDefinition(model, version))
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
        long freeBytes = spec.getMemoryBytes() - assigned.memoryBytes();
        if (terminating) {
            return "the worker is terminating";
        }
        if (ModelSchema.runsProgram(model.getRuntime()) && !spec.getAllowsProcessRuntime()) {
            return "the model's runtime is " + model.getRuntime()
                    + ", but the worker was started without --allow-process-runtime";
        }
        if (model.getIsolation() == Isolation.ISOLATION_SHARED) {
            if (assigned.sharedCount() >= spec.getMaxSharedReplicas()) {
                return "the worker already holds its limit of " + spec.getMaxSharedReplicas() + " shared replicas";
            }
        } else if (assigned.processCount() >= spec.getMaxModels()) {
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
        reportFailure(new ReplicaKey(desired.getModel(), version), ReplicaFailure.Kind.REJECTED, message, false);
    }

    private void reportFailure(ReplicaKey key, ReplicaFailure.Kind kind, String message, boolean quarantined) {
        listener.onFailure(ReplicaFailure.newBuilder()
                .setModel(key.model())
                .setDigest(key.version().getDigest())
                .setRuntime(key.version().getRuntime())
                .setMemoryBytes(key.version().getMemoryBytes())
                .setKind(kind)
                .setMessage(message)
                .setQuarantined(quarantined)
                .build());
    }

    /** Starts the processes for which exited ones have left enough memory; exclusive reserves first, then by class. */
    void startProcesses() {
        while (restarting.size() < MAX_STANDBY_RESTARTS && !postponed.isEmpty()) {
            restarting.add(postponed.getFirst());
            unstarted.add(postponed.removeFirst());
        }
        List<Replica> waiting = new ArrayList<>(unstarted);
        waiting.sort(Comparator.comparingInt((Replica replica) -> -replica.slotReplica.getExclusiveSlotCount())
                .thenComparingInt(replica -> -replica.replicaClass.getNumber()));
        long awaitedBytes = 0;
        boolean blocked = false;
        for (Replica replica : waiting) {
            // A shared replica may overtake one that waits for a process, but not take its memory.
            if ((blocked && (!replica.isShared() || spec.getMaxArtifactBytes() > 0))
                    || waitsForCache(replica)
                    || !hasCapacityForInstance(replica, awaitedBytes)) {
                blocked = true;
                awaitedBytes += replica.memoryBytes;
            } else {
                unstarted.remove(replica);
                replica.started = true;
                replica.recordChange();
                replica.instance.startProcess();
            }
        }
        if (blocked) {
            List.copyOf(outdated).forEach(other -> other.instance.cancelReload());
            stopEvictedForPinned();
        }
        for (Replica replica : List.copyOf(outdated)) {
            if (!replica.needsReload()) {
                continue;
            }
            if (!blocked && !terminating && hasCapacityForInstance(replica, 0) && assigned.fitsWithin(spec)) {
                replica.instance.startReload();
                replica.recordChange();
            } else if (replica.instance.isInWrongProcess()) {
                replica.onInterrupted(false);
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

    /** Returns whether a further instance of {@code replica} leaves {@code awaitedBytes} of the worker's memory. */
    private boolean hasCapacityForInstance(Replica replica, long awaitedBytes) {
        return reserved.plus(Footprint.ofReplica(replica.memoryBytes + awaitedBytes, replica.isShared()))
                .fitsWithin(spec);
    }

    /**
     * Stops the draining replicas that have kept a pinned one from starting for {@link #EVICTION_GRACE_NANOS}. The gateways
     * send their requests elsewhere. A critical model, and a replica that its own model replaces, finish their requests.
     */
    private void stopEvictedForPinned() {
        List<Replica> overdue = new ArrayList<>();
        for (Replica replica : unstarted) {
            if (replica.replicaClass == ReplicaClass.PINNED) {
                if (scheduler.getNanos() - replica.createdNanos >= EVICTION_GRACE_NANOS) {
                    overdue.add(replica);
                } else {
                    graceTimer.scheduleBy(replica.createdNanos + EVICTION_GRACE_NANOS);
                }
            }
        }
        if (overdue.isEmpty()) {
            return;
        }
        Set<Replica> remaining = new LinkedHashSet<>(replicas.values());
        remaining.removeIf(replica -> !overdue.contains(replica) && (!replica.started || replica.stopped));
        Footprint needed = remaining.stream().map(Replica::getFootprint).reduce(Footprint.NONE, Footprint::plus);
        for (Replica replica : List.copyOf(remaining)) {
            if (replica.state == ReplicaState.DRAINING
                    && replica.model.getPriority() != Priority.CRITICAL
                    && (!needed.fitsWithin(spec) || !fitsCache(remaining::contains))
                    && overdue.stream().anyMatch(pinned -> !pinned.key.model().equals(replica.key.model()))) {
                remaining.remove(replica);
                needed = needed.minus(replica.getFootprint());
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
        /** With the definition of this replica's version, and its isolation. */
        ModelPolicy model;

        ReplicaClass replicaClass;
        ReplicaState state = ReplicaState.FETCHING;
        ModelSignature signature = ModelSignature.getDefaultInstance();
        int threadCount = 1;
        long loadNanos;
        long listedServiceNanos;
        long peakMemoryBytes;
        boolean quarantined;
        boolean started;
        boolean processRunning;
        boolean stopped;
        boolean reloadDelayed;
        private Footprint assignedPart = Footprint.NONE;
        private Footprint reservedPart = Footprint.NONE;
        private @Nullable ReplicaStatus gatewayStatus;
        private @Nullable ReplicaStatus leaderStatus;

        Replica(ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, boolean quarantined) {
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
            this.model = model;
            this.quarantined = quarantined;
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

        boolean isShared() {
            return model.getIsolation() == Isolation.ISOLATION_SHARED;
        }

        Footprint getFootprint() {
            return Footprint.ofReplica(memoryBytes, isShared());
        }

        /** Must follow every change of the replica's state, status or instances. */
        void recordChange() {
            boolean draining = state == ReplicaState.DRAINING;
            assigned = assigned.minus(assignedPart);
            assignedPart = draining ? Footprint.NONE : getFootprint();
            assigned = assigned.plus(assignedPart);
            reserved = reserved.minus(reservedPart);
            reservedPart = started ? instance.getFootprint() : Footprint.NONE;
            reserved = reserved.plus(reservedPart);
            if (draining) {
                unstarted.remove(this);
                postponed.remove(this);
            }
            if (draining || state == ReplicaState.READY) {
                restarting.remove(this);
            }
            if (instance.isReloading() || (state == ReplicaState.READY && isOutdated())) {
                outdated.add(this);
            } else {
                outdated.remove(this);
            }
            gatewayStatus = null;
            leaderStatus = null;
            changedModels.add(key.model());
        }

        private void publishChange() {
            recordChange();
            listener.onChanged();
        }

        void applyPolicy(PolicySnapshot policy) {
            ModelPolicy next = policy.findModel(key.model());
            ApprovedArtifact approval = policy.findApproval(key.model(), artifact.getDigest());
            if (next == null || approval == null) {
                drain();
                slots.refuseAttempts(slotReplica, Refused.Cause.NOT_APPROVED);
            } else if (!approval.getEnvironment().equals(artifact.getEnvironment())) {
                slots.refuseAttempts(slotReplica, Refused.Cause.NOT_APPROVED);
                onFailed(ReplicaFailure.Kind.REJECTED, "the digest is now approved with another environment");
            } else {
                // A version that the policy no longer mentions keeps its definition until its replica is evicted.
                VersionDefinition definition = Objects.requireNonNullElseGet(
                        VersionDefinitions.findDefinition(next, key.version()),
                        () -> VersionDefinitions.getDefinition(model, key.version()));
                updateModel(VersionDefinitions.applyDefinition(next, definition).build());
            }
        }

        /** A replica that has a process of its own keeps it. */
        void updateModel(ModelPolicy next) {
            ModelPolicy resolved = resolveIsolation(next, quarantined || !isShared());
            if (!resolved.equals(model)) {
                model = resolved;
                slots.setPriority(slotReplica, model.getPriority());
                instance.updateModel(model);
                recordChange();
            }
        }

        private boolean isOutdated() {
            return instance.isInWrongProcess()
                    || instance.hasOtherThreadCount()
                    || (instance.isPromoted() && !host.canPromoteProcesses());
        }

        boolean needsReload() {
            return state == ReplicaState.READY && isOutdated() && !instance.isReloading() && !reloadDelayed;
        }

        private void onReloadEnded() {
            threadCount = instance.getSlotsPerBatch();
            if (instance.isInWrongProcess()) {
                onInterrupted(false);
            } else if (isOutdated()) {
                reloadDelayed = true;
                scheduler.schedule(RELOAD_RETRY_NANOS, () -> {
                    reloadDelayed = false;
                    listener.onChanged();
                });
            }
            publishChange();
        }

        boolean canResume(ModelPolicy next) {
            return !stopped
                    && loadNanos > 0
                    && runtime.equals(next.getRuntime())
                    && memoryBytes == next.getMemoryBytes()
                    && model.getIsolation() == next.getIsolation();
        }

        ReplicaStatus getStatus(boolean forLeader) {
            if (forLeader) {
                leaderStatus = leaderStatus == null || outdated.contains(this) ? createStatus(true) : leaderStatus;
                return leaderStatus;
            }
            gatewayStatus = gatewayStatus == null ? createStatus(false) : gatewayStatus;
            return gatewayStatus;
        }

        private ReplicaStatus createStatus(boolean forLeader) {
            ReplicaStatus.Builder status = ReplicaStatus.newBuilder()
                    .setModel(key.model())
                    .setDigest(key.version().getDigest())
                    .setState(state)
                    .setReplicaClass(replicaClass)
                    .setExclusiveSlots(slotReplica.getExclusiveSlotCount())
                    .setReservedShare(slotReplica.getReservedShare())
                    .setMemoryBytes(memoryBytes)
                    .setRuntime(runtime)
                    .setShared(isShared())
                    .setLoadNanos(loadNanos)
                    .setThreads(threadCount == 1 ? 0 : threadCount)
                    .setServiceNanos(listedServiceNanos);
            if (forLeader) {
                status.setPeakMemoryBytes(peakMemoryBytes == 0 ? 0 : Math.max(peakMemoryBytes, artifact.getSizeBytes()))
                        .setReloadBlocked(instance.hasOtherThreadCount()
                                && needsReload()
                                && !hasCapacityForInstance(this, 0)
                                && outdated.stream().noneMatch(other -> other.instance.isReloading()))
                        .setQuarantined(quarantined)
                        .setStarting(state == ReplicaState.FETCHING && !processRunning && !isShared());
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
                recordChange();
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
            publishChange();
        }

        @Override
        public void onLoading() {
            if (state == ReplicaState.FETCHING) {
                state = ReplicaState.LOADING;
                publishChange();
            }
        }

        @Override
        public void onReady(ModelSignature loadedSignature, long warmUpNanos) {
            if (state == ReplicaState.FETCHING || state == ReplicaState.LOADING) {
                signature = loadedSignature;
                loadNanos = Math.max(1, scheduler.getNanos() - createdNanos);
                startServing(warmUpNanos);
                publishChange();
            }
        }

        @Override
        public void onMemoryPeak(long bytes) {
            // Each report costs the leader, so small steps are left out.
            if (state != ReplicaState.READY) {
                peakMemoryBytes = Math.max(peakMemoryBytes, bytes);
            } else if (bytes - peakMemoryBytes > Math.max(peakMemoryBytes / 32, MIN_PEAK_STEP_BYTES)) {
                peakMemoryBytes = bytes;
                publishChange();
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
                    reportFailure(key, kind, message, quarantined);
                }
                discard(message);
                listener.onChanged();
            }
        }

        private void discard(String errorMessage) {
            removeReplica(this);
            state = ReplicaState.DRAINING;
            stop(errorMessage);
            recordChange();
        }

        @Override
        public void onInterrupted(boolean needsQuarantine) {
            if (stopped) {
                return;
            }
            boolean draining = state == ReplicaState.DRAINING;
            int exclusiveSlotCount = slotReplica.getExclusiveSlotCount();
            double reservedShare = slotReplica.getReservedShare();
            quarantined |= needsQuarantine;
            slots.refuseAttempts(slotReplica, Refused.Cause.NOT_READY);
            discard("the replica has lost its shared process");
            changeTimer.scheduleBy(scheduler.getNanos());
            if (draining) {
                return;
            }
            ModelPolicy next = resolveIsolation(model, quarantined);
            String violation = findCapacityViolation(next);
            if (violation != null) {
                reportFailure(
                        key,
                        ReplicaFailure.Kind.REJECTED,
                        "it must leave its shared process, but " + violation,
                        quarantined);
                return;
            }
            Replica successor = addReplica(next, artifact, replicaClass, quarantined);
            slots.setReserve(successor.slotReplica, exclusiveSlotCount, reservedShare);
            if (replicaClass == ReplicaClass.STANDBY && successor.isShared()) {
                unstarted.remove(successor);
                postponed.add(successor);
            }
        }

        @Override
        public void onThreadAvailable() {
            slots.applyChanges();
        }

        @Override
        public void onExited() {
            removeReplica(this);
            started = false;
            recordChange();
            if (isShared()) {
                changeTimer.scheduleBy(scheduler.getNanos());
            } else {
                listener.onChanged();
            }
        }
    }
}
