package com.dinvale.modelpool.proxy;

/** A caller's connection on either protocol. The methods are called on the thread of its {@link CallerChannel}. */
interface CallerConnection {
    CallerChannel getCaller();

    /** Frees the buffers of a caller that neither sends nor reads. */
    void checkTimeouts(long nowNanos);

    /** Asks the caller to send no more requests. */
    void startDrain();
}
