package com.dinvale.modelpool.api.tensor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class TensorBatchNamesTest {
    private static final List<String> NAMES =
            List.of("", "input", "inpux", "in", "é", "Ã©", "\uffc3\uffa9", "n".repeat(300));

    private static ByteBuffer encodeBatch(String name) {
        List<Tensor> tensors = List.of(Tensor.createBytes(name, new byte[300]));
        // The batch starts behind other bytes.
        ByteBuffer target =
                ByteBuffer.allocate(3 + TensorBatch.getEncodedSize(tensors)).position(3);
        TensorBatch.encodeTensors(tensors, target);
        assertThat(target.remaining()).isZero();
        return target.position(3);
    }

    @Test
    void expectedNameNeverChangesTheDecodedOne() {
        for (String name : NAMES) {
            for (String expected : NAMES) {
                Tensor decoded = TensorBatch.decodeBatch(encodeBatch(name), _ -> expected)
                        .tensors()
                        .getFirst();

                assertThat(decoded.getName()).isEqualTo(name);
                assertThat(decoded.getData().getInt()).isEqualTo(300);
            }
        }
    }

    @Test
    void everyTruncatedBatchIsInvalid() {
        ByteBuffer batch = encodeBatch("input");
        for (int limit = batch.limit() - 1; limit >= batch.position(); limit--) {
            batch.limit(limit);

            assertThatThrownBy(() -> TensorBatch.decodeBatch(batch, _ -> "input"))
                    .isInstanceOf(InvalidInputException.class);
        }
    }
}
