package com.dinvale.modelpool.core.placement.state;

/**
 * Something that the planner did or saw. Fields that do not apply are empty.
 *
 * @param sequence counts from 1 within a term
 * @param replicaClass the replica's class; for an eviction, its class until then
 * @param cause a fixed keyword, such as {@code displaced}
 */
public record PlacementEvent(
        long sequence,
        long nanos,
        Kind kind,
        String worker,
        String model,
        String digest,
        String replicaClass,
        String cause,
        String message) {
    /** The types of events. */
    public enum Kind {
        LOAD,
        READY,
        EVICTION,
        FAILURE,
        PIN,
        UNPIN,
        EJECTION,
        WORKER,
        ROLLOUT
    }
}
