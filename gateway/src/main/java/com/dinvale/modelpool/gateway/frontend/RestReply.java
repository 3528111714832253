package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.transport.http.ServerExchange;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A REST response other than a result. It may be written many times. */
final class RestReply {
    final Http2Headers headers;
    final byte[] body;

    /** What follows {@link #body}, if that is not the whole. Only {@code /metrics}, which HTTP/2 does not serve, has it. */
    StreamedResponse.@Nullable ChunkSource chunks;

    RestReply(int status, String contentType, List<String> moreHeaders, byte[] body) {
        this.body = body;
        headers = createHeaders(status, contentType, moreHeaders);
    }

    /** In {@code moreHeaders}, names and values alternate. */
    static Http2Headers createHeaders(int status, String contentType, List<String> moreHeaders) {
        AsciiString[] fields = new AsciiString[moreHeaders.size() + 2];
        fields[0] = HttpHeaderNames.CONTENT_TYPE;
        fields[1] = AsciiString.of(contentType);
        for (int index = 0; index < moreHeaders.size(); index += 2) {
            fields[index + 2] = AsciiString.of(moreHeaders.get(index)).toLowerCase();
            fields[index + 3] = AsciiString.of(moreHeaders.get(index + 1));
        }
        return ReadOnlyHttp2Headers.serverHeaders(
                false, HttpResponseStatus.valueOf(status).codeAsText(), fields);
    }

    void writeTo(ServerExchange exchange) {
        exchange.writeReply(headers, Unpooled.wrappedBuffer(body), null);
    }
}
