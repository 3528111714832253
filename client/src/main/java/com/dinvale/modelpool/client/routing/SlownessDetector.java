package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the gateways that are slower than the others, as this caller sees them. Each latency is compared with the last
 * one of its series at another gateway, and a cumulative sum (CUSUM) collects the differences. Between equal gateways
 * these cancel out whatever their distribution, so neither a slow model nor an overload of the pool counts against one.
 *
 * <p>A gateway that is found slow is avoided. After a pause it is probed: it gets one call at a time, until those have
 * either cleared it or begun another pause.
 *
 * <p>A caller with a zone sends few calls to the other zones. Each of those is the reference for only one local call,
 * because one that happened to be fast would otherwise count against all that follow it.
 */
final class SlownessDetector {
    private static final Thresholds THRESHOLDS = Thresholds.DEFAULT;

    private static final class Evidence {
        final Address gateway;
        boolean local = true;
        double units;
        boolean avoided;
        long lastSlowNanos;
        long pauseNanos;
        /** While it is avoided: when it may get its next call. */
        long nextProbeNanos;
        /** When its last avoidance ended. */
        long returnNanos;

        Evidence(Address gateway, long nowNanos) {
            this.gateway = gateway;
            returnNanos = nowNanos;
        }

        boolean isPaused(long nowNanos) {
            return avoided && nowNanos - lastSlowNanos < pauseNanos;
        }

        void endAvoidance(long nowNanos) {
            avoided = false;
            returnNanos = nowNanos;
        }
    }

    private final Map<Address, Evidence> evidenceByGateway = new HashMap<>();
    private final List<Evidence> rotation = new ArrayList<>();
    private long lastSampleNanos;
    private long sampleIntervalNanos;
    private int referenceIndex;
    private long avoidanceCount;
    /** The calls that may go to other zones as references. It is kept full unless {@link #missingReferenceCount} is above 0. */
    private double referenceBudget = THRESHOLDS.maxReferenceBurst();
    /** The local calls that seemed slow, and had no unused reference. */
    private int missingReferenceCount;

    void addGateway(Address gateway, long nowNanos) {
        Evidence evidence = new Evidence(gateway, nowNanos);
        evidenceByGateway.put(gateway, evidence);
        rotation.add(evidence);
        lastSampleNanos = nowNanos;
    }

    void removeGateway(Address gateway) {
        rotation.remove(evidenceByGateway.remove(gateway));
    }

    /** Also true while it is probed. */
    boolean isAvoided(Address gateway) {
        Evidence evidence = evidenceByGateway.get(gateway);
        return evidence != null && evidence.avoided;
    }

    /** Whether {@code gateway} is not avoided, or is due for the next call of its probe. */
    boolean acceptsCall(Address gateway, long nowNanos) {
        Evidence evidence = evidenceByGateway.get(gateway);
        return evidence == null || !evidence.avoided || nowNanos - evidence.nextProbeNanos >= 0;
    }

    /** A probe continues with the call's sample, or after a timeout, because a refused call gives none. */
    void recordSelection(Address gateway, long nowNanos) {
        Evidence evidence = evidenceByGateway.get(gateway);
        if (evidence != null && evidence.avoided && !evidence.isPaused(nowNanos)) {
            evidence.nextProbeNanos = nowNanos + THRESHOLDS.maxSilenceNanos();
        }
    }

    /** Returns whether the next call of a caller with a zone is to go to another zone. */
    boolean takeReferenceCall() {
        referenceBudget += 1.0 / THRESHOLDS.referenceInterval();
        if (referenceBudget < 1 + (missingReferenceCount > 0 ? 0 : THRESHOLDS.maxReferenceBurst())) {
            return false;
        }
        referenceBudget--;
        missingReferenceCount = Math.max(0, missingReferenceCount - 1);
        return true;
    }

    long getAvoidanceCount() {
        return avoidanceCount;
    }

    /** {@code local} says whether {@code gateway} is in the caller's zone, and {@code timeoutNanos} is the call's. */
    void recordCall(
            Address gateway, boolean local, LatencySeries series, long latencyNanos, long timeoutNanos, long nowNanos) {
        Evidence evidence = evidenceByGateway.get(gateway);
        // An idle time says nothing about the rate of calls.
        sampleIntervalNanos +=
                (Math.min(nowNanos - lastSampleNanos, THRESHOLDS.minAvoidanceNanos()) - sampleIntervalNanos) / 64;
        lastSampleNanos = nowNanos;
        if (evidence == null) {
            return;
        }
        evidence.local = local;
        double sampleUnits = compareSample(evidence, series, latencyNanos, timeoutNanos, nowNanos);
        series.recordSample(gateway, latencyNanos);
        if (evidence.isPaused(nowNanos)) {
            return;
        }
        evidence.units = Math.max(0, evidence.units + sampleUnits - THRESHOLDS.toleratedUnits());
        if (evidence.units >= THRESHOLDS.slowUnits()) {
            avoidGateway(evidence, nowNanos);
        } else if (evidence.avoided && evidence.units <= THRESHOLDS.maxSampleUnits()) {
            evidence.endAvoidance(nowNanos);
        } else {
            evidence.nextProbeNanos = nowNanos;
        }
    }

    /** Returns by how many units a call is slower than the last one at the next other gateway; 0 if there is none. */
    private double compareSample(
            Evidence evidence, LatencySeries series, long latencyNanos, long timeoutNanos, long nowNanos) {
        for (int count = 0; count < rotation.size(); count++) {
            referenceIndex = (referenceIndex + 1) % rotation.size();
            Evidence other = rotation.get(referenceIndex);
            LatencySeries.Recent reference = series.findRecent(other.gateway);
            if (reference == null || other == evidence || other.isPaused(nowNanos)) {
                continue;
            }
            if (evidence.local == other.local) {
                return computeUnits(latencyNanos, reference, 0);
            }
            // Each zone has its own workers and queues, so only a difference that matters for the timeout counts.
            double units = computeUnits(latencyNanos, reference, timeoutNanos / THRESHOLDS.zoneUnitDivisor());
            if (other.local || !reference.compared) {
                reference.compared = true;
                return units;
            }
            if (units > 1) {
                missingReferenceCount = Math.min(missingReferenceCount + 1, (int) referenceBudget + 1);
            }
            return THRESHOLDS.toleratedUnits();
        }
        return 0;
    }

    private static double computeUnits(long latencyNanos, LatencySeries.Recent reference, long minUnitNanos) {
        double unitNanos = Math.max(
                THRESHOLDS.computeMinUnitNanos((double) reference.lastNanos),
                Math.max((double) minUnitNanos, 2 * reference.jitterNanos));
        return Math.clamp(
                (latencyNanos - reference.lastNanos) / unitNanos,
                -THRESHOLDS.maxSampleUnits(),
                THRESHOLDS.maxSampleUnits());
    }

    /**
     * Begins a pause. A failed probe costs a call or two, so it lengthens the pause only for a caller with few calls. A relapse
     * costs every call in flight, and doubles it. At most half of the gateways are avoided: those with the newest evidence.
     */
    private void avoidGateway(Evidence evidence, long nowNanos) {
        long callsNanos = THRESHOLDS.minAvoidedCalls() * sampleIntervalNanos * rotation.size();
        long firstNanos = Math.clamp(callsNanos, THRESHOLDS.minAvoidanceNanos(), THRESHOLDS.maxFirstAvoidanceNanos());
        long doubledNanos = Math.min(2 * evidence.pauseNanos, THRESHOLDS.maxAvoidanceFactor() * firstNanos);
        if (evidence.avoided) {
            evidence.pauseNanos = Math.max(evidence.pauseNanos, Math.min(doubledNanos, callsNanos));
        } else {
            avoidanceCount++;
            evidence.pauseNanos = nowNanos - evidence.returnNanos < evidence.pauseNanos ? doubledNanos : firstNanos;
        }
        evidence.avoided = true;
        evidence.lastSlowNanos = nowNanos;
        evidence.nextProbeNanos = nowNanos + evidence.pauseNanos;
        // One very slow call ends the probe.
        evidence.units = THRESHOLDS.slowUnits() - (THRESHOLDS.maxSampleUnits() - THRESHOLDS.toleratedUnits());
        rotation.stream()
                .filter(other -> other.avoided)
                .sorted(Comparator.comparingLong(other -> nowNanos - other.lastSlowNanos))
                .skip(rotation.size() / 2)
                .forEach(other -> other.endAvoidance(nowNanos));
    }
}
