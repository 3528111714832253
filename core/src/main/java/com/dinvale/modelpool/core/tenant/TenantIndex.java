package com.dinvale.modelpool.core.tenant;

import com.dinvale.modelpool.api.proto.TenantPolicy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the models of one gateway know about tenants in common. Its size does not depend on the names in requests. */
final class TenantIndex {
    private static final int FILTER_BITS = 16;

    /** The number of {@link TenantLoad}s of all models. */
    int loadCount;

    /** Direct-mapped hashes of the tenants that have had a request admitted, each for one model. */
    private int[] admittedHashes = new int[0];

    private List<TenantPolicy> tenants = List.of();
    private final Map<String, Double> weightsByName = new HashMap<>();

    void setTenants(List<TenantPolicy> next) {
        if (!next.equals(tenants)) {
            tenants = next;
            weightsByName.clear();
            next.forEach(tenant -> weightsByName.put(tenant.getName(), tenant.getWeight()));
        }
    }

    double getWeight(String tenant) {
        return weightsByName.getOrDefault(tenant, 1.0);
    }

    /** Whether the pool file lists {@code tenant}, or {@link #recordAdmission} has been called for it not long ago. */
    boolean isKnown(String modelName, String tenant) {
        int hash = computeHash(modelName, tenant);
        return (admittedHashes.length > 0 && admittedHashes[hash >>> (Integer.SIZE - FILTER_BITS)] == hash)
                || weightsByName.containsKey(tenant);
    }

    void recordAdmission(String modelName, String tenant) {
        if (admittedHashes.length == 0) {
            admittedHashes = new int[1 << FILTER_BITS];
        }
        int hash = computeHash(modelName, tenant);
        admittedHashes[hash >>> (Integer.SIZE - FILTER_BITS)] = hash;
    }

    private static int computeHash(String modelName, String tenant) {
        return (int) (((modelName.hashCode() * 0x9E3779B97F4A7C15L + tenant.hashCode()) * 0xBF58476D1CE4E5B9L) >>> 32);
    }
}
