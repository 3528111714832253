package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tenants' quotas over all models. Each is enforced like that of a standard model, under a name that no model can have. */
public final class TenantQuotas {
    public static final TenantQuotas NONE = new TenantQuotas(List.of());

    private static final String PREFIX = "tenant/";

    /** The burst is the default of a model's quota. */
    private static final double MIN_BURST = 10;

    private static final double BURST_SECONDS = 0.25;

    private final List<TenantPolicy> tenants;
    private final Map<String, ModelPolicy> quotasByTenant = new HashMap<>();

    private TenantQuotas(List<TenantPolicy> tenants) {
        this.tenants = tenants;
        for (TenantPolicy tenant : tenants) {
            if (tenant.getQuotaRate() > 0) {
                quotasByTenant.put(
                        tenant.getName(),
                        ModelPolicy.newBuilder()
                                .setName(PREFIX + tenant.getName())
                                .setQuotaRate(tenant.getQuotaRate())
                                .setQuotaBurst(Math.max(MIN_BURST, tenant.getQuotaRate() * BURST_SECONDS))
                                .build());
            }
        }
    }

    /** Returns this object if {@code next} is the list that it has. */
    public TenantQuotas replaceTenants(List<TenantPolicy> next) {
        return next.equals(tenants) ? this : new TenantQuotas(next);
    }

    public @Nullable ModelPolicy findByTenant(String tenant) {
        return quotasByTenant.get(tenant);
    }

    @Nullable
    ModelPolicy findByName(String quotaName) {
        return quotaName.startsWith(PREFIX) ? findByTenant(quotaName.substring(PREFIX.length())) : null;
    }

    /** Returns the names of the quotas that this object and {@code other} do not have alike. */
    List<String> listChangedNames(TenantQuotas other) {
        return equals(other)
                ? List.of()
                : Stream.concat(tenants.stream(), other.tenants.stream())
                        .map(TenantPolicy::getName)
                        .distinct()
                        .filter(tenant -> !Objects.equals(findByTenant(tenant), other.findByTenant(tenant)))
                        .map(tenant -> PREFIX + tenant)
                        .toList();
    }
}
