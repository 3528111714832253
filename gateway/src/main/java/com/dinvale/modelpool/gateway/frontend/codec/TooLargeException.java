package com.dinvale.modelpool.gateway.frontend.codec;

import com.dinvale.modelpool.api.InvalidInputException;

/** A request, or the reply that it asks for, exceeds one of the {@link Limits}. */
public final class TooLargeException extends InvalidInputException {
    public TooLargeException(String message) {
        super(message);
    }

    public TooLargeException(String message, Throwable cause) {
        super(message, cause);
    }
}
