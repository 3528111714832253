package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.QuotaEntry;

/**
 * Makes the first gateway whose bucket is short the model's aggregator. That is usually the one with the most traffic,
 * which then needs no round trips. An arbiter, chosen by the model's name, orders simultaneous candidates. The election
 * only saves messages: two aggregators are safe, and the one with the lower rank closes.
 */
final class AggregatorElection {
    private static final long TIMEOUT_NANOS = 10_000_000;

    private final QuotaManager manager;
    private final ModelQuota model;
    private boolean candidate;

    /** Until this time, the last nominee's request for shares may be on its way. */
    private long nominatedUntilNanos;

    AggregatorElection(QuotaManager manager, ModelQuota model) {
        this.manager = manager;
        this.model = model;
    }

    void startCandidacy(long nowNanos) {
        if (candidate) {
            return;
        }
        candidate = true;
        manager.getClock().schedule(getTimeoutNanos(), () -> {
            candidate = false;
            model.startAggregate(manager.expireShares());
        });
        PeerSession arbiter = manager.selectArbiter(model.getName(), nowNanos);
        if (arbiter != null) {
            model.sendEntry(arbiter, QuotaEntry.newBuilder().setCandidacy(true));
        } else if (nowNanos >= nominatedUntilNanos) {
            model.startAggregate(nowNanos);
        }
    }

    void onCandidacy(PeerSession peer, long nowNanos) {
        if (!peer.canAggregate) {
            model.startAggregate(nowNanos);
        } else if (nowNanos >= nominatedUntilNanos) {
            nominatedUntilNanos = nowNanos + getTimeoutNanos();
            model.sendEntry(peer, QuotaEntry.newBuilder().setNomination(true));
        }
    }

    private long getTimeoutNanos() {
        return TIMEOUT_NANOS + 2 * manager.getMaxRoundTripNanos();
    }
}
