package com.dinvale.modelpool.core.quota;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.VirtualScheduler;
import org.junit.jupiter.api.Test;

class QuotaScanTest implements TokenCallback {
    private static final int MODEL_COUNT = 100_000;
    private static final long TICK_NANOS = 100_000_000;

    private int grantedCount;

    @Override
    public void onTokenGranted() {
        grantedCount++;
    }

    @Override
    public void onQuotaOverdrawn() {}

    @Override
    public void onTokenDenied(long retryAfterNanos) {}

    @Test
    void requestForEachModelInTurnKeepsTheStateOfFewQuotas() {
        VirtualScheduler time = new VirtualScheduler();
        time.advanceBy(10_000 * TICK_NANOS);
        Policy.Builder policy =
                Policy.newBuilder().addGateways(GatewayMember.newBuilder().setId("gateway"));
        for (int index = 0; index < MODEL_COUNT; index++) {
            policy.addModelsBuilder().setName("model-" + index).setQuotaRate(5).setQuotaBurst(5);
        }
        QuotaManager quotas = new QuotaManager("gateway", time, () -> Long.MAX_VALUE, _ -> {});
        quotas.onPolicy(new PolicySnapshot(policy.build()), false);
        time.scheduleRepeating(TICK_NANOS, quotas::onTick);
        time.advanceBy(50 * TICK_NANOS);
        for (int index = 0; index < MODEL_COUNT; index++) {
            quotas.acquireToken("model-" + index, false, this);
            if (index % 600 == 0) {
                time.advanceBy(TICK_NANOS);
                assertThat(quotas.getActiveQuotaCount()).isLessThan(20_000);
            }
        }
        assertThat(grantedCount).isEqualTo(MODEL_COUNT);
    }
}
