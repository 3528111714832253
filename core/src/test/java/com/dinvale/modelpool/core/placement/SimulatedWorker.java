package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.SourceRequest;
import com.dinvale.modelpool.api.proto.TrackerRequest;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.PlacementThresholds;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.core.residency.WorkerCore;
import com.dinvale.modelpool.core.slots.Payloads;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.core.slots.TimedExecution;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One process of a production {@link WorkerCore}, with timed loads and an ordered link to the planner. */
final class SimulatedWorker {
    private static final long LINK_NANOS = 1_000_000;
    private static final long FETCH_TIMEOUT_NANOS = 10_000_000_000L;
    private static final long START_STEP_NANOS = 50_000_000;
    private static final long SPARE_REPLACEMENT_NANOS = 15_000_000_000L;
    private static final long EXIT_NANOS = 20_000_000;

    /** What a model does with each request. */
    enum Behavior {
        GOOD,
        /** It computes for twice the model's deadline, also in its warm-up. */
        SLOW,
        /** It passes its warm-up, and then neither computes nor answers. */
        BLOCKING,
        FAILING,
        CRASHING,
        REJECTING
    }

    final String id;
    final WorkerSpec spec;
    final WorkerCore<String> core;
    private final SimulatedPool pool;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    private final Scheduler scheduler = new Scheduler() {
        @Override
        public long getNanos() {
            return pool.scheduler.getNanos();
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            return pool.scheduler.schedule(delayNanos, () -> runTask(task));
        }
    };
    private final List<ReplicaHost.Events> readyProcesses = new ArrayList<>();
    private final Map<ReplicaHost.Events, ModelPolicy> modelsByProcess = new LinkedHashMap<>();
    private final double slowdown;
    private int loadingCount;
    private boolean spareTaken;
    private Runnable spareListener;

    /** Is added to every report. */
    private boolean shortOfCpu;

    private boolean paused;
    private boolean killed;
    private int session;

    SimulatedWorker(SimulatedPool pool, String id, WorkerSpec spec) {
        this.pool = pool;
        this.id = id;
        this.spec = spec;
        slowdown = pool.maxSlowdown > 1 ? pool.random.nextDouble(1, pool.maxSlowdown) : 1;
        core = new WorkerCore<>(id, spec, scheduler, new Host(), new NoPayloads(), this::sendReport);
        scheduler.schedule(
                pool.random.nextLong(PlacementThresholds.LIVENESS.heartbeatNanos()),
                () -> scheduler.scheduleRepeating(
                        PlacementThresholds.LIVENESS.heartbeatNanos(), () -> sendMessage(NodeMessage.newBuilder())));
    }

    boolean isRunning() {
        return !paused && !killed;
    }

    void setShortOfCpu(boolean value) {
        shortOfCpu = value;
        core.onLeaderWelcome();
    }

    boolean isKilled() {
        return killed;
    }

    List<ReplicaStatus> listReady(String model) {
        return core.listReplicas().stream()
                .filter(replica ->
                        isRunning() && replica.getModel().equals(model) && replica.getState() == ReplicaState.READY)
                .toList();
    }

    /** Returns the policy with which each ready process runs. */
    List<ModelPolicy> listProcessModels() {
        return modelsByProcess.entrySet().stream()
                .filter(entry -> readyProcesses.contains(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    int getSharedSlots() {
        return spec.getSlotCount()
                - core.listReplicas().stream()
                        .mapToInt(ReplicaStatus::getExclusiveSlots)
                        .sum();
    }

    /** Opens a session with the current planner after {@code delayNanos}. */
    void connect(long delayNanos) {
        int next = ++session;
        pool.sessionsById.remove(id, this);
        scheduler.schedule(delayNanos, () -> {
            if (session == next) {
                pool.sessionsById.put(id, this);
                pool.leader.onSessionOpened(
                        NodeHello.newBuilder().setNodeId(id).setWorker(spec).build());
                sendTrackerRequest(TrackerRequest.newBuilder().addAllCachedDigests(pool.listCachedDigests(id)));
                applyPolicy(pool.policy);
                core.onLeaderWelcome();
            }
        });
    }

    void kill() {
        killed = true;
        if (pool.sessionsById.remove(id, this)) {
            pool.leader.onSessionClosed(id);
        }
    }

    void crashReplicas() {
        List.copyOf(readyProcesses).forEach(events -> events.onFailed(ReplicaFailure.Kind.CRASHED, "exit status 139"));
    }

    void pause(long nanos) {
        paused = true;
        pool.scheduler.schedule(nanos, () -> {
            paused = false;
            List<Runnable> tasks = List.copyOf(deferredTasks);
            deferredTasks.clear();
            tasks.forEach(this::runTask);
        });
    }

    void receivePolicy(PolicySnapshot policy) {
        scheduler.schedule(LINK_NANOS, () -> applyPolicy(policy));
    }

    private void applyPolicy(PolicySnapshot policy) {
        core.applyPolicyExcerpt(policy.createExcerpt(Stream.concat(
                        pool.excerptNames != null
                                ? pool.excerptNames.stream()
                                : policy.listModels().stream().map(ModelPolicy::getName),
                        core.listReplicas().stream().map(ReplicaStatus::getModel))
                .collect(Collectors.toSet())));
    }

    void receiveAssignment(Assignment assignment) {
        int current = session;
        scheduler.schedule(LINK_NANOS, () -> {
            if (session == current) {
                assignment.getEvictionsList().forEach(this::checkEviction);
                pool.evictionCount += assignment.getEvictionsCount();
                if (pool.excerptNames != null) {
                    addAssignedModels(assignment);
                }
                core.applyAssignment(assignment);
            }
        });
    }

    private void addAssignedModels(Assignment assignment) {
        if (core.getPolicy().getRevision() != pool.policy.getRevision()) {
            applyPolicy(pool.policy);
        }
        List<String> names = Stream.concat(
                        assignment.getReplicasList().stream().map(DesiredReplica::getModel),
                        assignment.getPrefetchesList().stream()
                                .flatMap(artifact -> pool.policy.listApprovingModels(artifact.getDigest()).stream()))
                .toList();
        core.applyPolicyExcerpt(pool.policy.createExcerpt(names).toBuilder()
                .setBaseRevision(pool.policy.getRevision())
                .build());
    }

    private void checkEviction(Eviction eviction) {
        if (eviction.getCause() == Eviction.Cause.DISPLACED
                && core.listReplicas().stream()
                        .anyMatch(replica -> replica.getModel().equals(eviction.getModel())
                                && replica.getDigest().equals(eviction.getDigest())
                                && replica.getMemoryBytes() == eviction.getMemoryBytes()
                                && replica.getReplicaClass() == ReplicaClass.PINNED)) {
            throw new AssertionError("the pinned replica of " + eviction.getModel() + " on " + id + " was displaced");
        }
    }

    void runTask(Runnable task) {
        if (paused) {
            deferredTasks.add(task);
        } else if (!killed) {
            task.run();
        }
    }

    private boolean sendReport(WorkerReport report) {
        pool.listedReplicaCount += report.getReplicasCount();
        report.getFailuresList().stream()
                .filter(failure -> failure.getKind() == ReplicaFailure.Kind.REJECTED)
                .forEach(failure -> pool.rejections.add(id + " " + failure.getModel() + ": " + failure.getMessage()));
        return sendMessage(
                NodeMessage.newBuilder().setWorkerReport(report.toBuilder().setShortOfCpu(shortOfCpu)));
    }

    private void sendTrackerRequest(TrackerRequest.Builder request) {
        sendMessage(NodeMessage.newBuilder().setTracker(request));
    }

    /** Puts the artifact on disk after {@code nanos}, unless the fetch fails. */
    private void fetchArtifact(String digest, long nanos, Consumer<Boolean> onEnded) {
        if (pool.getCachingWorkers(digest).contains(id)) {
            scheduler.schedule(0, () -> onEnded.accept(true));
            return;
        }
        boolean sourceMissing = pool.storeDown && pool.getCachingWorkers(digest).isEmpty();
        boolean timesOut = sourceMissing || pool.stalledDiskWorkers.contains(id);
        sendTrackerRequest(TrackerRequest.newBuilder()
                .addFetches(SourceRequest.newBuilder().setDigest(digest)));
        scheduler.schedule(timesOut ? FETCH_TIMEOUT_NANOS : nanos, () -> {
            boolean fetched =
                    !timesOut && !pool.unfetchableDigests.contains(digest) && !pool.unfetchingWorkers.contains(id);
            if (fetched) {
                pool.getCachingWorkers(digest).add(id);
            }
            TrackerRequest.Builder request = TrackerRequest.newBuilder();
            sendTrackerRequest(fetched ? request.addCachedDigests(digest) : request.addDroppedDigests(digest));
            onEnded.accept(fetched);
        });
    }

    private boolean sendMessage(NodeMessage.Builder builder) {
        if (!equals(pool.sessionsById.get(id))) {
            return false;
        }
        NodeMessage message =
                builder.setPolicyRevision(core.getPolicy().getRevision()).build();
        int current = session;
        pool.scheduler.schedule(LINK_NANOS, () -> {
            if (session == current && equals(pool.sessionsById.get(id))) {
                pool.deliverMessage(id, message);
            }
        });
        return true;
    }

    private ReplicaHost.Instance<String> createInstance(
            ModelPolicy model, ApprovedArtifact artifact, boolean urgent, ReplicaHost.Events events) {
        pool.loadCount++;
        boolean takesSpare = urgent && pool.hasSpareProcesses && !spareTaken;
        if (takesSpare) {
            spareTaken = true;
            scheduler.schedule(SPARE_REPLACEMENT_NANOS, () -> {
                spareTaken = false;
                spareListener.run();
            });
        }
        String digest = artifact.getDigest();
        pool.fetchingLoadCount += pool.getCachingWorkers(digest).contains(id) ? 0 : 1;
        ReplicaVersion version = ReplicaVersion.newBuilder()
                .setDigest(digest)
                .setRuntime(model.getRuntime())
                .setMemoryBytes(model.getMemoryBytes())
                .build();
        modelsByProcess.put(events, model);
        return new ReplicaHost.Instance<>() {
            private boolean stopped;

            @Override
            public void updateModel(ModelPolicy next) {
                modelsByProcess.replace(events, next);
            }

            @Override
            public int getSlotsPerBatch() {
                return Math.max(1, model.getThreads());
            }

            @Override
            public void startProcess() {
                if (pool.startRate > 0 && !takesSpare) {
                    pool.startingCount++;
                    advanceStart(0);
                } else {
                    scheduler.schedule(0, this::loadModel);
                }
            }

            private void advanceStart(double progress) {
                if (progress < 1 && !stopped) {
                    double step = START_STEP_NANOS / 1e9 * pool.startRate / pool.startingCount;
                    pool.scheduler.schedule(START_STEP_NANOS, () -> advanceStart(progress + step));
                } else {
                    pool.startingCount--;
                    loadModel();
                }
            }

            private void loadModel() {
                events.onStarted();
                fetchArtifact(digest, computeFetchNanos(artifact), fetched -> {
                    if (fetched) {
                        events.onLoading();
                        loadingCount++;
                        long copyNanos = (long) (slowdown * pool.loadNanosPerByte * artifact.getSizeBytes());
                        scheduler.schedule(pool.loadNanos + copyNanos, this::finishLoad);
                    } else {
                        events.onFailed(ReplicaFailure.Kind.FETCH_FAILED, "no source, or the disk is full");
                    }
                });
            }

            private void finishLoad() {
                loadingCount--;
                if (pool.unloadableDigests.contains(digest)
                        || pool.faultyWorkers.contains(id)
                        || !pool.loadable.test(model)) {
                    events.onFailed(ReplicaFailure.Kind.LOAD_FAILED, "invalid header");
                } else if (!pool.hangingDigests.contains(digest)) {
                    readyProcesses.add(events);
                    events.onReady(
                            pool.signaturesByDigest.getOrDefault(digest, ModelSignature.getDefaultInstance()),
                            getServiceNanos());
                }
            }

            private long getServiceNanos() {
                return pool.behaviors.apply(version) == Behavior.SLOW
                        ? 2 * model.getDeadlineNanos()
                        : pool.getServiceNanos(model.getName());
            }

            @Override
            public void stopProcess() {
                stopped = true;
                readyProcesses.remove(events);
                modelsByProcess.remove(events);
                scheduler.schedule(EXIT_NANOS, events::onExited);
            }

            @Override
            public Execution execute(BitSet slotIndexes, List<String> inputs, Completion<String> completion) {
                Behavior behavior = pool.behaviors.apply(version);
                if (behavior == Behavior.BLOCKING) {
                    return new BlockedExecution();
                }
                return new TimedExecution(
                        scheduler,
                        slotIndexes,
                        (long) (getServiceNanos() * slowdown * (loadingCount > 0 ? pool.loadingSlowdown : 1)),
                        time -> {
                            switch (behavior) {
                                case FAILING ->
                                    completion.complete(
                                            List.of(RequestOutcome.ofError(Completed.Status.MODEL_FAILED, "injected")),
                                            time);
                                case REJECTING ->
                                    completion.complete(
                                            List.of(RequestOutcome.ofError(Completed.Status.INVALID_INPUT, "injected")),
                                            time);
                                case CRASHING -> events.onFailed(ReplicaFailure.Kind.CRASHED, "exit status 139");
                                default ->
                                    completion.complete(List.of(RequestOutcome.ofResult(inputs.getFirst())), time);
                            }
                        });
            }

            @Override
            public void probe(Runnable onReply) {
                scheduler.schedule(0, onReply);
            }
        };
    }

    private static long computeFetchNanos(ApprovedArtifact artifact) {
        return (long) (artifact.getSizeBytes() / SimulatedPool.LINK_BYTES_PER_NANO);
    }

    private final class Host implements ReplicaHost<String> {
        @Override
        public Instance<String> createInstance(
                ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, Events events) {
            return SimulatedWorker.this.createInstance(model, artifact, replicaClass != ReplicaClass.STANDBY, events);
        }

        @Override
        public void setSpareListener(Runnable listener) {
            spareListener = listener;
        }

        @Override
        public boolean hasSpareProcess() {
            return pool.hasSpareProcesses && !spareTaken;
        }

        @Override
        public void prefetchArtifact(ModelPolicy model, ApprovedArtifact artifact) {
            pool.prefetchCount++;
            fetchArtifact(artifact.getDigest(), computeFetchNanos(artifact), _ -> {});
        }
    }

    private static final class NoPayloads implements Payloads<String> {
        @Override
        public int getByteCount(String payload) {
            return 0;
        }

        @Override
        public void release(String payload) {}
    }

    private static final class BlockedExecution implements ReplicaExecutor.Execution {
        @Override
        public void suspend() {}

        @Override
        public void resume(BitSet slotIndexes) {}

        @Override
        public void cancel() {}

        @Override
        public long getProgressNanos() {
            return 0;
        }
    }
}
