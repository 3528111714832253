package com.dinvale.modelpool.gateway.frontend;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a number of calls or streams, and divides it among the client keys. As in the {@link BufferBudget}, a key may hold
 * at most twice what is still free. Thread-safe.
 */
final class KeyPermits {
    private final int maxCount;
    private final Map<String, Share> sharesByKey = new HashMap<>();
    private int totalCount;

    /** The permits of one key. */
    final class Share {
        private final String keyName;
        private int heldCount;

        /** When a permit was last refused; 0 if none was. */
        private volatile long refusedNanos;

        private Share(String keyName) {
            this.keyName = keyName;
        }

        boolean wasRefusedSince(long startNanos) {
            return refusedNanos != 0 && refusedNanos - startNanos > 0;
        }

        /** Must be called once for each acquired permit. */
        void releasePermit() {
            synchronized (KeyPermits.this) {
                totalCount--;
                if (--heldCount == 0) {
                    sharesByKey.remove(keyName);
                }
            }
        }
    }

    KeyPermits(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Returns null if the key has its whole share. Callers without a valid key have the empty {@code keyName}. */
    synchronized @Nullable Share tryAcquire(String keyName, long nowNanos) {
        Share share = sharesByKey.getOrDefault(keyName, new Share(keyName));
        if (share.heldCount + 1 > 2 * (maxCount - totalCount - 1)) {
            share.refusedNanos = nowNanos;
            return null;
        }
        totalCount++;
        if (share.heldCount++ == 0) {
            sharesByKey.put(keyName, share);
        }
        return share;
    }

    synchronized int getHeldCount() {
        return totalCount;
    }
}
