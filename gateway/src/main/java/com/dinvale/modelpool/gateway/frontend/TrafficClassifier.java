package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.codec.Limits;

/**
 * Chooses the kind of event loop for a connection from its recent calls (journal/gateway-isolation.md). The means decay
 * per call, not with time, so that an idle connection of a client's pool stays where it is.
 */
final class TrafficClassifier {
    enum TrafficClass {
        /** Small calls, admitted or refused, which cost less than passing them between threads. They use the routing loop. */
        LIGHT,
        /** Small calls while the {@code CallLoops} are active, some of them for critical models. */
        LIGHT_CRITICAL,
        /** The same without a critical one. */
        LIGHT_BULK,
        /** Large calls of critical models. */
        CRITICAL,
        /** Large calls of other models, and connections that have had no call yet. */
        BULK
    }

    /** The weight of a new call in the means. */
    private static final double GAIN = 1.0 / 16;

    /** Dozens of light calls in a row lower the mean to this, so a connection does not move for every call. */
    private static final double LIGHT_MEAN_BYTES = GAIN * Limits.INLINE_BYTES / 8;

    /** Other models may have this share of the bytes of a connection on a critical loop. */
    private static final double MAX_BULK_SHARE = 0.2;

    private final boolean multiplexed;
    private double criticalMeanBytes;
    private double bulkMeanBytes;
    private TrafficClass trafficClass = TrafficClass.BULK;

    /** Unless the connection is {@code multiplexed}, each large call decides between critical and bulk by itself. */
    TrafficClassifier(boolean multiplexed) {
        this.multiplexed = multiplexed;
    }

    void recordCall(boolean critical, long bodyBytes) {
        double weightBytes = bodyBytes > Limits.INLINE_BYTES ? (double) bodyBytes : 0;
        criticalMeanBytes += GAIN * ((critical ? weightBytes : 0) - criticalMeanBytes);
        bulkMeanBytes += GAIN * ((critical ? 0 : weightBytes) - bulkMeanBytes);
        double meanBytes = criticalMeanBytes + bulkMeanBytes;
        if (meanBytes < LIGHT_MEAN_BYTES) {
            trafficClass = TrafficClass.LIGHT;
        } else if (weightBytes > 0) {
            boolean mostlyCritical = multiplexed ? bulkMeanBytes <= MAX_BULK_SHARE * meanBytes : critical;
            trafficClass = mostlyCritical ? TrafficClass.CRITICAL : TrafficClass.BULK;
        }
    }

    /** Whether the mean call is a large one of a model that is not critical. */
    boolean hasMostlyBulkUploads() {
        return bulkMeanBytes > Limits.INLINE_BYTES;
    }

    TrafficClass getTrafficClass() {
        return trafficClass;
    }
}
