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
 */
public record HttpCall(
        HttpMethod method,
        QueryStringDecoder uri,
        HttpHeaders headers,
        ByteBuffer body,
        @Nullable NodeRole peerRole) {}
