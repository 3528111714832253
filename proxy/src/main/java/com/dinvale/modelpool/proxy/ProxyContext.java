package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the connections of a proxy share. Thread-safe.
 *
 * @param keysRequired whether a request without a key is refused, since a gateway on loopback would serve it
 * @param openCallCount requests from their first byte to their reply's last
 */
record ProxyContext(
        GatewayRouter router,
        BufferBudget budget,
        RequestHeapBudget heapBudget,
        LocalEndpoints endpoints,
        boolean keysRequired,
        AtomicInteger openCallCount) {}
