package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Cancel;
import com.dinvale.modelpool.api.proto.ChildCall;
import com.dinvale.modelpool.api.proto.ChildCredit;
import com.dinvale.modelpool.api.proto.ChildResult;
import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.core.residency.WorkerCore;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import com.dinvale.modelpool.core.slots.ExecutionTime;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.worker.process.ArtifactImage;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import com.dinvale.modelpool.worker.process.HostedInstance;
import com.dinvale.modelpool.worker.process.ModelCommand;
import com.dinvale.modelpool.worker.process.ModelProcesses;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** A worker core with real model processes. The caller is its leader and its gateway; a digest is a file's path. */
final class WorkerFixture implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final long MAX_REDISPATCH_DELAY_NANOS = 10_000_000;

    record Reply(WorkerMessage message, List<Tensor> outputs, List<Parameter> parameters) {
        /** Returns the only output. Any other reply fails the test with its message. */
        Tensor requireOutput() {
            if (outputs.size() != 1) {
                throw new AssertionError("expected 1 output, but got " + outputs.size() + " in " + message);
            }
            return outputs.getFirst();
        }
    }

    final List<ReplicaFailure> failures = new CopyOnWriteArrayList<>();
    final List<Reply> childCalls = new CopyOnWriteArrayList<>();
    final CpuIsolation isolation;
    volatile boolean imageChanged;
    volatile boolean imageStalled;
    volatile ByteBuf lastInput;
    volatile long availableBytes = 1L << 40;
    private final NodeLoop loop = new NodeLoop("worker");
    private final Path directory;
    private final ModelProcesses processes;
    private final WorkerCore<ByteBuf> core;
    private final DispatchEndpoint<ByteBuf>.Session session;
    private final Map<Long, CompletableFuture<Reply>> replies = new HashMap<>();
    private final Map<Long, Runnable> redispatches = new HashMap<>();
    private final Policy.Builder policy = Policy.newBuilder();
    private long sequence;
    private HostedInstance lastProcess;

    WorkerFixture(Path directory, int slotCount) {
        this(directory, slotCount, CpuIsolation.Mode.NICE, List.of(), null);
    }

    WorkerFixture(
            Path directory, int slotCount, CpuIsolation.Mode mode, List<String> javaOptions, Path cacheDirectory) {
        this(directory, slotCount, mode, javaOptions, cacheDirectory, TIMEOUT);
    }

    WorkerFixture(Path directory, int slotCount, Duration loadTimeout) {
        this(directory, slotCount, CpuIsolation.Mode.NICE, List.of(), null, loadTimeout);
    }

    private WorkerFixture(
            Path directory,
            int slotCount,
            CpuIsolation.Mode mode,
            List<String> javaOptions,
            Path cacheDirectory,
            Duration loadTimeout) {
        this.directory = directory;
        isolation = new CpuIsolation(mode, slotCount, 0);
        ModelCommand command = new ModelCommand(directory.resolve("run"), slotCount, javaOptions, cacheDirectory);
        processes = loop.callAndWait(() -> new ModelProcesses(
                loop, command, isolation, loadTimeout, () -> availableBytes, () -> 1000 * loop.getNanos()));
        WorkerSpec spec = WorkerSpec.newBuilder()
                .setSlotCount(slotCount)
                .setMemoryBytes(64L << 30)
                .setMaxModels(1000)
                .setMaxSharedReplicas(ModelCommand.MAX_SHARED_REPLICAS)
                .setAllowsProcessRuntime(true)
                .build();
        WorkerCore.LeaderOutput leader = (WorkerReport report) -> {
            failures.addAll(report.getFailuresList());
            return true;
        };
        core = loop.callAndWait(() -> new WorkerCore<>(
                "worker",
                spec,
                loop,
                (model, artifact, replicaClass, events) -> {
                    lastProcess = processes.createInstance(model, true, events, createImage(artifact));
                    return lastProcess;
                },
                GatewaySession.PAYLOADS,
                leader));
        session = loop.callAndWait(() -> core.getEndpoint().openSession(this::onMessage));
    }

    private ArtifactImage createImage(ApprovedArtifact artifact) {
        return new ArtifactImage() {
            @Override
            public CompletableFuture<VerifiedImage> loadImage() {
                return imageStalled
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(
                                new VerifiedImage(Path.of(artifact.getDigest()), () -> !imageChanged));
            }

            @Override
            public long getSizeBytes() {
                return artifact.getSizeBytes();
            }
        };
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("timed out waiting for " + description);
            }
            LockSupport.parkNanos(2_000_000);
        }
    }

    /** Returns an empty value if the thread has exited. */
    static String readStatusField(Path procDirectory, String name) {
        try {
            return Files.readAllLines(procDirectory.resolve("status")).stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .map(line -> line.split("\\s+", -1)[1])
                    .findFirst()
                    .orElse("");
        } catch (IOException e) {
            return "";
        }
    }

    /** Returns 0 if the thread has exited. */
    static long readCpuNanos(long pid, int threadId) {
        String schedstat = ProcessTree.readFile(pid, "task/" + threadId + "/schedstat");
        return schedstat.isEmpty() ? 0 : Long.parseLong(schedstat.split(" ", -1)[0]);
    }

    /** Ends the call in {@code request} with {@code failure}, or if that is empty with its own inputs as the result. */
    void answerChildCall(Reply request, String failure) {
        ChildCall call = request.message().getChildCall();
        ChildResult.Builder result = ChildResult.newBuilder()
                .setAttemptId(call.getAttemptId())
                .setCallId(call.getCallId())
                .setFailure(failure);
        ByteBuf outputs = encodeInputs(ParameterRecords.NONE, request.outputs().toArray(Tensor[]::new));
        loop.execute(() -> session.onMessage(
                GatewayMessage.newBuilder().setChildResult(result).build(), outputs));
    }

    private void onMessage(WorkerMessage message, ByteBuf payload) {
        List<Tensor> outputs = List.of();
        List<Parameter> parameters = List.of();
        if (payload != null) {
            TensorBatch batch = TensorBatch.decodeBatch(ByteBuffer.wrap(ByteBufUtil.getBytes(payload)));
            outputs = batch.tensors();
            parameters = ParameterRecords.decodeParameters(batch.parameterRecords());
            payload.release();
        }
        if (message.hasChildCall()) {
            ChildCredit.Builder credit = ChildCredit.newBuilder()
                    .setAttemptId(message.getChildCall().getAttemptId())
                    .setCallId(message.getChildCall().getCallId());
            if (payload == null) {
                loop.execute(() -> session.onMessage(
                        GatewayMessage.newBuilder().setChildCredit(credit).build(), null));
            } else {
                childCalls.add(new Reply(message, outputs, parameters));
            }
            return;
        }
        Refused refused = message.getRefused();
        if (message.hasRefused() && refused.getCause() == Refused.Cause.BUSY) {
            // As a gateway does after a split, or while the queue is full. The queue's limit depends on measured times.
            loop.schedule(
                    Math.min(refused.getFreeInNanos(), MAX_REDISPATCH_DELAY_NANOS),
                    redispatches.get(refused.getAttemptId()));
            return;
        }
        redispatches.remove(message.getCompleted().getAttemptId() + refused.getAttemptId());
        // The ids of the absent bodies are 0.
        CompletableFuture<Reply> reply = replies.remove(message.getCompleted().getAttemptId()
                + message.getRefused().getAttemptId()
                + message.getProbeReply().getProbeId());
        if (reply != null) {
            reply.complete(new Reply(message, outputs, parameters));
        }
    }

    /** Writes an artifact with {@code header} as its first line, and returns a model that approves it. */
    ModelPolicy.Builder createModel(String name, String header) throws IOException {
        return createModel(name, Files.writeString(directory.resolve(name), header + "\n"));
    }

    static ModelPolicy.Builder createModel(String name, Path artifact) {
        return ModelPolicy.newBuilder()
                .setName(name)
                .setRuntime("synthetic")
                .setMemoryBytes(1 << 20)
                .setDeadlineNanos(TIMEOUT.toNanos())
                .setActiveDigest(artifact.toString())
                .addApproved(ApprovedArtifact.newBuilder().setDigest(artifact.toString()));
    }

    /** A critical model gets one exclusive slot. */
    void startLoad(ModelPolicy.Builder model) {
        loop.callAndWait(() -> {
            policy.addModels(model);
            publishPolicy();
            core.applyAssignment(Assignment.newBuilder()
                    .setSequence(++sequence)
                    .addReplicas(DesiredReplica.newBuilder()
                            .setModel(model.getName())
                            .setDigest(model.getActiveDigest())
                            .setExclusiveSlots(model.getPriority() == Priority.CRITICAL ? 1 : 0))
                    .build());
            return null;
        });
    }

    /** Replaces the entry of the model that was loaded last. */
    void changeModel(ModelPolicy.Builder model) {
        runOnLoop(_ -> {
            policy.setModels(policy.getModelsCount() - 1, model);
            publishPolicy();
        });
    }

    /** Revokes the model that was loaded last, right after the tasks that the loop has queued. */
    void revokeLastModel() {
        loop.execute(() -> {
            policy.getModelsBuilder(policy.getModelsCount() - 1).clearApproved();
            publishPolicy();
        });
    }

    private void publishPolicy() {
        core.applyPolicyExcerpt(
                new PolicySnapshot(policy.setRevision(++sequence).build())
                        .createExcerpt(policy.getModelsList().stream()
                                .map(ModelPolicy::getName)
                                .toList()));
    }

    void loadModel(ModelPolicy.Builder model) {
        startLoad(model);
        waitUntil(model.getName() + " to be ready", () -> {
            if (failures.stream().anyMatch(failure -> failure.getModel().equals(model.getName()))) {
                throw new AssertionError("the load failed: " + failures);
            }
            return isReady(model.getName());
        });
    }

    /** Returns the spare process for {@code model}, once that is ready. */
    ProcessHandle startSpare(ModelPolicy.Builder model) {
        runOnLoop(host -> host.keepSpare(model.build()));
        waitUntil("a spare process", this::hasSpares);
        return listProcesses().stream()
                .max(Comparator.comparing(
                        process -> process.info().startInstant().orElseThrow()))
                .orElseThrow();
    }

    boolean hasSpares() {
        return loop.callAndWait(processes::hasSpares);
    }

    void evictModel(String name) {
        loop.execute(() -> core.applyAssignment(Assignment.newBuilder()
                .setSequence(++sequence)
                .addEvictions(Eviction.newBuilder().setModel(name).setDigest(getDigest(name)))
                .build()));
    }

    boolean isReady(String name) {
        return loop.callAndWait(core::listReplicas).stream()
                .anyMatch(replica -> replica.getModel().equals(name) && replica.getState() == ReplicaState.READY);
    }

    boolean isShared(String name) {
        return loop.callAndWait(core::listReplicas).stream()
                .anyMatch(replica -> replica.getModel().equals(name) && replica.getShared());
    }

    long getPeakMemoryBytes(String name) {
        return loop.callAndWait(core::listReplicas).stream()
                .filter(replica -> replica.getModel().equals(name))
                .mapToLong(replica -> replica.getPeakMemoryBytes())
                .sum();
    }

    /** Runs {@code action} on the loop, so that no tick of the watchdog intervenes. */
    void runOnLoop(Consumer<ModelProcesses> action) {
        loop.callAndWait(() -> {
            action.accept(processes);
            return null;
        });
    }

    /** Returns the result of {@code reader}, which runs once the messages of {@code sender} have arrived, and before any has ended. */
    <T> T sendAndRead(Runnable sender, Supplier<T> reader) {
        return loop.callAndWait(() -> {
                    sender.run();
                    return CompletableFuture.supplyAsync(reader, loop);
                })
                .join();
    }

    long getReservedBytes() {
        return loop.callAndWait(core::getReservedBytes);
    }

    ReplicaFailure waitForFailure() {
        waitUntil("a failure", () -> !failures.isEmpty());
        return failures.getFirst();
    }

    /** Returns the model processes of this fixture. */
    List<ProcessHandle> listProcesses() {
        return ProcessHandle.current()
                .children()
                .filter(child -> {
                    try {
                        return Files.isSameFile(Path.of("/proc/" + child.pid() + "/cwd"), directory.resolve("run"));
                    } catch (IOException e) {
                        return false;
                    }
                })
                .toList();
    }

    private String getDigest(String name) {
        return core.getPolicy().findModel(name).getActiveDigest();
    }

    CompletableFuture<Reply> sendRequest(String name, Tensor... inputs) {
        return sendRequest(name, TIMEOUT, inputs);
    }

    /** The request is stopped after {@code timeout}. */
    CompletableFuture<Reply> sendRequest(String name, Duration timeout, Tensor... inputs) {
        return sendRequest(name, timeout, ParameterRecords.NONE, inputs);
    }

    /** {@code trailer} has the names of the requested outputs, and parameter records. */
    CompletableFuture<Reply> sendRequest(String name, Duration timeout, byte[] trailer, Tensor... inputs) {
        lastInput = encodeInputs(trailer, inputs);
        return sendMessage(
                id -> GatewayMessage.newBuilder()
                        .setDispatch(Dispatch.newBuilder()
                                .setAttemptId(id)
                                .setModel(name)
                                .setDigest(getDigest(name))
                                .setTenant("tenant-1")
                                .setStopNanos(loop.getNanos() + timeout.toNanos())
                                .setDeadlineNanos(loop.getNanos() + TIMEOUT.toNanos())),
                lastInput,
                () -> encodeInputs(trailer, inputs));
    }

    private static ByteBuf encodeInputs(byte[] trailer, Tensor... inputs) {
        ByteBuffer batch = ByteBuffer.allocateDirect(TensorBatch.getEncodedSize(List.of(inputs)) + trailer.length);
        TensorBatch.encodeTensors(List.of(inputs), batch);
        return Unpooled.wrappedBuffer(batch.put(trailer).flip());
    }

    /** Passes a batch straight to the process of the last load, with one request for each of {@code inputs}. */
    private void startBatch(List<Tensor> inputs, ReplicaExecutor.Completion<ByteBuf> completion) {
        loop.execute(() -> lastProcess.execute(
                BitSet.valueOf(new long[] {1}),
                inputs.stream()
                        .map(input -> encodeInputs(ParameterRecords.NONE, input))
                        .toList(),
                completion));
    }

    /** Returns the outcomes by index, without those of the requests that a split has given up. */
    Map<Integer, RequestOutcome<ByteBuf>> runBatch(List<Tensor> inputs, Runnable splitListener) {
        CompletableFuture<Map<Integer, RequestOutcome<ByteBuf>>> completed = new CompletableFuture<>();
        startBatch(inputs, new ReplicaExecutor.Completion<>() {
            private final Map<Integer, RequestOutcome<ByteBuf>> outcomesByIndex = new HashMap<>();
            private int nextIndex;

            @Override
            public void split(List<RequestOutcome<ByteBuf>> finished, int keptIndex) {
                finished.forEach(outcome -> outcomesByIndex.put(nextIndex++, outcome));
                nextIndex = keptIndex;
                splitListener.run();
            }

            @Override
            public void complete(List<RequestOutcome<ByteBuf>> outcomes, ExecutionTime time) {
                outcomes.forEach(outcome -> outcomesByIndex.put(nextIndex++, outcome));
                completed.complete(outcomesByIndex);
            }
        });
        return completed.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    long getLastMessageId() {
        return loop.callAndWait(() -> sequence);
    }

    int countBusySlots() {
        return loop.callAndWait(core.getSlots()::countBusySlots);
    }

    void sendCancel(long attemptId) {
        loop.execute(() -> session.onMessage(
                GatewayMessage.newBuilder()
                        .setCancel(Cancel.newBuilder().setAttemptId(attemptId))
                        .build(),
                null));
    }

    /** Cancels the last request, and waits until it has lost its slot. No other request may be running. */
    void cancelLastRequest() {
        sendCancel(getLastMessageId());
        waitUntil("the cancelled request to lose its slot", () -> countBusySlots() == 0);
    }

    CompletableFuture<Reply> sendProbe(String name) {
        return sendProbe(name, 0);
    }

    CompletableFuture<Reply> sendProbe(String name, long attemptId) {
        return sendMessage(
                id -> GatewayMessage.newBuilder()
                        .setProbe(Probe.newBuilder()
                                .setProbeId(id)
                                .setAttemptId(attemptId)
                                .setModel(name)
                                .setDigest(getDigest(name))),
                null,
                () -> null);
    }

    private CompletableFuture<Reply> sendMessage(
            LongFunction<GatewayMessage.Builder> message, ByteBuf payload, Supplier<ByteBuf> nextPayload) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        loop.execute(() -> {
            replies.put(++sequence, reply);
            GatewayMessage built = message.apply(sequence).build();
            redispatches.put(sequence, () -> session.onMessage(built, nextPayload.get()));
            session.onMessage(built, payload);
        });
        return reply.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        loop.execute(core::drainReplicas);
        waitUntil("the model processes to exit", () -> loop.callAndWait(core::isEmpty));
        loop.execute(processes::close);
        loop.close();
    }
}
