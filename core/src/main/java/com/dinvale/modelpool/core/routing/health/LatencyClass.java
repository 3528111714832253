package com.dinvale.modelpool.core.routing.health;

/** How one execution compares with those of its replica's peers. */
public enum LatencyClass {
    TIMELY,
    /** It has taken longer and computed for that long, so it may have been a large request. */
    LATE,
    /** The replica was silent, or gave it too little CPU time. */
    STALLED
}
