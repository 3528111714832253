package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.transport.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a proxy.
 *
 * @param security applies to the proxy's own listeners
 * @param allowAnonymous whether, off loopback, a request without a key is relayed
 * @param zone the zone whose gateways are preferred; empty for none
 * @param authorityFile selects TLS to the gateways
 * @param discovery whether gateways beyond {@code gatewayAddresses} are found and used
 * @param bulkThreadCount threads that send the large requests of models that are not critical
 */
public record ProxySettings(
        Address httpAddress,
        Address grpcAddress,
        Security security,
        boolean allowAnonymous,
        List<Address> gatewayAddresses,
        String zone,
        @Nullable Path authorityFile,
        boolean discovery,
        int bulkThreadCount,
        long bufferLimitBytes,
        Duration drainTimeout,
        Duration warmUpLimit) {}
