package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import java.time.Duration;
import java.util.List;

/**
 * The settings that only a gateway has.
 *
 * @param controllers link addresses
 * @param drainTimeout the longest wait for admitted requests after SIGTERM
 * @param warmupLimit the longest time spent on compiling the request path before the gateway is ready
 */
public record GatewaySettings(
        int grpcPort,
        int linkPort,
        List<Address> controllers,
        boolean allowAnonymous,
        RoutingOptions routing,
        Duration drainTimeout,
        Duration warmupLimit) {}
