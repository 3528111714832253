package com.dinvale.modelpool.proxy;

/** A caller's connection on either protocol. The methods are called on the thread of its {@link CallerChannel}. */
interface CallerConnection {
    CallerChannel getCaller();

    /** Frees the buffers of a caller that neither sends nor reads. */
    void checkTimeouts(long nowNanos);

    /** Asks the caller to send no more requests. May be called again. */
    void startDrain();

    /** Refuses incomplete requests, and closes the connection if none is open, because the proxy is about to exit. */
    void closeIfIdle();

    /** Releases the requests of a closed connection. One that closes during a move fires no {@code channelInactive}. */
    void closeRequests();
}
