package com.dinvale.modelpool.core.tenant;

/** One tenant's interactive or bulk requests for one model. */
final class TenantLoad extends Counts {
    /** @param unknown stands for all tenants without a load of their own that the keys of tenant {@code name} name */
    record Id(String name, boolean bulk, boolean unknown) {}

    private static final int COST_WINDOW = 8;

    final Id id;

    /** The tenant of the key that first named this one at this gateway. */
    String keyTenant;

    double weight;

    /** The mean slot time of its requests; 0 if none has ended. */
    double costNanos;

    /** Its requests among the model's present run of them at this gateway, and when that run began. */
    int runCount;

    long runStartNanos;

    TenantLoad(Id id, String keyTenant, double weight) {
        this.id = id;
        this.keyTenant = keyTenant;
        this.weight = weight;
    }

    void recordCost(long slotNanos) {
        costNanos += ((double) slotNanos - costNanos) / (costNanos == 0 ? 1 : COST_WINDOW);
    }
}
