package com.dinvale.modelpool.gateway.frontend;

import io.netty.buffer.ByteBuf;

/** The call on one HTTP/2 stream, as its connection sees it. */
interface StreamCall {
    void readData(ByteBuf data, boolean endOfStream);

    void checkTimeout(long nowNanos);

    void close();
}
