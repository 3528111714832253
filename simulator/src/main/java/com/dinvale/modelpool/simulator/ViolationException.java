package com.dinvale.modelpool.simulator;

/** A broken promise, which ends the run of one seed. */
final class ViolationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ViolationException(String promise, String message) {
        super(promise + ": " + message);
    }
}
