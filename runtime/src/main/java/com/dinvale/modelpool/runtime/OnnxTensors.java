package com.dinvale.modelpool.runtime;

import ai.onnxruntime.NodeInfo;
import ai.onnxruntime.OnnxJavaType;
import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.TensorInfo;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Converts between the protocol's tensors and ONNX Runtime's. */
final class OnnxTensors {
    private static final int ALIGNMENT_BYTES = 64;
    private static final String TYPE_PREFIX = "ONNX_TENSOR_ELEMENT_DATA_TYPE_";
    /** Those for which {@link OnnxJavaType} has no constant. */
    private static final List<DataType> UNSIGNED_TYPES = List.of(DataType.UINT16, DataType.UINT32, DataType.UINT64);

    private OnnxTensors() {}

    static Signature.Entry describeNode(NodeInfo node, Set<String> rankedNames) {
        if (!(node.getInfo() instanceof TensorInfo tensor)) {
            throw new InvalidInputException("'" + node.getName() + "' is a sequence or a map, but the protocol carries"
                    + " only tensors; export scikit-learn classifiers with zipmap=False");
        }
        return new Signature.Entry(
                node.getName(),
                getDataType(node.getName(), tensor),
                Arrays.stream(tensor.getShape()).boxed().toList(),
                tensor.getShape().length > 0 || rankedNames.contains(node.getName()));
    }

    private static DataType getDataType(String name, TensorInfo tensor) {
        String type = tensor.onnxType.name().replace(TYPE_PREFIX, "");
        return switch (type) {
            case "FLOAT16" -> DataType.FP16;
            case "BFLOAT16" -> DataType.BF16;
            case "FLOAT" -> DataType.FP32;
            case "DOUBLE" -> DataType.FP64;
            case "STRING" -> DataType.BYTES;
            case "BOOL", "UINT8", "UINT16", "UINT32", "UINT64", "INT8", "INT16", "INT32", "INT64" ->
                DataType.valueOf(type);
            default ->
                throw new InvalidInputException(
                        "tensor '" + name + "' has ONNX type " + type + ", which the protocol cannot carry");
        };
    }

    /** The result uses memory of {@code arena}, because kernels need an alignment that a frame does not have. */
    static OnnxTensor createInput(OrtEnvironment environment, Tensor input, Arena arena) throws OrtException {
        if (input.getDataType() == DataType.BYTES) {
            return OnnxStrings.createInput(environment, input);
        }
        ByteBuffer aligned = arena.allocate(Math.max(1, input.getByteCount()), ALIGNMENT_BYTES)
                .asByteBuffer()
                .order(ByteOrder.nativeOrder())
                .put(input.getData())
                .flip();
        if (UNSIGNED_TYPES.contains(input.getDataType())) {
            return OnnxInternals.createTensor(
                    environment,
                    aligned,
                    input.getShape(),
                    TensorInfo.OnnxTensorType.valueOf(TYPE_PREFIX + input.getDataType()));
        }
        OnnxJavaType type = switch (input.getDataType()) {
            case FP16 -> OnnxJavaType.FLOAT16;
            case BF16 -> OnnxJavaType.BFLOAT16;
            case FP32 -> OnnxJavaType.FLOAT;
            case FP64 -> OnnxJavaType.DOUBLE;
            default -> OnnxJavaType.valueOf(input.getDataType().name());
        };
        return OnnxTensor.createTensor(environment, aligned, input.getShape(), type);
    }

    /** The result is valid until {@code output} or {@code arena} is closed. It takes no heap memory for its contents. */
    static Tensor readOutput(String name, OnnxTensor output, Arena arena) {
        DataType dataType = getDataType(name, output.getInfo());
        return new Tensor(
                name,
                dataType,
                output.getInfo().getShape(),
                dataType == DataType.BYTES ? OnnxStrings.readOutput(output, arena) : OnnxInternals.getContents(output));
    }
}
