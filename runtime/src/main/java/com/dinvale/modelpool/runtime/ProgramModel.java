package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A model that its own {@link Program} serves, with the Open Inference Protocol over HTTP on a Unix socket. */
final class ProgramModel implements Model {
    private static final long READY_POLL_NANOS = 20_000_000;
    private static final Duration EXIT_TIMEOUT = Duration.ofMillis(20);
    private static final int MAX_ERROR_BYTES = 1000;
    private static final String JSON_LENGTH_HEADER = "inference-header-content-length";

    private final Path socket;
    private final Program program;
    private final ReadinessMonitor readinessMonitor;
    private final String modelPath;
    private final String inferenceCall;
    private final Signature signature;
    private final DeclaredOutputs declaredOutputs;
    private final boolean binary;
    private final Deque<HttpConnection> idleConnections = new ConcurrentLinkedDeque<>();
    private final AtomicLong requestCount = new AtomicLong();

    /** Returns once the program is ready. The worker bounds that time. */
    ProgramModel(UnpackedArchive archive, LoadRequest request) throws IOException {
        long startNanos = System.nanoTime();
        Path manifestFile = archive.findModelFile("process");
        ProgramManifest manifest = ProgramManifest.readManifest(manifestFile);
        socket = ProgramCommand.getSocket(request);
        Path homeDirectory = Files.createDirectory(request.directory().resolve("home"));
        program = new Program(
                ProgramCommand.createBuilder(
                        manifest, Objects.requireNonNull(manifestFile.getParent()), homeDirectory, request),
                homeDirectory,
                archive.allowsOpenForWriting());
        modelPath =
                "/v2/models/" + URLEncoder.encode(manifest.modelName(), UTF_8).replace("+", "%20");
        inferenceCall = "POST " + modelPath + "/infer";
        waitUntilReady();
        program.recordReadiness();
        JsonObject server = getObject("/v2");
        binary = server.has("extensions")
                && server.getAsJsonArray("extensions").contains(new JsonPrimitive("binary_tensor_data"));
        signature = InferenceMessages.parseSignature(getObject(modelPath));
        declaredOutputs = new DeclaredOutputs(signature.outputs());
        program.recordMetadata();
        readinessMonitor = new ReadinessMonitor(
                program::isRunnable,
                () -> findUnreadyCause() == null,
                () -> program.hasLostProcess() || !isListening(),
                ReadinessMonitor.selectUnreadyTimeoutNanos(System.nanoTime() - startNanos),
                () -> ReplicaExit.exitProcess(ModelProtocol.UNREADY_STATUS, ""));
    }

    private boolean isListening() {
        try (HttpConnection _ = new HttpConnection(socket)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Keeps the worker informed of the cause, for the message of a timeout. */
    private void waitUntilReady() {
        String reported = "";
        for (String cause = findUnreadyCause(); cause != null; cause = findUnreadyCause()) {
            String output = program.describeOutput();
            String detail = output.isEmpty() ? cause : cause + "; " + output;
            if (!detail.equals(reported)) {
                reported = detail;
                ReplicaExit.reportDetail(detail);
            }
            LockSupport.parkNanos(READY_POLL_NANOS);
        }
        ReplicaExit.reportDetail("");
    }

    /** Returns null if the program is ready. */
    private @Nullable String findUnreadyCause() {
        String call = "GET " + modelPath + "/ready";
        try (Arena arena = Arena.ofConfined();
                HttpConnection connection = new HttpConnection(socket)) {
            int status = connection.sendRequest(call, "", List.of(), arena).status();
            return status == 200 ? null : "the program answers " + call + " with status " + status;
        } catch (IOException e) {
            return isListening()
                    ? "the program does not answer " + call + ": " + e.getMessage()
                    : "the program does not listen on the Unix socket in $MODELPOOL_SOCKET";
        }
    }

    private JsonObject getObject(String path) throws IOException {
        try (Arena arena = Arena.ofConfined();
                HttpConnection connection = new HttpConnection(socket)) {
            HttpConnection.Response response = connection.sendRequest("GET " + path, "", List.of(), arena);
            if (response.status() != 200) {
                throw new InvalidInputException(
                        "the program answers GET " + path + " with status " + response.status());
            }
            return InferenceMessages.parseObject(response.body());
        } catch (JsonParseException | IllegalStateException e) {
            throw new InvalidInputException("the program's answer to GET " + path + " is not a JSON object", e);
        }
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public boolean checksOwnInputs() {
        return signature.inputs().isEmpty();
    }

    @Override
    public void finishLoad() {
        program.beginServing();
    }

    @Override
    public ModelProtocol.Suspension getSuspension() {
        return ModelProtocol.Suspension.DELEGATED;
    }

    @Override
    public List<Tensor> createWarmUpInputs() {
        return signature.createZeroInputs();
    }

    @Override
    public void beginBatch(RequestControl control) {
        readinessMonitor.beginRequest();
        program.beginBatch(control);
    }

    @Override
    public void endBatch(RequestControl control) {
        readinessMonitor.endRequest();
        program.endBatch(control);
    }

    @Override
    public ProgramMeter.Shares getDelegatedShares() {
        return program.getShares();
    }

    @Override
    public void runInference(TensorBatch request, RequestControl control, OutputSink sink) {
        try (Arena arena = Arena.ofConfined()) {
            String id = Long.toString(requestCount.incrementAndGet());
            List<ByteBuffer> body = InferenceMessages.encodeRequest(id, request, binary, arena);
            HttpConnection.Response response;
            long inputBytes = 0;
            for (Tensor input : request.tensors()) {
                inputBytes += input.getByteCount();
            }
            program.addInputs(inputBytes);
            try {
                response = sendInference(id, body, control, arena);
            } finally {
                program.removeInputs(inputBytes);
            }
            readinessMonitor.recordOutcome(response.status() >= 500);
            if (response.status() == 200) {
                program.recordResult();
            }
            writeResult(response, DeclaredOutputs.countRows(request.tensors()), sink, arena);
        } catch (IOException e) {
            control.throwIfCancelled();
            // The gateway must learn that this request was running when the program died.
            program.exitIfProgramEnds(EXIT_TIMEOUT);
            readinessMonitor.recordOutcome(true);
            throw new OperationFailedException("the program has not answered: " + e.getMessage(), e);
        }
    }

    /**
     * A server may close an idle connection at any time, or send a second response to its previous request. The request
     * is then sent again on a new one.
     */
    private HttpConnection.Response sendInference(String id, List<ByteBuffer> body, RequestControl control, Arena arena)
            throws IOException {
        HttpConnection idle = idleConnections.poll();
        if (idle != null && !idle.isIdle()) {
            idle.close();
            idle = null;
        }
        for (boolean reused = idle != null; ; reused = false) {
            HttpConnection connection = reused ? Objects.requireNonNull(idle) : new HttpConnection(socket);
            boolean reusable = false;
            try {
                HttpConnection.Response response = postRequest(connection, body, control, arena);
                boolean identified = response.status() == 200 && InferenceMessages.hasId(response.body(), id);
                // Without ids, a surplus response could not be distinguished from the next request's.
                reusable = identified && connection.isReusable();
                if (!reused || identified || response.status() != 200) {
                    return response;
                }
            } catch (IOException e) {
                if (!reused || connection.isAnswered()) {
                    throw e;
                }
            } finally {
                if (reusable) {
                    idleConnections.push(connection);
                } else {
                    connection.close();
                }
            }
        }
    }

    private HttpConnection.Response postRequest(
            HttpConnection connection, List<ByteBuffer> body, RequestControl control, Arena arena) throws IOException {
        String headerLines = binary
                ? "Content-Type: application/octet-stream\r\nInference-Header-Content-Length: "
                        + body.getFirst().remaining() + "\r\n"
                : "Content-Type: application/json\r\n";
        control.setCancelHandler(connection::shutdownOutput);
        HttpConnection.Response response;
        try {
            control.throwIfCancelled();
            response = connection.sendRequest(inferenceCall, headerLines, body, arena);
        } finally {
            control.setCancelHandler(null);
        }
        control.throwIfCancelled();
        return response;
    }

    private void writeResult(HttpConnection.Response response, long rowCount, OutputSink sink, Arena arena) {
        ByteBuffer body = response.body();
        if (response.status() == 400 || response.status() == 422) {
            throw new InvalidInputException("the model rejects the inputs: " + readError(body));
        }
        if (response.status() != 200) {
            throw new OperationFailedException(
                    "the program answers with status " + response.status() + ": " + readError(body));
        }
        InferenceMessages.Response result;
        byte[] parameterRecords;
        try {
            String jsonBytes = response.headers().get(JSON_LENGTH_HEADER);
            result = InferenceMessages.decodeResponse(
                    body, jsonBytes == null ? body.limit() : Integer.parseInt(jsonBytes), arena);
            parameterRecords = ParameterRecords.encodeParameters(result.parameters());
        } catch (IOException | RuntimeException e) {
            throw new OperationFailedException(
                    "the program's response is malformed: " + BoundedJsonReader.describeError(e), e);
        }
        declaredOutputs.writeOutputs(result.outputs(), rowCount, parameterRecords, sink);
    }

    /** Returns the protocol's {@code error}, or else the start of the body. */
    private static String readError(ByteBuffer body) {
        ByteBuffer start = body.slice(0, Math.min(body.limit(), MAX_ERROR_BYTES));
        try {
            if (InferenceMessages.parseObject(start).get("error") instanceof JsonPrimitive error) {
                return error.getAsString();
            }
        } catch (JsonParseException | IllegalStateException expected) {
            // A framework may answer with plain text.
        }
        return UTF_8.decode(start).toString();
    }
}
