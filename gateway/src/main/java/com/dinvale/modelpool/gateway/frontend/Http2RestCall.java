package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Stream;
import org.jspecify.annotations.Nullable;

/** A REST inference request on an HTTP/2 stream. */
final class Http2RestCall extends FrontendCall implements StreamCall {
    private final Http2ServerConnection connection;
    private final Http2Stream stream;
    private final JsonCodec codec;

    Http2RestCall(
            Http2ServerConnection connection,
            Http2Stream stream,
            JsonCodec codec,
            @Nullable CharSequence authorization) {
        super(connection.getClient(), codec, authorization, Long.MAX_VALUE);
        this.connection = connection;
        this.stream = stream;
        this.codec = codec;
    }

    @Override
    public void readData(ByteBuf data, boolean endOfStream) {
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
    void writeFailure(Failure failure) {
        connection.writeRestFailure(stream, failure);
    }

    @Override
    void abortReply() {
        connection.abortStream(stream);
    }
}
