package com.dinvale.modelpool.client.routing;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Divides the space for large responses among the models, so that one model's unread results do not delay another's. As at a
 * gateway, a model may hold twice what all leave free. One response, or {@code minShareBytes}, is always allowed. Thread-safe.
 */
final class ResponseShares {
    private static final class ModelShare {
        final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();
        long heldBytes;
    }

    private final long minShareBytes;
    private final Map<String, ModelShare> sharesByModel = new HashMap<>();
    private long totalBytes;

    ResponseShares(long minShareBytes) {
        this.minShareBytes = minShareBytes;
    }

    /** One response's part of its model's share. */
    final class Permit {
        private final String modelName;
        private final long byteCount;
        private final long limitBytes;
        private final boolean ordered;
        private boolean acquired;

        /**
         * @param limitBytes what all models share
         * @param ordered whether it leaves space for the model's oldest ordered permit that waits
         */
        Permit(String modelName, long byteCount, long limitBytes, boolean ordered) {
            this.limitBytes = limitBytes;
            this.ordered = ordered;
            this.modelName = modelName;
            this.byteCount = byteCount;
        }

        /** Returns whether the response is within its model's share. May be repeated. */
        boolean tryAcquire() {
            synchronized (ResponseShares.this) {
                if (acquired) {
                    return true;
                }
                ModelShare share = sharesByModel.computeIfAbsent(modelName, name -> new ModelShare());
                Permit oldest = ordered && !share.waitingPermits.isEmpty() ? share.waitingPermits.getFirst() : this;
                long addedBytes = byteCount + (equals(oldest) ? 0 : oldest.byteCount);
                long freeBytes = limitBytes - totalBytes - addedBytes;
                acquired = share.heldBytes + addedBytes <= Math.max(Math.max(byteCount, minShareBytes), 2 * freeBytes);
                if (acquired) {
                    share.waitingPermits.remove(this);
                    share.heldBytes += byteCount;
                    totalBytes += byteCount;
                } else if (ordered) {
                    share.waitingPermits.add(this);
                }
                return acquired;
            }
        }

        /** Called once, whether or not the permit was acquired. */
        void release() {
            synchronized (ResponseShares.this) {
                sharesByModel.computeIfPresent(modelName, (name, share) -> {
                    share.waitingPermits.remove(this);
                    share.heldBytes -= acquired ? byteCount : 0;
                    totalBytes -= acquired ? byteCount : 0;
                    return share.heldBytes == 0 && share.waitingPermits.isEmpty() ? null : share;
                });
            }
        }
    }
}
