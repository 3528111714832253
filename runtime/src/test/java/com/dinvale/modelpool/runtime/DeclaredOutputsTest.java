package com.dinvale.modelpool.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclaredOutputsTest {
    private static String convertOutput(
            Tensor output, DataType type, List<Long> shape, long rowCount, Function<Tensor, String> formatter) {
        List<String> texts = new ArrayList<>();
        try {
            new DeclaredOutputs(List.of(new Signature.Entry("y", type, shape, true)))
                    .writeOutputs(
                            List.of(output),
                            rowCount,
                            ParameterRecords.NONE,
                            (outputs, _) -> texts.add(formatter.apply(outputs.getFirst())));
        } catch (OperationFailedException e) {
            return "error";
        }
        return texts.getFirst();
    }

    private static long[] parseShape(String text) {
        return Arrays.stream(text.split("[^-0-9]+"))
                .filter(size -> !size.isEmpty())
                .mapToLong(Long::parseLong)
                .toArray();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            FP64, 0.1, FP32, 0.10000000149011612
            FP64, NaN, BF16, NaN
            FP64, 2049.0000001, FP16, 2050.0
            FP64, 1.01, BF16, 1.0078125
            FP64, 1e300, FP32, error
            FP64, -3, INT8, -3
            FP64, 2.5, INT64, error
            FP64, NaN, INT64, error
            FP64, 1e19, UINT64, 10000000000000000000
            FP64, 1e19, INT64, error
            INT64, 16777216, FP32, 1.6777216E7
            INT64, 16777217, FP32, error
            INT64, 9223372036854775807, FP64, error
            INT64, 128, INT8, error
            INT64, -1, UINT64, error
            INT64, -1, UINT8, error
            INT64, 1, BOOL, 1
            INT64, 2, BOOL, error
            INT64, 1, BYTES, error
            UINT64, 18446744073709551615, INT64, error
            UINT64, 18446744073709551615, FP64, error
            UINT64, 9223372036854775808, FP64, 9.223372036854776E18
            """)
    void onlyFloatingPointValuesAreRounded(DataType source, String value, DataType target, String expected) {
        ByteBuffer data = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        data.putLong(
                0,
                source == DataType.FP64
                        ? Double.doubleToLongBits(Double.parseDouble(value))
                        : new BigInteger(value).longValue());

        String actual = convertOutput(
                new Tensor("y", source, new long[] {1}, data),
                target,
                List.of(-1L),
                1,
                tensor -> NumericElements.isFloatingPoint(target)
                        ? Double.toString(NumericElements.readDouble(target, tensor.getData(), 0))
                        : NumericElements.formatInteger(target, NumericElements.readLong(target, tensor.getData(), 0)));

        assertThat(actual).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            []        | [-1]        | 3 | [1]
            [3]       | [-1, 1]     | 3 | [3, 1]
            [3]       | [-1, -1]    | 3 | [3, 1]
            [3]       | [-1, -1]    | 1 | [1, 3]
            [3]       | [-1, -1]    | 2 | error
            [1]       | [-1, -1]    | 2 | [1, 1]
            [3]       | [-1, 3]     | 3 | [1, 3]
            [3, 1]    | [-1]        | 3 | [3]
            [1, 1, 3] | [-1, -1]    | 3 | [1, 3]
            [2, 3]    | []          | 3 | [2, 3]
            [2, 3]    | [3, 2]      | 3 | error
            [2, 3]    | [-1]        | 3 | error
            [1, 2]    | [-1, 3]     | 3 | error
            [1, 3]    | [-1, 1]     | 3 | error
            """)
    void onlyDimensionsOfSizeOneAreAddedOrRemoved(String actual, String declared, long rowCount, String expected) {
        long[] shape = parseShape(actual);
        Tensor output = new Tensor("y", DataType.INT8, shape, ByteBuffer.allocate(Tensor.countElements("y", shape)));

        assertThat(convertOutput(
                        output,
                        DataType.INT8,
                        Arrays.stream(parseShape(declared)).boxed().toList(),
                        rowCount,
                        tensor -> Arrays.toString(tensor.getShape())))
                .isEqualTo(expected);
    }
}
