package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.SourceRequest;
import com.dinvale.modelpool.api.proto.TrackerRequest;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.core.residency.WorkerCore;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.Payloads;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.core.slots.TimedExecution;
import java.util.*;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker: the production {@link WorkerCore} over modelled model processes. A result is the digest and the input. */
final class WorkerNode extends Node {
    static final long MODEL_BYTES = 1 << 20;
    /** An input with this prefix takes the percentage of the service time that follows it. */
    static final String COST_PREFIX = "cost ";

    static final long SERVICE_NANOS = 30 * World.MILLISECOND;

    /** The CPU time of a process start, and of a fetch with its handshake and its checksum. */
    private static final long START_NANOS = 150 * World.MILLISECOND;

    private static final long FETCH_NANOS = 30 * World.MILLISECOND;

    final World world;
    /** What can go wrong with one execution. */
    private enum Fault {
        INVALID_INPUT,
        ERROR,
        CRASH,
        SLOW,
        /** The process also leaves probes unanswered for a while. */
        STALL
    }

    /** Whether most executions on this worker have a fault. */
    boolean faulty;
    /** Whether every execution on this worker ends with an error. */
    boolean failing;
    /** Multiplies the time of each execution. */
    int slowdownFactor = 1;
    /** Added to each fetch that starts from now on. */
    long fetchDelayNanos;

    /** May be replaced before the worker starts. */
    WorkerSpec spec;

    private final SequencedSet<String> cachedDigests = new LinkedHashSet<>();
    private @Nullable Incarnation incarnation;

    WorkerNode(World world, String id) {
        super(world, id);
        this.world = world;
        spec = WorkerSpec.newBuilder()
                .setLinkAddress(id)
                .setArtifactAddress(id)
                .setSlotCount(2)
                .setMemoryBytes(2 * MODEL_BYTES)
                .setMaxModels(2)
                .build();
    }

    @Nullable
    WorkerCore<String> getCore() {
        return incarnation == null ? null : incarnation.core;
    }

    void startTermination() {
        Incarnation current = incarnation;
        if (current != null) {
            current.process.deliverMessage(current.core::startTermination);
        }
    }

    void wipeDisk() {
        cachedDigests.clear();
    }

    @Override
    void onStarted(NodeProcess started) {
        incarnation = new Incarnation(started);
    }

    @Override
    void onKilled() {
        incarnation = null;
    }

    private final class Incarnation implements ReplicaHost<String>, Payloads<String>, ControlLink.Listener {
        private final NodeProcess process;
        private final ControlLink link;
        private final WorkerCore<String> core;
        private final Set<ModelProcess> modelProcesses = new LinkedHashSet<>();

        Incarnation(NodeProcess process) {
            this.process = process;
            link = new ControlLink(world, process, this);
            core = new WorkerCore<>(
                    id,
                    spec,
                    process,
                    this,
                    this,
                    report -> link.sendMessage(NodeMessage.newBuilder().setWorkerReport(report)));
            if (cpus != null) {
                core.getEndpoint().getCpuPressure().setMeter(cpus.createMeter(process));
            }
        }

        @Override
        public long getPolicyRevision() {
            return core.getPolicy().getRevision();
        }

        @Override
        public void onLeaderLost() {
            core.onLeaderLost();
        }

        @Override
        public void onWelcome() {
            core.onLeaderWelcome();
            sendTrackerRequest(TrackerRequest.newBuilder().addAllCachedDigests(cachedDigests));
        }

        private void sendTrackerRequest(TrackerRequest.Builder request) {
            link.sendMessage(NodeMessage.newBuilder().setTracker(request));
        }

        @Override
        public void prefetchArtifact(ModelPolicy model, ApprovedArtifact artifact) {
            fetchArtifact(artifact.getDigest(), _ -> {});
        }

        /** A full cache drops its oldest artifact. */
        private void fetchArtifact(String digest, Consumer<Boolean> onEnded) {
            if (cachedDigests.contains(digest)) {
                onEnded.accept(true);
                return;
            }
            sendTrackerRequest(TrackerRequest.newBuilder()
                    .addFetches(SourceRequest.newBuilder().setDigest(digest).setScheme(TransferScheme.CHAIN)));
            Runnable finish = () -> {
                boolean fetched = Defect.parseDigest(digest) != Defect.UNFETCHABLE
                        && (!world.storeDown
                                || world.workers.stream().anyMatch(worker -> worker.cachedDigests.contains(digest)));
                TrackerRequest.Builder request = TrackerRequest.newBuilder();
                if (!fetched) {
                    request.addDroppedDigests(digest);
                } else if (cachedDigests.add(digest)) {
                    request.addCachedDigests(digest);
                }
                if (cachedDigests.size() * MODEL_BYTES > Math.max(spec.getCacheBytes(), 4 * spec.getMemoryBytes())) {
                    request.addDroppedDigests(cachedDigests.removeFirst());
                }
                sendTrackerRequest(request);
                onEnded.accept(fetched);
            };
            process.schedule(
                    fetchDelayNanos + world.random.nextLong(400 * World.MILLISECOND),
                    () -> process.runAfterBackgroundWork(FETCH_NANOS, finish));
        }

        @Override
        public void onLeaderMessage(ControllerMessage message) {
            if (message.hasPolicyExcerpt()) {
                core.applyPolicyExcerpt(message.getPolicyExcerpt());
            } else if (message.hasAssignment()) {
                core.applyAssignment(message.getAssignment());
            }
        }

        @Override
        public int getByteCount(String payload) {
            return payload.length();
        }

        @Override
        public void release(String payload) {}

        @Override
        public Instance<String> createInstance(
                ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, Events events) {
            return new ModelProcess(model, artifact.getDigest(), events);
        }

        private final class ModelProcess implements Instance<String> {
            private final String model;
            private final String digest;
            private final long memoryBytes;
            private final Defect defect;
            private final World.Timing timing;
            private final boolean critical;
            private final Events events;
            private final List<TimedExecution> executions = new ArrayList<>();
            private BitSet exclusiveSlots = new BitSet();
            private long stalledUntilNanos;
            private boolean stopped;

            ModelProcess(ModelPolicy policy, String digest, Events events) {
                model = policy.getName();
                memoryBytes = policy.getMemoryBytes();
                defect = Defect.parseDigest(digest);
                timing = world.timingsByModel.getOrDefault(model, World.Timing.DEFAULT);
                critical = policy.getPriority() == Priority.CRITICAL;
                this.digest = digest;
                this.events = events;
            }

            @Override
            public void startProcess() {
                modelProcesses.add(this);
                if (modelProcesses.stream()
                                .mapToLong(other -> other.memoryBytes)
                                .sum()
                        > spec.getMemoryBytes()) {
                    throw new ViolationException(
                            "P6", id + " runs " + modelProcesses.size() + " model processes, which exceed its memory");
                }
                process.runAfterBackgroundWork(
                        START_NANOS,
                        () -> runUnlessStopped(world.random.nextLong(100 * World.MILLISECOND), () -> {
                            events.onStarted();
                            fetchArtifact(digest, fetched -> runUnlessStopped(0, () -> loadModel(fetched)));
                        }));
            }

            /** A model with less memory than its artifact's size does not load. */
            private void loadModel(boolean fetched) {
                if (!fetched) {
                    events.onFailed(ReplicaFailure.Kind.FETCH_FAILED, "injected");
                    return;
                }
                events.onLoading();
                runUnlessStopped(defect == Defect.HANGING ? 20 * World.SECOND : timing.loadNanos(), () -> {
                    if (defect == Defect.UNLOADABLE || defect == Defect.HANGING || memoryBytes < MODEL_BYTES) {
                        events.onFailed(ReplicaFailure.Kind.LOAD_FAILED, "injected");
                    } else {
                        events.onReady(defect.createSignature(), timing.serviceNanos());
                    }
                });
            }

            @Override
            public void stopProcess() {
                stopped = true;
                process.schedule(world.random.nextLong(50 * World.MILLISECOND), () -> {
                    modelProcesses.remove(this);
                    events.onExited();
                });
            }

            @Override
            public Execution execute(BitSet slotIndexes, List<String> inputs, Completion<String> completion) {
                String input = inputs.getFirst();
                if (core.getPolicy().findApproval(model, digest) == null) {
                    throw new ViolationException(
                            "P5", id + " executes " + digest + ", which its policy does not approve");
                }
                boolean busy = modelProcesses.stream()
                        .filter(other -> !other.stopped)
                        .flatMap(other -> other.executions.stream())
                        .anyMatch(execution -> execution.occupiesAny(slotIndexes));
                boolean reserved = modelProcesses.stream()
                        .anyMatch(other -> !other.stopped
                                && !other.model.equals(model)
                                && other.exclusiveSlots.intersects(slotIndexes));
                if (reserved || busy) {
                    throw new ViolationException(
                            "P6",
                            id + " executes " + model + " on slot " + slotIndexes + ", which is "
                                    + (reserved ? "reserved" : "busy"));
                }
                Fault fault = defect == Defect.REJECTING
                        ? Fault.INVALID_INPUT
                        : failing
                                ? Fault.ERROR
                                : world.drawChance(faulty ? 0.7 : world.unusualRequestChance / 8)
                                        ? world.selectRandom(List.of(Fault.values()))
                                        : null;
                Completed.Status status = switch (fault) {
                    case INVALID_INPUT -> Completed.Status.INVALID_INPUT;
                    case ERROR -> Completed.Status.MODEL_FAILED;
                    case null, default -> Completed.Status.OK;
                };
                if (fault == Fault.CRASH || input.equals(ClientCall.CRASHING_INPUT)) {
                    runUnlessStopped(World.MILLISECOND, () -> events.onFailed(ReplicaFailure.Kind.CRASHED, "injected"));
                } else if (fault == Fault.STALL) {
                    stalledUntilNanos = world.getNanos() + world.random.nextLong(2 * World.SECOND);
                }
                long serviceNanos = timing.serviceNanos()
                        * (fault == Fault.SLOW || fault == Fault.STALL ? 3 : slowdownFactor)
                        * (input.startsWith(COST_PREFIX)
                                ? Integer.parseInt(input.substring(COST_PREFIX.length()))
                                : 100)
                        / 100;
                Consumer<ExecutionTime> onEnd = time -> {
                    executions.removeIf(TimedExecution::hasEnded);
                    if (!stopped) {
                        completion.complete(
                                List.of(
                                        status == Completed.Status.OK
                                                ? RequestOutcome.ofResult(digest + " " + input)
                                                : RequestOutcome.ofError(status, "")),
                                time);
                    }
                };
                if (cpus != null) {
                    long cpuNanos = Math.min(serviceNanos, world.maxRequestCpuNanos);
                    return new HostedExecution(
                            process,
                            critical ? cpus.critical : cpus.shared,
                            new HostedExecution.Cost(cpuNanos, serviceNanos - cpuNanos),
                            onEnd);
                }
                TimedExecution execution = new TimedExecution(
                        process,
                        slotIndexes,
                        input.equals(ClientCall.ENDLESS_INPUT) ? 100 * World.SECOND : serviceNanos,
                        onEnd);
                executions.add(execution);
                return execution;
            }

            @Override
            public void probe(Runnable onReply) {
                runUnlessStopped(
                        Math.max(100_000, stalledUntilNanos - world.getNanos()), () -> process.deliverMessage(onReply));
            }

            @Override
            public void setExclusiveSlots(BitSet slotIndexes) {
                exclusiveSlots = (BitSet) slotIndexes.clone();
            }

            private void runUnlessStopped(long delayNanos, Runnable task) {
                process.schedule(delayNanos, () -> {
                    if (!stopped) {
                        task.run();
                    }
                });
            }
        }
    }
}
