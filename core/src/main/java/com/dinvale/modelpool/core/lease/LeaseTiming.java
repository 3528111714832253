package com.dinvale.modelpool.core.lease;

/** The durations on which the approval lease and the revocation fence agree. */
public final class LeaseTiming {
    /** The largest relative error of a node's clock rate under which the promises hold. */
    public static final double MAX_CLOCK_DRIFT = 0.01;

    public static final long LEASE_NANOS = 4_000_000_000L;

    /** Outlasts a lease on the slowest clock, when it is measured on the fastest. */
    static final long FENCE_WAIT_NANOS = (long) (LEASE_NANOS * (1 + MAX_CLOCK_DRIFT) / (1 - MAX_CLOCK_DRIFT)) + 1;

    private LeaseTiming() {}
}
