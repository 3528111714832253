package com.dinvale.modelpool.cli.infer;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs one request at a time. Its methods throw if a request has no result. */
interface RequestTimer {
    int MIN_SAMPLE_COUNT = 3;

    /** The result of a request, and the time for which it held its slots. */
    record Sample(List<Tensor> outputs, double serviceMillis) {}

    Sample runRequest(InferenceRequest request) throws InterruptedException;

    /** Returns the median service time of the runs within {@code duration}. */
    default double measureMillis(InferenceRequest request, Duration duration) throws InterruptedException {
        List<Double> times = new ArrayList<>();
        long startNanos = System.nanoTime();
        while (times.size() < MIN_SAMPLE_COUNT || System.nanoTime() - startNanos < duration.toNanos()) {
            times.add(runRequest(request).serviceMillis());
        }
        times.sort(null);
        return times.get(times.size() / 2);
    }

    /** The timer repeats a refused request until its timeout. */
    static RequestTimer create(ModelPoolClient client) {
        return request -> {
            long startNanos = System.nanoTime();
            while (true) {
                switch (client.infer(request)) {
                    case InferenceReply.Result result -> {
                        return new Sample(
                                result.outputs(), Math.max(1, result.getTrace().modelMicros()) / 1e3);
                    }
                    case InferenceReply.Fallback fallback ->
                        throw new OperationFailedException(fallback.failure().message());
                    case InferenceReply.Overload overload -> {
                        long delayMillis = Math.max(1, overload.failure().retryAfterMillis());
                        if (System.nanoTime() - startNanos
                                > request.timeout().minusMillis(delayMillis).toNanos()) {
                            throw new OperationFailedException(
                                    overload.failure().message());
                        }
                        Thread.sleep(delayMillis);
                    }
                }
            }
        };
    }
}
