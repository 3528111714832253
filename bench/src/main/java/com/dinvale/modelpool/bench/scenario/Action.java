package com.dinvale.modelpool.bench.scenario;

import java.util.Locale;

/** The kinds of scenario event. */
public enum Action {
    KILL,
    PAUSE,
    PARTITION,
    /** Some packets are dropped, so that the node may still do part of its work. */
    DROP_PACKETS,
    /** SIGSTOP for a share of every period. */
    SLOW,
    /** SIGSTOP at random times and for random lengths. */
    STALL,
    /** Fewer CPUs, or competing processes on them. */
    WITHHOLD_CPU,
    /** SIGTERM and a new start, one batch of nodes after another. */
    RESTART,
    SET_QUOTA,
    ROLL_OUT,
    REVOKE_PREVIOUS,
    /** Concurrent writers create, retrain and delete single models. */
    CHURN_MODELS,
    /** Stands for a seeded series of kills, pauses and partitions. */
    RANDOM_FAULTS;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
