package com.dinvale.modelpool.transport.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.HttpConversionUtil;
import io.netty.util.AsciiString;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The method, target and headers of a request. A service that keeps it must account for its heap. */
public sealed interface HttpHead {
    int UNKNOWN_LENGTH = -1;

    CharSequence getMethod();

    /** Returns the path with the query. */
    CharSequence getTarget();

    /** {@code name} is in lower case. */
    @Nullable
    CharSequence findHeader(AsciiString name);

    /** May return {@link #UNKNOWN_LENGTH}. */
    long getBodyBytes();

    /** Returns the head without the headers that concern only the connection. The caller must not change it. */
    Http2Headers toHttp2Headers();

    /** The head of an HTTP/1.1 request. */
    record Http1(HttpRequest request) implements HttpHead {
        /** What precedes the path in the absolute form of a request target, which clients send to proxies. */
        private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("(?i)^https?://[^/?]*");

        @Override
        public CharSequence getMethod() {
            return request.method().asciiName();
        }

        @Override
        public String getTarget() {
            String uri = request.uri();
            return uri.startsWith("/") ? uri : SCHEME_AND_AUTHORITY.matcher(uri).replaceFirst("");
        }

        @Override
        public @Nullable CharSequence findHeader(AsciiString name) {
            return request.headers().get(name);
        }

        @Override
        public long getBodyBytes() {
            return HttpUtil.isTransferEncodingChunked(request)
                    ? UNKNOWN_LENGTH
                    : HttpUtil.getContentLength(request, 0L);
        }

        @Override
        public Http2Headers toHttp2Headers() {
            Http2Headers headers =
                    new DefaultHttp2Headers(false).method(getMethod()).path(getTarget());
            HttpConversionUtil.toHttp2Headers(request.headers(), headers);
            return headers;
        }
    }

    /** The head of an HTTP/2 request. */
    record Http2(Http2Headers headers) implements HttpHead {
        @Override
        public CharSequence getMethod() {
            return Objects.requireNonNullElse(headers.method(), AsciiString.EMPTY_STRING);
        }

        @Override
        public CharSequence getTarget() {
            return Objects.requireNonNullElse(headers.path(), AsciiString.EMPTY_STRING);
        }

        @Override
        public @Nullable CharSequence findHeader(AsciiString name) {
            return headers.get(name);
        }

        @Override
        public long getBodyBytes() {
            return headers.getLong(HttpHeaderNames.CONTENT_LENGTH, UNKNOWN_LENGTH);
        }

        @Override
        public Http2Headers toHttp2Headers() {
            return headers;
        }
    }
}
