package com.dinvale.modelpool.core.routing.selection;

/**
 * What a worker's reply to an attempt says about the replica's slots.
 *
 * @param refusedBusy whether the worker refused the attempt for lack of a slot
 * @param backlog the attempts of all gateways that the next one would wait for; -1 if the reply does not say
 * @param freeInNanos the expected time until a slot is free
 */
public record SlotReport(boolean refusedBusy, int backlog, long freeInNanos) {
    public static final SlotReport NONE = new SlotReport(false, -1, 0);
}
