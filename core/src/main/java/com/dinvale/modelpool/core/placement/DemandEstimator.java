package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelDemand;

/** One model's offered rate, from the reports of all gateways. It follows a surge at once, and ignores Poisson noise. */
final class DemandEstimator {
    /** A model without a request for this long has no demand. */
    static final long IDLE_NANOS = 5_000_000_000L;

    private static final double FAST_SECONDS = 0.1;
    private static final double SIGNIFICANT_DEVIATIONS = 3;

    private final DecayingRate fast = new DecayingRate(FAST_SECONDS);
    final DecayingRate offered = new DecayingRate(2);
    final DecayingRate popularity = new DecayingRate(60);
    final DecayingRate quotaRefusals = new DecayingRate(2);
    final DecayingRate capacityRefusals = new DecayingRate(2);
    final DecayingRate loadingRefusals = new DecayingRate(2);
    final DecayingRate fallbacks = new DecayingRate(2);

    /** Requests that were refused for capacity or missed their deadline, and all requests, since the last reset. */
    long shortfallCount;

    long offeredCount;
    private boolean requested;
    private long lastRequestNanos;

    void recordDemand(ModelDemand demand, long intervalNanos, long nowNanos) {
        // The requests of a long interval, such as a gateway's pause, did not arrive within the fast window.
        fast.addCount(demand.getOfferedCount() * Math.min(1, 0.06e9 / Math.max(1, intervalNanos)), nowNanos);
        offered.addCount(demand.getOfferedCount(), nowNanos);
        popularity.addCount(demand.getOfferedCount(), nowNanos);
        quotaRefusals.addCount(demand.getQuotaRefusalCount(), nowNanos);
        capacityRefusals.addCount(demand.getCapacityRefusalCount(), nowNanos);
        loadingRefusals.addCount(demand.getLoadingRefusalCount(), nowNanos);
        fallbacks.addCount(demand.getFallbackCount(), nowNanos);
        shortfallCount += (long) demand.getCapacityRefusalCount() + demand.getFallbackCount();
        offeredCount += demand.getOfferedCount();
        if (demand.getOfferedCount() > 0 || demand.getWaitingCount() > 0) {
            requested = true;
            lastRequestNanos = nowNanos;
        }
    }

    boolean wasRequestedWithin(long nanos, long nowNanos) {
        return requested && nowNanos - lastRequestNanos < nanos;
    }

    /** Returns the mean of the last seconds, or the lower confidence bound of the last 100 ms if that is higher. */
    double estimateRate(long nowNanos) {
        if (!wasRequestedWithin(IDLE_NANOS, nowNanos)) {
            return 0;
        }
        // Reports arrive in steps, so the fast rate is up to a quarter above its mean just after them.
        double recent = 0.8 * fast.getRate(nowNanos);
        double bound = recent - SIGNIFICANT_DEVIATIONS * Math.sqrt(recent / (2 * FAST_SECONDS));
        return Math.max(0.01, Math.max(offered.getRate(nowNanos), bound));
    }

    /** Events per second, weighted exponentially by age. */
    static final class DecayingRate {
        private final double timeConstantSeconds;
        private double rate;
        private long updatedNanos;

        DecayingRate(double timeConstantSeconds) {
            this.timeConstantSeconds = timeConstantSeconds;
        }

        void addCount(double count, long nowNanos) {
            if (count > 0) {
                rate = getRate(nowNanos) + count / timeConstantSeconds;
                updatedNanos = nowNanos;
            }
        }

        double getRate(long nowNanos) {
            return rate == 0 ? 0 : rate * StrictMath.exp((updatedNanos - nowNanos) / 1e9 / timeConstantSeconds);
        }
    }
}
