package com.dinvale.modelpool.core.routing;

import java.util.Objects;

/** The operations on inputs, whose contents routing does not read. */
public interface PayloadHost<P> {
    int getPayloadBytes(P payload);

    /** Returns a checksum of the contents of {@code payload}. */
    default long computeChecksum(P payload) {
        return Objects.hashCode(payload);
    }

    /** Frees inputs that {@link CallHandle#submitInputs} took over. */
    void releasePayload(P payload);
}
