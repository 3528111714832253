package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.GatewayMessage;

/** The sending half of an open link to a worker. No method calls back into the router. */
public interface WorkerChannel<P> {
    void send(GatewayMessage message);

    /** {@code payload} stays the router's, and is valid only during this call. */
    void send(GatewayMessage message, P payload);

    /** Returns a counter of the bytes of large payloads that the attempt's link has sent and received. */
    default long getTransferredBytes(long attemptId) {
        return 0;
    }

    /** The router has declared this link dead and has already discarded its state. The owner should dial again. */
    void close();
}
