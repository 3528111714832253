package com.dinvale.modelpool.bench.report;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The requests of a model or group by second and tenant, and which of them were within a max-min fair share. */
final class TenantStatistics {
    /** A tenant with fewer requests could not lose 0.1% of them, so all such tenants are judged together. */
    private static final int MIN_REQUESTS = 1000;

    private final int[][] offeredCounts;
    private final int[][] successCounts;

    TenantStatistics(int secondCount) {
        offeredCounts = new int[secondCount][0];
        successCounts = new int[secondCount][0];
    }

    void addRequest(int second, int tenant, boolean success) {
        if (tenant >= offeredCounts[second].length) {
            offeredCounts[second] = Arrays.copyOf(offeredCounts[second], tenant + tenant / 4 + 1);
            successCounts[second] = Arrays.copyOf(successCounts[second], offeredCounts[second].length);
        }
        offeredCounts[second][tenant]++;
        successCounts[second][tenant] += success ? 1 : 0;
    }

    /** Returns the lowest success ratio of a tenant, over the seconds in which it stayed within its share; NaN without any. */
    double computeWorstFairRatio(IntToDoubleFunction boundBySecond) {
        int tenantCount = Arrays.stream(offeredCounts)
                .mapToInt(counts -> counts.length)
                .max()
                .orElse(0);
        long[] offered = new long[tenantCount + 1];
        long[] successes = new long[tenantCount + 1];
        for (int second = 0; second < offeredCounts.length; second++) {
            double share = computeFairShare(offeredCounts[second], boundBySecond.applyAsDouble(second));
            for (int tenant = 1; tenant < offeredCounts[second].length; tenant++) {
                if (offeredCounts[second][tenant] <= share) {
                    offered[tenant] += offeredCounts[second][tenant];
                    successes[tenant] += successCounts[second][tenant];
                }
            }
        }
        for (int tenant = 1; tenant < tenantCount; tenant++) {
            if (offered[tenant] < MIN_REQUESTS) {
                offered[tenantCount] += offered[tenant];
                successes[tenantCount] += successes[tenant];
                offered[tenant] = 0;
            }
        }
        return IntStream.rangeClosed(1, tenantCount)
                .filter(tenant -> offered[tenant] > 0)
                .mapToDouble(tenant -> (double) successes[tenant] / (double) offered[tenant])
                .min()
                .orElse(Double.NaN);
    }

    /** Returns the level up to which {@code bound} serves every tenant's demand. */
    private static double computeFairShare(int[] demands, double bound) {
        int[] sorted =
                Arrays.stream(demands).filter(demand -> demand > 0).sorted().toArray();
        double remaining = bound;
        for (int index = 0; index < sorted.length; index++) {
            double share = remaining / (sorted.length - index);
            if (sorted[index] > share) {
                return share;
            }
            remaining -= sorted[index];
        }
        return Double.POSITIVE_INFINITY;
    }
}
