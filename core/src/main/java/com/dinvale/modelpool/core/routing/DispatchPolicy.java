package com.dinvale.modelpool.core.routing;

import java.util.Locale;

/** How a gateway chooses the replica for an attempt. journal/dispatch.md compares them. */
public enum DispatchPolicy {
    /** Critical models: start-or-refuse on home subsets. Other models: the least backlog that workers reported. */
    START_OR_REFUSE,

    /**
     * As {@link #START_OR_REFUSE}, but critical models follow tokens that idle slots hand out. It sends fewer attempts
     * per request. It is off because a gateway without a token queues behind a busy slot while others hold spare ones.
     * Turn it on only if inputs are so large that sending them twice costs more than a service time.
     */
    IDLE_TOKENS,

    /**
     * Every model: the fewest attempts of this gateway per slot. It needs no start notices. It is off because gateways
     * queue requests behind one another's, which triples the p99. With a single gateway it is as good as the default.
     */
    LEAST_IN_FLIGHT;

    public static final DispatchPolicy DEFAULT = START_OR_REFUSE;

    /** Returns the name that the command line uses. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    <P> DispatchStrategy<P> createStrategy(ModelRoute<P> route) {
        return switch (this) {
            case START_OR_REFUSE -> route.isCritical() ? new HomeSubsetStrategy<>(route) : createBacklogStrategy(route);
            case IDLE_TOKENS -> route.isCritical() ? new IdleTokenStrategy<>(route) : createBacklogStrategy(route);
            case LEAST_IN_FLIGHT -> new LeastInFlightStrategy<>(route);
        };
    }

    private static <P> DispatchStrategy<P> createBacklogStrategy(ModelRoute<P> route) {
        return route.context.gatewayCount > SubsetStrategy.MIN_WIDTH
                ? new SubsetStrategy<>(route)
                : new BacklogStrategy<>(route);
    }
}
