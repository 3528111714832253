package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.RecentPolicies;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's policy, in memory and on disk. It only moves forward in one history, also across a restart. The policy from
 * the disk is not applied at the start, so that a restarted gateway can still join the leader of another cluster.
 */
final class GatewayPolicy {
    private final GatewayCoordinator.Host host;
    private final Runnable onStored;

    private final RecentPolicies recentPolicies = new RecentPolicies();
    private PolicySnapshot newest;
    private PolicyVersion version = PolicyVersion.getDefaultInstance();
    private PolicySnapshot applied = PolicySnapshot.NONE;

    private long storedRevision;
    private boolean resumable;
    private boolean storing;
    private boolean changedSinceStore;

    GatewayPolicy(StoredPolicy stored, GatewayCoordinator.Host host, Runnable onStored) {
        this.host = host;
        this.onStored = onStored;
        newest = stored.policy();
        resumable = stored.resumable();
    }

    PolicySnapshot getApplied() {
        return applied;
    }

    PolicyVersion getAppliedVersion() {
        return version;
    }

    /** Returns the applied policy, or without one the policy from the disk. */
    PolicySnapshot getNewest() {
        return newest;
    }

    /** Returns the newest applied revision that this gateway may confirm to the leader. */
    long getStoredRevision() {
        return storedRevision;
    }

    boolean isResumable() {
        return resumable;
    }

    /** Returns null for a large update, unless {@code allowsLarge}. */
    @Nullable
    PolicyUpdate createUpdate(long baseRevision, boolean allowsLarge) {
        PolicySnapshot base = recentPolicies.findPolicy(baseRevision);
        return !allowsLarge && applied.hasLargeUpdate(base) ? null : applied.createUpdate(base);
    }

    /** Applies and stores {@code next}, and returns true, if it continues the history of {@link #getNewest}. */
    boolean applyPolicy(PolicySnapshot next, long updateBytes) {
        Policy known = newest.getSettings();
        boolean sameCluster = next.getSettings().getClusterId().equals(known.getClusterId());
        if (next.getRevision() <= applied.getRevision()
                || (!sameCluster && applied.getRevision() != 0)
                || (sameCluster
                        && !PolicyLineage.includesVersion(next.getSettings(), PolicyLineage.getVersion(known)))) {
            return false;
        }
        resumable &= sameCluster;
        adoptPolicy(next, updateBytes);
        return true;
    }

    /** Applies the policy from the disk. */
    void applyStored() {
        adoptPolicy(newest, 0);
    }

    private void adoptPolicy(PolicySnapshot next, long updateBytes) {
        recentPolicies.addPolicy(next, updateBytes);
        applied = next;
        newest = next;
        version = PolicyLineage.getVersion(next.getSettings());
        storePolicy();
    }

    /** Records that the applied policy has every fenced revision that an earlier incarnation helped to fence. */
    void markResumable() {
        if (!resumable) {
            resumable = true;
            storePolicy();
        }
    }

    private void storePolicy() {
        changedSinceStore = storing;
        if (storing) {
            return;
        }
        storing = true;
        long revision = newest.getRevision();
        host.storePolicy(newest, resumable, () -> {
            storing = false;
            storedRevision = revision;
            if (changedSinceStore) {
                storePolicy();
            }
            onStored.run();
        });
    }
}
