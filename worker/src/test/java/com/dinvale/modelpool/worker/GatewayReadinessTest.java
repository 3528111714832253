package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.GatewayReadiness.MAJORITY_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatewayReadinessTest {
    private final GatewayReadiness readiness = new GatewayReadiness(0);

    @Test
    void workerWaitsForEveryGatewayAndThenStaysReachable() {
        readiness.onLinkOpened();
        readiness.onLinkOpened();
        assertThat(readiness.isReachable(3, 1)).isFalse();
        readiness.onLinkOpened();
        assertThat(readiness.isReachable(3, 2)).isTrue();
        readiness.onLinkClosed();
        assertThat(readiness.isReachable(3, 3)).isTrue();
    }

    @Test
    void afterTheTimeoutAMajoritySufficesButAMinorityDoesNot() {
        readiness.onLinkOpened();
        assertThat(readiness.isReachable(3, MAJORITY_TIMEOUT_NANOS)).isFalse();
        readiness.onLinkOpened();
        assertThat(readiness.isReachable(3, MAJORITY_TIMEOUT_NANOS)).isTrue();
    }

    @Test
    void poolWithoutGatewaysDoesNotWait() {
        assertThat(readiness.isReachable(0, 0)).isTrue();
    }
}
