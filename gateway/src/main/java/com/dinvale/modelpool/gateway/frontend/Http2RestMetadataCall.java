package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Stream;

/** A REST request for health or metadata on an HTTP/2 stream. Its body is ignored. */
final class Http2RestMetadataCall implements StreamCall {
    private final Http2ServerConnection connection;
    private final Http2Stream stream;
    private final boolean headOnly;
    private final MetadataReservation reservation;
    private final long arrivalNanos;
    private boolean ended;

    Http2RestMetadataCall(Http2ServerConnection connection, Http2Stream stream, boolean headOnly) {
        this.connection = connection;
        this.stream = stream;
        this.headOnly = headOnly;
        reservation = new MetadataReservation(connection.getClient());
        arrivalNanos = connection.getClient().getNanos();
    }

    void writeReply(RestReply reply) {
        if (ended) {
            return;
        }
        Failure refusal = reservation.addBytes(reply.body.length);
        if (refusal != null) {
            connection.writeRestFailure(stream, refusal);
        } else {
            connection.writeReply(
                    stream,
                    reply.getHttp2Headers(),
                    headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(reply.body),
                    null);
        }
    }

    @Override
    public void readData(ByteBuf data, int paddingBytes, boolean endOfStream) {
        connection.getClient().recordRefusalRead(data.isReadable());
    }

    @Override
    public void checkTimeout(long nowNanos) {
        if (nowNanos - arrivalNanos > connection.getClient().state.tuning.transferTimeoutNanos()) {
            ended = true;
            connection.abortStream(stream);
        }
    }

    /** The reply follows within a loop iteration. */
    @Override
    public void failForShutdown() {}

    @Override
    public void close() {
        ended = true;
        reservation.release();
    }
}
