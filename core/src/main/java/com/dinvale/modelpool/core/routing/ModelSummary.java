package com.dinvale.modelpool.core.routing;

/**
 * The state of one model at one gateway. {@code statistics} keeps changing, and is confined to the router's thread.
 *
 * @param activeCount admitted requests that have no reply yet
 * @param waitingCount those of them that wait at the gateway
 * @param concurrencyLimit the attempts in flight that the workers' CPU time allows; 0 if it allows any number
 * @param batchSize the mean size of a recent request's batch, rounded
 */
public record ModelSummary(
        String model,
        ModelStatistics statistics,
        int readyReplicaCount,
        int ejectedReplicaCount,
        int activeCount,
        int waitingCount,
        int concurrencyLimit,
        int batchSize) {}
