package com.dinvale.modelpool.simulator;

import java.util.Arrays;

/**
 * A reference for quotas without borrowing: one bucket per gateway. If the shares follow demand, they move every 25 ms,
 * with their tokens and without delay, which no real protocol achieves.
 */
final class SplitBuckets {
    private static final long PERIOD_NANOS = 25 * World.MILLISECOND;
    private static final double DEMAND_DECAY = 0.95;

    /** The part of the quota that stays divided equally, so that a gateway without recent demand can admit. */
    private static final double EQUAL_FRACTION = 0.1;

    private final double rate;
    private final double burst;
    private final boolean followsDemand;
    private final double[] shares;
    private final double[] tokens;
    private final double[] demands;
    private long updatedNanos;
    private long nextPeriodNanos;

    SplitBuckets(int gatewayCount, double rate, double burst, boolean followsDemand) {
        this.rate = rate;
        this.burst = burst;
        this.followsDemand = followsDemand;
        shares = new double[gatewayCount];
        tokens = new double[gatewayCount];
        demands = new double[gatewayCount];
        Arrays.fill(shares, 1.0 / gatewayCount);
        Arrays.fill(tokens, burst / gatewayCount);
    }

    boolean takeToken(int gatewayIndex, long nowNanos) {
        for (; followsDemand && nextPeriodNanos <= nowNanos; nextPeriodNanos += PERIOD_NANOS) {
            refillTokens(nextPeriodNanos);
            moveShares();
        }
        refillTokens(nowNanos);
        demands[gatewayIndex]++;
        boolean available = tokens[gatewayIndex] >= 1;
        tokens[gatewayIndex] -= available ? 1 : 0;
        return available;
    }

    private void refillTokens(long nowNanos) {
        for (int index = 0; index < tokens.length; index++) {
            tokens[index] = Math.min(
                    burst * shares[index], tokens[index] + rate * shares[index] * (nowNanos - updatedNanos) / 1e9);
        }
        updatedNanos = nowNanos;
    }

    private void moveShares() {
        double totalDemand = Arrays.stream(demands).sum();
        double totalTokens = Arrays.stream(tokens).sum();
        for (int index = 0; totalDemand > 0 && index < shares.length; index++) {
            shares[index] = EQUAL_FRACTION / shares.length + (1 - EQUAL_FRACTION) * demands[index] / totalDemand;
            tokens[index] = totalTokens * shares[index];
            demands[index] *= DEMAND_DECAY;
        }
    }
}
