package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Operators whose specification differs from ONNX's test data: journal/bugs/onnx-conformance.md. */
class OnnxConformanceTest {
    @TempDir
    Path directory;

    private static Tensor createFloats(String name, long[] shape, float... values) {
        ByteBuffer data = ByteBuffer.allocate(values.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        data.asFloatBuffer().put(values);
        return new Tensor(name, DataType.FP32, shape, data);
    }

    /** Returns the input {@code x}, whose elements count from 1. */
    private static Tensor createImage(int height, int width) {
        float[] values = new float[height * width];
        for (int index = 0; index < values.length; index++) {
            values[index] = index + 1;
        }
        return createFloats("x", new long[] {1, 1, height, width}, values);
    }

    private float[] runModel(Path artifact, Tensor... inputs) {
        try (WorkerFixture worker = new WorkerFixture(directory, 1)) {
            worker.loadModel(WorkerFixture.createModel("model", artifact).setRuntime("onnx"));
            FloatBuffer data = worker.sendRequest("model", inputs)
                    .join()
                    .outputs()
                    .getFirst()
                    .getData()
                    .asFloatBuffer();
            float[] values = new float[data.remaining()];
            data.get(values);
            return values;
        }
    }

    /** The formula for {@code align_corners} in the specification of {@code Resize}. */
    private static float computeOriginalCoordinate(int resizedCoordinate, int originalLength, int resizedLength) {
        return resizedLength == 1 ? 0 : resizedCoordinate * (originalLength - 1f) / (resizedLength - 1);
    }

    /** The first two have the inputs of ONNX's cases {@code test_resize_downsample_scales_*_align_corners}. */
    @ParameterizedTest
    @CsvSource({"linear, 2, 4, 0.6", "cubic, 4, 4, 0.8", "linear, 7, 9, 0.5", "linear, 3, 5, 1.5"})
    void resizeWithAlignedCornersFollowsTheSpecification(String mode, int height, int width, float scale)
            throws IOException {
        int resizedHeight = (int) (height * scale);
        int resizedWidth = (int) (width * scale);
        float[] expected = new float[resizedHeight * resizedWidth];
        for (int index = 0; index < expected.length; index++) {
            expected[index] = 1
                    + width * computeOriginalCoordinate(index / resizedWidth, height, resizedHeight)
                    + computeOriginalCoordinate(index % resizedWidth, width, resizedWidth);
        }

        float[] actual = runModel(
                OnnxModels.writeResize(directory.resolve("resize"), mode),
                createImage(height, width),
                createFloats("scales", new long[] {4}, 1, 1, scale, scale));

        assertThat(actual).containsExactly(expected, within(1e-4f));
    }

    @Test
    void maxUnpoolWithAnOutputShapeReturnsEachMaximumToItsIndex() throws IOException {
        float[] expected = new float[25];
        for (int index : new int[] {6, 8, 16, 18}) {
            expected[index] = index + 1;
        }

        assertThat(runModel(OnnxModels.writePoolAndUnpool(directory.resolve("unpool")), createImage(5, 5)))
                .containsExactly(expected);
    }
}
