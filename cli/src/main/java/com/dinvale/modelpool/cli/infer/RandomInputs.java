package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse.TensorMetadata;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Random;

/** Inputs that match a model's signature. A variable dimension is 1, an integer 0 or 1, and a text has letters. */
final class RandomInputs {
    private RandomInputs() {}

    /** A model that declares no {@code inputs} gets one {@code BYTES} tensor with {@code defaultName}. */
    static List<Tensor> createTensors(List<TensorMetadata> inputs, String defaultName, int textBytes) {
        Random random = new Random();
        return inputs.isEmpty()
                ? List.of(createTensor(defaultName, DataType.BYTES, new long[] {1}, textBytes, random))
                : inputs.stream()
                        .map(input -> createTensor(
                                input.getName(),
                                DataType.parseName(input.getDatatype()),
                                input.getShapeList().stream()
                                        .mapToLong(size -> size < 0 ? 1 : size)
                                        .toArray(),
                                textBytes,
                                random))
                        .toList();
    }

    private static Tensor createTensor(String name, DataType type, long[] shape, int textBytes, Random random) {
        long elementCount = Tensor.countElements(name, shape);
        long byteCount = elementCount * (type == DataType.BYTES ? Integer.BYTES + textBytes : type.getElementBytes());
        if (byteCount > ModelSchema.MAX_REQUEST_BYTES + Integer.BYTES) {
            throw new InvalidInputException("input '" + name + "' would have " + byteCount + " bytes; the limit is "
                    + ModelSchema.MAX_REQUEST_BYTES);
        }
        ByteBuffer data = ByteBuffer.allocate((int) byteCount).order(ByteOrder.LITTLE_ENDIAN);
        while (data.hasRemaining()) {
            switch (type) {
                case FP16 -> data.putShort(Float.floatToFloat16(random.nextFloat()));
                case BF16 -> data.putShort((short) (Float.floatToIntBits(random.nextFloat()) >>> Short.SIZE));
                case FP32 -> data.putFloat(random.nextFloat());
                case FP64 -> data.putDouble(random.nextDouble());
                case BYTES -> {
                    data.putInt(textBytes);
                    random.ints(textBytes, 'a', 'z' + 1).forEach(letter -> data.put((byte) letter));
                }
                default -> data.put((byte) random.nextInt(2)).position(data.position() + type.getElementBytes() - 1);
            }
        }
        return new Tensor(name, type, shape, data.flip());
    }
}
