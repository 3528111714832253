package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Completed;
import org.jspecify.annotations.Nullable;

/**
 * How one request of a batch has ended.
 *
 * @param output present exactly if {@code status} is {@code OK}
 * @param outputsTooLarge with {@code INVALID_INPUT}: the outputs for the request's inputs exceed their limit
 * @param dependencyFailed with {@code MODEL_FAILED}: the cause is a call to another model
 */
public record RequestOutcome<P>(
        Completed.Status status,
        String errorMessage,
        @Nullable P output,
        boolean outputsTooLarge,
        boolean dependencyFailed) {
    public static <P> RequestOutcome<P> ofResult(P output) {
        return new RequestOutcome<>(Completed.Status.OK, "", output, false, false);
    }

    public static <P> RequestOutcome<P> ofError(Completed.Status status, String errorMessage) {
        return new RequestOutcome<>(status, errorMessage, null, false, false);
    }
}
