package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Adds {@code /v2/health/preferred} to the endpoints of every node. Unlike readiness, it may change with load. */
public record GatewayEndpoints(BooleanSupplier preference, HttpHandler nodeEndpoints) implements HttpHandler {
    @Override
    public CompletableFuture<FullHttpResponse> handleCall(HttpCall call) {
        if (!call.uri().rawPath().equals("/v2/health/preferred")) {
            return nodeEndpoints.handleCall(call);
        }
        boolean preferred = preference.getAsBoolean();
        return CompletableFuture.completedFuture(
                HttpReply.createJson(preferred ? 200 : 503, "{\"preferred\":" + preferred + "}"));
    }
}
