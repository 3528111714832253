package com.dinvale.modelpool.core.routing.overload;

import com.dinvale.modelpool.core.routing.state.RoutingContext;
import java.util.HashMap;
import java.util.Map;

/** One gateway's limiter for each machine to which it has a link. */
public final class MachineLimiters {
    private final RoutingContext gateway;
    private final Map<String, MachineLimiter> limitersByMachineId = new HashMap<>();

    public MachineLimiters(RoutingContext gateway) {
        this.gateway = gateway;
    }

    public MachineLimiter addLink(String machineId) {
        MachineLimiter limiter = limitersByMachineId.computeIfAbsent(machineId, id -> new MachineLimiter(gateway, id));
        limiter.linkCount++;
        return limiter;
    }

    public void removeLink(MachineLimiter limiter) {
        if (--limiter.linkCount == 0) {
            limitersByMachineId.remove(limiter.machineId);
        }
    }
}
