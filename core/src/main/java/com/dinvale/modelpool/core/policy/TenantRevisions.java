package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.pool.TenantSchema;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import com.dinvale.modelpool.core.policy.PoolChange.StaleRevisionException;
import com.dinvale.modelpool.core.rollout.RolloutCommands;
import java.util.List;
import java.util.Map;

/** Records when each tenant's entry was last changed, so that a stale merge reverts no later change. */
public final class TenantRevisions {
    private TenantRevisions() {}

    /** Returns {@code next}, in which the tenants that differ from those of {@code current} have {@code revision}. */
    public static Policy.Builder assignRevisions(Policy current, Policy next, long revision) {
        Policy.Builder assigned = next.toBuilder();
        if (next.getTenantsList().equals(current.getTenantsList())) {
            return assigned;
        }
        Map<String, TenantPolicy> remaining = TenantSchema.indexTenants(current.getTenantsList());
        assigned.clearTenants();
        for (TenantPolicy tenant : next.getTenantsList()) {
            TenantPolicy previous = remaining.remove(tenant.getName());
            assigned.addTenants(
                    previous != null && TenantSchema.hasSameLimits(previous, tenant)
                            ? previous
                            : tenant.toBuilder().setRevision(revision).build());
        }
        return remaining.isEmpty() ? assigned : assigned.setLastTenantRemovalRevision(revision);
    }

    /** Returns those of {@code tenants} that {@code current} lacks, or has with other limits. */
    public static List<TenantPolicy> listChanged(Policy current, List<TenantPolicy> tenants) {
        if (tenants.isEmpty()) {
            return tenants;
        }
        Map<String, TenantPolicy> stored = TenantSchema.indexTenants(current.getTenantsList());
        return tenants.stream()
                .filter(tenant -> !TenantSchema.hasSameLimits(
                        tenant, stored.getOrDefault(tenant.getName(), TenantPolicy.getDefaultInstance())))
                .toList();
    }

    /** Throws if a merge of {@code tenants} would change one that may have changed after {@code expectedRevision}. */
    static void checkMerge(Policy current, List<TenantPolicy> tenants, long expectedRevision) {
        List<TenantPolicy> changed = listChanged(current, tenants);
        Map<String, TenantPolicy> stored =
                changed.isEmpty() ? Map.of() : TenantSchema.indexTenants(current.getTenantsList());
        for (TenantPolicy tenant : changed) {
            TenantPolicy previous = stored.get(tenant.getName());
            // The names of removed tenants are not kept, and release 0.5.0 has recorded no revisions.
            long lastRevision = previous == null
                    ? current.getLastTenantRemovalRevision()
                    : previous.getRevision() == 0
                            ? RolloutCommands.getLastEditedRevision(current)
                            : previous.getRevision();
            if (lastRevision > expectedRevision) {
                throw new StaleRevisionException("revision is " + expectedRevision + ", but tenants[" + tenant.getName()
                        + "] may have " + (previous == null ? "been removed" : "changed")
                        + " since; get the pool again and repeat the edit");
            }
        }
    }
}
