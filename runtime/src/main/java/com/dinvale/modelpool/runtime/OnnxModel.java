package com.dinvale.modelpool.runtime;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OnnxValue;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtLoggingLevel;
import ai.onnxruntime.OrtSession;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An ONNX model on ONNX Runtime's CPU provider. A request computes only on its slot's thread. */
final class OnnxModel implements Model {
    static final String LIBRARY_NAME = "libonnxruntime.so";

    private final OrtEnvironment environment;
    private final OrtSession session;
    private final Signature signature;

    OnnxModel(Path artifact) throws IOException {
        environment = OrtEnvironment.getEnvironment();
        try (OrtSession.SessionOptions options = new OrtSession.SessionOptions()) {
            options.setIntraOpNumThreads(1);
            options.setInterOpNumThreads(1);
            // An arena would keep the memory of the largest request for good.
            options.setCPUArenaAllocator(false);
            // The session would keep a memory pattern for every distinct input shape, without a limit.
            options.setMemoryPatternOptimization(false);
            // The session's error log can quote input values.
            options.setSessionLogLevel(OrtLoggingLevel.ORT_LOGGING_LEVEL_FATAL);
            session = environment.createSession(artifact.toString(), options);
            Set<String> rankedInputs = OnnxGraph.readRankedInputs(artifact);
            signature = new Signature(
                    "onnx_onnxv1",
                    session.getInputInfo().values().stream()
                            .map(node -> OnnxTensors.describeNode(node, rankedInputs))
                            .toList(),
                    session.getOutputInfo().values().stream()
                            .map(node -> OnnxTensors.describeNode(node, rankedInputs))
                            .toList());
        } catch (OrtException e) {
            throwIfOutOfMemory(e);
            throw new InvalidInputException("ONNX Runtime cannot load the artifact: " + e.getMessage(), e);
        }
    }

    /**
     * Loads the native libraries from the working directory, which a worker's model processes share. ONNX Runtime would
     * otherwise extract a copy for each process, and leave it behind when the process is killed.
     */
    static void loadLibraries() throws IOException {
        String platform = System.getProperty("os.arch").equals("amd64") ? "linux-x64" : "linux-aarch64";
        for (String name : List.of(LIBRARY_NAME, "libonnxruntime4j_jni.so")) {
            if (!Files.exists(Path.of(name))) {
                String resource = "/ai/onnxruntime/native/" + platform + "/" + name;
                Path partial = Files.createTempFile(Path.of(""), name, ".partial");
                try (InputStream library = OrtException.class.getResourceAsStream(resource)) {
                    if (library == null) {
                        throw new IOException("ONNX Runtime has no library " + resource);
                    }
                    Files.copy(library, partial, StandardCopyOption.REPLACE_EXISTING);
                    Files.move(partial, Path.of(name), StandardCopyOption.ATOMIC_MOVE);
                } finally {
                    Files.deleteIfExists(partial);
                }
            }
        }
        System.setProperty(
                "onnxruntime.native.path", Path.of("").toAbsolutePath().toString());
        try {
            OrtEnvironment.getEnvironment(OrtLoggingLevel.ORT_LOGGING_LEVEL_ERROR)
                    .setTelemetry(false);
        } catch (OrtException e) {
            throw new IOException("cannot initialize ONNX Runtime: " + e.getMessage(), e);
        }
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public List<Tensor> createWarmUpInputs() {
        return signature.createZeroInputs();
    }

    @Override
    public void runInference(List<Tensor> inputs, RequestControl control, OutputSink sink) {
        Map<String, OnnxTensor> feeds = new HashMap<>();
        try (Arena arena = Arena.ofConfined()) {
            try {
                for (Tensor input : inputs) {
                    feeds.put(input.getName(), OnnxTensors.createInput(environment, input, arena));
                }
                try (OrtSession.Result result = runSession(feeds, control)) {
                    List<Tensor> outputs = new ArrayList<>();
                    for (Map.Entry<String, OnnxValue> output : result) {
                        outputs.add(OnnxTensors.readOutput(output.getKey(), (OnnxTensor) output.getValue(), arena));
                    }
                    sink.writeOutputs(outputs);
                }
            } finally {
                feeds.values().forEach(OnnxTensor::close);
            }
        } catch (OrtException e) {
            throwIfOutOfMemory(e);
            // An operator that rejects the shapes or values of its inputs reports one of these two codes.
            if (e.getCode() == OrtException.OrtErrorCode.ORT_INVALID_ARGUMENT
                    || e.getCode() == OrtException.OrtErrorCode.ORT_FAIL) {
                throw new InvalidInputException("the model rejects the inputs: " + e.getMessage(), e);
            }
            throw new OperationFailedException(String.valueOf(e.getMessage()), e);
        }
    }

    /** ONNX Runtime checks for a termination between operators, also within loops. */
    private OrtSession.Result runSession(Map<String, OnnxTensor> feeds, RequestControl control) throws OrtException {
        try (OrtSession.RunOptions options = new OrtSession.RunOptions()) {
            control.setCancelHandler(() -> terminateRun(options));
            try {
                control.throwIfCancelled();
                return session.run(feeds, options);
            } finally {
                control.setCancelHandler(null);
            }
        }
    }

    private static void terminateRun(OrtSession.RunOptions options) {
        try {
            options.setTerminate(true);
        } catch (OrtException e) {
            throw new OperationFailedException("cannot terminate a run: " + e.getMessage(), e);
        }
    }

    /** ONNX Runtime has no error code for a failed allocation. */
    private static void throwIfOutOfMemory(OrtException error) {
        String message = String.valueOf(error.getMessage());
        if (message.contains("bad_alloc") || message.contains("Failed to allocate memory")) {
            throw new OutOfMemoryError(message);
        }
    }
}
