package com.dinvale.modelpool.core.tenant;

import org.jspecify.annotations.Nullable;

/** One tenant's interactive or bulk requests for one model. */
final class TenantLoad extends Counts {
    /** @param unknown stands for all tenants without a load of their own that the keys of tenant {@code name} name */
    record Id(String name, boolean bulk, boolean unknown) {
        // Every request looks one up, and the generated methods are calls through method handles.
        @Override
        public int hashCode() {
            return 4 * name.hashCode() + (bulk ? 1 : 0) + (unknown ? 2 : 0);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Id id && bulk == id.bulk && unknown == id.unknown && name.equals(id.name);
        }
    }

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
