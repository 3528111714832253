package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;

/** The outputs for a request's inputs exceed their limit. */
final class OutputsTooLargeException extends InvalidInputException {
    OutputsTooLargeException(String message) {
        super(message);
    }
}
