package com.dinvale.modelpool.core.placement.state;

/** Why a replica is loaded. */
public enum Purpose {
    RESERVE,
    ROLLOUT,
    DEMAND,
    /** The demand is covered, but a zone would have to send its requests to another. */
    LOCALITY,
    STANDBY
}
