package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.format.ModelFormat;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An imported ONNX model whose clients use other shapes than its file, as Triton's {@code reshape} defines it. */
final class ReshapedModel implements Model {
    /** Both shapes include the batch dimension. The variable dimensions of one have the sizes of the other's, in order. */
    private record Reshape(List<Long> clientShape, List<Long> modelShape) {}

    private final OnnxModel model;
    private final Map<String, Reshape> inputsByName;
    private final Map<String, Reshape> outputsByName;
    private final Signature signature;

    private ReshapedModel(OnnxModel model, JsonObject settings) {
        this.model = model;
        inputsByName = parseReshapes(settings.getAsJsonObject("input"));
        outputsByName = parseReshapes(settings.getAsJsonObject("output"));
        Signature original = model.getSignature();
        signature = new Signature(
                original.platform(),
                describeEntries(original.inputs(), inputsByName),
                describeEntries(original.outputs(), outputsByName));
    }

    /** Returns {@code model} itself unless {@code directory} has a {@link ModelFormat#TRITON_RESHAPE_NAME}. */
    static Model wrapModel(OnnxModel model, Path directory) throws IOException {
        Path file = directory.resolve(ModelFormat.TRITON_RESHAPE_NAME);
        return Files.exists(file)
                ? new ReshapedModel(
                        model, JsonParser.parseString(Files.readString(file)).getAsJsonObject())
                : model;
    }

    private static Map<String, Reshape> parseReshapes(JsonObject tensors) {
        Map<String, Reshape> reshapes = new HashMap<>();
        tensors.asMap()
                .forEach((name, tensor) ->
                        reshapes.put(name, new Reshape(parseShape(tensor, "dims"), parseShape(tensor, "shape"))));
        return reshapes;
    }

    private static List<Long> parseShape(JsonElement tensor, String key) {
        return tensor.getAsJsonObject().getAsJsonArray(key).asList().stream()
                .map(JsonElement::getAsLong)
                .toList();
    }

    private static List<Signature.Entry> describeEntries(List<Signature.Entry> entries, Map<String, Reshape> reshapes) {
        List<Signature.Entry> described = new ArrayList<>();
        for (Signature.Entry entry : entries) {
            Reshape reshape = reshapes.get(entry.name());
            if (reshape != null
                    && entry.ranked()
                    && entry.shape().size() != reshape.modelShape().size()) {
                throw new InvalidInputException(
                        "config.pbtxt reshapes '" + entry.name() + "' to " + reshape.modelShape()
                                + ", with the batch dimension of max_batch_size, but the file has " + entry.shape());
            }
            described.add(
                    reshape == null
                            ? entry
                            : new Signature.Entry(
                                    entry.name(), entry.dataType(), reshape.clientShape(), true, entry.optional()));
        }
        return described;
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public List<Integer> getHelperThreadIds() {
        return model.getHelperThreadIds();
    }

    @Override
    public List<Tensor> createWarmUpInputs() {
        return signature.createZeroInputs();
    }

    @Override
    public void runInference(TensorBatch request, RequestControl control, OutputSink sink) {
        List<Tensor> inputs = request.tensors().stream().map(this::reshapeInput).toList();
        model.runInference(
                new TensorBatch(inputs, request.outputNames(), request.parameterRecords()),
                control,
                (outputs, parameters) -> sink.writeOutputs(
                        outputs.stream().map(this::reshapeOutput).toList(), parameters));
    }

    private Tensor reshapeInput(Tensor input) {
        Reshape reshape = inputsByName.get(input.getName());
        return reshape == null ? input : reshapeTensor(input, reshape.clientShape(), reshape.modelShape());
    }

    private Tensor reshapeOutput(Tensor output) {
        Reshape reshape = outputsByName.get(output.getName());
        return reshape == null ? output : reshapeTensor(output, reshape.modelShape(), reshape.clientShape());
    }

    private static Tensor reshapeTensor(Tensor tensor, List<Long> source, List<Long> target) {
        long[] actual = tensor.getShape();
        if (!new Signature.Entry(tensor.getName(), tensor.getDataType(), source, true).acceptsShape(actual)) {
            throw new OperationFailedException("tensor '" + tensor.getName() + "' has shape " + Arrays.toString(actual)
                    + "; its reshape in config.pbtxt expects " + source);
        }
        long[] shape = target.stream().mapToLong(Long::longValue).toArray();
        int targetIndex = 0;
        for (int index = 0; index < actual.length; index++) {
            if (source.get(index) < 0) {
                while (target.get(targetIndex) >= 0) {
                    targetIndex++;
                }
                shape[targetIndex++] = actual[index];
            }
        }
        return new Tensor(tensor.getName(), tensor.getDataType(), shape, tensor.getData());
    }
}
