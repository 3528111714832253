package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Loads a synthetic model in a spare process and sends it requests over a socket, until the JVM has linked and compiled
 * the code that every runtime shares. A replica would otherwise do that in the first seconds of a surge.
 */
final class SpareWarmUp {
    /** The JVM compiles a method after 256 calls, and drops the compilation if the calls end before its turn. */
    private static final int REQUEST_COUNT = 512;

    private static final String HEADER = "{\"compute_ms\": 0.3, \"compute\": \"wait\"}\n";
    private static final int BUFFER_BYTES = 4096;

    /** A graph with one Relu of one float. */
    private static final String ONNX_MODEL =
            "08093a330a0c0a0178120179220452656c751201675a0f0a0178120a0a08080112040a020801620f0a0179120a0a08080112040a02080142040a001011";

    private static final int LOAD_COUNT = 300;

    private SpareWarmUp() {}

    /** A shared process runs this code for each of its models, and its first session initializes ONNX Runtime's tables. */
    static void runLoads(long launchId, ModelRuntime runtime, SharedModels models) throws IOException {
        Path artifact = Files.write(
                Path.of(launchId + ".warm-up"),
                runtime == ModelRuntime.ONNX
                        ? HexFormat.of().parseHex(ONNX_MODEL)
                        : "{\"compute_ms\": 0}\n".getBytes(UTF_8));
        int threadId = ThreadIds.getCurrent();
        for (int count = 0; count < LOAD_COUNT; count++) {
            byte[] _ = models.loadModel(1, artifact, BUFFER_BYTES, BUFFER_BYTES, threadId);
            models.unloadModel(1);
        }
        Files.delete(artifact);
    }

    /** {@code server} serves the requests from a socket with a runner, and returns when that is closed. */
    static void runRequests(long launchId, BiConsumer<String, BatchRunner> server) throws IOException {
        Path artifact = Files.writeString(Path.of(launchId + ".warm-up"), HEADER);
        String socketName = launchId + ".sock";
        try (ServerSocketChannel listener =
                ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(socketName))) {
            ProcessMemory.recordBase();
            BatchRunner runner = new BatchRunner(new SyntheticModel(artifact, BUFFER_BYTES), null);
            Files.delete(artifact);
            Thread.ofPlatform().name("warm-up").daemon().start(() -> server.accept(socketName, runner));
            try (SocketChannel socket = listener.accept()) {
                Files.delete(Path.of(socketName));
                sendRequests(socket);
            }
        }
    }

    private static void sendRequests(SocketChannel socket) throws IOException {
        List<Tensor> inputs = List.of(Tensor.createBytes("input", new byte[100]));
        int inputBytes = TensorBatch.getEncodedSize(inputs);
        ByteBuffer request = ByteBuffer.allocateDirect(BUFFER_BYTES)
                .putInt(5 * Integer.BYTES + inputBytes)
                .put(ModelProtocol.REQUEST)
                .putInt(ModelProtocol.SOLE_MODEL_ID)
                .putInt(1)
                .putInt(0)
                .putInt(1)
                .putInt(inputBytes);
        TensorBatch.encodeTensors(inputs, request);
        request.flip();
        ByteBuffer reply = ByteBuffer.allocateDirect(BUFFER_BYTES);
        readFrame(socket, reply, ModelProtocol.HELLO);
        for (int index = 0; index < REQUEST_COUNT; index++) {
            socket.write(request.rewind());
            readFrame(socket, reply, ModelProtocol.RESULT);
        }
    }

    /** A frame this small arrives in full. */
    private static void readFrame(SocketChannel socket, ByteBuffer frame, byte expectedKind) throws IOException {
        if (socket.read(frame.clear()) < 0 || frame.get(Integer.BYTES) != expectedKind) {
            throw new EOFException("the warm-up has received no frame of kind " + expectedKind);
        }
    }
}
