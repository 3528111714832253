package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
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
