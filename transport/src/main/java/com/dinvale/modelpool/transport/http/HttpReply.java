package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.HttpConversionUtil;
import tools.jackson.core.io.JsonStringEncoder;

/** Creates complete HTTP responses. */
public final class HttpReply {
    public static final String JSON = "application/json";

    private HttpReply() {}

    public static FullHttpResponse createResponse(int status, String contentType, byte[] body) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    /** Takes ownership of {@code response}. Only HTTP/1.1 can carry a {@link StreamedResponse}. */
    public static void writeResponse(ServerExchange exchange, FullHttpResponse response) {
        Http2Headers headers = convertHeaders(response);
        if (response instanceof StreamedResponse streamed) {
            byte[] firstChunk = ByteBufUtil.getBytes(response.content());
            response.release();
            ((Http1ServerConnection.Exchange) exchange).writeStreamedReply(headers, firstChunk, streamed.getChunks());
        } else {
            exchange.writeReply(headers, response.content(), null);
        }
    }

    /** Leaves out the length, which the exchange adds. */
    public static Http2Headers convertHeaders(FullHttpResponse response) {
        Http2Headers headers = HttpConversionUtil.toHttp2Headers(response, false);
        headers.remove(HttpHeaderNames.CONTENT_LENGTH);
        return headers;
    }

    public static FullHttpResponse createJson(int status, String json) {
        return createResponse(status, JSON, json.getBytes(UTF_8));
    }

    /** Creates a response with the body <code>{"error": message}</code>. */
    public static FullHttpResponse createError(int status, String message) {
        StringBuilder json = new StringBuilder("{\"error\":\"");
        JsonStringEncoder.getInstance().quoteAsString(message, json);
        return createJson(status, json.append("\"}").toString());
    }
}
