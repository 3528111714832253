package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaRole.AGGREGATOR;
import static com.dinvale.modelpool.core.quota.QuotaRole.CANDIDATE;
import static com.dinvale.modelpool.core.quota.QuotaRole.CLOSING;
import static com.dinvale.modelpool.core.quota.QuotaRole.LENDER;
import static com.dinvale.modelpool.core.quota.QuotaRole.LOCAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.QuotaBatch;
import com.dinvale.modelpool.core.VirtualScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The transitions of {@link QuotaRole}, on quota managers with links of 1 ms. Each gateway's share is 10 tokens. */
class QuotaRoleTest {
    private static final String MODEL = "model";
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;

    private final VirtualScheduler time = new VirtualScheduler();
    private final List<QuotaManager> gateways = new ArrayList<>();
    private final Set<Integer> isolatedIndexes = new HashSet<>();
    private int grantedCount;
    private int deniedCount;

    private void startGateways(int gatewayCount) {
        time.advanceBy(1000 * SECOND);
        Policy.Builder policy = Policy.newBuilder()
                .addModels(ModelPolicy.newBuilder()
                        .setName(MODEL)
                        .setQuotaRate(10 * gatewayCount)
                        .setQuotaBurst(10 * gatewayCount));
        IntStream.range(0, gatewayCount)
                .forEach(index -> policy.addGateways(GatewayMember.newBuilder().setId("" + index)));
        IntStream.range(0, gatewayCount).forEach(index -> {
            QuotaManager gateway = new QuotaManager(
                    "" + index, time, () -> Long.MAX_VALUE, peerId -> sendBatch(index, Integer.parseInt(peerId)));
            gateways.add(gateway);
            gateway.onPolicy(new PolicySnapshot(policy.build()), false);
            time.scheduleRepeating(100 * MILLISECOND, () -> {
                gateway.onTick();
                IntStream.range(0, gatewayCount).filter(peer -> peer != index).forEach(peer -> sendBatch(index, peer));
            });
        });
        time.advanceBy(3 * SECOND + 10 * MILLISECOND);
    }

    private void sendBatch(int senderIndex, int receiverIndex) {
        QuotaBatch batch = gateways.get(senderIndex).takeBatch("" + receiverIndex);
        long sentNanos = time.getNanos();
        if (!isolatedIndexes.contains(senderIndex) && !isolatedIndexes.contains(receiverIndex)) {
            time.schedule(
                    MILLISECOND,
                    () -> gateways.get(receiverIndex).onPeerMessage("" + senderIndex, sentNanos, sentNanos, batch));
        }
    }

    private void requestTokens(int gatewayIndex, int tokenCount) {
        for (int index = 0; index < tokenCount; index++) {
            gateways.get(gatewayIndex).acquireToken(MODEL, false, new TokenCallback() {
                @Override
                public void onQuotaOverdrawn() {
                    throw new AssertionError("only a critical model may overdraw its quota");
                }

                @Override
                public void onTokenGranted() {
                    grantedCount++;
                }

                @Override
                public void onTokenDenied(long retryAfterNanos) {
                    deniedCount++;
                }
            });
        }
    }

    private List<QuotaRole> listRoles() {
        return gateways.stream().map(gateway -> gateway.findRole(MODEL)).toList();
    }

    private void electFirstGateway() {
        startGateways(3);
        requestTokens(0, 12);
        time.advanceBy(10 * MILLISECOND);
        assertThat(listRoles()).containsExactly(AGGREGATOR, LENDER, LENDER);
    }

    @Test
    void sharesThatSufficeStayLocal() {
        startGateways(3);
        IntStream.range(0, 3).forEach(index -> requestTokens(index, 4));
        time.advanceBy(SECOND);

        assertThat(listRoles()).containsOnly(LOCAL);
    }

    @Test
    void simultaneousCandidatesElectOneAggregatorAndAreAllServed() {
        startGateways(8);
        IntStream.range(0, 4).forEach(index -> requestTokens(index, 18));
        assertThat(listRoles()).contains(CANDIDATE);
        time.advanceBy(15 * MILLISECOND);

        assertThat(listRoles()).containsOnlyOnce(AGGREGATOR).containsOnly(AGGREGATOR, LENDER);
        assertThat(grantedCount).isEqualTo(72);
    }

    @Test
    void idleAggregateReturnsItsLoans() {
        electFirstGateway();
        time.advanceBy(25 * SECOND);

        assertThat(listRoles()).containsOnly(LOCAL);
    }

    @Test
    void drainingAggregatorClosesOnceItsTokensAreSettled() {
        electFirstGateway();
        requestTokens(1, 12);
        while (grantedCount + deniedCount < 24) {
            time.advanceBy(MILLISECOND / 2);
        }
        gateways.getFirst().startDrain();
        assertThat(listRoles()).containsExactly(CLOSING, LENDER, LENDER);
        time.advanceBy(10 * MILLISECOND);

        assertThat(listRoles()).containsOnly(LOCAL);
    }

    @Test
    void gatewayThatCannotAggregateBorrowsFromItsArbiter() {
        startGateways(3);
        gateways.getFirst().startDrain();
        time.advanceBy(100 * MILLISECOND);
        requestTokens(0, 25);
        time.advanceBy(30 * MILLISECOND);

        assertThat(listRoles()).startsWith(LENDER).containsOnlyOnce(AGGREGATOR);
        assertThat(grantedCount).isEqualTo(25);
    }

    @Test
    void candidateWithoutAnAnswerElectsItselfUnlessItDrains() {
        startGateways(3);
        gateways.get(1).startDrain();
        isolatedIndexes.addAll(Set.of(0, 1));
        requestTokens(0, 8);
        requestTokens(1, 8);
        time.advanceBy(30 * MILLISECOND);

        assertThat(listRoles()).containsExactly(AGGREGATOR, LOCAL, LOCAL);
    }

    @Test
    void loansOfASilentAggregatorExpire() {
        electFirstGateway();
        isolatedIndexes.add(0);
        time.advanceBy(800 * MILLISECOND);
        assertThat(listRoles()).endsWith(LENDER, LENDER);
        time.advanceBy(300 * MILLISECOND);

        assertThat(listRoles()).endsWith(LOCAL, LOCAL);
    }

    @Test
    void lenderThatHasLentNothingReplacesASilentAggregatorInTimeForItsWaiters() {
        electFirstGateway();
        time.advanceBy(10 * SECOND);
        assertThat(listRoles()).containsExactly(AGGREGATOR, LENDER, LENDER);
        isolatedIndexes.add(0);
        requestTokens(1, 15);
        time.advanceBy(100 * MILLISECOND);

        assertThat(listRoles()).endsWith(AGGREGATOR, LENDER);
        assertThat(deniedCount).isZero();
    }

    @Test
    void transitionOutsideTheTableIsAnError() {
        assertThatThrownBy(() -> AGGREGATOR.transitionTo(LENDER))
                .hasMessage("quota role AGGREGATOR cannot become LENDER");
        assertThatThrownBy(() -> LENDER.transitionTo(AGGREGATOR)).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> CLOSING.transitionTo(AGGREGATOR)).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void onePauseDoesNotMakeAPeerLookDistant() {
        PeerSession peer = new PeerSession("peer", 1);
        peer.recordRoundTrip(600_000_000, SECOND);

        assertThat(peer.roundTripNanos).isLessThan(3_000_000);
    }
}
