package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Stream;

/** A REST inference request on an HTTP/2 stream. */
final class Http2RestCall extends Http2Call {
    private final JsonCodec codec;

    Http2RestCall(Http2ServerConnection connection, Http2Stream stream, JsonCodec codec, RequestHeaders headers) {
        super(connection, stream, codec, headers);
        this.codec = codec;
    }

    @Override
    void readBody(ByteBuf data, boolean endOfStream) {
        appendBody(data);
        if (endOfStream) {
            finishBody();
        }
    }

    @Override
    int getReplyPrefixBytes() {
        return 0;
    }

    @Override
    void writeResult(ByteBuf reply) {
        int jsonBytes = codec.getResultJsonBytes();
        connection.writeReply(
                stream,
                jsonBytes == JsonCodec.WHOLE_BODY
                        ? RestReply.JSON_RESULT.getHttp2Headers()
                        : RestReply.BINARY_RESULT.createHttp2Headers(RestApi.JSON_LENGTH_NAME, jsonBytes),
                reply,
                null);
    }

    @Override
    void writeFailure(Failure failure, RequestTrace trace) {
        upload.end();
        connection.writeRestFailure(
                stream, connection.getClient().getLoop().restReplies.encodeFailure(failure, trace));
    }
}
