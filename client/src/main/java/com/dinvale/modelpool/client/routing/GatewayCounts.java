package com.dinvale.modelpool.client.routing;

/**
 * The gateways as one shard sees them.
 *
 * @param knownCount those that are configured or have confirmed their identity
 * @param readyCount those of them that are connected and ready
 * @param avoidedCount those of them that are silent or slow
 * @param avoidanceCount how often one has been found slow
 */
public record GatewayCounts(int knownCount, int readyCount, int avoidedCount, long avoidanceCount) {}
