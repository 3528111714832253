package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.NodeRole;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request to a node.
 *
 * @param body a heap buffer that the handler may keep
 * @param peerRole the role in the caller's certificate; null without one
 * @param arrivalNanos when the request's head reached this machine, by {@link System#nanoTime}
 */
public record HttpCall(
        HttpMethod method,
        QueryStringDecoder uri,
        HttpHeaders headers,
        ByteBuffer body,
        @Nullable NodeRole peerRole,
        long arrivalNanos) {
    /** Creates a call that has just arrived. */
    public HttpCall(
            HttpMethod method,
            QueryStringDecoder uri,
            HttpHeaders headers,
            ByteBuffer body,
            @Nullable NodeRole peerRole) {
        this(method, uri, headers, body, peerRole, System.nanoTime());
    }
}
