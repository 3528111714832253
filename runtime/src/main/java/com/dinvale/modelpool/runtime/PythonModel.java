package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.google.gson.JsonElement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** A model that the Python adapter runs, as a {@link Program} with one process for each request (journal/python-runtime.md). */
final class PythonModel implements Model {
    private static final Duration EXIT_TIMEOUT = Duration.ofMillis(20);

    /** The text of a request that has neither parameters nor names of outputs. */
    @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor hashed.
    private record PlainText(String tenant, byte[] text) {}

    /** What one interpreter does between its acquisition and its release. */
    interface Exchange {
        /** Returns when only the frames of the last request remain. */
        void beginExchange(PythonInterpreter interpreter) throws IOException;

        /** Returns how many rows the running request has. */
        long getRowCount();

        /** Returns whether the outcome of that request will be used. */
        default boolean isNeeded() {
            return true;
        }
    }

    /** Drops its request once that is sent, because the heap has no space for the texts of all requests that may wait. */
    private static final class SingleExchange implements Exchange {
        private final long rowCount;
        private PythonInterpreter.@Nullable Request request;

        SingleExchange(PythonInterpreter.Request request) {
            this.request = request;
            rowCount = DeclaredOutputs.countRows(request.inputs());
        }

        @Override
        public long getRowCount() {
            return rowCount;
        }

        long getFrameBytes() {
            return Objects.requireNonNull(request).getFrameBytes();
        }

        @Override
        public void beginExchange(PythonInterpreter interpreter) throws IOException {
            interpreter.sendRequest(Objects.requireNonNull(request));
            request = null;
        }
    }

    private final Program program;
    private final PythonInterpreters interpreters;
    private final Signature signature;
    private final DeclaredOutputs declaredOutputs;
    private final boolean checked;
    private volatile @Nullable PlainText lastPlainText;
    private volatile boolean serving;

    PythonModel(@Nullable UnpackedArchive archive, LoadRequest request) throws IOException {
        program = PythonCommand.startProgram(archive, request);
        interpreters = new PythonInterpreters(program, ProgramCommand.getSocket(request), request.slotCount());
        signature = InferenceMessages.parseSignature(interpreters.getMetadata());
        checked = interpreters.getMetadata().get("checked").getAsBoolean();
        declaredOutputs = new DeclaredOutputs(
                interpreters.getMetadata().has("declares_outputs") ? signature.outputs() : List.of());
        program.bindNewThreads();
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public boolean checksOwnInputs() {
        return !checked;
    }

    @Override
    public boolean allowsJoining() {
        JsonElement joinable = interpreters.getMetadata().get("joinable");
        return joinable == null || joinable.getAsBoolean();
    }

    @Override
    public int getMaxBatchCount() {
        return interpreters.getMaxCount();
    }

    @Override
    public void finishLoad() {
        serving = true;
        program.beginServing();
        program.setMemoryReclaimer(interpreters::killLargest);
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
        program.beginBatch(control);
    }

    @Override
    public void endBatch(RequestControl control) {
        program.endBatch(control);
    }

    @Override
    public ProgramMeter.Shares getDelegatedShares() {
        return program.getShares();
    }

    @Override
    public void runInference(TensorBatch request, RequestControl control, OutputSink sink) {
        if (!serving && request.tensors().isEmpty()) {
            // The model declares no inputs, so it has no warm-up request.
            sink.writeOutputs(List.of(), ParameterRecords.NONE);
            return;
        }
        SingleExchange exchange =
                new SingleExchange(createRequest(request, control.getContext().getStopNanos(), control));
        runExchange(exchange, exchange.getFrameBytes(), control, sink);
    }

    private PythonInterpreter.Request createRequest(TensorBatch request, long stopNanos, RequestControl control) {
        return new PythonInterpreter.Request(
                encodeText(control.getContext().getTenant(), request), request.tensors(), stopNanos);
    }

    @Override
    public void runBatch(List<BatchMember> members, RequestControl control) {
        for (int index = 0; index < members.size(); ) {
            index += runSequence(members.subList(index, members.size()), control);
        }
    }

    /** Runs at least the first of {@code members}, and returns how many have run. */
    private int runSequence(List<BatchMember> members, RequestControl control) {
        List<PythonInterpreter.Request> requests = members.size() == 1 ? List.of() : encodeSequence(members, control);
        if (requests.size() < 2 || !members.getFirst().tryStart(control)) {
            members.getFirst().runAlone(this, control);
            return 1;
        }
        PythonSequence sequence = new PythonSequence(this, members, requests, control);
        try {
            runExchange(sequence, 0, control, sequence);
        } catch (RuntimeException | OutOfMemoryError e) {
            sequence.setError(e);
        }
        return sequence.countFinished();
    }

    /** Returns as many of the first requests as fit one small frame. */
    private List<PythonInterpreter.Request> encodeSequence(List<BatchMember> members, RequestControl control) {
        List<PythonInterpreter.Request> requests = new ArrayList<>(members.size());
        long remainingBytes = PythonInterpreter.MAX_SEQUENCE_BYTES;
        try {
            for (BatchMember member : members) {
                PythonInterpreter.Request request = createRequest(member.getRequest(), member.getStopNanos(), control);
                remainingBytes -= request.getFrameBytes();
                if (remainingBytes < 0) {
                    break;
                }
                requests.add(request);
            }
        } catch (InvalidInputException expected) {
            // That request gets this error when it runs alone.
        }
        return requests;
    }

    private void runExchange(Exchange exchange, long inputBytes, RequestControl control, OutputSink sink) {
        PythonInterpreter interpreter = interpreters.acquireInterpreter(control);
        try {
            PythonInterpreter.Frame frame = exchangeFrames(interpreter, exchange, inputBytes, control);
            writeOutcome(frame, exchange.getRowCount(), sink);
        } finally {
            interpreters.releaseInterpreter(interpreter);
        }
    }

    private byte[] encodeText(String tenant, TensorBatch request) {
        boolean plain =
                request.outputNames().isEmpty() && !request.parameterRecords().hasRemaining();
        PlainText last = lastPlainText;
        if (plain && last != null && last.tenant.equals(tenant)) {
            return last.text;
        }
        try {
            byte[] text = PythonMessages.encodeRequest(tenant, request);
            lastPlainText = plain ? new PlainText(tenant, text) : last;
            return text;
        } catch (IOException e) {
            throw new IllegalStateException("writing to a string cannot fail", e);
        }
    }

    /** Returns the request's last frame. An exception leaves the connection in an unknown state, and ends the interpreter. */
    private PythonInterpreter.Frame exchangeFrames(
            PythonInterpreter interpreter, Exchange exchange, long inputBytes, RequestControl control) {
        program.addInputs(inputBytes);
        interpreter.beginRequest();
        control.setCancelHandler(interpreter::cancelRequest);
        try {
            if (control.isCancelled()) {
                return new PythonInterpreter.Frame(
                        PythonInterpreter.FAILED, UTF_8.encode("the request was cancelled"), ByteBuffer.allocate(0));
            }
            exchange.beginExchange(interpreter);
            PythonInterpreter.Frame frame = interpreter.readFrame();
            for (; frame.kind() == PythonInterpreter.CALLS; frame = interpreter.readFrame()) {
                runCalls(interpreter, frame, exchange.isNeeded(), control);
            }
            return frame;
        } catch (IOException e) {
            interpreter.killProcess();
            control.throwIfCancelled();
            if (interpreter.isOutOfMemory()) {
                throw new OutOfMemoryError();
            }
            program.exitIfProgramEnds(EXIT_TIMEOUT);
            throw new OperationFailedException(
                    "the interpreter has crashed or exited; 'modelpool logs' has its output", e);
        } catch (RuntimeException | OutOfMemoryError e) {
            interpreter.killProcess();
            control.getContext().exitIfResultsRemain();
            throw e;
        } finally {
            control.setCancelHandler(null);
            program.removeInputs(inputBytes);
        }
    }

    /** A run that cannot make its calls is ended, because a model could handle a refusal, and answer or remember it. */
    private void runCalls(
            PythonInterpreter interpreter, PythonInterpreter.Frame frame, boolean needed, RequestControl control)
            throws IOException {
        BatchContext context = control.getContext();
        if (context.isJoined()) {
            throw new BatchJoiner.UnjoinableException();
        }
        if (!needed) {
            throw new CancellationException("the batch was split");
        }
        // No call is sent unless all are valid.
        int callCount = PythonMessages.decodeCalls(frame, _ -> {});
        if (!serving) {
            for (int index = 0; index < callCount; index++) {
                interpreter.beginResult("MODEL_LOADING: a warm-up request calls no model", 0);
            }
            return;
        }
        int maxBatchCount = interpreters.getMaxCount();
        interpreters.addCallerCount(1);
        endBatch(control);
        try {
            PythonMessages.decodeCalls(frame, context::sendCall);
            context.waitForCalls(maxBatchCount);
        } finally {
            beginBatch(control);
            interpreters.addCallerCount(-1);
        }
        context.relayResults(callCount, interpreter);
    }

    void writeOutcome(PythonInterpreter.Frame frame, long rowCount, OutputSink sink) {
        switch (frame.kind()) {
            case PythonInterpreter.RESULT ->
                declaredOutputs.writeOutputs(
                        decodeOutputs(frame), rowCount, PythonMessages.decodeParameters(frame.decodeText()), sink);
            case PythonInterpreter.INVALID_INPUT -> throw new InvalidInputException(frame.decodeText());
            case PythonInterpreter.DEPENDENCY_FAILED -> throw new DependencyFailedException(frame.decodeText());
            case PythonInterpreter.OUT_OF_MEMORY -> throw new OutOfMemoryError();
            default -> throw new OperationFailedException(frame.decodeText());
        }
    }

    private static List<Tensor> decodeOutputs(PythonInterpreter.Frame frame) {
        try {
            return TensorBatch.decodeTensors(frame.payload());
        } catch (InvalidInputException e) {
            throw new OperationFailedException("the model's outputs are invalid: " + e.getMessage(), e);
        }
    }
}
