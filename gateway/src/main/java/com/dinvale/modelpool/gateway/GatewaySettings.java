package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.gateway.frontend.KeyMode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that only a gateway has.
 *
 * @param controllers link addresses
 * @param maxConnectionAge after which a client is asked to reconnect; zero for no limit
 * @param criticalIoThreads with 0, critical models share the bulk threads
 * @param bulkIoThreads with 0, the routing thread does their work
 * @param accessLogRatio the share of timely results in the access log; null turns that log off
 * @param exportsSpans whether the {@code OTEL_*} variables ask for spans
 * @param drainDelay how long the gateway serves while it is unready, after SIGTERM
 * @param drainTimeout the longest wait for admitted requests after SIGTERM
 * @param warmUpLimit the longest time spent on compiling the request path before the gateway is ready
 */
public record GatewaySettings(
        int grpcPort,
        int linkPort,
        List<Address> controllers,
        KeyMode keyMode,
        Duration maxConnectionAge,
        int criticalIoThreads,
        int bulkIoThreads,
        RoutingOptions routing,
        @Nullable Double accessLogRatio,
        boolean exportsSpans,
        Duration drainDelay,
        Duration drainTimeout,
        Duration warmUpLimit) {}
