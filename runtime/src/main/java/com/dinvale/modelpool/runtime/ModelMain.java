package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** A model process: one replica, with a thread for each slot of its worker. It exits when its control connection closes. */
public final class ModelMain {
    private static final long REPEATED_WARM_UP_LIMIT_NANOS = 250_000_000;
    private static final int MAX_RUN_COUNT = 3;

    private final ModelRuntime runtime;
    private final long launchId;
    private final Map<Integer, RequestControl> controlsByThreadId = new ConcurrentHashMap<>();
    private volatile @Nullable Model model;
    private volatile @Nullable UnpackedArchive archive;
    private int threadCount;

    private ModelMain(ModelRuntime runtime, long launchId) {
        this.runtime = runtime;
        this.launchId = launchId;
    }

    /** Arguments: the runtime, the launch id, the worker's slot count and its process id. */
    public static void main(String[] arguments) throws IOException {
        Linux.setParentDeathSignal(Linux.SIGKILL);
        if (Linux.getParentPid() != Integer.parseInt(arguments[3])) {
            return;
        }
        ModelMain process = new ModelMain(ModelRuntime.parseName(arguments[0]), Long.parseLong(arguments[1]));
        process.runtime.initializeRuntime();
        // The first connection initializes classes, which the request threads would otherwise race to do.
        ModelChannel control = new ModelChannel(process.launchId, ModelProtocol.CONTROL_INDEX, ThreadIds.getCurrent());
        ReplicaExit.setControlChannel(control);
        while (process.threadCount < Integer.parseInt(arguments[2])) {
            process.startRequestThread();
        }
        try {
            while (true) {
                process.serveControlFrame(control, control.readFrame());
            }
        } catch (IOException expected) {
            // The worker has closed the connection, or is gone. The process exits with its main thread.
        }
    }

    private void startRequestThread() {
        int index = threadCount++;
        Thread.ofPlatform().name("slot-" + index).daemon().start(() -> serveRequests(index));
    }

    private void serveControlFrame(ModelChannel channel, ModelChannel.Frame frame) throws IOException {
        ByteBuffer body = frame.body();
        switch (frame.kind()) {
            case ModelProtocol.LOAD -> serveLoad(channel, body);
            case ModelProtocol.PROBE -> serveProbe(channel, body);
            case ModelProtocol.ADD_THREAD -> startRequestThread();
            case ModelProtocol.CANCEL -> findControl(body).cancelRequest(body.getLong());
            case ModelProtocol.SUSPEND -> findControl(body).setSuspended(body.getLong(), true);
            case ModelProtocol.RESUME -> findControl(body).setSuspended(body.getLong(), false);
            default -> throw new IllegalStateException("a control frame has kind " + frame.kind());
        }
    }

    private RequestControl findControl(ByteBuffer body) {
        return Objects.requireNonNull(controlsByThreadId.get(body.getInt()));
    }

    private void serveProbe(ModelChannel channel, ByteBuffer body) throws IOException {
        ByteBuffer costs = ByteBuffer.allocate(body.remaining() / ModelProtocol.REQUEST_ID_BYTES * Long.BYTES);
        while (body.hasRemaining()) {
            costs.putLong(findControl(body).getCostNanos(body.getLong()));
        }
        channel.setReply(ModelProtocol.PROBE, costs.array());
        channel.sendReply();
    }

    private void serveLoad(ModelChannel channel, ByteBuffer body) throws IOException {
        try {
            channel.setReply(ModelProtocol.LOADED, loadModel(body));
        } catch (IOException | RuntimeException | LinkageError | OutOfMemoryError e) {
            setErrorReply(channel, e);
        }
        channel.sendReply();
    }

    @SuppressWarnings("CatchAndPrintStackTrace") // Standard error is the worker's log.
    private void serveRequests(int threadIndex) {
        try {
            int threadId = ThreadIds.getCurrent();
            RequestControl control = new RequestControl(threadId);
            controlsByThreadId.put(threadId, control);
            try (ModelChannel channel = new ModelChannel(launchId, threadIndex, threadId);
                    RequestMeter meter = new RequestMeter(threadId)) {
                for (long number = 1; ; number++) {
                    serveRequest(channel, control, meter, number);
                }
            }
        } catch (IOException expected) {
            // The worker has closed the connection.
        } catch (RuntimeException | Error e) {
            e.printStackTrace();
            ReplicaExit.exitProcess(1, "");
        }
    }

    private void serveRequest(ModelChannel channel, RequestControl control, RequestMeter meter, long number)
            throws IOException {
        try {
            ByteBuffer batch = channel.readFrame().body();
            meter.startRequest(Objects.requireNonNull(model, "model").getSuspension());
            runRequest(Objects.requireNonNull(model, "model"), batch, control, number, channel::setResultReply);
        } catch (RuntimeException | LinkageError | OutOfMemoryError e) {
            setErrorReply(channel, e);
        }
        meter.finishRequest(control, number);
        channel.sendReply(meter.getCpuNanos(), meter.getBlockedNanos());
    }

    private static void setErrorReply(ModelChannel channel, Throwable error) {
        switch (error) {
            case OutputsTooLargeException e ->
                channel.setTextReply(ModelProtocol.OUTPUTS_TOO_LARGE, String.valueOf(e.getMessage()));
            case InvalidInputException e ->
                channel.setTextReply(ModelProtocol.INVALID_INPUT, String.valueOf(e.getMessage()));
            case UnpackedArchive.DiskFullException e ->
                channel.setReply(
                        ModelProtocol.DISK_FULL,
                        ByteBuffer.allocate(Long.BYTES).putLong(e.neededBytes).array());
            case UnpackedArchive.FilesEvictedException e -> channel.setTextReply(ModelProtocol.FILES_EVICTED, "");
            case OutOfMemoryError e -> channel.setTextReply(ModelProtocol.OUT_OF_MEMORY, "");
            case OperationFailedException e ->
                channel.setTextReply(ModelProtocol.FAILED, String.valueOf(e.getMessage()));
            default -> channel.setTextReply(ModelProtocol.FAILED, error.toString());
        }
    }

    private void runRequest(
            Model loaded, ByteBuffer batch, RequestControl control, long number, Model.OutputSink sink) {
        control.beginRequest(number, loaded.getSuspension() != ModelProtocol.Suspension.SIGNAL);
        List<Long> checksums = new ArrayList<>(0);
        Model.OutputSink repetitionSink = (outputs, parameterRecords) -> {
            checksums.add(computeChecksum(outputs));
            sink.writeOutputs(outputs, parameterRecords);
        };
        for (int runCount = 0; runCount < MAX_RUN_COUNT; runCount++) {
            long evictionCount = getEvictionCount();
            runInference(loaded, batch.duplicate(), control, runCount == 0 ? sink : repetitionSink);
            // A page that was read from the disk during the run may have been evicted again before its check.
            if (getEvictionCount() == evictionCount) {
                return;
            }
            control.throwIfCancelled();
        }
        // While a backup reads evicted files, every run is suspect. A transient fault does not repeat its result.
        if (Collections.frequency(checksums, checksums.getLast()) == 1) {
            throw new OperationFailedException("the model's files were evicted from memory during each of "
                    + MAX_RUN_COUNT + " runs, whose results differ; raise its memory and the worker's RLIMIT_MEMLOCK");
        }
    }

    private static long computeChecksum(List<Tensor> tensors) {
        CRC32 checksum = new CRC32();
        for (Tensor tensor : tensors) {
            checksum.update((tensor.getName() + Arrays.toString(tensor.getShape())).getBytes(UTF_8));
            checksum.update(tensor.getData().duplicate());
        }
        return checksum.getValue();
    }

    private long getEvictionCount() {
        UnpackedArchive files = archive;
        return files == null ? 0 : files.getEvictionCount();
    }

    private void runInference(Model loaded, ByteBuffer batch, RequestControl control, Model.OutputSink sink) {
        try {
            loaded.runInference(
                    loaded.getSignature().decodeRequest(batch, runtime == ModelRuntime.PROCESS), control, sink);
        } finally {
            // A cancelled request has no result, and its thread may be too starved to hold a lock.
            if (!control.isCancelled()) {
                exitIfArchiveChanged();
            }
        }
    }

    private void exitIfArchiveChanged() {
        UnpackedArchive files = archive;
        String change = files == null ? null : files.findChange();
        if (change != null) {
            ReplicaExit.exitProcess(ModelProtocol.ARTIFACT_CHANGED_STATUS, change);
        }
    }

    /** Returns the body of the {@code LOADED} frame. */
    private byte[] loadModel(ByteBuffer request) throws IOException {
        long handOverNanos = request.getLong();
        long memoryBytes = request.getLong();
        long loadLimitBytes = request.getLong();
        long lockableBytes = request.getLong();
        LoadRequest load = new LoadRequest(
                Path.of(UTF_8.decode(request).toString()),
                memoryBytes,
                lockableBytes,
                threadCount,
                Path.of(Long.toString(launchId)));
        long budgetBytes = memoryBytes + ModelProtocol.RUNTIME_HEADROOM_BYTES;
        long parsedFileBytes = runtime == ModelRuntime.ONNX ? Files.size(load.artifact()) : 0;
        ProcessMemory.recordBase();
        ProcessMemory.setBudgetBytes(Math.min(loadLimitBytes, budgetBytes + parsedFileBytes));
        archive = runtime.unpackArchive(load);
        Model loaded = runtime.loadModel(load, archive);
        long warmUpNanos = warmUp(loaded);
        if (warmUpNanos < REPEATED_WARM_UP_LIMIT_NANOS) {
            // The first run includes class loading and lazy initialization, so only the second shows the service time.
            warmUpNanos = Math.min(warmUpNanos, warmUp(loaded));
        }
        if (archive != null) {
            archive.finishLoad();
            exitIfArchiveChanged();
        }
        if (getEvictionCount() > 0) {
            throw new UnpackedArchive.FilesEvictedException();
        }
        ProcessMemory.setBudgetBytes(budgetBytes);
        if (!ProcessMemory.makeRoom(0)) {
            throw new OutOfMemoryError();
        }
        loaded.finishLoad();
        model = loaded;
        ByteArrayOutputStream reply = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(reply);
        output.writeLong(warmUpNanos);
        output.writeLong(archive == null ? 0 : archive.sumMappedBytes());
        output.writeUTF(loaded.getSuspension().name());
        loaded.getSignature().writeTo(output);
        sleepUntil(handOverNanos + loaded.getMinLoadNanos());
        return reply.toByteArray();
    }

    /** Runs a request through the same code as a request thread does, and returns its duration. */
    private long warmUp(Model loaded) throws IOException {
        ByteBuffer batch = encodeTensors(loaded.createWarmUpInputs());
        RequestControl control = new RequestControl(ThreadIds.getCurrent());
        long startNanos = System.nanoTime();
        try {
            runRequest(loaded, batch, control, 1, (outputs, _) -> encodeTensors(outputs));
        } catch (InvalidInputException | OperationFailedException e) {
            // A signature does not say which values or sizes are valid, so a sound model may reject these inputs.
            System.err.println("the model rejects its warm-up inputs: " + e.getMessage());
        }
        return System.nanoTime() - startNanos;
    }

    private static ByteBuffer encodeTensors(List<Tensor> tensors) {
        ByteBuffer batch = ByteBuffer.allocateDirect(TensorBatch.getEncodedSize(tensors));
        TensorBatch.encodeTensors(tensors, batch);
        return batch.flip();
    }

    private static void sleepUntil(long endNanos) {
        for (long nanos = endNanos - System.nanoTime(); nanos > 0; nanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(nanos);
        }
    }
}
