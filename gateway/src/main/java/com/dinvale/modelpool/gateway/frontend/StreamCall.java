package com.dinvale.modelpool.gateway.frontend;

import io.netty.buffer.ByteBuf;

/** The call on one HTTP/2 stream, as its connection sees it. */
interface StreamCall {
    void readData(ByteBuf data, int paddingBytes, boolean endOfStream);

    void checkTimeout(long nowNanos);

    /** Ends the call with a reply, because the gateway is about to exit. */
    void failForShutdown();

    void close();
}
