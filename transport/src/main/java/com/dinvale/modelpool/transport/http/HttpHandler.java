package com.dinvale.modelpool.transport.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** The routes of an {@link HttpServer}. Called on its event loop; the future may complete on any thread. */
public interface HttpHandler {
    CompletableFuture<FullHttpResponse> handleCall(HttpCall call);

    /** Calls {@link #handleCall} on {@code executor}, and turns its exception into status 500. */
    default CompletableFuture<FullHttpResponse> handleOrFail(HttpCall call, Executor executor) {
        return CompletableFuture.completedFuture(call)
                .thenComposeAsync(this::handleCall, executor)
                .exceptionally(cause -> {
                    LoggerFactory.getLogger(HttpHandler.class).error("HTTP handler failed", cause);
                    return HttpReply.createError(500, "internal error: " + cause.getMessage());
                });
    }

    /** May refuse a request. Its body is not read before the future completes, and is discarded after a refusal. */
    default CompletableFuture<Optional<FullHttpResponse>> checkHead(HttpRequest head) {
        return CompletableFuture.completedFuture(Optional.empty());
    }
}
