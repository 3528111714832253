package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Cancel;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.GatewayOutput;
import com.dinvale.modelpool.core.slots.Payloads;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.core.slots.TimedExecution;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A worker core on a virtual clock, with fake processes. A payload is its attempt's id, and every digest is "d". */
final class FakeWorker implements ReplicaHost<Long>, Payloads<Long> {
    static final long MILLI = 1_000_000;
    static final long SERVICE_NANOS = 10 * MILLI;
    static final long LOAD_NANOS = 100 * MILLI;
    static final long MODEL_BYTES = 100;
    static final String DIGEST = "d";

    record Start(long attemptId, String model, int slotIndex, long nanos) {}

    final VirtualScheduler clock = new VirtualScheduler();
    final WorkerCore<Long> core;
    final List<FakeProcess> processes = new ArrayList<>();
    /** The attempt ids of each batch that has started. */
    final List<List<Long>> batches = new ArrayList<>();

    final List<Start> starts = new ArrayList<>();
    final List<WorkerMessage> messages = new ArrayList<>();
    final Map<Long, WorkerMessage> replies = new LinkedHashMap<>();
    final List<ReplicaFailure> failures = new ArrayList<>();
    final Set<Long> unreleasedPayloads = new HashSet<>();
    final Map<String, ModelPolicy> models = new LinkedHashMap<>();
    DispatchEndpoint<Long>.Session session;
    WorkerReport report = WorkerReport.getDefaultInstance();
    boolean leaderConnected = true;
    long exitNanos = MILLI;
    int payloadBytes = 1;
    boolean backedUp;
    boolean promotesProcesses = true;
    final Set<String> prefetchedDigests = new HashSet<>();
    long channelId;
    int startNoticeDelayNanos;

    /** By how much each read advances the core's clock. */
    long readNanos;

    long lastAttemptId;
    Runnable onStart = () -> {};
    private final int slotCount;
    private long sequence;

    FakeWorker(int slotCount, int replicaCapacity, int maxModels) {
        this.slotCount = slotCount;
        WorkerSpec spec = WorkerSpec.newBuilder()
                .setSlotCount(slotCount)
                .setMemoryBytes(replicaCapacity * MODEL_BYTES)
                .setMaxModels(maxModels)
                .setMaxSharedReplicas(replicaCapacity)
                .build();
        core = new WorkerCore<>("worker", spec, new AdvancingClock(), this, this, sent -> {
            if (leaderConnected) {
                report = sent;
                failures.addAll(sent.getFailuresList());
            }
            return leaderConnected;
        });
        session = core.getEndpoint().openSession(new GatewayOutput<>() {
            @Override
            public boolean isBackedUp(Priority priority) {
                return backedUp;
            }

            @Override
            public void send(WorkerMessage message, @Nullable Long payload) {
                messages.add(message);
                if (payload != null) {
                    release(payload);
                }
                long attemptId = message.getCompleted().getAttemptId()
                        + message.getRefused().getAttemptId();
                if (attemptId != 0 && replies.put(attemptId, message) != null) {
                    throw new AssertionError("attempt " + attemptId + " has two replies");
                }
            }
        });
    }

    /** The name's first letter gives the priority: c for critical, b for bulk, any other for standard. A name that ends in {@code -shared} may share a process. */
    void approveModel(String name) {
        models.put(
                name,
                ModelPolicy.newBuilder()
                        .setName(name)
                        .setPriority(
                                name.startsWith("c")
                                        ? Priority.CRITICAL
                                        : name.startsWith("b") ? Priority.BULK : Priority.STANDARD)
                        .setMemoryBytes(MODEL_BYTES)
                        .setRuntime(name.endsWith("-shared") ? "synthetic" : "")
                        .setIsolation(
                                name.endsWith("-shared") ? Isolation.ISOLATION_SHARED : Isolation.ISOLATION_DEFAULT)
                        .addApproved(ApprovedArtifact.newBuilder().setDigest(DIGEST))
                        .build());
        relayPolicy();
    }

    void setPriority(String name, Priority priority) {
        models.computeIfPresent(
                name, (_, model) -> model.toBuilder().setPriority(priority).build());
        relayPolicy();
    }

    void revokeModel(String name) {
        models.remove(name);
        relayPolicy();
    }

    private void relayPolicy() {
        Set<String> names = new HashSet<>(models.keySet());
        core.listReplicas().forEach(replica -> names.add(replica.getModel()));
        PolicySnapshot policy = new PolicySnapshot(Policy.newBuilder()
                .setRevision(++sequence)
                .addAllModels(models.values())
                .build());
        session.onMessage(
                GatewayMessage.newBuilder()
                        .setPolicyExcerpt(policy.createExcerpt(names))
                        .build(),
                null);
    }

    static DesiredReplica createDesired(String name, ReplicaClass replicaClass, int exclusiveSlots, double share) {
        return DesiredReplica.newBuilder()
                .setModel(name)
                .setDigest(DIGEST)
                .setReplicaClass(replicaClass)
                .setExclusiveSlots(exclusiveSlots)
                .setReservedShare(share)
                .build();
    }

    static Eviction createEviction(String name, Eviction.Cause cause) {
        return Eviction.newBuilder()
                .setModel(name)
                .setDigest(DIGEST)
                .setCause(cause)
                .build();
    }

    void applyAssignment(List<Eviction> evictions, DesiredReplica... replicas) {
        core.applyAssignment(Assignment.newBuilder()
                .setTerm(2)
                .setSequence(++sequence)
                .addAllEvictions(evictions)
                .addAllReplicas(List.of(replicas))
                .build());
    }

    /** Approves and loads a model, which is pinned if it has a reserve. */
    void loadModel(String name, int exclusiveSlots, double share) {
        approveModel(name);
        ReplicaClass replicaClass = exclusiveSlots + share > 0 ? ReplicaClass.PINNED : ReplicaClass.ELASTIC;
        applyAssignment(List.of(), createDesired(name, replicaClass, exclusiveSlots, share));
        clock.advanceBy(LOAD_NANOS);
    }

    List<String> listReplicas() {
        return core.listReplicas().stream()
                .map(replica -> replica.getModel() + " " + replica.getState())
                .toList();
    }

    long sendDispatch(String model) {
        return sendDispatch(model, DispatchMode.QUEUE, 10_000 * MILLI);
    }

    long sendDispatch(String model, DispatchMode mode, long timeoutNanos) {
        return sendDispatch(model, mode, timeoutNanos, timeoutNanos);
    }

    /** {@code timeoutNanos} limits the start, and {@code stopTimeoutNanos} the end. */
    long sendDispatch(String model, DispatchMode mode, long timeoutNanos, long stopTimeoutNanos) {
        long attemptId = ++lastAttemptId;
        unreleasedPayloads.add(attemptId);
        session.onMessage(
                GatewayMessage.newBuilder()
                        .setChannelId(channelId)
                        .setDispatch(Dispatch.newBuilder()
                                .setAttemptId(attemptId)
                                .setModel(model)
                                .setDigest(DIGEST)
                                .setMode(mode)
                                .setStartNoticeDelayNanos(startNoticeDelayNanos)
                                .setDeadlineNanos(clock.getNanos() + timeoutNanos)
                                .setStopNanos(clock.getNanos() + stopTimeoutNanos))
                        .build(),
                attemptId);
        return attemptId;
    }

    void sendCancel(long attemptId) {
        session.onMessage(
                GatewayMessage.newBuilder()
                        .setCancel(Cancel.newBuilder().setAttemptId(attemptId))
                        .build(),
                null);
    }

    /** Returns the status or the cause of the attempt's reply, or PENDING. */
    String getOutcome(long attemptId) {
        WorkerMessage reply = replies.get(attemptId);
        if (reply == null) {
            return "PENDING";
        }
        return reply.hasCompleted()
                ? reply.getCompleted().getStatus().name()
                : reply.getRefused().getCause().name();
    }

    List<FakeProcess> listLiveProcesses() {
        return processes.stream().filter(process -> process.live).toList();
    }

    @Override
    public void prefetchArtifact(ModelPolicy model, ApprovedArtifact artifact) {
        prefetchedDigests.add(artifact.getDigest());
    }

    @Override
    public boolean canPromoteProcesses() {
        return promotesProcesses;
    }

    @Override
    public void cancelPrefetch(String digest) {
        prefetchedDigests.remove(digest);
    }

    @Override
    public int getByteCount(Long payload) {
        return payloadBytes;
    }

    @Override
    public void release(Long payload) {
        if (!unreleasedPayloads.remove(payload)) {
            throw new AssertionError("payload " + payload + " is released twice");
        }
    }

    @Override
    public Instance<Long> createInstance(
            ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, Events events) {
        processes.add(new FakeProcess(model, events));
        return processes.getLast();
    }

    private final class AdvancingClock implements Scheduler {
        private long offsetNanos;

        @Override
        public long getNanos() {
            offsetNanos += readNanos;
            return clock.getNanos() + offsetNanos;
        }

        @Override
        public Scheduler.Timer schedule(long delayNanos, Runnable task) {
            return clock.schedule(delayNanos, task);
        }
    }

    final class FakeProcess implements Instance<Long> {
        final String model;
        final Priority initialPriority;
        final boolean shared;
        final Events events;
        final List<TimedExecution> executions = new ArrayList<>();
        BitSet exclusiveSlots = new BitSet();
        long serviceNanos = SERVICE_NANOS;
        int slotsPerBatch = 1;
        int maxBatchSize = 1;
        BiPredicate<Long, Long> joinable = (_, _) -> true;
        final Set<Long> invalidInputs = new HashSet<>();

        /** The part of each batch's time that is reported as a wait for a CPU. */
        long cpuWaitNanos;

        private List<Long> lastInputs = List.of();
        private Completion<Long> lastCompletion;

        boolean ignoresCancellation;
        boolean failsToExecute;
        boolean hasThread = true;
        boolean live;
        boolean stopped;

        FakeProcess(ModelPolicy model, Events events) {
            this.model = model.getName();
            initialPriority = model.getPriority();
            shared = model.getIsolation() == Isolation.ISOLATION_SHARED;
            this.events = events;
        }

        @Override
        public void startProcess() {
            live = true;
            clock.schedule(0, events::onLoading);
            clock.schedule(LOAD_NANOS, () -> events.onReady(ModelSignature.getDefaultInstance(), SERVICE_NANOS));
        }

        @Override
        public void stopProcess() {
            stopped = true;
            executions.forEach(TimedExecution::cancel);
            clock.schedule(exitNanos, () -> {
                live = false;
                events.onExited();
            });
        }

        @Override
        public void setExclusiveSlots(BitSet slotIndexes) {
            exclusiveSlots = slotIndexes;
        }

        @Override
        public Execution execute(BitSet slotIndexes, List<Long> inputs, Completion<Long> completion) {
            checkSlots(slotIndexes);
            if (failsToExecute) {
                throw new IllegalStateException("injected");
            }
            if (executions.size() == slotCount) {
                throw new AssertionError(model + " has more unfinished batches than there are slots");
            }
            if (inputs.size() > maxBatchSize) {
                throw new AssertionError(model + " has a batch of " + inputs.size() + " requests");
            }
            batches.add(inputs);
            List<Long> heldInputs = new ArrayList<>(inputs);
            lastInputs = heldInputs;
            lastCompletion = completion;
            inputs.forEach(input -> starts.add(new Start(input, model, slotIndexes.nextSetBit(0), clock.getNanos())));
            onStart.run();
            TimedExecution execution = new TimedExecution(clock, slotIndexes, serviceNanos, time -> {
                executions.removeIf(TimedExecution::hasEnded);
                completion.complete(
                        heldInputs.stream().map(this::createOutcome).toList(),
                        new ExecutionTime(time.cpuNanos() - cpuWaitNanos, 0, cpuWaitNanos));
            });
            executions.add(execution);
            return new Execution() {
                @Override
                public void suspend() {
                    execution.suspend();
                }

                @Override
                public void resume(BitSet nextIndexes) {
                    checkSlots(nextIndexes);
                    execution.resume(nextIndexes);
                }

                @Override
                public void cancel() {
                    if (!ignoresCancellation) {
                        execution.cancel();
                    }
                }

                @Override
                public long getProgressNanos() {
                    return execution.getProgressNanos();
                }
            };
        }

        void splitLastBatch(int finishedCount, int keptIndex) {
            Long kept = lastInputs.remove(keptIndex);
            List<RequestOutcome<Long>> finished = lastInputs.subList(0, finishedCount).stream()
                    .map(this::createOutcome)
                    .toList();
            lastInputs.subList(finishedCount, lastInputs.size()).forEach(input -> release(input));
            lastInputs.clear();
            lastInputs.add(kept);
            lastCompletion.split(finished, keptIndex);
        }

        private RequestOutcome<Long> createOutcome(Long input) {
            if (!invalidInputs.contains(input)) {
                return RequestOutcome.ofResult(input);
            }
            release(input);
            return RequestOutcome.ofError(Completed.Status.INVALID_INPUT, "injected");
        }

        @Override
        public boolean canStartBatch() {
            return hasThread;
        }

        @Override
        public int getSlotsPerBatch() {
            return slotsPerBatch;
        }

        @Override
        public int getMaxBatchSize() {
            return maxBatchSize;
        }

        @Override
        public boolean canJoin(Long first, Long other, int batchSize) {
            return joinable.test(first, other);
        }

        private void checkSlots(BitSet slotIndexes) {
            if (slotIndexes.isEmpty() || slotIndexes.cardinality() > slotsPerBatch) {
                throw new AssertionError(model + " has a batch on slots " + slotIndexes);
            }
            for (FakeProcess other : processes) {
                if (stopped
                        || other.executions.stream().anyMatch(execution -> execution.occupiesAny(slotIndexes))
                        || (other != this && other.exclusiveSlots.intersects(slotIndexes))) {
                    throw new AssertionError(model + " may not run on slots " + slotIndexes);
                }
            }
        }

        @Override
        public void probe(Runnable onReply) {
            clock.schedule(MILLI, onReply);
        }
    }
}
