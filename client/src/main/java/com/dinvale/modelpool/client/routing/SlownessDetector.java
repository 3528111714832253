package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the gateways that are slower than the others, as this caller sees them. Each latency is compared with the last
 * one of its series at another gateway, and a cumulative sum (CUSUM) collects the differences. Between equal gateways
 * these cancel out whatever their distribution, so neither a slow model nor an overload of the pool counts against one.
 */
final class SlownessDetector {
    private static final Thresholds THRESHOLDS = Thresholds.DEFAULT;

    private static final class Evidence {
        final Address gateway;
        double units;
        long avoidanceEndNanos;
        long avoidanceNanos;
        long lastSlowNanos;

        Evidence(Address gateway, long nowNanos) {
            this.gateway = gateway;
            avoidanceEndNanos = nowNanos;
        }

        boolean isAvoided(long nowNanos) {
            return nowNanos - avoidanceEndNanos < 0;
        }
    }

    private final Map<Address, Evidence> evidenceByGateway = new HashMap<>();
    private final List<Evidence> rotation = new ArrayList<>();
    private long lastSampleNanos;
    private long sampleIntervalNanos;
    private int referenceIndex;
    private long avoidanceCount;

    void addGateway(Address gateway, long nowNanos) {
        Evidence evidence = new Evidence(gateway, nowNanos);
        evidenceByGateway.put(gateway, evidence);
        rotation.add(evidence);
        lastSampleNanos = nowNanos;
    }

    void removeGateway(Address gateway) {
        rotation.remove(evidenceByGateway.remove(gateway));
    }

    boolean isAvoided(Address gateway, long nowNanos) {
        Evidence evidence = evidenceByGateway.get(gateway);
        return evidence != null && evidence.isAvoided(nowNanos);
    }

    /** Whether there is more evidence against {@code gateway} than one sample can give. */
    boolean isSuspected(Address gateway) {
        Evidence evidence = evidenceByGateway.get(gateway);
        return evidence != null && evidence.units > THRESHOLDS.maxSampleUnits();
    }

    long getAvoidanceCount() {
        return avoidanceCount;
    }

    void recordCall(Address gateway, LatencySeries series, long latencyNanos, long nowNanos) {
        Evidence evidence = evidenceByGateway.get(gateway);
        // An idle time says nothing about the rate of calls.
        sampleIntervalNanos +=
                (Math.min(nowNanos - lastSampleNanos, THRESHOLDS.minAvoidanceNanos()) - sampleIntervalNanos) / 64;
        lastSampleNanos = nowNanos;
        if (evidence != null) {
            evidence.units = addSample(evidence, series, latencyNanos, nowNanos);
        }
    }

    /** Returns the new sum. */
    private double addSample(Evidence evidence, LatencySeries series, long latencyNanos, long nowNanos) {
        LatencySeries.Recent reference = findReference(evidence.gateway, series, nowNanos);
        series.recordSample(evidence.gateway, latencyNanos);
        if (reference == null) {
            return evidence.units;
        }
        double unitNanos =
                Math.max(THRESHOLDS.computeMinUnitNanos((double) reference.lastNanos), 2 * reference.jitterNanos);
        double sampleUnits = Math.clamp(
                (latencyNanos - reference.lastNanos) / unitNanos,
                -THRESHOLDS.maxSampleUnits(),
                THRESHOLDS.maxSampleUnits());
        double sum = Math.max(0, evidence.units + sampleUnits - THRESHOLDS.toleratedUnits());
        if (sum < THRESHOLDS.slowUnits()) {
            return sum;
        }
        avoidGateway(evidence, nowNanos);
        // Two slow samples after its return suffice to avoid the gateway again.
        return THRESHOLDS.slowUnits() - 2 * (THRESHOLDS.maxSampleUnits() - THRESHOLDS.toleratedUnits());
    }

    private LatencySeries.@Nullable Recent findReference(Address gateway, LatencySeries series, long nowNanos) {
        for (int count = 0; count < rotation.size(); count++) {
            referenceIndex = (referenceIndex + 1) % rotation.size();
            Evidence other = rotation.get(referenceIndex);
            LatencySeries.Recent recent = series.findRecent(other.gateway);
            if (recent != null && !other.gateway.equals(gateway) && !other.isAvoided(nowNanos)) {
                return recent;
            }
        }
        return null;
    }

    /** At most half of the gateways are avoided: those with the newest evidence. */
    private void avoidGateway(Evidence evidence, long nowNanos) {
        evidence.lastSlowNanos = nowNanos;
        if (evidence.isAvoided(nowNanos)) {
            evidence.avoidanceEndNanos =
                    nowNanos + Math.max(evidence.avoidanceEndNanos - nowNanos, THRESHOLDS.minAvoidanceNanos());
            return;
        }
        avoidanceCount++;
        long firstNanos = Math.clamp(
                THRESHOLDS.minAvoidedCalls() * sampleIntervalNanos * rotation.size(),
                THRESHOLDS.minAvoidanceNanos(),
                THRESHOLDS.maxFirstAvoidanceNanos());
        evidence.avoidanceNanos = nowNanos - evidence.avoidanceEndNanos < evidence.avoidanceNanos
                ? Math.min(2 * evidence.avoidanceNanos, THRESHOLDS.maxAvoidanceFactor() * firstNanos)
                : firstNanos;
        evidence.avoidanceEndNanos = nowNanos + evidence.avoidanceNanos;
        rotation.stream()
                .filter(other -> other.isAvoided(nowNanos))
                .sorted(Comparator.comparingLong(other -> nowNanos - other.lastSlowNanos))
                .skip(rotation.size() / 2)
                .forEach(other -> other.avoidanceEndNanos = nowNanos);
    }
}
