package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.Address;
import java.util.List;

/**
 * Where the client services send. The lists follow the order of the scenario's traffic entries.
 *
 * @param clientKeys empty if the services present none
 * @param proxies the gRPC address of each zone's proxy, or without zones of each service's; empty if the services call the gateways themselves
 */
public record LoadTarget(Gateways gateways, List<String> clientKeys, List<Address> proxies, ClientZones zones) {}
