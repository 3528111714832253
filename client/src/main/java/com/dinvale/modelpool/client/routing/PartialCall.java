package com.dinvale.modelpool.client.routing;

import io.netty.buffer.ByteBuf;

/** A call that has started with only the head of its body. Thread-safe. */
public interface PartialCall {
    /** Takes ownership of {@code body}, which is the whole body and begins with that head. */
    void completeBody(ByteBuf body);

    void cancel();
}
