package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.OperationFailedException;

/** A call that a request has made to another model had no result, and the model has not handled that. */
final class DependencyFailedException extends OperationFailedException {
    DependencyFailedException(String message) {
        super(message);
    }
}
