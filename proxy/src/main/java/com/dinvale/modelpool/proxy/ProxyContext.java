package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * What the connections of a proxy share. Thread-safe.
 *
 * @param keysRequired whether a request without a key is refused, since a gateway on loopback would serve it
 * @param openCallCount requests from their first byte to their reply's last
 * @param streamCount the open streams of all HTTP/2 connections
 */
record ProxyContext(
        GatewayRouter router,
        BufferBudget budget,
        RequestHeapBudget heapBudget,
        LocalEndpoints endpoints,
        boolean keysRequired,
        LongAdder openCallCount,
        AtomicInteger streamCount) {}
