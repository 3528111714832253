package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Address;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Latencies that would be alike at equal gateways: those of one model's results. */
final class LatencySeries {
    private static final double GAIN = 1.0 / 16;

    /** The samples of one gateway. */
    static final class Recent {
        long lastNanos;
        /** The mean difference between successive samples, which a steady delay does not raise. */
        double jitterNanos;
        /** Whether the last sample has been the reference for a call in another zone. */
        boolean compared;
    }

    private final Map<Address, Recent> recents = new HashMap<>();
    private double meanNanos;
    private double deviationNanos;

    @Nullable
    Recent findRecent(Address gateway) {
        return recents.get(gateway);
    }

    void recordSample(Address gateway, long latencyNanos) {
        Recent recent = recents.get(gateway);
        if (recent == null) {
            recent = new Recent();
            recent.jitterNanos = latencyNanos / 4.0;
            recents.put(gateway, recent);
        } else {
            recent.jitterNanos += GAIN * (Math.abs(latencyNanos - recent.lastNanos) - recent.jitterNanos);
        }
        recent.lastNanos = latencyNanos;
        recent.compared = false;
    }

    /** Records the whole latency of a result, of which {@link #recordSample} may have got only a lower bound. */
    void recordResult(long latencyNanos) {
        if (meanNanos == 0) {
            meanNanos = latencyNanos;
            deviationNanos = latencyNanos / 4.0;
        }
        deviationNanos += GAIN * (Math.abs(latencyNanos - meanNanos) - deviationNanos);
        meanNanos += GAIN * (latencyNanos - meanNanos);
    }

    /** Returns 0 before the first result. */
    long getMeanNanos() {
        return (long) meanNanos;
    }

    /** Returns the latency that most results stay below; 0 before the first. */
    long getUsualNanos() {
        return (long) (meanNanos + 2 * deviationNanos);
    }

    /** Whether an attempt of this age already is the strongest evidence that one sample can be. */
    boolean isOverdue(long ageNanos) {
        return meanNanos > 0 && ageNanos > getOverdueNanos();
    }

    /** Returns the age beyond which an attempt is overdue, unless there has been no result yet. */
    long getOverdueNanos() {
        Thresholds thresholds = Thresholds.DEFAULT;
        double unitNanos = Math.max(thresholds.computeMinUnitNanos(meanNanos), 2 * deviationNanos);
        return (long) (meanNanos + thresholds.maxSampleUnits() * unitNanos);
    }
}
