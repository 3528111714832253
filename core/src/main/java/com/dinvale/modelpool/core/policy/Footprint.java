package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.proto.WorkerSpec;

/** What a set of replicas takes of a worker's limits. */
public record Footprint(long memoryBytes, int processCount, int sharedCount) {
    public static final Footprint NONE = new Footprint(0, 0, 0);

    public static Footprint ofReplica(long memoryBytes, boolean shared) {
        return new Footprint(memoryBytes, shared ? 0 : 1, shared ? 1 : 0);
    }

    public Footprint plus(Footprint other) {
        return new Footprint(
                memoryBytes + other.memoryBytes, processCount + other.processCount, sharedCount + other.sharedCount);
    }

    public Footprint minus(Footprint other) {
        return new Footprint(
                memoryBytes - other.memoryBytes, processCount - other.processCount, sharedCount - other.sharedCount);
    }

    /** Returns by how much this exceeds the limits of {@code spec}; a value is negative where there is capacity. */
    public Footprint subtractLimits(WorkerSpec spec) {
        return minus(new Footprint(spec.getMemoryBytes(), spec.getMaxModels(), spec.getMaxSharedReplicas()));
    }

    /** Returns whether any value is above 0. */
    public boolean isPositive() {
        return memoryBytes > 0 || processCount > 0 || sharedCount > 0;
    }

    public boolean fitsWithin(WorkerSpec spec) {
        return !subtractLimits(spec).isPositive();
    }
}
