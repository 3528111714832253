package com.dinvale.modelpool.core.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way to satisfy a {@link ReplicaRequest}.
 *
 * @param existing the replica to promote; null for a load
 * @param victims all replicas that must be evicted first
 * @param inheritsReserve the replica is loaded beside its predecessor, and gets its reserve when it is ready
 */
record Candidate(
        WorkerState worker, @Nullable Replica existing, List<Replica> victims, boolean inheritsReserve, double cost) {}
