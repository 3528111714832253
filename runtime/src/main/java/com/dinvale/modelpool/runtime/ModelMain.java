package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A model process: one replica or many shared ones, with a thread for each slot of its worker. It exits when its control connection closes. */
public final class ModelMain {
    /** The last argument of a spare that will be a shared process. */
    public static final String SHARED_SPARE = "shared-spare";

    private final ModelRuntime runtime;
    private final long launchId;
    private final Map<Integer, RequestControl> controlsByThreadId = new ConcurrentHashMap<>();
    private final SharedModels sharedModels;
    private volatile @Nullable BatchRunner runner;
    private int threadCount;

    private ModelMain(ModelRuntime runtime, long launchId) {
        this.runtime = runtime;
        this.launchId = launchId;
        sharedModels = new SharedModels(runtime);
    }

    /** Arguments: the runtime, the launch id, the worker's slot count, its process id, and {@code spare} for one that should warm up. */
    public static void main(String[] arguments) throws IOException {
        Linux.setParentDeathSignal(Linux.SIGKILL);
        if (Linux.getParentPid() != Integer.parseInt(arguments[3])) {
            return;
        }
        ModelMain process = new ModelMain(ModelRuntime.parseName(arguments[0]), Long.parseLong(arguments[1]));
        process.runtime.initializeRuntime();
        if (arguments.length > 4) {
            if (arguments[4].equals(SHARED_SPARE)) {
                SpareWarmUp.runLoads(process.launchId, process.runtime, process.sharedModels);
            }
            SpareWarmUp.runRequests(
                    process.launchId,
                    (socketName, warmUpModel) -> process.serveRequests(socketName, 0, _ -> warmUpModel));
        }
        // The first connection initializes classes, which the request threads would otherwise race to do.
        ModelChannel control = new ModelChannel(
                ModelProtocol.SOCKET_NAME, process.launchId, ModelProtocol.CONTROL_INDEX, ThreadIds.getCurrent());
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
        Thread.ofPlatform()
                .name("slot-" + index)
                .daemon()
                .start(() -> serveRequests(ModelProtocol.SOCKET_NAME, index, this::getRunner));
    }

    private BatchRunner getRunner(int modelId) {
        return modelId == ModelProtocol.SOLE_MODEL_ID
                ? Objects.requireNonNull(runner)
                : sharedModels.getRunner(modelId);
    }

    private void serveControlFrame(ModelChannel channel, ModelChannel.Frame frame) throws IOException {
        ByteBuffer body = frame.body();
        switch (frame.kind()) {
            case ModelProtocol.LOAD -> serveLoad(channel, body);
            case ModelProtocol.PROBE -> serveProbe(channel, body);
            case ModelProtocol.ADD_THREAD -> startRequestThread();
            case ModelProtocol.CANCEL -> findControl(body).cancelRequest(body.getLong());
            case ModelProtocol.SPLIT -> findControl(body).splitBatch(body.getLong());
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
            channel.setErrorReply(0, e);
        }
        channel.sendReply();
    }

    @SuppressWarnings("CatchAndPrintStackTrace") // Standard error is the worker's log.
    private void serveRequests(String socketName, int threadIndex, IntFunction<BatchRunner> runners) {
        try {
            int threadId = ThreadIds.getCurrent();
            RequestControl control = new RequestControl(threadId);
            controlsByThreadId.put(threadId, control);
            try (ModelChannel channel = new ModelChannel(socketName, launchId, threadIndex, threadId);
                    RequestMeter meter = new RequestMeter(control)) {
                new RequestLoop(channel, control, meter, runners, sharedModels).serveBatches();
            }
        } catch (IOException expected) {
            // The worker has closed the connection.
        } catch (RuntimeException | Error e) {
            e.printStackTrace();
            ReplicaExit.exitProcess(1, "");
        }
    }

    /** Returns the body of the {@code LOADED} frame. */
    private byte[] loadModel(ByteBuffer request) throws IOException {
        long handOverNanos = request.getLong();
        long memoryBytes = request.getLong();
        long loadLimitBytes = request.getLong();
        long lockableBytes = request.getLong();
        int threadsPerRequest = request.getInt();
        String[] paths = UTF_8.decode(request).toString().split("\0", -1);
        LoadRequest load = new LoadRequest(
                Path.of(paths[0]),
                memoryBytes,
                lockableBytes,
                threadCount,
                threadsPerRequest,
                Path.of(Long.toString(launchId)),
                paths.length > 1 ? Path.of(paths[1]) : null);
        long budgetBytes = memoryBytes + ModelProtocol.RUNTIME_HEADROOM_BYTES;
        long parsedFileBytes = runtime == ModelRuntime.ONNX ? Files.size(load.artifact()) : 0;
        ProcessMemory.recordBase();
        ProcessMemory.setBudgetBytes(Math.min(loadLimitBytes, budgetBytes + parsedFileBytes));
        UnpackedArchive archive = runtime.unpackArchive(load);
        Model loaded = runtime.loadModel(load, archive);
        BatchRunner batchRunner = new BatchRunner(loaded, archive);
        long warmUpNanos = batchRunner.warmUp(ThreadIds.getCurrent());
        if (archive != null) {
            archive.finishLoad();
            batchRunner.exitIfArchiveChanged();
        }
        if (batchRunner.getEvictionCount() > 0) {
            throw new UnpackedArchive.FilesEvictedException();
        }
        ProcessMemory.setBudgetBytes(budgetBytes);
        if (!ProcessMemory.ensureCapacity(0)) {
            throw new OutOfMemoryError();
        }
        loaded.finishLoad();
        runner = batchRunner;
        ByteArrayOutputStream reply = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(reply);
        output.writeLong(warmUpNanos);
        output.writeLong(archive == null ? 0 : archive.sumMappedBytes());
        output.writeInt(loaded.getMaxBatchCount());
        output.writeUTF(loaded.getSuspension().name());
        loaded.getSignature().writeTo(output);
        for (int threadId : loaded.getHelperThreadIds()) {
            output.writeInt(threadId);
        }
        sleepUntil(handOverNanos + loaded.getMinLoadNanos());
        return reply.toByteArray();
    }

    private static void sleepUntil(long endNanos) {
        for (long nanos = endNanos - System.nanoTime(); nanos > 0; nanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(nanos);
        }
    }
}
