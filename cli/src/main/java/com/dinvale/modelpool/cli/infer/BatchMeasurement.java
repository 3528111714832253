package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.api.tensor.TensorRows;
import com.dinvale.modelpool.client.InferenceRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins a user's requests as a worker would, checks that each keeps its result, and times batches of growing sizes. It
 * needs no change of the pool. Equal results are evidence that rows are independent, and no proof.
 */
final class BatchMeasurement {
    private static final int MAX_REQUEST_COUNT = 128;
    private static final int MAX_DISTINCT_COUNT = 8;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    /** A larger size is advised only if it lowers the time per request by this factor for each doubling. */
    private static final double MIN_GAIN = 1.15;

    /**
     * @param independent null if the requests allowed no check
     * @param millisByRequestCount the service time of a batch; empty unless the rows are independent
     * @param maxBatchSize the advice, in rows; 1 for no batching
     */
    record Result(
            @Nullable Boolean independent,
            String explanation,
            NavigableMap<Integer, Double> millisByRequestCount,
            int maxBatchSize) {
        Result(@Nullable Boolean independent, String explanation) {
            this(independent, explanation, new TreeMap<>(), 1);
        }
    }

    private final RequestTimer timer;
    private final InferenceRequest first;
    private final long rowCount;
    private final List<List<Tensor>> inputs = new ArrayList<>();
    private final List<List<Tensor>> expectedOutputs = new ArrayList<>();

    BatchMeasurement(RequestTimer timer, InferenceRequest first) {
        this.timer = timer;
        this.first = first;
        rowCount = TensorRows.countRows(first.inputs());
        inputs.add(first.inputs());
    }

    /** Has no effect unless {@code other} can be joined with the first request, and differs from those so far. */
    void addInputs(List<Tensor> other) {
        if (inputs.size() < MAX_DISTINCT_COUNT
                && TensorRows.haveEqualShapes(first.inputs(), other)
                && inputs.stream().allMatch(known -> OutputComparison.findDifference(known, other) != null)) {
            inputs.add(other);
        }
    }

    /** Takes about {@code duration}, and sends no batch that it expects to take more than {@code maxBatchMillis}. */
    Result runMeasurement(Duration duration, double maxBatchMillis) throws InterruptedException {
        if (rowCount == 0) {
            return new Result(false, "the inputs have no common first dimension");
        }
        if (inputs.size() == 1) {
            // Equal rows would hide a dependence on their mean.
            addInputs(first.inputs().stream()
                    .map(BatchMeasurement::rotateElements)
                    .toList());
        }
        try {
            for (List<Tensor> each : inputs) {
                expectedOutputs.add(timer.runRequest(createRequest(each)).outputs());
            }
        } catch (InvalidInputException | OperationFailedException e) {
            return new Result(null, "a request has no result: " + e.getMessage());
        }
        try {
            String dependence = findDependence(Math.max(2, inputs.size()));
            if (dependence != null) {
                return new Result(false, dependence);
            }
        } catch (InvalidInputException | OperationFailedException e) {
            return new Result(false, "a joined request has no result: " + e.getMessage());
        }
        return inputs.size() == 1
                ? new Result(null, "give two different requests of the same shapes")
                : measureBatches(duration, maxBatchMillis);
    }

    /** Every value stays in its tensor, so it stays in the range that the model accepts. */
    private static Tensor rotateElements(Tensor tensor) {
        if (tensor.getDataType() == DataType.BYTES || tensor.getByteCount() == 0) {
            return tensor;
        }
        int elementBytes = tensor.getDataType().getElementBytes();
        ByteBuffer rotated = ByteBuffer.allocate(tensor.getByteCount())
                .put(tensor.getData().position(elementBytes))
                .put(tensor.getData().limit(elementBytes));
        return new Tensor(tensor.getName(), tensor.getDataType(), tensor.getShape(), rotated.flip());
    }

    private InferenceRequest createRequest(List<Tensor> tensors) {
        return new InferenceRequest(
                first.model(), first.version(), "", tensors, first.outputNames(), first.timeout(), first.parameters());
    }

    private InferenceRequest joinRequests(int requestCount) {
        return createRequest(TensorRows.joinRows(
                IntStream.range(0, requestCount)
                        .mapToObj(index -> inputs.get(index % inputs.size()))
                        .toList(),
                ByteBuffer::allocate));
    }

    private @Nullable String findDependence(int requestCount) throws InterruptedException {
        List<Tensor> outputs = timer.runRequest(joinRequests(requestCount)).outputs();
        if (TensorRows.countRows(outputs) != rowCount * requestCount) {
            return "an output does not have one row for each row of the inputs";
        }
        List<List<Tensor>> parts = TensorRows.splitRows(outputs, requestCount);
        for (int index = 0; index < requestCount; index++) {
            String difference =
                    OutputComparison.findDifference(expectedOutputs.get(index % inputs.size()), parts.get(index));
            if (difference != null) {
                return "in a batch of " + requestCount + ", " + difference + " than for the request alone";
            }
        }
        return null;
    }

    private Result measureBatches(Duration duration, double maxBatchMillis) throws InterruptedException {
        Duration step = duration.dividedBy(Integer.numberOfTrailingZeros(MAX_REQUEST_COUNT) + 1);
        long maxCount = Math.min(
                Math.min(MAX_REQUEST_COUNT, ModelSchema.MAX_BATCH_SIZE / rowCount),
                MAX_BATCH_BYTES / TensorBatch.getEncodedSize(first.inputs()));
        NavigableMap<Integer, Double> millis = new TreeMap<>(Map.of(1, timer.measureMillis(first, step)));
        Map.Entry<Integer, Double> best = millis.firstEntry();
        try {
            // Two doublings without a gain end the search.
            for (int count = 2;
                    count <= Math.min(maxCount, 4L * best.getKey())
                            && 2 * millis.lastEntry().getValue() <= maxBatchMillis;
                    count *= 2) {
                String dependence = findDependence(count);
                if (dependence != null) {
                    return new Result(false, dependence);
                }
                millis.put(count, timer.measureMillis(joinRequests(count), step));
                double minGain = count == 2 * best.getKey() ? MIN_GAIN : MIN_GAIN * MIN_GAIN;
                if (minGain * millis.lastEntry().getValue() / count < best.getValue() / best.getKey()) {
                    best = millis.lastEntry();
                }
            }
        } catch (InvalidInputException | OperationFailedException expected) {
            // The batch has reached a limit of the model, such as its memory or max_request_size.
        }
        if (best.getKey() == 1) {
            return new Result(true, "no batch that fits the deadline saves time", millis, 1);
        }
        double gain = millis.firstEntry().getValue() * best.getKey() / best.getValue();
        return new Result(
                true,
                String.format(
                        Locale.ROOT,
                        "%d requests take %.2f ms together, %.1f times less than one by one",
                        best.getKey(),
                        best.getValue(),
                        gain),
                millis,
                (int) (best.getKey() * rowCount));
    }
}
