package com.dinvale.modelpool.client.routing;

import java.time.Duration;

/**
 * When a caller gives up on a gateway. journal/gateway-selection.md has the measurements.
 *
 * @param checkPeriodNanos how often calls and connections are examined while any is waiting
 * @param pingAfterNanos the least silence after which a connection with requests is pinged; a busy one never is
 * @param minSilenceNanos the silence, beyond four round trips, after which a connection gets no new calls and calls
 *     with the shortest timeouts are hedged; above a gateway's collection pauses
 * @param maxSilenceNanos the silence after which calls with the longest timeouts are hedged too
 * @param silenceDivisor between those two, a call is hedged after its timeout divided by this, so that a short pause
 *     does not duplicate bulk requests
 * @param pollPeriodNanos how often each gateway is asked for its state; its word that it is degraded holds twice as long
 * @param maxLoadFactor degraded gateways are avoided only while that multiplies the load of the others by at most this
 * @param closeAfterNanos the silence after which a connection is replaced, because TCP may be in a long backoff
 * @param maxAttempts the most attempts of one call
 * @param minUnitNanos the least latency difference that counts as one unit of evidence for slowness; half of it is
 *     tolerated permanently, which covers the distance between zones
 * @param minUnitShare the same as a share of the other gateway's latency
 * @param maxSampleUnits the most evidence from one sample, so that single slow requests prove nothing
 * @param toleratedUnits subtracted from each sample, so that the evidence against an equal gateway stays near zero
 * @param slowUnits the evidence at which a gateway is avoided
 * @param minAvoidanceNanos the pause before a slow gateway's probe; doubled whenever it is slow again soon after passing one
 * @param minAvoidedCalls a caller with few calls avoids a gateway until it would have sent it this many, because each
 *     failed probe costs a slow call
 * @param maxFirstAvoidanceNanos the limit of that extension
 * @param maxAvoidanceFactor the limit of the doubling
 * @param referenceInterval a caller with a zone sends one in this many calls to another zone, to compare latencies
 * @param maxReferenceBurst how many of those it may send ahead while local calls seem slow
 * @param zoneUnitDivisor between zones, one unit of evidence is at least the call's timeout divided by this
 */
record Thresholds(
        long checkPeriodNanos,
        long pingAfterNanos,
        long minSilenceNanos,
        long maxSilenceNanos,
        int silenceDivisor,
        long pollPeriodNanos,
        int maxLoadFactor,
        long closeAfterNanos,
        int maxAttempts,
        long minUnitNanos,
        double minUnitShare,
        double maxSampleUnits,
        double toleratedUnits,
        double slowUnits,
        long minAvoidanceNanos,
        int minAvoidedCalls,
        long maxFirstAvoidanceNanos,
        int maxAvoidanceFactor,
        int referenceInterval,
        int maxReferenceBurst,
        int zoneUnitDivisor) {
    static final Thresholds DEFAULT = new Thresholds(
            /* checkPeriodNanos= */ Duration.ofMillis(5).toNanos(),
            /* pingAfterNanos= */ Duration.ofMillis(10).toNanos(),
            /* minSilenceNanos= */ Duration.ofMillis(25).toNanos(),
            /* maxSilenceNanos= */ Duration.ofMillis(250).toNanos(),
            /* silenceDivisor= */ 8,
            /* pollPeriodNanos= */ Duration.ofSeconds(1).toNanos(),
            /* maxLoadFactor= */ 3,
            /* closeAfterNanos= */ Duration.ofSeconds(3).toNanos(),
            /* maxAttempts= */ 4,
            /* minUnitNanos= */ Duration.ofMillis(6).toNanos(),
            /* minUnitShare= */ 0.25,
            /* maxSampleUnits= */ 3,
            /* toleratedUnits= */ 0.5,
            /* slowUnits= */ 12,
            /* minAvoidanceNanos= */ Duration.ofSeconds(2).toNanos(),
            /* minAvoidedCalls= */ 50,
            /* maxFirstAvoidanceNanos= */ Duration.ofSeconds(15).toNanos(),
            /* maxAvoidanceFactor= */ 8,
            /* referenceInterval= */ 48,
            /* maxReferenceBurst= */ 24,
            /* zoneUnitDivisor= */ 16);

    /** Returns the smallest unit of evidence beside a latency of {@code referenceNanos}. */
    double computeMinUnitNanos(double referenceNanos) {
        return Math.max((double) minUnitNanos, minUnitShare * referenceNanos);
    }
}
