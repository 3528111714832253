package com.dinvale.modelpool.core.placement.state;

/** Why a replica is loaded. */
public enum Purpose {
    RESERVE,
    ROLLOUT,
    DEMAND,
    STANDBY
}
