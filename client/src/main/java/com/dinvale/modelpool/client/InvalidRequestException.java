package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;

/** The request itself is wrong, so repeating it cannot help. */
public final class InvalidRequestException extends InvalidInputException {
    private final transient Failure failure;

    InvalidRequestException(Failure failure) {
        super(failure.message());
        this.failure = failure;
    }

    public Failure getFailure() {
        return failure;
    }
}
