package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * What the connections of a proxy share. Thread-safe.
 *
 * @param keysRequired whether a request without a key is refused, since a gateway on loopback would serve it
 * @param draining whether the proxy is shutting down
 * @param openCallCount requests from their first byte to their reply's last
 * @param streamCount the open streams of all HTTP/2 connections
 */
record ProxyContext(
        GatewayRouter router,
        BufferBudget budget,
        RequestHeapBudget heapBudget,
        ReplySpool spool,
        LocalEndpoints endpoints,
        boolean keysRequired,
        BooleanSupplier draining,
        LongAdder openCallCount,
        AtomicInteger streamCount) {}
