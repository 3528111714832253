package com.dinvale.modelpool.api;

/** A valid operation failed; the message names the cause. The command line exits with status 1. */
public class OperationFailedException extends RuntimeException {
    public OperationFailedException(String message) {
        super(message);
    }

    public OperationFailedException(String message, Throwable cause) {
        super(message, cause);
    }
}
