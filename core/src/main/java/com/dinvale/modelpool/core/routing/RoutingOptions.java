package com.dinvale.modelpool.core.routing;

/**
 * The settings of a {@link Router}.
 *
 * @param gatewayId this gateway's id in the policy's list of gateways
 * @param hedging whether an overdue attempt ejects its replica and is repeated elsewhere
 */
public record RoutingOptions(String gatewayId, DispatchPolicy dispatch, boolean hedging) {
    public static RoutingOptions createDefault(String gatewayId) {
        return new RoutingOptions(gatewayId, DispatchPolicy.DEFAULT, true);
    }
}
