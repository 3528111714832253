package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.ByteBuf;

/** A REST inference request, on either HTTP version. */
final class RestCall extends ExchangeCall {
    private final JsonCodec codec;

    RestCall(ClientConnection client, ServerExchange exchange, JsonCodec codec, RequestHeaders headers) {
        super(client, exchange, codec, headers);
        this.codec = codec;
    }

    @Override
    public void readBody(ByteBuf data, boolean last) {
        appendBody(data);
        if (last) {
            finishBody();
        }
    }

    @Override
    int getReplyPrefixBytes() {
        return 0;
    }

    @Override
    void writeResult(ByteBuf reply) {
        exchange.writeReply(client.getLoop().restReplies.getResultHeaders(codec.getResultJsonBytes()), reply, null);
    }

    @Override
    void writeFailure(Failure failure, RequestTrace trace) {
        MetadataReservation.writeFailure(
                client, exchange, client.getLoop().restReplies.encodeFailure(failure, trace));
    }
}
