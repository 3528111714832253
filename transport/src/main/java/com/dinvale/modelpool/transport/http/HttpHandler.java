package com.dinvale.modelpool.transport.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The routes of an {@link HttpServer}. Called on its event loop; the future may complete on any thread. */
public interface HttpHandler {
    CompletableFuture<FullHttpResponse> handleCall(HttpCall call);

    /** May refuse a request before its body is buffered; the connection is then closed. */
    default @Nullable FullHttpResponse checkHead(HttpRequest head) {
        return null;
    }
}
