package com.dinvale.modelpool.core.routing;

/** How a gateway chooses the replica for an attempt. */
public enum DispatchPolicy {
    /** The replica with the fewest attempts of this gateway per slot. */
    LEAST_IN_FLIGHT;

    public static final DispatchPolicy DEFAULT = LEAST_IN_FLIGHT;

    /** Returns the name that the command line uses. */
    @Override
    public String toString() {
        return name().toLowerCase(java.util.Locale.ROOT).replace('_', '-');
    }

    <P> DispatchStrategy<P> createStrategy(ModelRoute<P> route) {
        return new LeastInFlightStrategy<>(route);
    }
}
