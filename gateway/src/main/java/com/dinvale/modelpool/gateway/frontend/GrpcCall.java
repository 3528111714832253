package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.GrpcHeaders.PREFIX_BYTES;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.GrpcCodec;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.ByteBuf;

/** A {@code ModelInfer} call: one length-prefixed message, split over DATA frames in any way. */
final class GrpcCall extends ExchangeCall {
    private final Compression encoding;
    private int prefixByteCount;
    private long prefix;
    private long remainingBytes;

    GrpcCall(ClientConnection client, ServerExchange exchange, RequestHeaders headers, Compression encoding) {
        super(client, exchange, new GrpcCodec(), headers);
        this.encoding = encoding;
    }

    @Override
    public void readBody(ByteBuf data, boolean endOfStream) {
        while (prefixByteCount < PREFIX_BYTES && data.isReadable()) {
            prefix = prefix << 8 | data.readUnsignedByte();
            if (++prefixByteCount == PREFIX_BYTES) {
                startMessage();
            }
        }
        remainingBytes -= data.readableBytes();
        if (remainingBytes < 0) {
            refuseInvalid(Reason.BAD_REQUEST, "ModelInfer takes exactly one message");
        } else if (endOfStream && (remainingBytes > 0 || prefixByteCount < PREFIX_BYTES)) {
            refuseInvalid(Reason.BAD_REQUEST, "the stream ended before its message was complete");
        } else {
            appendBody(data);
            if (endOfStream) {
                finishBody();
            }
        }
    }

    private void startMessage() {
        long flag = prefix >>> Integer.SIZE;
        remainingBytes = prefix & 0xffffffffL;
        if (flag > 1 || (flag == 1 && encoding == Compression.IDENTITY)) {
            refuseInvalid(
                    Reason.BAD_REQUEST,
                    "the message's compression flag is " + flag + ", but grpc-encoding is " + encoding);
        } else {
            if (exchange instanceof Http2Exchange stream) {
                stream.setBodyBytes(PREFIX_BYTES + remainingBytes);
            }
            startBody(remainingBytes, flag == 1 ? encoding : Compression.IDENTITY);
        }
    }

    @Override
    int getReplyPrefixBytes() {
        return PREFIX_BYTES;
    }

    @Override
    void writeResult(ByteBuf reply) {
        reply.setByte(0, 0).setInt(1, reply.writerIndex() - PREFIX_BYTES);
        exchange.writeReply(GrpcHeaders.RESPONSE, reply, GrpcHeaders.SUCCESS);
    }

    @Override
    void writeFailure(Failure failure, RequestTrace trace) {
        client.getLoop().grpcHeaders.writeFailure(exchange, failure, trace);
    }
}
