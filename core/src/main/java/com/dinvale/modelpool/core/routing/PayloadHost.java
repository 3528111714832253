package com.dinvale.modelpool.core.routing;

import java.util.Objects;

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

    /** Frees inputs that {@link CallHandle#submitInputs} took over. */
    void releasePayload(P payload);
}
