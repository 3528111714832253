package com.dinvale.modelpool.runtime;

/** A model needs a process of its own, for the reason in the message. */
final class NotShareableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotShareableException(String reason) {
        super(reason);
    }
}
