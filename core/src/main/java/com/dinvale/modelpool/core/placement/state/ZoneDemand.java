package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** How one model's requests are divided among the zones of the gateways. Gateways without a zone are left out. */
public final class ZoneDemand {
    /**
     * One zone's part of the demand.
     *
     * @param share of the requests of the last seconds, from 0 to 1
     * @param lastingShare the same over about the last minute
     * @param lastingRate the requests per second over that time
     */
    public record Part(double share, double lastingShare, double lastingRate) {}

    private record Rates(DecayingRate recent, DecayingRate lasting) {}

    private final Map<String, Rates> ratesByZone = new HashMap<>();

    void recordRequests(String zone, int requestCount, long nowNanos) {
        if (!zone.isEmpty() && requestCount > 0) {
            Rates rates = ratesByZone.computeIfAbsent(
                    zone,
                    _ -> new Rates(
                            new DecayingRate(DEMAND.meanSeconds()), new DecayingRate(DEMAND.popularitySeconds())));
            rates.recent.addCount(requestCount, nowNanos);
            rates.lasting.addCount(requestCount, nowNanos);
        }
    }

    /** Returns the part of each zone that has had requests, in the order of the zones' names. */
    public Map<String, Part> computeParts(long nowNanos) {
        double recentTotal = Double.MIN_NORMAL;
        double lastingTotal = Double.MIN_NORMAL;
        for (Rates rates : ratesByZone.values()) {
            recentTotal += rates.recent.getRate(nowNanos);
            lastingTotal += rates.lasting.getRate(nowNanos);
        }
        Map<String, Part> parts = new TreeMap<>();
        for (Map.Entry<String, Rates> entry : ratesByZone.entrySet()) {
            double recentRate = entry.getValue().recent.getRate(nowNanos);
            double lastingRate = entry.getValue().lasting.getRate(nowNanos);
            parts.put(entry.getKey(), new Part(recentRate / recentTotal, lastingRate / lastingTotal, lastingRate));
        }
        return parts;
    }
}
