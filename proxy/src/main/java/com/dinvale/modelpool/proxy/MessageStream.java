package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.WireHeaders;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/**
 * A gRPC call other than inference. Each of its messages is relayed as a call of its own, which also serves server
 * reflection, whose callers await each answer before they send more or end the stream.
 */
final class MessageStream extends OpenRequest {
    /** Above a gateway's limit, so that the gateway refuses what is cut off here. */
    private static final int MAX_STREAM_BYTES = 4096;

    private final Http2Exchange stream;
    private final CallHeaders headers;
    private final ByteBuf unsent = Unpooled.buffer(0, MAX_STREAM_BYTES);

    /** The trailers of the last answer, which end the reply if no message follows. */
    private @Nullable Http2Headers lastTrailers;

    private boolean replied;

    MessageStream(CallerChannel caller, Http2Exchange stream, CallHeaders headers) {
        super(caller, stream);
        this.stream = stream;
        this.headers = headers;
    }

    @Override
    void readHeaders(CallHeaders unused) {}

    @Override
    public void readBody(ByteBuf data, boolean last) {
        unsent.writeBytes(data, data.readerIndex(), Math.min(data.readableBytes(), unsent.maxWritableBytes()));
        relayNextMessage();
    }

    private void relayNextMessage() {
        if (replied || hasCall()) {
            return;
        }
        long messageBytes = unsent.readableBytes() < RequestHead.GRPC_PREFIX_BYTES
                ? Long.MAX_VALUE
                : RequestHead.GRPC_PREFIX_BYTES + unsent.getUnsignedInt(unsent.readerIndex() + 1);
        if (stream.isInputEnded() && !unsent.isReadable() && lastTrailers != null) {
            replied = true;
            stream.writeTrailers(lastTrailers);
        } else if (messageBytes <= unsent.readableBytes() || stream.isInputEnded() || unsent.maxWritableBytes() == 0) {
            ByteBuf message = unsent.readSlice((int) Math.min(messageBytes, unsent.readableBytes()));
            startCall(headers);
            super.readBody(message, true);
        }
    }

    @Override
    void writeReply(GatewayResponse response) {
        Http2Headers last = response.getLastHeaders();
        replied = response.trailers() == null || !last.contains(WireHeaders.STATUS, "0");
        if (!replied) {
            stream.writeMessage(response.headers(), response.body());
            lastTrailers = last;
            relayNextMessage();
        } else if (stream.isHeadersSent()) {
            response.body().release();
            Http2Headers trailers = new DefaultHttp2Headers(false).add(last);
            trailers.remove(Http2Headers.PseudoHeaderName.STATUS.value());
            stream.writeTrailers(trailers);
        } else {
            super.writeReply(response);
        }
    }
}
