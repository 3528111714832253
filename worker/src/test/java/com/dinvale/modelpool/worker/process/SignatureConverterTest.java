package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.runtime.Signature;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SignatureConverterTest {
    @Test
    void listsEveryRequiredInputAndTheFirstOptionalOnes() {
        List<Signature.Entry> inputs = IntStream.range(0, 1000)
                .mapToObj(index -> new Signature.Entry("x" + index, DataType.FP32, List.of(4L), true, index != 500))
                .toList();

        ModelSignature converted = SignatureConverter.convertSignature(new Signature("onnx", inputs, List.of()));

        assertThat(converted.getInputsList()).extracting(TensorSpec::getName).containsExactly("x500");
        assertThat(converted.getOptionalInputsList())
                .extracting(TensorSpec::getName)
                .hasSize(16)
                .startsWith("x0");
        assertThat(converted.getOptionalInputCount()).isEqualTo(999);
        assertThat(converted.getUnlistedInputHashesList()).hasSize(983).doesNotHaveDuplicates();
    }
}
