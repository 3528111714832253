package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An ONNX model on ONNX Runtime's CPU provider. A request computes on its own thread, and with {@code threads} on a session's helpers too. What a load allocates lives
 * as long as the process.
 */
final class OnnxModel implements Model {
    private final long allocator;
    private final OnnxSessions sessions;
    private final Signature signature;
    private final MemoryMonitor memoryMonitor;

    OnnxModel(Path artifact, LoadRequest request) throws IOException {
        memoryMonitor = new MemoryMonitor(request.memoryBytes() + ModelProtocol.RUNTIME_HEADROOM_BYTES);
        try (Arena arena = Arena.ofConfined()) {
            allocator = OrtFunction.GET_DEFAULT_ALLOCATOR.query(arena);
            sessions = new OnnxSessions(artifact, request, arena);
            signature = readSignature(arena);
        } catch (InvalidInputException | OperationFailedException e) {
            String advice = String.valueOf(e.getMessage()).contains("External data")
                    ? "; push a ZIP archive of the model and its external weights"
                    : "";
            throw new InvalidInputException("ONNX Runtime cannot load the artifact: " + e.getMessage() + advice, e);
        }
        memoryMonitor.recordSession();
        AllocationHook.redirectTensors(OrtLibrary.findEntryPoint(), memoryMonitor);
    }

    static void initializeRuntime() {
        long _ = OnnxSessions.getEnvironment();
        AllocationHook.warmUp();
    }

    private Signature readSignature(Arena arena) {
        long session = sessions.getFirst();
        List<Signature.Entry> inputs = new ArrayList<>();
        for (long index = 0; index < OrtFunction.GET_INPUT_COUNT.query(arena, session); index++) {
            long typeInfo = OrtFunction.GET_INPUT_TYPE_INFO.query(arena, session, index);
            inputs.add(OnnxTypes.describeInput(
                    readName(OrtFunction.GET_INPUT_NAME, index, arena), typeInfo, false, arena));
        }
        for (long index = 0; index < OrtFunction.GET_OVERRIDABLE_INITIALIZER_COUNT.query(arena, session); index++) {
            String name = readName(OrtFunction.GET_OVERRIDABLE_INITIALIZER_NAME, index, arena);
            long typeInfo = OrtFunction.GET_OVERRIDABLE_INITIALIZER_TYPE_INFO.query(arena, session, index);
            try {
                inputs.add(OnnxTypes.describeInput(name, typeInfo, true, arena));
            } catch (InvalidInputException expected) {
                // The protocol cannot carry its type, so its default always applies.
            }
        }
        List<Signature.Entry> outputs = new ArrayList<>();
        for (long index = 0; index < OrtFunction.GET_OUTPUT_COUNT.query(arena, session); index++) {
            long typeInfo = OrtFunction.GET_OUTPUT_TYPE_INFO.query(arena, session, index);
            outputs.add(OnnxTypes.describeOutput(readName(OrtFunction.GET_OUTPUT_NAME, index, arena), typeInfo, arena));
        }
        return new Signature("onnx_onnxv1", inputs, outputs);
    }

    private String readName(OrtFunction getter, long index, Arena arena) {
        return OrtLibrary.readText(getter.query(arena, sessions.getFirst(), index, allocator));
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public List<Integer> getHelperThreadIds() {
        return sessions.getHelperThreadIds();
    }

    @Override
    public List<Tensor> createWarmUpInputs() {
        return signature.createZeroInputs();
    }

    @Override
    public void runInference(TensorBatch request, RequestControl control, OutputSink sink) {
        List<Tensor> inputs = request.tensors();
        List<String> outputNames =
                request.outputNames().isEmpty() ? signature.listOutputNames() : request.outputNames();
        long options = createRunOptions();
        // ONNX Runtime checks for a termination between operators, also within loops.
        Runnable stopAction = () -> OrtFunction.RUN_OPTIONS_SET_TERMINATE.call(options);
        control.setCancelHandler(stopAction);
        long session = sessions.acquireSession();
        // The registration outlives the outputs, so that no other request is stopped for their memory.
        try (MemoryMonitor.Registration registration =
                        memoryMonitor.registerRequest(control.getThreadId(), stopAction);
                Arena arena = Arena.ofConfined();
                OnnxValues values = new OnnxValues(arena, allocator)) {
            long[] inputValues = inputs.stream().mapToLong(values::createInput).toArray();
            MemorySegment outputValues = arena.allocate(JAVA_LONG, outputNames.size());
            control.throwIfCancelled();
            runSession(
                    registration,
                    session,
                    options,
                    allocateNames(inputs.stream().map(Tensor::getName).toList(), arena),
                    arena.allocateFrom(JAVA_LONG, inputValues).address(),
                    inputValues.length,
                    allocateNames(outputNames, arena),
                    outputNames.size(),
                    outputValues.address());
            long[] results = Arrays.stream(outputValues.toArray(JAVA_LONG))
                    .map(values::adoptValue)
                    .toArray();
            List<Tensor> outputs = new ArrayList<>();
            for (int index = 0; index < results.length; index++) {
                // An output of an optional type may be absent.
                if (results[index] != 0 && OrtFunction.HAS_VALUE.query(arena, results[index]) != 0) {
                    outputs.add(values.readOutput(outputNames.get(index), results[index]));
                }
            }
            sink.writeOutputs(outputs, ParameterRecords.NONE);
        } finally {
            sessions.releaseSession(session);
            control.setCancelHandler(null);
            OrtFunction.RELEASE_RUN_OPTIONS.invoke(options);
        }
    }

    private static long createRunOptions() {
        try (Arena arena = Arena.ofConfined()) {
            return OrtFunction.CREATE_RUN_OPTIONS.query(arena);
        }
    }

    private void runSession(MemoryMonitor.Registration registration, long... arguments) {
        try {
            OrtFunction.RUN.call(arguments);
        } catch (InvalidInputException | OperationFailedException e) {
            if (registration.hasExceededMemory()) {
                throw new OutOfMemoryError(e.getMessage());
            }
            throw e;
        }
        if (registration.hasExceededMemory()) {
            // Its last operator has ended, and the conversion of its outputs would take still more memory.
            throw new OutOfMemoryError();
        }
    }

    private static long allocateNames(List<String> names, Arena arena) {
        long[] addresses = names.stream()
                .mapToLong(name -> arena.allocateFrom(name).address())
                .toArray();
        return arena.allocateFrom(JAVA_LONG, addresses).address();
    }
}
