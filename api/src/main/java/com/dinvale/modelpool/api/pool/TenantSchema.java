package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The entries of {@code tenants} in a pool file. Every list is ordered by name. */
public final class TenantSchema {
    public static final int MAX_TENANTS = 10_000;

    private static final double MIN_VALUE = 0.001;
    private static final long MAX_WEIGHT = 1000;
    private static final long MAX_RATE = 1_000_000_000;

    private TenantSchema() {}

    static List<TenantPolicy> parseTenants(List<?> entries) {
        Map<String, TenantPolicy> tenants = new TreeMap<>();
        for (Object entry : entries) {
            Fields fields = new Fields("tenants[" + tenants.size() + "]", entry, List.of("name", "weight", "quota"));
            if (!(fields.getValue("name") instanceof String name)) {
                throw fields.createError("name", "a string, which may need quotes");
            }
            TenantPolicy.Builder tenant = TenantPolicy.newBuilder()
                    .setName(Caller.validateTenant(fields.getPath("name"), name))
                    .setWeight(fields.hasKey("weight") ? getPositiveNumber(fields, "weight", MAX_WEIGHT) : 1);
            if (fields.hasKey("quota")) {
                tenant.setQuotaRate(getPositiveNumber(fields.getMapping("quota", List.of("rate")), "rate", MAX_RATE));
            }
            if (tenants.put(name, tenant.build()) != null) {
                throw new InvalidInputException(
                        fields.getPath("name") + " is '" + name + "', which an earlier tenant has");
            }
        }
        return List.copyOf(tenants.values());
    }

    private static double getPositiveNumber(Fields fields, String key, long maximum) {
        double value = fields.getNumber(key, 0, maximum);
        if (value < MIN_VALUE) {
            throw fields.createError(key, "a number from " + MIN_VALUE + " to " + maximum);
        }
        return value;
    }

    static Map<String, Object> formatTenant(TenantPolicy tenant) {
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("name", tenant.getName());
        tree.put("weight", ModelSchema.formatNumber(tenant.getWeight()));
        if (tenant.getQuotaRate() > 0) {
            tree.put("quota", Map.of("rate", ModelSchema.formatNumber(tenant.getQuotaRate())));
        }
        return tree;
    }

    /** Returns {@code current} with the entries of {@code changed} added or replaced. */
    public static List<TenantPolicy> mergeTenants(List<TenantPolicy> current, List<TenantPolicy> changed) {
        Map<String, TenantPolicy> tenants = indexTenants(current);
        tenants.putAll(indexTenants(changed));
        return List.copyOf(tenants.values());
    }

    /** Returns the names of {@code before} that {@code after} lacks. */
    public static List<String> listDroppedNames(List<TenantPolicy> before, List<TenantPolicy> after) {
        Map<String, TenantPolicy> dropped = indexTenants(before);
        after.forEach(tenant -> dropped.remove(tenant.getName()));
        return List.copyOf(dropped.keySet());
    }

    /** Returns one line per change, as {@link PoolDiff} does for models. */
    public static List<String> describeChanges(List<TenantPolicy> before, List<TenantPolicy> after) {
        if (before.equals(after)) {
            return List.of();
        }
        Map<String, TenantPolicy> remaining = indexTenants(before);
        List<String> lines = new ArrayList<>();
        for (TenantPolicy tenant : after) {
            TenantPolicy previous = remaining.remove(tenant.getName());
            if (previous == null) {
                lines.add("+ tenant " + tenant.getName() + ": " + describeLimits(tenant));
            } else if (!hasSameLimits(previous, tenant)) {
                lines.add("~ tenant " + tenant.getName() + ": " + describeLimits(previous) + " -> "
                        + describeLimits(tenant));
            }
        }
        remaining.forEach((name, tenant) -> lines.add("- tenant " + name + ": remove " + describeLimits(tenant)));
        return lines;
    }

    private static String describeLimits(TenantPolicy tenant) {
        return "weight " + ModelSchema.formatNumber(tenant.getWeight())
                + (tenant.getQuotaRate() > 0 ? ", quota.rate " + ModelSchema.formatNumber(tenant.getQuotaRate()) : "");
    }

    /** Returns whether the two have the same entry in a pool file, which has no revision. */
    public static boolean hasSameLimits(TenantPolicy first, TenantPolicy second) {
        return first.toBuilder().setRevision(second.getRevision()).build().equals(second);
    }

    /** Returns a mutable map of {@code tenants} by name. */
    public static Map<String, TenantPolicy> indexTenants(List<TenantPolicy> tenants) {
        Map<String, TenantPolicy> index = new TreeMap<>();
        tenants.forEach(tenant -> index.put(tenant.getName(), tenant));
        return index;
    }
}
