package com.dinvale.modelpool.gateway.frontend;

import io.netty.buffer.ByteBuf;

/** One gRPC call, as its connection sees it. */
interface GrpcStream {
    /** The compression flag and the length that precede each message. */
    int PREFIX_BYTES = 5;

    void readData(ByteBuf data, boolean endOfStream);

    void checkStreamTimeout(long nowNanos);

    void closeStream();
}
