package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The quotas that have state at one gateway. The others have the bucket that {@link ShareHistory} computes, so a quota gets
 * state at its first use, and loses it once it is idle and both buckets are full.
 */
final class QuotaTable {
    /** A bucket that takes longer to fill keeps its state, and with it the tokens of a share that is lost for a while. */
    private static final long MAX_DROPPED_REFILL_NANOS = 60_000_000_000L;

    /**
     * A larger change would stall the requests. Its unused quotas then get the buckets of the history, which are as full as after a
     * restart at the time of this process's start, and never hold more than the new burst.
     */
    private static final int MAX_EAGER_CHANGES = 2048;

    /** Beyond this many quotas, the demand of an idle one is remembered only for {@link #CROWDED_QUIET_NANOS}. */
    private static final int MAX_REMEMBERED_COUNT = 16_384;

    private static final long CROWDED_QUIET_NANOS = 1_000_000_000L;

    private final PeerGroup peers;
    private final Consumer<QuotaProtocol> roleListener;
    private final ShareHistory history = new ShareHistory();

    /** The least recently checked one first. */
    private final SequencedMap<String, ModelQuota> quotas = new LinkedHashMap<>();

    /**
     * Quotas that have left the policy, and stay in {@link #quotas} until their loans have ended. A peer may skip the
     * revisions without a model, so one that is added again must continue with the same loans.
     */
    private final Set<String> removedNames = new LinkedHashSet<>();

    private PolicySnapshot policy = PolicySnapshot.NONE;
    private TenantQuotas tenantQuotas = TenantQuotas.NONE;
    private long backlogUntilNanos;

    QuotaTable(PeerGroup peers, Consumer<QuotaProtocol> roleListener) {
        this.peers = peers;
        this.roleListener = roleListener;
    }

    PolicySnapshot getPolicy() {
        return policy;
    }

    int getSize() {
        return quotas.size();
    }

    void forEachQuota(BiConsumer<String, ModelQuota> action) {
        quotas.forEach(action);
    }

    boolean isRemoved(String name) {
        return removedNames.contains(name);
    }

    /** Returns null if the quota has no state and the policy lacks it. */
    @Nullable
    ModelQuota openQuota(String name, long nowNanos) {
        ModelQuota quota = quotas.get(name);
        ModelPolicy definition = quota == null ? findDefinition(policy, tenantQuotas, name) : null;
        return definition == null ? quota : addUnusedQuota(definition, nowNanos);
    }

    private static @Nullable ModelPolicy findDefinition(PolicySnapshot policy, TenantQuotas tenants, String name) {
        ModelPolicy definition = tenants.findByName(name);
        return definition != null ? definition : policy.findModel(name);
    }

    private ModelQuota addUnusedQuota(ModelPolicy definition, long nowNanos) {
        return addQuota(
                definition, history.createUnusedBucket(definition, nowNanos).getTokens(nowNanos), nowNanos);
    }

    private ModelQuota addQuota(ModelPolicy definition, double tokens, long nowNanos) {
        ModelShare share = new ModelShare(peers, definition, nowNanos);
        share.bucket.addTokens(tokens, nowNanos);
        ModelQuota quota = new ModelQuota(peers, share, roleListener, nowNanos);
        quota.limitBacklog(nowNanos, nowNanos, backlogUntilNanos);
        quotas.put(definition.getName(), quota);
        return quota;
    }

    /** Must follow each change of {@link PeerGroup#ownShare}. */
    void updateShares(long nowNanos) {
        history.recordShare(peers.ownShare, peers.validatedNanos, nowNanos);
        quotas.values().forEach(quota -> quota.protocol.updateShare(nowNanos));
    }

    void limitBacklog(long pauseStartNanos, long nowNanos, long untilNanos) {
        backlogUntilNanos = untilNanos;
        quotas.values().forEach(quota -> quota.limitBacklog(pauseStartNanos, nowNanos, untilNanos));
    }

    /** Whether this gateway has just resumed from a pause. */
    boolean isReadingBacklog(long nowNanos) {
        return nowNanos < backlogUntilNanos;
    }

    /** {@code fillNewModels} is as for {@link QuotaManager#onPolicy}. */
    void applyPolicy(PolicySnapshot next, boolean fillNewModels, long nowNanos) {
        PolicySnapshot previous = policy;
        TenantQuotas previousTenants = tenantQuotas;
        policy = next;
        tenantQuotas = tenantQuotas.replaceTenants(next.getSettings().getTenantsList());
        if (previous.getRevision() == 0) {
            // No share has been valid yet, so every bucket is empty.
            return;
        }
        if (next.getRevision() != previous.getRevision() + 1) {
            // Under another quota, or as those of a new model, the peers' buckets may have filled faster.
            quotas.values().forEach(ModelQuota::discardSurplus);
        }
        List<String> names = new ArrayList<>(next.compareModels(previous).listNames());
        if (names.size() > MAX_EAGER_CHANGES) {
            names.removeIf(name -> !quotas.containsKey(name));
        }
        names.addAll(tenantQuotas.listChangedNames(previousTenants));
        for (String name : names) {
            ModelPolicy definition = findDefinition(next, tenantQuotas, name);
            ModelQuota quota = quotas.get(name);
            if (quota != null && definition == null) {
                removedNames.add(name);
                quota.protocol.denyWaiters();
            } else if (quota != null && definition != null) {
                removedNames.remove(name);
                quota.setPolicy(definition, nowNanos);
            } else if (definition != null) {
                changeUnusedQuota(findDefinition(previous, previousTenants, name), definition, fillNewModels, nowNanos);
            }
        }
        removedNames.forEach(name -> Objects.requireNonNull(quotas.get(name)).discardSurplus());
        dropRemovedQuotas();
    }

    /** Creates state if the history, which knows only the present quota, would give another bucket. */
    private void changeUnusedQuota(@Nullable ModelPolicy previous, ModelPolicy next, boolean fill, long nowNanos) {
        if (previous == null && !(fill && isDroppable(next, nowNanos))) {
            addQuota(next, fill ? next.getQuotaBurst() : 0, nowNanos);
        } else if (previous != null && !ModelShare.haveSameQuota(previous, next)) {
            addUnusedQuota(previous, nowNanos).setPolicy(next, nowNanos);
        }
    }

    private boolean isDroppable(ModelPolicy definition, long nowNanos) {
        return 1e9 * definition.getQuotaBurst() / definition.getQuotaRate() <= MAX_DROPPED_REFILL_NANOS
                && history.createUnusedBucket(definition, nowNanos).isFull(nowNanos);
    }

    void dropRemovedQuotas() {
        for (String name : List.copyOf(removedNames)) {
            QuotaProtocol protocol = Objects.requireNonNull(quotas.get(name)).protocol;
            if (protocol.getRole() == QuotaRole.LOCAL) {
                protocol.close();
                quotas.remove(name);
                removedNames.remove(name);
            }
        }
    }

    /** Runs on every tick, and checks each quota about once in a demand window. */
    void dropIdleQuotas(long nowNanos) {
        long checkCount = Math.ceilDiv(quotas.size() * THRESHOLDS.tickNanos(), THRESHOLDS.demandWindowNanos());
        // Each quota beyond the limit adds a check, so that the drops keep up with a scan of a catalog.
        checkCount += Math.clamp(quotas.size() - MAX_REMEMBERED_COUNT, 0, quotas.size() / 8);
        for (; checkCount > 0; checkCount--) {
            long quietNanos =
                    quotas.size() > MAX_REMEMBERED_COUNT ? CROWDED_QUIET_NANOS : 2 * THRESHOLDS.demandWindowNanos();
            Map.Entry<String, ModelQuota> entry = quotas.pollFirstEntry();
            ModelQuota quota = entry.getValue();
            if (!isRemoved(entry.getKey())
                    && quota.isIdle(nowNanos, quietNanos)
                    && isDroppable(quota.getPolicy(), nowNanos)) {
                quota.protocol.close();
            } else {
                quotas.put(entry.getKey(), quota);
            }
        }
    }
}
