package com.dinvale.modelpool.core.policy;

/** A valid change conflicts with the state of the pool. The message names the field, the value and the limit. */
public class ChangeRefusedException extends RuntimeException {
    public ChangeRefusedException(String message) {
        super(message);
    }
}
