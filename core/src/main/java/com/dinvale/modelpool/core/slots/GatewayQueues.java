package com.dinvale.modelpool.core.slots;

import java.util.HashMap;
import java.util.Map;

/** The requests that wait at the gateways for one replica or its peers, as their dispatches report them. */
final class GatewayQueues {
    private record Report(int waitingCount, long expiryNanos) {}

    private final Map<Object, Report> reportsByGateway = new HashMap<>();

    void recordDispatch(Object gatewayKey, int waitingCount, long lifetimeNanos, long nowNanos) {
        if (waitingCount > 0) {
            if (reportsByGateway.put(gatewayKey, new Report(waitingCount, nowNanos + lifetimeNanos)) == null) {
                removeExpired(nowNanos);
            }
        } else if (!reportsByGateway.isEmpty()) {
            reportsByGateway.remove(gatewayKey);
        }
    }

    /** Returns the requests that wait at gateways other than that of {@code gatewayKey}. */
    int countForeignRequests(Object gatewayKey, long nowNanos) {
        if (reportsByGateway.isEmpty()) {
            return 0;
        }
        removeExpired(nowNanos);
        return reportsByGateway.entrySet().stream()
                .filter(report -> !report.getKey().equals(gatewayKey))
                .mapToInt(report -> report.getValue().waitingCount)
                .sum();
    }

    private void removeExpired(long nowNanos) {
        reportsByGateway.values().removeIf(report -> nowNanos - report.expiryNanos >= 0);
    }
}
