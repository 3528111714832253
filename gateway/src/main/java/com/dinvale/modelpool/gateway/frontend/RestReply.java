package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.transport.http.HttpReply;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A REST response, with its status and headers encoded once for HTTP/1.1 and HTTP/2. */
final class RestReply {
    /** The heads of results, whose bodies the codec writes. */
    static final RestReply JSON_RESULT = new RestReply(200, HttpReply.JSON, List.of(), new byte[0]);

    static final RestReply BINARY_RESULT = new RestReply(200, "application/octet-stream", List.of(), new byte[0]);

    /** The status line and the headers of HTTP/1.1, without those that vary between requests. */
    final byte[] head;

    final byte[] body;
    /** What follows {@link #body}, if that is not the whole. Only {@code /metrics}, which HTTP/2 does not serve, has it. */
    StreamedResponse.@Nullable ChunkSource chunks;

    private final AsciiString status;
    private final AsciiString[] http2Fields;
    private final Http2Headers http2Headers;

    /** In {@code moreHeaders}, names and values alternate. */
    RestReply(int statusCode, String contentType, List<String> moreHeaders, byte[] body) {
        this.body = body;
        HttpResponseStatus responseStatus = HttpResponseStatus.valueOf(statusCode);
        status = responseStatus.codeAsText();
        StringBuilder text =
                new StringBuilder("HTTP/1.1 " + responseStatus + "\r\nContent-Type: " + contentType + "\r\n");
        http2Fields = new AsciiString[moreHeaders.size() + 2];
        http2Fields[0] = HttpHeaderNames.CONTENT_TYPE;
        http2Fields[1] = AsciiString.of(contentType);
        for (int index = 0; index < moreHeaders.size(); index += 2) {
            text.append(moreHeaders.get(index))
                    .append(": ")
                    .append(moreHeaders.get(index + 1))
                    .append("\r\n");
            http2Fields[index + 2] = AsciiString.of(moreHeaders.get(index)).toLowerCase();
            http2Fields[index + 3] = AsciiString.of(moreHeaders.get(index + 1));
        }
        head = text.toString().getBytes(US_ASCII);
        http2Headers = ReadOnlyHttp2Headers.serverHeaders(false, status, http2Fields);
    }

    Http2Headers getHttp2Headers() {
        return http2Headers;
    }

    /** Returns the headers for HTTP/2 with one more. */
    Http2Headers createHttp2Headers(AsciiString name, int value) {
        AsciiString[] fields = Arrays.copyOf(http2Fields, http2Fields.length + 2);
        fields[fields.length - 2] = name;
        fields[fields.length - 1] = new AsciiString(Integer.toString(value));
        return ReadOnlyHttp2Headers.serverHeaders(false, status, fields);
    }
}
