package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.RequestListener;
import io.netty.buffer.ByteBuf;

/** A REST request for health or metadata on an HTTP/2 stream, whose reply may wait for a window. Its body is ignored. */
final class RestMetadataCall implements RequestListener {
    private final ClientConnection client;
    private final Http2Exchange exchange;
    private final MetadataReservation reservation;
    private final long arrivalNanos;

    RestMetadataCall(ClientConnection client, Http2Exchange exchange) {
        this.client = client;
        this.exchange = exchange;
        reservation = new MetadataReservation(client);
        arrivalNanos = client.getNanos();
    }

    void writeReply(RestReply reply) {
        if (exchange.isAborted()) {
            return;
        }
        Failure refusal = reservation.addBytes(reply.body.length);
        if (refusal != null) {
            MetadataReservation.writeFailure(
                    client, exchange, client.getLoop().restReplies.encodeFailure(refusal));
        } else {
            reply.writeTo(exchange);
        }
    }

    @Override
    public void readBody(ByteBuf data, boolean last) {
        client.recordRefusalRead(data.isReadable());
    }

    @Override
    public void checkTimeout(long nowNanos) {
        if (nowNanos - arrivalNanos > client.state.tuning.transferTimeoutNanos()) {
            exchange.abort();
        }
    }

    @Override
    public void close() {
        reservation.release();
    }
}
