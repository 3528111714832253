package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.ArrayDeque;
import java.util.Deque;

/** The recent changes of a gateway's own share, which determine the bucket of every quota that it has not used. */
final class ShareHistory {
    /** A bucket counts as empty before the oldest change that is kept. */
    private static final int MAX_CHANGE_COUNT = 16;

    /** The share before this one was certainly valid until {@code validatedNanos}. */
    private record Change(long validatedNanos, long nanos, double share) {}

    private final Deque<Change> changes = new ArrayDeque<>();

    void recordShare(double share, long validatedNanos, long nowNanos) {
        if (share != (changes.isEmpty() ? 0 : changes.getLast().share)) {
            long previousNanos = changes.isEmpty() ? validatedNanos : changes.getLast().nanos;
            changes.add(new Change(Math.max(validatedNanos, previousNanos), nowNanos, share));
        }
        if (changes.size() > MAX_CHANGE_COUNT) {
            changes.remove();
        }
    }

    /** Returns the bucket that {@code quota} would have now, if it had existed all the time without a request. */
    TokenBucket createUnusedBucket(ModelPolicy quota, long nowNanos) {
        TokenBucket bucket = new TokenBucket();
        for (Change change : changes) {
            double _ = bucket.getTokens(change.validatedNanos);
            bucket.setLimits(quota.getQuotaRate() * change.share, quota.getQuotaBurst() * change.share, change.nanos);
        }
        double _ = bucket.getTokens(nowNanos);
        return bucket;
    }
}
