package com.dinvale.modelpool.core.tenant;

import static com.dinvale.modelpool.core.tenant.TenantThresholds.THRESHOLDS;

/**
 * One model's recent interactive requests that got no token, at all gateways. They are the evidence of an overload, without
 * which a reserve would refuse requests that the quota can admit.
 */
final class QuotaRefusals {
    private double count;
    private double unreportedCount;

    void decayCounts(double elapsedWindows) {
        if (count > 0) {
            double factor = Math.exp(-elapsedWindows / THRESHOLDS.refusalWindowCount());
            count *= factor;
            unreportedCount *= factor;
        }
    }

    void recordRefusal() {
        count++;
        unreportedCount++;
    }

    void addReportedCount(double reportedCount) {
        count += reportedCount;
    }

    double takeUnreportedCount() {
        double takenCount = unreportedCount;
        unreportedCount = 0;
        return takenCount;
    }

    /** Forgets the refusals that {@code maxTokens} of reserve do not need, so that the reserve ends soon after a large flood. */
    void limitCount(double maxTokens) {
        count = Math.min(count, THRESHOLDS.noiseRefusalCount() + maxTokens * THRESHOLDS.refusalsPerReserveToken());
    }

    /** Returns the reserve, in tokens, that the refusals justify. */
    double getReserveTokens() {
        return Math.max(0, count - THRESHOLDS.noiseRefusalCount()) / THRESHOLDS.refusalsPerReserveToken();
    }
}
