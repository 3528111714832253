package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.BlockedModel;
import org.jspecify.annotations.Nullable;

/** What the workers' replica tables and the leader say about the loads of one model, or of all. */
public final class LoadTracker {
    private final Scheduler scheduler;
    private final @Nullable LoadTracker pool;
    private long addingUntilNanos;
    private @Nullable String blockCause;
    private long blockEndNanos;
    private long stalledUntilNanos;
    private int loadingCount;
    private long loadingSinceNanos;
    private long shortestLoadNanos;

    /** {@code pool} tracks all models, and gives the estimate for one that has never loaded; null for that tracker itself. */
    public LoadTracker(Scheduler scheduler, @Nullable LoadTracker pool) {
        this.scheduler = scheduler;
        this.pool = pool;
        addingUntilNanos = scheduler.getNanos();
        stalledUntilNanos = addingUntilNanos;
    }

    public boolean isLoading() {
        return loadingCount > 0;
    }

    public void addLoad() {
        if (loadingCount++ == 0) {
            loadingSinceNanos = scheduler.getNanos();
        }
    }

    public void removeLoad() {
        loadingCount--;
    }

    /** {@code cause} is null if the leader no longer lists the model. */
    public void setBlockCause(BlockedModel.@Nullable Cause cause) {
        blockEndNanos = scheduler.getNanos() + THRESHOLDS.blockExpiryNanos();
        blockCause = switch (cause) {
            case null -> null;
            case NO_CAPACITY -> "no worker has room for one";
            case LOADS_FAIL -> "its loads keep failing";
            case STORE_DOWN -> "no worker has its artifact, and reads from the store fail";
            case TOO_MANY_LOADS -> "too many other models are loading";
            default -> "the leader cannot load one";
        };
    }

    /** A request has waited for its whole deadline, as when no leader runs. Later ones are refused for twice {@code waitedNanos}, unless a load begins. */
    public void onWaitExpired(long waitedNanos) {
        stalledUntilNanos = scheduler.getNanos() + Math.max(THRESHOLDS.recheckNanos(), 2 * waitedNanos);
    }

    /** Returns why no replica will be ready soon, or null if one may. */
    public @Nullable String describeBlock(long nowNanos) {
        if (blockCause != null && blockEndNanos - nowNanos > 0) {
            return blockCause;
        }
        return !isLoading() && stalledUntilNanos - nowNanos > 0
                ? "no load began while an earlier request waited"
                : null;
    }

    public void recordLoadTime(long nanos) {
        if (nanos > 0) {
            shortestLoadNanos = shortestLoadNanos == 0 ? nanos : Math.min(shortestLoadNanos, nanos);
        }
        if (pool != null) {
            pool.recordLoadTime(nanos);
        }
    }

    boolean hasLoaded() {
        return shortestLoadNanos > 0;
    }

    int getLoadingCount() {
        return loadingCount;
    }

    /** Returns an optimistic time until a replica is ready: a request is refused only if waiting cannot succeed. */
    long estimateRemainingNanos(long nowNanos) {
        // A load that is already late is expected to take as long again as it is late.
        return Math.abs(estimateLoadNanos() - (isLoading() ? nowNanos - loadingSinceNanos : 0));
    }

    /** Whether over {@code minCount} loads that take less than {@code limitNanos} are running, or were just now. */
    boolean isAddingCapacity(int minCount, long limitNanos, long nowNanos) {
        if (loadingCount > minCount && Math.max(estimateLoadNanos(), estimateRemainingNanos(nowNanos)) < limitNanos) {
            addingUntilNanos = nowNanos + THRESHOLDS.settleNanos();
        }
        return addingUntilNanos - nowNanos > 0;
    }

    private long estimateLoadNanos() {
        if (shortestLoadNanos > 0) {
            return shortestLoadNanos;
        }
        return pool == null
                ? THRESHOLDS.recheckNanos()
                : Math.min(pool.estimateLoadNanos(), THRESHOLDS.maxGuessedLoadNanos());
    }
}
