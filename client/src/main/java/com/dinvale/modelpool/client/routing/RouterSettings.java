package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Address;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How a {@link GatewayRouter} reaches the gateways and ends calls.
 *
 * @param zone the zone whose gateways are preferred; empty for none. It needs {@code discovery}
 * @param discovery whether gateways beyond {@code addresses} are found and used
 * @param retryOverloads whether an overload is retried after its pushback, if half of the timeout remains
 * @param enforceModelDeadlines whether a model's deadline shortens a request's timeout; otherwise each request has one
 * @param detectorClock the time in nanoseconds by which silence and latency are measured; deadlines use real time
 */
public record RouterSettings(
        List<Address> addresses,
        String zone,
        Connector connector,
        BufferBudget budget,
        boolean discovery,
        boolean retryOverloads,
        boolean enforceModelDeadlines,
        LongSupplier detectorClock) {}
