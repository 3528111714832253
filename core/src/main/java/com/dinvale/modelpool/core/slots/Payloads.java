package com.dinvale.modelpool.core.slots;

/** The operations that a worker needs on payloads of type {@code P}. */
public interface Payloads<P> {
    int getByteCount(P payload);

    /** Frees a payload that is neither executed nor sent. */
    void release(P payload);
}
