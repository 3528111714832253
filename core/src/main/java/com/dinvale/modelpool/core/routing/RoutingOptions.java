package com.dinvale.modelpool.core.routing;

/**
 * The settings of a {@link Router}.
 *
 * @param gatewayId this gateway's id in the policy's list of gateways
 * @param zone the zone under which it registers; empty for none
 * @param hedging whether an overdue attempt is repeated elsewhere. Without it, only a closed link or a failure runs a
 *     request twice, but every request on a paused worker misses its deadline (journal/hedging.md). Turn it off only to
 *     measure that.
 */
public record RoutingOptions(String gatewayId, String zone, boolean hedging) {
    /** Creates the options of a gateway without a zone. */
    public RoutingOptions(String gatewayId, boolean hedging) {
        this(gatewayId, "", hedging);
    }

    public static RoutingOptions createDefault(String gatewayId) {
        return new RoutingOptions(gatewayId, true);
    }
}
