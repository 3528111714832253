package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the status line and the headers of one connection's HTTP/1.1 replies, most of which repeat the last one's. */
final class Http1HeadEncoder {
    /** A longer head is not kept, which bounds the heap of an idle connection. */
    private static final int MAX_KEPT_BYTES = 512;

    private static final AsciiString OWN_PREFIX = AsciiString.cached("modelpool-");

    private @Nullable Http2Headers lastHeaders;
    private byte[] lastHead = {};

    /** Omits {@code Content-Length} and the empty line. The caller must not change the array. */
    @SuppressWarnings("ReferenceEquality") // Comparing the fields would take as long as encoding them.
    byte[] encodeHead(Http2Headers headers) {
        if (headers == lastHeaders) {
            return lastHead;
        }
        StringBuilder text = new StringBuilder(128)
                .append("HTTP/1.1 ")
                .append(HttpResponseStatus.valueOf(
                        AsciiString.of(headers.status()).parseInt()))
                .append("\r\n");
        for (Map.Entry<CharSequence, CharSequence> field : headers) {
            AsciiString name = AsciiString.of(field.getKey());
            if (!name.isEmpty() && name.charAt(0) != ':' && !name.equals(HttpHeaderNames.CONTENT_LENGTH)) {
                appendField(text, name, field.getValue());
            }
        }
        byte[] head = text.toString().getBytes(ISO_8859_1);
        if (head.length <= MAX_KEPT_BYTES) {
            lastHeaders = headers;
            lastHead = head;
        }
        return head;
    }

    /** Standard names get their usual capitals. A field that HTTP/1.1 cannot hold is left out. */
    private static void appendField(StringBuilder text, AsciiString name, CharSequence value) {
        if (HttpHeaderValidationUtil.validateToken(name) >= 0
                || HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
            return;
        }
        boolean capitalized = !name.startsWith(OWN_PREFIX);
        for (int index = 0; index < name.length(); index++) {
            boolean startsWord = index == 0 || name.charAt(index - 1) == '-';
            text.append(capitalized && startsWord ? Character.toUpperCase(name.charAt(index)) : name.charAt(index));
        }
        text.append(": ").append(value).append("\r\n");
    }
}
