package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.HttpReply;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Adds {@code /v2/gateways}, from which the Java client and the proxy learn of gateways that join or leave. */
public record DirectoryEndpoint(Executor loop, Supplier<ByteString> directory, HttpHandler others)
        implements HttpHandler {
    @Override
    public CompletableFuture<FullHttpResponse> handleCall(HttpCall call) {
        if (!call.uri().rawPath().equals("/v2/gateways")) {
            return others.handleCall(call);
        }
        return CompletableFuture.supplyAsync(
                () -> HttpReply.createResponse(
                        200, "application/x-protobuf", directory.get().toByteArray()),
                loop);
    }
}
