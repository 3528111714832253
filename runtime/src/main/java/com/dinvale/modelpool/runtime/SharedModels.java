package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.api.format.FileType;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The models of a shared process, by the ids that the worker gives them. Thread-safe. */
final class SharedModels {
    /** A session may exceed its memory by this much, because the first use of an operator initializes shared tables. */
    private static final long SESSION_TOLERANCE_BYTES = 16 << 20;

    /** Freed pages return to the kernel once models with this much memory have been unloaded and not replaced. */
    private static final long TRIM_BYTES = 32 << 20;

    private static final long PEAK_STEP_BYTES = 1 << 20;

    /** A model may list every one of its weights as an input, and an exhausted heap would end the process. */
    private static final int HEAP_BYTES_PER_SIGNATURE_BYTE = 8;

    private record Entry(BatchRunner runner, long memoryBytes, long heapBytes) {}

    private final ModelRuntime runtime;
    private final Map<Integer, Entry> entriesById = new ConcurrentHashMap<>();
    private final AtomicLong freedBytes = new AtomicLong();
    private final AtomicLong signatureHeapBytes = new AtomicLong();
    private @Nullable SharedMemoryMonitor monitor;

    SharedModels(ModelRuntime runtime) {
        this.runtime = runtime;
    }

    BatchRunner getRunner(int modelId) {
        return Objects.requireNonNull(entriesById.get(modelId), "a request names no loaded model").runner;
    }

    /** Answers a {@link ModelProtocol#LOAD_SHARED} or an {@link ModelProtocol#UNLOAD} on thread {@code threadId}. */
    void serveFrame(ModelChannel channel, ModelChannel.Frame frame, int threadId) throws IOException {
        ByteBuffer body = frame.body();
        int modelId = body.getInt();
        if (frame.kind() == ModelProtocol.UNLOAD) {
            unloadModel(modelId);
            channel.setReply(ModelProtocol.UNLOAD, new byte[0]);
        } else {
            long memoryBytes = body.getLong();
            long limitBytes = body.getLong();
            Path artifact = Path.of(UTF_8.decode(body).toString());
            try {
                channel.setReply(
                        ModelProtocol.LOAD_SHARED, loadModel(modelId, artifact, memoryBytes, limitBytes, threadId));
            } catch (NotShareableException e) {
                channel.setReply(
                        ModelProtocol.NOT_SHAREABLE,
                        String.valueOf(e.getMessage()).getBytes(UTF_8));
            } catch (IOException | RuntimeException | LinkageError | OutOfMemoryError e) {
                channel.setErrorReply(0, e);
            }
        }
        channel.sendReply();
    }

    /** Returns the body of the reply. */
    byte[] loadModel(int modelId, Path artifact, long memoryBytes, long limitBytes, int threadId) throws IOException {
        Model model;
        try {
            model = runtime == ModelRuntime.ONNX
                    ? loadOnnxModel(modelId, artifact, memoryBytes, limitBytes, threadId)
                    : new SyntheticModel(artifact, memoryBytes);
        } catch (InvalidInputException e) {
            throw runtime.explainRejection(artifact, e);
        }
        try {
            BatchRunner runner = new BatchRunner(model, null);
            ByteArrayOutputStream reply = new ByteArrayOutputStream();
            DataOutputStream output = new DataOutputStream(reply);
            output.writeLong(runner.warmUp(threadId));
            output.writeLong(model.getMinLoadNanos());
            output.writeUTF(model.getSuspension().name());
            model.getSignature().writeTo(output);
            long heapBytes = (long) HEAP_BYTES_PER_SIGNATURE_BYTE * reply.size();
            if (signatureHeapBytes.addAndGet(heapBytes) > Runtime.getRuntime().maxMemory() / 2) {
                signatureHeapBytes.addAndGet(-heapBytes);
                throw new NotShareableException("the names of its inputs and outputs do not fit the shared heap");
            }
            entriesById.put(modelId, new Entry(runner, memoryBytes, heapBytes));
            freedBytes.updateAndGet(byteCount -> Math.max(0, byteCount - memoryBytes));
            return reply.toByteArray();
        } catch (IOException | RuntimeException | Error e) {
            model.unloadModel();
            throw e;
        }
    }

    private Model loadOnnxModel(int modelId, Path artifact, long memoryBytes, long limitBytes, int threadId)
            throws IOException {
        if (FileType.detectType(ByteSource.ofFile(artifact)).isArchive()) {
            throw new NotShareableException("its artifact is an archive");
        }
        long artifactBytes = Files.size(artifact);
        long budgetBytes = limitBytes + ModelProtocol.RUNTIME_HEADROOM_BYTES;
        SharedMemoryMonitor memory = getMonitor();
        try (SharedMemoryMonitor.Account load = memory.registerLoad(threadId, budgetBytes + artifactBytes)) {
            Model model = OnnxModel.loadShared(
                    artifact, memory.limitRequests(budgetBytes - artifactBytes, createPeakReporter(modelId)));
            if (!load.hasExceededMemory() && !load.retainsMoreThan(memoryBytes + SESSION_TOLERANCE_BYTES)) {
                return model;
            }
            model.unloadModel();
        } catch (OutOfMemoryError expected) {
            // A process of its own measures exactly, and so decides whether the load fails.
        }
        throw new NotShareableException("its session needs more than " + memoryBytes + " bytes");
    }

    private static LongConsumer createPeakReporter(int modelId) {
        AtomicLong reportedBytes = new AtomicLong();
        return byteCount -> {
            if (byteCount > reportedBytes.get() + PEAK_STEP_BYTES) {
                reportedBytes.accumulateAndGet(byteCount, Math::max);
                ReplicaExit.sendControlFrame(
                        ModelProtocol.MEMORY_PEAK,
                        ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                                .putInt(modelId)
                                .putLong(byteCount)
                                .array());
            }
        };
    }

    private synchronized SharedMemoryMonitor getMonitor() {
        if (monitor == null) {
            monitor = new SharedMemoryMonitor();
        }
        return monitor;
    }

    void unloadModel(int modelId) {
        Entry entry = Objects.requireNonNull(entriesById.remove(modelId), "an unload names no loaded model");
        entry.runner.getModel().unloadModel();
        signatureHeapBytes.addAndGet(-entry.heapBytes);
        if (freedBytes.addAndGet(entry.memoryBytes) >= TRIM_BYTES) {
            freedBytes.set(0);
            ProcessMemory.releaseFreedMemory();
        }
    }
}
