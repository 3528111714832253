package com.dinvale.modelpool.core.residency;

import com.dinvale.modelpool.api.proto.WorkerSpec;

/** What a set of replicas takes of a worker's limits. */
record Footprint(long memoryBytes, int processCount, int sharedCount) {
    static final Footprint NONE = new Footprint(0, 0, 0);

    static Footprint ofReplica(long memoryBytes, boolean shared) {
        return new Footprint(memoryBytes, shared ? 0 : 1, shared ? 1 : 0);
    }

    Footprint plus(Footprint other) {
        return new Footprint(
                memoryBytes + other.memoryBytes, processCount + other.processCount, sharedCount + other.sharedCount);
    }

    Footprint minus(Footprint other) {
        return new Footprint(
                memoryBytes - other.memoryBytes, processCount - other.processCount, sharedCount - other.sharedCount);
    }

    boolean fitsWithin(WorkerSpec spec) {
        return memoryBytes <= spec.getMemoryBytes()
                && processCount <= spec.getMaxModels()
                && sharedCount <= spec.getMaxSharedReplicas();
    }
}
