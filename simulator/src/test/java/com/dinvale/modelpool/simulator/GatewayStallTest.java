package com.dinvale.modelpool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Reason;
import org.junit.jupiter.api.Test;

/** Gateways that keep stalling, in front of workers that lack CPU time. */
class GatewayStallTest {
    @Test
    void criticalRequestsWithinTheQuotaAreRarelyRefusedForIt() {
        GatewayStallRun run = new GatewayStallRun(1, 3, 2000, 0.55, 20);

        assertThat(run.requestCount).isGreaterThan(10_000);
        assertThat(run.failureCounts.getOrDefault(Reason.QUOTA_EXCEEDED, 0)).isLessThan(run.requestCount / 200);
    }
}
