package com.dinvale.modelpool.core.routing;

import java.util.Objects;
import java.util.function.Consumer;

/** The operations on inputs, whose contents routing does not read. */
public interface PayloadHost<P> {
    int getPayloadBytes(P payload);

    /** Returns a checksum of the contents of {@code payload}. */
    default long computeChecksum(P payload) {
        return Objects.hashCode(payload);
    }

    /** Returns a payload that stays valid after the call that has passed {@code payload}. */
    default P retainPayload(P payload) {
        return payload;
    }

    /**
     * Passes {@code payload} to {@code borrower}, which may retain it. {@code onReturned} runs once that no longer holds it, on
     * any thread.
     */
    default void lendPayload(P payload, Consumer<P> borrower, Runnable onReturned) {
        borrower.accept(payload);
        onReturned.run();
    }

    /** Frees inputs that {@link CallHandle#submitInputs} took over. */
    void releasePayload(P payload);
}
