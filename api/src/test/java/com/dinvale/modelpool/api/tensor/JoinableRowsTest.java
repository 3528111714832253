package com.dinvale.modelpool.api.tensor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class JoinableRowsTest {
    private static Tensor createZeros(String name, DataType dataType, long... shape) {
        return new Tensor(
                name,
                dataType,
                shape,
                ByteBuffer.allocate(Tensor.countElements(name, shape) * dataType.getElementBytes()));
    }

    private static byte[] encodeRequest(String outputName, int parameter, String requestId, Tensor... inputs) {
        ByteBuffer tensors = ByteBuffer.allocate(TensorBatch.getEncodedSize(List.of(inputs)));
        TensorBatch.encodeTensors(List.of(inputs), tensors);
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        request.writeBytes(tensors.array());
        request.writeBytes(TensorBatch.encodeOutputNames(List.of(outputName)));
        request.writeBytes(ParameterRecords.encodeParameters(
                List.of(new Parameter(Parameter.Scope.MESSAGE, "", "key", parameter))));
        request.writeBytes(ParameterRecords.encodeRequestId(requestId));
        return request.toByteArray();
    }

    private static long countRows(byte[] first, byte[] second) {
        return TensorBatch.countJoinableRows(
                first.length, index -> first[index], second.length, index -> second[index]);
    }

    @Test
    void onlyContentsAndIdsMayDiffer() {
        Tensor text = Tensor.createBytes("text", new byte[3]);
        Tensor matrix = createZeros("x", DataType.FP32, 1, 6);
        byte[] first = encodeRequest("y", 1, "a", text, matrix);

        assertThat(countRows(first, encodeRequest("y", 1, "", Tensor.createBytes("text", new byte[9]), matrix)))
                .isEqualTo(1);
        assertThat(List.of(
                        encodeRequest("z", 1, "a", text, matrix),
                        encodeRequest("y", 2, "a", text, matrix),
                        encodeRequest("y", 1, "a", text),
                        encodeRequest("y", 1, "a", matrix, text),
                        encodeRequest("y", 1, "a", text, createZeros("w", DataType.FP32, 1, 6)),
                        encodeRequest("y", 1, "a", text, createZeros("x", DataType.INT32, 1, 6)),
                        encodeRequest("y", 1, "a", text, createZeros("x", DataType.FP32, 1, 2, 3))))
                .allMatch(other -> countRows(first, other) == 0 && countRows(other, first) == 0);
    }

    @Test
    void everyTensorNeedsTheSameFirstDimension() {
        Tensor matrix = createZeros("x", DataType.FP32, 3, 2);

        assertThat(List.of(
                        createZeros("w", DataType.BOOL, 3),
                        createZeros("w", DataType.BOOL, 2),
                        createZeros("w", DataType.BOOL)))
                .map(other -> encodeRequest("y", 1, "", matrix, other))
                .map(request -> countRows(request, request))
                .containsExactly(3L, 0L, 0L);
    }

    @Test
    void malformedRequestIsReadOnlyWithinItsBounds() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] valid = encodeRequest(
                "y", 1, "id", Tensor.createBytes("text", new byte[3]), createZeros("x", DataType.FP32, 1, 2));
        for (int round = 0; round < 20_000; round++) {
            byte[] damaged =
                    Arrays.copyOf(valid, random.nextBoolean() ? valid.length : random.nextInt(1, valid.length));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();

            assertThat(countRows(damaged, valid))
                    .isEqualTo(countRows(valid, damaged))
                    .isBetween(0L, 1L);
            assertThat(countRows(damaged, damaged)).isNotNegative();
        }
    }
}
