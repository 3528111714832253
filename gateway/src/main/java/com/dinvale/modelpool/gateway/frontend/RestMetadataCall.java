package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.gateway.frontend.MetadataLimit.Kind;
import com.dinvale.modelpool.transport.http.Http1ServerConnection;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.ServerExchange;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A REST request for health, metadata or metrics, on either HTTP version. Its body is ignored. */
final class RestMetadataCall extends MetadataCall {
    private final ServerExchange exchange;
    private final boolean reservesReply;

    RestMetadataCall(ClientConnection client, ServerExchange exchange, Kind kind, @Nullable String clientKey) {
        super(client, exchange, kind, clientKey);
        this.exchange = exchange;
        // An operator needs the metrics most when the buffers are full, and an HTTP/1.1 connection has one reply at a
        // time.
        reservesReply = kind != Kind.HEALTH || exchange instanceof Http2Exchange;
    }

    /** Starts the call, and answers it with the reply of {@code source}. */
    void answerWith(QueryQueue.Source<RestReply> source) {
        if (start()) {
            submitQuery(source, this::writeReply);
        }
    }

    private void writeReply(RestReply reply) {
        if ((reservesReply && !reserveOrEnd(reply.body.length)) || !markEnded()) {
            return;
        }
        StreamedResponse.ChunkSource chunks = reply.chunks;
        if (chunks == null) {
            exchange.writeReply(reply.headers, wrapReply(reply.body), null);
        } else {
            ((Http1ServerConnection.Exchange) exchange).writeStreamedReply(reply.headers, reply.body, () -> {
                restartTransferTimeout();
                return chunks.readChunk();
            });
        }
    }

    @Override
    void writeFailure(Failure failure) {
        MetadataReservation.writeFailure(
                client, exchange, client.getLoop().restReplies.encodeFailure(failure));
    }

    @Override
    public void readBody(ByteBuf data, boolean last) {
        client.recordRefusalRead(data.isReadable());
    }
}
