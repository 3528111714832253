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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * An ONNX model on ONNX Runtime's CPU provider. A request computes on its own thread, and with {@code threads} on a session's helpers too.
 */
final class OnnxModel implements Model {
    private static final ThreadLocal<ThreadState> THREAD_STATES = ThreadLocal.withInitial(ThreadState::new);

    private final long allocator;
    private final OnnxSessions sessions;
    private final Signature signature;
    private final List<String> allOutputNames;
    private final RequestMemory memory;

    /** The names of the inputs and outputs, as C strings. It does not change after the load. */
    private final Map<String, Long> addressesByName = new HashMap<>();

    /** Loads the sole model of this process. */
    static OnnxModel loadSole(Path artifact, LoadRequest request) throws IOException {
        MemoryMonitor monitor = new MemoryMonitor(request.memoryBytes() + ModelProtocol.RUNTIME_HEADROOM_BYTES);
        int threadCount = Math.min(request.threadCount(), request.slotCount());
        OnnxModel model = new OnnxModel(artifact, threadCount, request.slotCount(), request.memoryBytes(), monitor);
        monitor.recordSession();
        AllocationHook.redirectTensors(OrtLibrary.findEntryPoint(), monitor);
        return model;
    }

    /** Loads a further model of a shared process. */
    static OnnxModel loadShared(Path artifact, RequestMemory memory) throws IOException {
        try {
            return new OnnxModel(artifact, 1, 1, 0, memory);
        } catch (InvalidInputException e) {
            if (OrtLibrary.hidesLocales() && String.valueOf(e.getMessage()).contains("locale")) {
                throw new NotShareableException("it needs another locale than the other models");
            }
            throw e;
        }
    }

    private OnnxModel(Path artifact, int threadCount, int slotCount, long memoryBytes, RequestMemory memory)
            throws IOException {
        this.memory = memory;
        try (Arena arena = Arena.ofConfined()) {
            allocator = OrtFunction.GET_DEFAULT_ALLOCATOR.query();
            sessions = new OnnxSessions(artifact, threadCount, slotCount, memoryBytes, arena);
            try {
                signature = readSignature();
            } catch (RuntimeException | OutOfMemoryError e) {
                unloadModel();
                throw e;
            }
        } catch (InvalidInputException | OperationFailedException e) {
            String advice = String.valueOf(e.getMessage()).contains("External data")
                    ? "; push an archive of the model and its external weights, or deploy their directory"
                    : "";
            String cause = String.valueOf(e.getMessage())
                    .replace("Load model from " + artifact + " failed:", "")
                    .replace("Protobuf parsing failed.", "it is not a valid ONNX file, and may be truncated");
            throw new InvalidInputException("ONNX Runtime cannot load the artifact: " + cause + advice, e);
        }
        allOutputNames = signature.listOutputNames();
    }

    @Override
    public void unloadModel() {
        addressesByName.values().forEach(address -> OrtFunction.ALLOCATOR_FREE.call(allocator, address));
        sessions.releaseSessions();
    }

    static void initializeRuntime() {
        long _ = OnnxSessions.getEnvironment();
        AllocationHook.warmUp();
    }

    private Signature readSignature() {
        long session = sessions.getFirst();
        List<Signature.Entry> inputs = new ArrayList<>();
        for (long index = 0; index < OrtFunction.GET_INPUT_COUNT.query(session); index++) {
            String name = readName(OrtFunction.GET_INPUT_NAME, index);
            long typeInfo = OrtFunction.GET_INPUT_TYPE_INFO.query(session, index);
            inputs.add(OnnxTypes.readTypeInfo(typeInfo, type -> OnnxTypes.describeInput(name, type, false)));
        }
        for (long index = 0; index < OrtFunction.GET_OVERRIDABLE_INITIALIZER_COUNT.query(session); index++) {
            String name = readName(OrtFunction.GET_OVERRIDABLE_INITIALIZER_NAME, index);
            long typeInfo = OrtFunction.GET_OVERRIDABLE_INITIALIZER_TYPE_INFO.query(session, index);
            try {
                inputs.add(OnnxTypes.readTypeInfo(typeInfo, type -> OnnxTypes.describeInput(name, type, true)));
            } catch (InvalidInputException expected) {
                // The protocol cannot carry its type, so its default always applies.
            }
        }
        List<Signature.Entry> outputs = new ArrayList<>();
        for (long index = 0; index < OrtFunction.GET_OUTPUT_COUNT.query(session); index++) {
            String name = readName(OrtFunction.GET_OUTPUT_NAME, index);
            long typeInfo = OrtFunction.GET_OUTPUT_TYPE_INFO.query(session, index);
            outputs.add(OnnxTypes.readTypeInfo(typeInfo, type -> OnnxTypes.describeOutput(name, type)));
        }
        return new Signature("onnx_onnxv1", inputs, outputs);
    }

    private String readName(OrtFunction getter, long index) {
        long address = getter.query(sessions.getFirst(), index, allocator);
        String name = OrtLibrary.readText(address);
        if (addressesByName.putIfAbsent(name, address) != null) {
            OrtFunction.ALLOCATOR_FREE.call(allocator, address);
        }
        return name;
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
        List<String> outputNames = request.outputNames().isEmpty() ? allOutputNames : request.outputNames();
        long inputBytes = 0;
        for (int index = 0; index < inputs.size(); index++) {
            inputBytes += inputs.get(index).getByteCount();
        }
        ThreadState thread = THREAD_STATES.get();
        thread.clearStop();
        control.setCancelHandler(thread);
        long session = sessions.acquireSession();
        // The registration outlives the outputs, so that no other request is stopped for their memory.
        try (RequestMemory.Registration registration = memory.registerRequest(control, inputBytes, thread);
                Arena arena = Arena.ofConfined();
                OnnxValues values = new OnnxValues(arena, allocator, thread.scratch)) {
            // The names of the inputs and of the outputs, and then their values.
            int count = inputs.size() + outputNames.size();
            MemorySegment pointers = arena.allocate(JAVA_LONG, 2L * count);
            for (int index = 0; index < inputs.size(); index++) {
                pointers.setAtIndex(
                        JAVA_LONG, index, getNameAddress(inputs.get(index).getName()));
                pointers.setAtIndex(JAVA_LONG, count + index, values.createInput(inputs.get(index)));
            }
            for (int index = inputs.size(); index < count; index++) {
                pointers.setAtIndex(JAVA_LONG, index, getNameAddress(outputNames.get(index - inputs.size())));
            }
            MemorySegment results = pointers.asSlice((long) Long.BYTES * (count + inputs.size()));
            control.throwIfCancelled();
            runSession(
                    registration,
                    session,
                    thread.runOptions,
                    pointers.address(),
                    pointers.address() + (long) Long.BYTES * count,
                    inputs.size(),
                    pointers.address() + (long) Long.BYTES * inputs.size(),
                    outputNames.size(),
                    results.address());
            values.adoptOutputs(results);
            if (registration.hasExceededMemory()) {
                // Its last operator has ended, and the conversion of its outputs would take still more memory.
                throw new OutOfMemoryError();
            }
            sink.writeOutputs(values.readOutputs(outputNames, results), ParameterRecords.NONE);
        } finally {
            sessions.releaseSession(session);
            control.setCancelHandler(null);
        }
    }

    private long getNameAddress(String name) {
        return Objects.requireNonNull(addressesByName.get(name), name);
    }

    private void runSession(RequestMemory.Registration registration, long... arguments) {
        try {
            OrtFunction.RUN.call(arguments);
        } catch (InvalidInputException | OperationFailedException e) {
            if (registration.hasExceededMemory()) {
                throw new OutOfMemoryError(e.getMessage());
            }
            throw e;
        }
    }

    /** What one thread's requests reuse. Running it stops the current request: between operators, also within loops. */
    private static final class ThreadState implements Runnable {
        final long runOptions = OrtFunction.CREATE_RUN_OPTIONS.query();
        final MemorySegment scratch = Arena.ofAuto().allocate(JAVA_LONG, Tensor.MAX_RANK);
        private volatile boolean stopped;

        @Override
        public void run() {
            stopped = true;
            OrtFunction.RUN_OPTIONS_SET_TERMINATE.call(runOptions);
        }

        void clearStop() {
            if (stopped) {
                stopped = false;
                OrtFunction.RUN_OPTIONS_UNSET_TERMINATE.call(runOptions);
            }
        }
    }
}
