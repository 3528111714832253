package com.dinvale.modelpool.core.placement.state;

/** Why a model did not get all the replicas that one {@link Purpose} needs. */
public enum PendingCause {
    NONE,
    /** The round's or a machine's budget is spent. The search is repeated in the next round. */
    DEFERRED,
    /** The loads that wait for the budget ahead of this one would outlast the model's deadline. */
    OVERLOADED,
    /** Its loads are backing off after failures. */
    FAILING,
    NO_CAPACITY;

    /** Returns whether the search is repeated only after a delay. */
    public boolean delaysRetry() {
        return this != NONE && this != DEFERRED;
    }
}
