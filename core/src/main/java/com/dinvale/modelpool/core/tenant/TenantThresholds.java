package com.dinvale.modelpool.core.tenant;

/**
 * The thresholds of fair shares; journal/tenant-shares.md has the measurements.
 *
 * @param minWindowNanos the least time constant with which counts decay
 * @param maxWindowNanos the largest one
 * @param windowRequestCount a window lasts for so many requests at the model's quota, and a quarter as many executions
 * @param reportIntervalNanos between the reports on a contended model
 * @param contentionNanos a model counts as contended for this long after a refusal or a wait
 * @param idleCount a tenant whose count has decayed below this is forgotten
 * @param shareTolerance a count within this fraction of the fair share has reached it, because reports lag by as much
 * @param dominantFraction a tenant that offers this part of the requests yields even before any is refused
 * @param minReserveTokens covers the first requests of a tenant that has not been active
 * @param maxReserveFraction the rest of a bucket keeps the tokens that accrue between a yielding tenant's requests
 * @param reactionNanos the time in which all gateways learn of a first refusal, and their reserves take effect
 * @param refusalWindowCount the time constant, in windows, with which the count of refusals decays
 * @param noiseRefusalCount Poisson traffic within a small quota has this many refusals in a row
 * @param refusalsPerReserveToken a reserve causes refusals itself, which must not sustain it within the quota
 * @param maxModelTenants bounds the counts of one model
 * @param maxGatewayTenants beyond so many counts of all models, a model has at most {@code maxReportedTenants}
 */
record TenantThresholds(
        long minWindowNanos,
        long maxWindowNanos,
        double windowRequestCount,
        long reportIntervalNanos,
        long contentionNanos,
        double idleCount,
        double shareTolerance,
        double dominantFraction,
        double minReserveTokens,
        double maxReserveFraction,
        long reactionNanos,
        double refusalWindowCount,
        double noiseRefusalCount,
        double refusalsPerReserveToken,
        int maxModelTenants,
        int maxGatewayTenants,
        int maxReportedTenants) {
    static final TenantThresholds THRESHOLDS = new TenantThresholds(
            /* minWindowNanos= */ 1_000_000_000L,
            /* maxWindowNanos= */ 30_000_000_000L,
            /* windowRequestCount= */ 32,
            /* reportIntervalNanos= */ 100_000_000L,
            /* contentionNanos= */ 2_000_000_000L,
            /* idleCount= */ 0.1,
            /* shareTolerance= */ 0.1,
            /* dominantFraction= */ 0.25,
            /* minReserveTokens= */ 4,
            /* maxReserveFraction= */ 0.6,
            /* reactionNanos= */ 200_000_000L,
            /* refusalWindowCount= */ 4,
            /* noiseRefusalCount= */ 4,
            /* refusalsPerReserveToken= */ 3,
            /* maxModelTenants= */ 16_384,
            /* maxGatewayTenants= */ 65_536,
            /* maxReportedTenants= */ 128);
}
