package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OnnxConformanceTest {
    private static Tensor createFloats(String name, long[] shape, float... values) {
        ByteBuffer data = ByteBuffer.allocate(values.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        data.asFloatBuffer().put(values);
        return new Tensor(name, DataType.FP32, shape, data);
    }

    /** ONNX's case {@code test_resize_downsample_scales_linear_align_corners}. */
    @Test
    @ExpectedFailure(journal = "bug-onnx-conformance.md", message = "the last element of ONNX's test data")
    void resizeMatchesTheTestDataOfOnnx(@TempDir Path directory) throws IOException {
        try (WorkerFixture worker = new WorkerFixture(directory, 1)) {
            worker.loadModel(WorkerFixture.createModel("resize", OnnxModels.writeResize(directory.resolve("resize")))
                    .setRuntime("onnx"));

            Tensor output = worker.sendRequest(
                            "resize",
                            createFloats("x", new long[] {1, 1, 2, 4}, 1, 2, 3, 4, 5, 6, 7, 8),
                            createFloats("scales", new long[] {4}, 1, 1, 0.6f, 0.6f))
                    .join()
                    .outputs()
                    .getFirst();

            assertThat(output.getData().getFloat(Float.BYTES))
                    .as("the last element of ONNX's test data")
                    .isBetween(3.14f, 3.15f);
        }
    }
}
