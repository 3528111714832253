package com.dinvale.modelpool.simulator;

/** Defects that the simulator adds around the production classes, to show that its checks find them. */
public enum PlantedBug {
    NONE,
    /** The leader's fence runs on a clock that is ten times too fast, so it does not wait for a whole lease. */
    SKIPPED_LEASE_WAIT,
    /** Assignments also evict a pinned replica. */
    EVICTED_PINNED_REPLICA,
    /** Gateways are told that every revision is fenced, so they raise their shares before the others have lowered theirs. */
    EARLY_SHARE_RAISE,
    /** An aggregator keeps using a borrowed share for 5 s after the lender has taken it back. */
    UNEXPIRED_LOAN,
    /** Gateways lend their whole shares, however far the demand is below the quota. */
    WHOLE_SHARE_LOAN,
    /** A restarted gateway confirms leases before it has caught up. */
    EARLY_CONFIRMATION
}
