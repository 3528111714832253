package com.dinvale.modelpool.client;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One stream that carries a call, and the response message that has arrived on it so far. */
final class Attempt {
    private static final int MAX_MESSAGE_BYTES = 128 << 20;

    final ClientCall call;
    final GatewayConnection connection;
    int streamId;
    private final ByteBuffer prefix = ByteBuffer.allocate(WireFormat.PREFIX_BYTES);
    private @Nullable ByteBuffer message;

    Attempt(ClientCall call, GatewayConnection connection) {
        this.call = call;
        this.connection = connection;
    }

    void readData(ByteBuf data) throws IOException {
        while (prefix.hasRemaining() && data.isReadable()) {
            prefix.put(data.readByte());
        }
        if (prefix.hasRemaining()) {
            return;
        }
        if (message == null) {
            int length = prefix.getInt(1);
            if (prefix.get(0) != 0 || length < 0 || length > MAX_MESSAGE_BYTES) {
                throw new IOException("the response is compressed or has more than " + MAX_MESSAGE_BYTES + " bytes");
            }
            message = ByteBuffer.allocate(length);
        }
        if (data.readableBytes() > message.remaining()) {
            throw new IOException("the response has more than one message");
        }
        int endIndex = message.position() + data.readableBytes();
        data.readBytes(message.limit(endIndex));
        message.limit(message.capacity());
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is a whole array.
    InferenceReply.Result decodeResult() throws IOException {
        if (message == null || message.hasRemaining()) {
            throw new IOException("the response ended before its message was complete");
        }
        return WireFormat.decodeResult(message.array());
    }
}
