package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.artifact.VerifiedImage;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.core.slots.ReplicaExecutor;
import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Creates the ahead-of-time cache with which model processes start faster and share their classes. */
public final class ModelTraining implements ReplicaHost.Events {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final ModelProcess process;
    private final Queue<Tensor> inputs = new ArrayDeque<>(List.of(
            Tensor.createBytes("input", new byte[100]),
            Tensor.createBytes("input", new byte[100_000]),
            Tensor.createBytes("unknown", new byte[1])));
    private String failure = "";

    private ModelTraining(ModelProcesses processes, Path artifact) {
        process = processes.createProcess(
                ModelPolicy.newBuilder()
                        .setRuntime("synthetic")
                        .setMemoryBytes(1 << 20)
                        .setDeadlineNanos(TIMEOUT.toNanos())
                        .build(),
                false,
                this,
                () -> CompletableFuture.completedFuture(VerifiedImage.ofImmutableFile(artifact)));
        process.startProcess();
    }

    /** Runs a model process once and replaces the cache in {@code cacheDirectory} atomically. Takes a few seconds. */
    public static void createCache(Path cacheDirectory) {
        try (NodeLoop loop = new NodeLoop("training")) {
            Path directory = Files.createTempDirectory(Files.createDirectories(cacheDirectory), "model-training");
            try {
                Files.move(
                        runTraining(loop, directory.toAbsolutePath()),
                        ModelCommand.getCacheFile(cacheDirectory),
                        StandardCopyOption.ATOMIC_MOVE);
            } finally {
                FileTrees.deleteTree(directory);
            }
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot create the model cache in " + cacheDirectory + ": " + ErrorMessages.describeError(e), e);
        }
    }

    private static Path runTraining(NodeLoop loop, Path directory) throws IOException {
        Path artifact = Files.writeString(
                directory.resolve("artifact"),
                "{\"compute_ms\": 1.5, \"load_ms\": 1, \"compute\": \"wait\", \"key\": \"training\"}\n",
                UTF_8);
        Path output = directory.resolve("model.aot");
        ModelCommand command = new ModelCommand(directory.resolve("run"), 1, List.of(), null).withCacheOutput(output);
        ModelProcesses processes = loop.callAndWait(
                () -> new ModelProcesses(loop, command, new CpuIsolation(CpuIsolation.Mode.NONE, 1, 0), TIMEOUT));
        ModelTraining training = loop.callAndWait(() -> new ModelTraining(processes, artifact));
        training.process
                .getExit()
                .copy()
                .completeOnTimeout(null, TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
        // Closing deletes the socket file, which must not race with the caller's deletion of the directory.
        loop.callAndWait(() -> {
            processes.close();
            return true;
        });
        if (!training.process.getExit().isDone() || !Files.exists(output)) {
            throw new OperationFailedException(
                    "the training run of a model process wrote no cache. " + training.failure);
        }
        return output;
    }

    private void sendNextRequest() {
        if (inputs.isEmpty()) {
            process.probe(process::requestExit);
            return;
        }
        List<Tensor> tensors = List.of(inputs.remove());
        ByteBuffer batch = ByteBuffer.allocate(TensorBatch.getEncodedSize(tensors));
        TensorBatch.encodeTensors(tensors, batch);
        BitSet slotIndexes = new BitSet();
        slotIndexes.set(0);
        ReplicaExecutor.Execution execution =
                process.execute(slotIndexes, List.of(Unpooled.wrappedBuffer(batch.array())), (outcomes, time) -> {
                    ByteBuf output = outcomes.getFirst().output();
                    if (output != null) {
                        output.release();
                    }
                    sendNextRequest();
                });
        execution.suspend();
        process.probe(() -> {});
        execution.resume(slotIndexes);
    }

    @Override
    public void onLoading() {}

    @Override
    public void onReady(ModelSignature signature, long warmUpNanos) {
        sendNextRequest();
    }

    @Override
    public void onFailed(ReplicaFailure.Kind kind, String message) {
        failure = message;
        process.stopProcess();
    }

    @Override
    public void onExited() {}
}
