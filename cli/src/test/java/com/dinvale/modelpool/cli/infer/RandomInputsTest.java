package com.dinvale.modelpool.cli.infer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse.TensorMetadata;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RandomInputsTest {
    @ParameterizedTest
    @EnumSource
    void tensorMatchesTheSignature(DataType type) {
        TensorMetadata input = TensorMetadata.newBuilder()
                .setName("x")
                .setDatatype(type.name())
                .addAllShape(List.of(-1L, 3L))
                .build();

        Tensor tensor = RandomInputs.createTensors(List.of(input), "input", 6).getFirst();

        assertThat(tensor.getName()).isEqualTo("x");
        assertThat(tensor.getShape()).containsExactly(1, 3);
        assertThat(tensor.getByteCount()).isEqualTo(3 * (type == DataType.BYTES ? 10 : type.getElementBytes()));
    }
}
