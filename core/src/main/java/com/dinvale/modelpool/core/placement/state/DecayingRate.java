package com.dinvale.modelpool.core.placement.state;

/** Events per second, weighted exponentially by age. */
final class DecayingRate {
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

    /** Sets the rate to {@code minimum} unless it is higher. */
    void raiseRate(double minimum, long nowNanos) {
        rate = Math.max(minimum, getRate(nowNanos));
        updatedNanos = nowNanos;
    }

    double getRate(long nowNanos) {
        return rate == 0 ? 0 : rate * StrictMath.exp(Math.min(0, updatedNanos - nowNanos) / 1e9 / timeConstantSeconds);
    }
}
