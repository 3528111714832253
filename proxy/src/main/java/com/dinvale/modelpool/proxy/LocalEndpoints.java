package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpReply;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The calls that are about the proxy itself: its health and its metrics. Thread-safe. */
final class LocalEndpoints {
    private static final int GRPC_UNIMPLEMENTED = 12;
    private static final int SERVING = 1;
    private static final int NOT_SERVING = 2;

    private final GatewayRouter router;
    private final BooleanSupplier serving;
    private final NodeEndpoints nodeEndpoints;

    /** The proxy is ready while {@code serving} holds and a gateway is ready. */
    LocalEndpoints(GatewayRouter router, Security security, BooleanSupplier serving, MeterBinder meters) {
        this.router = router;
        this.serving = serving;
        nodeEndpoints = new NodeEndpoints(security, serving, meters);
    }

    /** Returns null for a call that goes to a gateway. */
    @Nullable
    CompletableFuture<GatewayResponse> answerCall(String uri, Channel channel) {
        int queryIndex = uri.indexOf('?');
        String path = queryIndex < 0 ? uri : uri.substring(0, queryIndex);
        return switch (path) {
            case "/inference.GRPCInferenceService/ServerReady" ->
                checkReadiness().thenApply(ready -> LocalReplies.encodeGrpcValue(ready ? 1 : 0));
            case "/grpc.health.v1.Health/Check" ->
                checkReadiness().thenApply(ready -> LocalReplies.encodeGrpcValue(ready ? SERVING : NOT_SERVING));
            case "/grpc.health.v1.Health/Watch" ->
                CompletableFuture.completedFuture(
                        LocalReplies.encodeGrpcStatus(GRPC_UNIMPLEMENTED, "the proxy serves only Check"));
            case "/v2/health/ready", "/v2/health/preferred", "/health" ->
                checkReadiness()
                        .thenApply(ready -> LocalReplies.convertResponse(HttpReply.createJson(
                                ready ? 200 : 503,
                                "{\"live\":true,\"ready\":" + ready + ",\"preferred\":" + ready + "}")));
            // The list of gateways is not passed on, so that a Java client does not bypass the proxy that it was given.
            case "/v2/health/live", "/metrics", "/v2/gateways" ->
                nodeEndpoints
                        .handleCall(new HttpCall(
                                HttpMethod.GET,
                                new QueryStringDecoder(path),
                                EmptyHttpHeaders.INSTANCE,
                                ByteBuffer.allocate(0),
                                TlsCredentials.findPeerRole(channel)))
                        .thenApply(LocalReplies::convertResponse);
            default -> null;
        };
    }

    private CompletableFuture<Boolean> checkReadiness() {
        return router.countGateways(/* critical= */ true)
                .thenApply(counts -> serving.getAsBoolean() && counts.readyCount() > 0);
    }
}
