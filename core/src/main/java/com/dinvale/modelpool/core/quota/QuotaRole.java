package com.dinvale.modelpool.core.quota;

/**
 * A gateway's role in one model's quota.
 *
 * <pre>
 * From        Event                                                      To
 * LOCAL       the bucket is short                                        CANDIDATE
 * LOCAL       a peer that cannot aggregate is short                      AGGREGATOR
 * LOCAL       an aggregator requests shares                              LENDER
 * CANDIDATE   nominated, or the election timed out                       AGGREGATOR
 * CANDIDATE   the election timed out, and this gateway cannot aggregate  LOCAL
 * CANDIDATE   an aggregator requests shares                              LENDER
 * LENDER      a new aggregate requests shares, and the old one has none  LENDER
 * LENDER      the loan was returned or has expired                       LOCAL
 * AGGREGATOR  idle, draining, without a lease, or outranked by a peer    CLOSING
 * CLOSING     no granted token is outstanding                            LOCAL
 * </pre>
 */
enum QuotaRole {
    /** Admits from its own share, without messages. */
    LOCAL,
    /** Has asked the model's arbiter to become the aggregator. */
    CANDIDATE,
    /** Has lent a part of its share, and asks the aggregator when the rest is used up. */
    LENDER,
    /** Borrows shares, and grants tokens from them. */
    AGGREGATOR,
    /** Grants nothing, and returns the borrowed shares once its granted tokens are accounted for. */
    CLOSING;

    /** Returns {@code next}, or throws if the table above has no such transition. */
    QuotaRole transitionTo(QuotaRole next) {
        boolean allowed = switch (this) {
            case LOCAL -> next == CANDIDATE || next == AGGREGATOR || next == LENDER;
            case CANDIDATE -> next == AGGREGATOR || next == LOCAL || next == LENDER;
            case LENDER -> next == LENDER || next == LOCAL;
            case AGGREGATOR -> next == CLOSING;
            case CLOSING -> next == LOCAL;
        };
        if (!allowed) {
            throw new IllegalStateException("quota role " + this + " cannot become " + next);
        }
        return next;
    }
}
