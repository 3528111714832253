package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.time.Duration;
import java.util.List;

/**
 * An inference request. The client copies the tensors before {@code infer} or {@code inferAsync} returns.
 *
 * @param version an approved digest, or empty for any
 * @param id optional; the result repeats it
 * @param outputNames the outputs to return, or empty for all
 * @param timeout the longest time until the call ends, retries included
 */
public record InferenceRequest(
        String model, String version, String id, List<Tensor> inputs, List<String> outputNames, Duration timeout) {
    private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

    public InferenceRequest {
        if (!timeout.isPositive() || timeout.compareTo(MAX_TIMEOUT) > 0) {
            throw new InvalidInputException("timeout " + timeout + " must be positive and at most " + MAX_TIMEOUT);
        }
        inputs = List.copyOf(inputs);
        outputNames = List.copyOf(outputNames);
    }

    public static InferenceRequest create(String model, List<Tensor> inputs, Duration timeout) {
        return new InferenceRequest(model, "", "", inputs, List.of(), timeout);
    }

    public InferenceRequest withVersion(String digest) {
        return new InferenceRequest(model, digest, id, inputs, outputNames, timeout);
    }

    public InferenceRequest withId(String requestId) {
        return new InferenceRequest(model, version, requestId, inputs, outputNames, timeout);
    }

    public InferenceRequest withOutputNames(List<String> names) {
        return new InferenceRequest(model, version, id, inputs, names, timeout);
    }
}
