package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A model process: one replica, with a thread for each slot of its worker. It exits when its control connection closes. */
public final class ModelMain {
    private static final byte[] EMPTY_BODY = {};
    private static final long REPEATED_WARM_UP_LIMIT_NANOS = 250_000_000;

    private final ModelRuntime runtime;
    private final long launchId;
    private volatile @Nullable Model model;

    private ModelMain(ModelRuntime runtime, long launchId) {
        this.runtime = runtime;
        this.launchId = launchId;
    }

    /** Arguments: the runtime, the launch id and the worker's slot count. */
    public static void main(String[] arguments) throws IOException {
        ModelMain process = new ModelMain(ModelRuntime.parseName(arguments[0]), Long.parseLong(arguments[1]));
        process.runtime.initializeRuntime();
        // The first connection initializes classes, which the slot threads would otherwise race to do.
        ModelChannel control = new ModelChannel(process.launchId, ModelProtocol.CONTROL_INDEX);
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            int slotIndex = index;
            Thread.ofPlatform().name("slot-" + index).daemon().start(() -> process.serveSlot(slotIndex));
        }
        process.serveConnection(control);
    }

    @SuppressWarnings("CatchAndPrintStackTrace") // Standard error is the worker's log.
    private void serveSlot(int slotIndex) {
        try {
            serveConnection(new ModelChannel(launchId, slotIndex));
        } catch (IOException | RuntimeException | Error e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }

    private void serveConnection(ModelChannel channel) {
        try {
            while (true) {
                serveFrame(channel, channel.readFrame());
                channel.sendReply();
            }
        } catch (IOException expected) {
            // The worker has closed the connection, or is gone. The process exits with its main thread.
        }
    }

    private void serveFrame(ModelChannel channel, ModelChannel.Frame frame) {
        try {
            switch (frame.kind()) {
                case ModelProtocol.LOAD -> channel.setReply(ModelProtocol.LOADED, loadModel(frame.body()));
                case ModelProtocol.REQUEST ->
                    runRequest(Objects.requireNonNull(model, "model"), frame.body(), channel::setResultReply);
                default -> channel.setReply(ModelProtocol.PROBE, EMPTY_BODY);
            }
        } catch (InvalidInputException e) {
            channel.setTextReply(ModelProtocol.INVALID_INPUT, String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException | LinkageError e) {
            channel.setTextReply(ModelProtocol.FAILED, e.toString());
        }
    }

    private static void runRequest(Model loaded, ByteBuffer batch, Model.OutputSink sink) {
        long startNanos = System.nanoTime();
        List<Tensor> inputs = TensorBatch.decodeTensors(batch);
        loaded.getSignature().checkInputs(inputs);
        loaded.runInference(inputs, sink);
        sleepUntil(startNanos + loaded.getMinServiceNanos());
    }

    /** Returns the body of the {@code LOADED} frame. */
    private byte[] loadModel(ByteBuffer request) throws IOException {
        long handOverNanos = request.getLong();
        long memoryBytes = request.getLong();
        Model loaded = runtime.loadModel(Path.of(UTF_8.decode(request).toString()), memoryBytes);
        long warmUpNanos = warmUp(loaded);
        if (warmUpNanos < REPEATED_WARM_UP_LIMIT_NANOS) {
            // The first run includes class loading and lazy initialization, so only the second shows the service time.
            warmUpNanos = Math.min(warmUpNanos, warmUp(loaded));
        }
        model = loaded;
        ByteArrayOutputStream reply = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(reply);
        output.writeLong(warmUpNanos);
        loaded.getSignature().writeTo(output);
        sleepUntil(handOverNanos + loaded.getMinLoadNanos());
        return reply.toByteArray();
    }

    /** Runs a request through the same code as a slot does, and returns its duration. */
    private static long warmUp(Model loaded) {
        ByteBuffer batch = encodeTensors(loaded.createWarmUpInputs());
        long startNanos = System.nanoTime();
        try {
            runRequest(loaded, batch, ModelMain::encodeTensors);
        } catch (InvalidInputException e) {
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
