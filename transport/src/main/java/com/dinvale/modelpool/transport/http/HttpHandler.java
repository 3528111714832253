package com.dinvale.modelpool.transport.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The routes of an {@link HttpServer}. Called on its event loop; the future may complete on any thread. */
public interface HttpHandler {
    CompletableFuture<FullHttpResponse> handleCall(HttpCall call);

    /** May refuse a request. Its body is not read before the future completes, and is discarded after a refusal. */
    default CompletableFuture<Optional<FullHttpResponse>> checkHead(HttpRequest head) {
        return CompletableFuture.completedFuture(Optional.empty());
    }
}
