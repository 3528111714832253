package com.dinvale.modelpool.cli.infer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class BatchMeasurementTest {
    private static final int WIDTH = 3;

    private static List<Tensor> createRows(double... values) {
        ByteBuffer data = ByteBuffer.allocate(Double.BYTES * values.length).order(ByteOrder.LITTLE_ENDIAN);
        data.asDoubleBuffer().put(values);
        return List.of(new Tensor("x", DataType.FP64, new long[] {values.length / WIDTH, WIDTH}, data));
    }

    /** A request takes 1 ms, and {@code rowMillis} for each row. */
    private static BatchMeasurement.Result runMeasurement(
            UnaryOperator<double[]> model, double rowMillis, double maxBatchMillis) throws InterruptedException {
        RequestTimer timer = request -> {
            Tensor input = request.inputs().getFirst();
            double[] values = new double[input.getByteCount() / Double.BYTES];
            input.getData().asDoubleBuffer().get(values);
            return new RequestTimer.Sample(
                    createRows(model.apply(values)), 1 + rowMillis * (double) input.getShape()[0]);
        };
        return new BatchMeasurement(timer, InferenceRequest.create("model", createRows(1, 2, 7), Duration.ofSeconds(1)))
                .runMeasurement(Duration.ZERO, maxBatchMillis);
    }

    @Test
    void advisesTheSizeBeyondWhichLittleIsGainedOrTheDeadlineIsNear() throws InterruptedException {
        UnaryOperator<double[]> rounding = values ->
                Arrays.stream(values).map(value -> value + 1e-7 * values.length).toArray();

        assertThat(runMeasurement(rounding, 0.1, 1000).maxBatchSize()).isEqualTo(32);
        assertThat(runMeasurement(rounding, 0.1, 3).maxBatchSize()).isEqualTo(8);
        assertThat(runMeasurement(rounding, 20, 1000))
                .matches(result -> Boolean.TRUE.equals(result.independent()) && result.maxBatchSize() == 1);
    }

    @Test
    void findsRowsThatDependOnEachOtherFromOneRequest() throws InterruptedException {
        BatchMeasurement.Result result = runMeasurement(
                values -> Arrays.stream(values).map(value -> value - values[0]).toArray(), 0, 1000);

        assertThat(result.independent()).isFalse();
        assertThat(result.maxBatchSize()).isEqualTo(1);
        assertThat(result.explanation()).contains("output 'x' has other values");
    }

    @Test
    void findsOutputsWithoutRowsAndModelsThatRejectABatch() throws InterruptedException {
        assertThat(runMeasurement(values -> Arrays.copyOf(values, WIDTH), 0, 1000)
                        .explanation())
                .contains("does not have one row for each row");
        UnaryOperator<double[]> fixed = values -> {
            if (values.length > WIDTH) {
                throw new InvalidInputException("expected [1, 3]");
            }
            return values;
        };
        assertThat(runMeasurement(fixed, 0, 1000).explanation()).contains("expected [1, 3]");
    }

    @Test
    void advisesMoreThreadsOnlyForAClearGain() {
        assertThat(ThreadMeasurement.selectThreads(new TreeMap<>(Map.of(1, 20.0, 2, 12.0, 4, 11.0)))
                        .threadCount())
                .isEqualTo(2);
        assertThat(ThreadMeasurement.selectThreads(new TreeMap<>(Map.of(1, 20.0, 4, 19.0)))
                        .threadCount())
                .isEqualTo(1);
    }
}
