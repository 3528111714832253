package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Bounds the bytes that calls hold. Small and large calls draw on separate pools. In each, a model may hold at most twice
 * what is still free, so any number of flooded models leave space for one more; each connection has a fixed limit per model.
 * Critical models may exceed each limit by a quarter, which no other model can take. A large result waits for its {@link Claim}, and
 * everything else is refused if it does not fit. Thread-safe.
 */
final class BufferBudget {
    static final int MAX_SMALL_CALL_BYTES = 2 * Limits.INLINE_BYTES;

    private static final long SMALL_POOL_BYTES = 64 << 20;
    private static final long LARGE_POOL_BYTES = 288 << 20;
    private static final long SMALL_CONNECTION_BYTES = 16 << 20;
    private static final long LARGE_CONNECTION_BYTES = 96 << 20;

    /** A connection keeps the entries of this many models while they hold nothing, which spares each call two map updates. */
    private static final int MAX_IDLE_USAGE_COUNT = 4;

    /** The bytes held by one model, one model on one connection, or the whole gateway. */
    static final class Usage {
        private long smallBytes;
        private long largeBytes;

        /** Of a model: its granted claims. */
        private int claimCount;

        /** Of a model: whether a prioritized claim holds bytes beyond the limits of the model or a connection. */
        private boolean overdrawn;

        private void addBytes(boolean large, long byteCount) {
            if (large) {
                largeBytes += byteCount;
            } else {
                smallBytes += byteCount;
            }
        }
    }

    /** The bytes held by one connection, by the {@link Usage} of their model. A proxy's connection carries many models. */
    static final class ConnectionUsage {
        private final Map<Usage, Usage> usageByModel = new HashMap<>(2);
    }

    private static final Usage NO_USAGE = new Usage();

    private final Usage total = new Usage();

    /** The claims that wait, in order within each model and connection. */
    private final Map<ClaimQueueKey, Queue<Claim>> claimQueues = new LinkedHashMap<>();

    /** The prioritized claims that wait. They are in no queue. */
    private final Set<Claim> prioritizedClaims = new LinkedHashSet<>();

    private record ClaimQueueKey(Usage model, ConnectionUsage connection) {}

    /** Reserves the {@code byteCount} bytes of one call; returns false if they do not fit. */
    synchronized boolean tryReserve(Usage model, ConnectionUsage connection, long byteCount, boolean critical) {
        boolean fits = hasCapacity(model, connection, byteCount, critical, false);
        if (fits) {
            addBytes(model, connection, byteCount);
        }
        return fits;
    }

    /** With {@code poolOnly}, the limits of the model and the connection do not apply. */
    private boolean hasCapacity(
            Usage model, ConnectionUsage connection, long byteCount, boolean critical, boolean poolOnly) {
        Usage held = connection.usageByModel.getOrDefault(model, NO_USAGE);
        boolean large = byteCount > MAX_SMALL_CALL_BYTES;
        int quarterCount = critical ? 5 : 4;
        long freeBytes = (large ? LARGE_POOL_BYTES : SMALL_POOL_BYTES) / 4 * quarterCount
                - (large ? total.largeBytes : total.smallBytes)
                - byteCount;
        long connectionFreeBytes = (large ? LARGE_CONNECTION_BYTES : SMALL_CONNECTION_BYTES) / 4 * quarterCount
                - (large ? held.largeBytes : held.smallBytes);
        return poolOnly
                ? freeBytes >= 0
                : byteCount <= connectionFreeBytes
                        && (large ? model.largeBytes : model.smallBytes) + byteCount <= 2 * freeBytes;
    }

    /** Replaces a reservation of {@code heldBytes}, which stays if {@code byteCount} does not fit. */
    synchronized boolean tryReplace(
            Usage model, ConnectionUsage connection, long heldBytes, long byteCount, boolean critical) {
        if (heldBytes == 0) {
            return tryReserve(model, connection, byteCount, critical);
        }
        addBytes(model, connection, -heldBytes);
        boolean fits = hasCapacity(model, connection, byteCount, critical, false);
        addBytes(model, connection, fits ? byteCount : heldBytes);
        if (fits && heldBytes > Math.max(byteCount, MAX_SMALL_CALL_BYTES)) {
            grantClaims();
        }
        return fits;
    }

    /** Releases exactly one earlier reservation. */
    synchronized void release(Usage model, ConnectionUsage connection, long byteCount) {
        addBytes(model, connection, -byteCount);
        if (byteCount > MAX_SMALL_CALL_BYTES) {
            grantClaims();
        }
    }

    private void grantClaims() {
        if (!prioritizedClaims.isEmpty()) {
            for (Claim claim : List.copyOf(prioritizedClaims)) {
                if (claim.tryGrant() || claim.tryOverdraw()) {
                    prioritizedClaims.remove(claim);
                    claim.onGranted.run();
                }
            }
        }
        if (claimQueues.isEmpty()) {
            return;
        }
        List<ClaimQueueKey> servedKeys = new ArrayList<>();
        claimQueues.forEach((key, claims) -> {
            int claimCount = claims.size();
            while (!claims.isEmpty() && claims.element().tryGrant()) {
                claims.remove().onGranted.run();
            }
            if (claims.size() < claimCount) {
                servedKeys.add(key);
            }
        });
        // Connections take turns.
        for (ClaimQueueKey key : servedKeys) {
            Queue<Claim> claims = Objects.requireNonNull(claimQueues.remove(key));
            if (!claims.isEmpty()) {
                claimQueues.put(key, claims);
            }
        }
    }

    /** The size of {@code byteCount} selects the pool. */
    private void addBytes(Usage model, ConnectionUsage connection, long byteCount) {
        boolean large = Math.abs(byteCount) > MAX_SMALL_CALL_BYTES;
        total.addBytes(large, byteCount);
        model.addBytes(large, byteCount);
        Usage held = connection.usageByModel.computeIfAbsent(model, _ -> new Usage());
        held.addBytes(large, byteCount);
        if (held.smallBytes == 0 && held.largeBytes == 0 && connection.usageByModel.size() > MAX_IDLE_USAGE_COUNT) {
            connection.usageByModel.remove(model);
        }
    }

    synchronized long getReservedBytes() {
        return total.smallBytes + total.largeBytes;
    }

    /** One result's reservation in the large pool, for which it waits on its worker. */
    final class Claim {
        private final ClaimQueueKey key;
        private final boolean critical;
        private final Runnable onGranted;
        private long claimedBytes;
        private boolean granted;
        private boolean overdraws;

        /** {@code onGranted} runs on any thread, with the budget locked, unless {@link #request} has returned true. */
        Claim(Usage model, ConnectionUsage connection, long byteCount, boolean critical, Runnable onGranted) {
            key = new ClaimQueueKey(model, connection);
            claimedBytes = Math.max(byteCount, MAX_SMALL_CALL_BYTES + 1);
            this.critical = critical;
            this.onGranted = onGranted;
        }

        /** Returns whether the claim is granted at once. Otherwise it waits. */
        boolean request() {
            synchronized (BufferBudget.this) {
                if (claimQueues.containsKey(key) || !tryGrant()) {
                    claimQueues.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(this);
                }
                return granted;
            }
        }

        /** A model's only result may exceed its limits, because the inputs that fill them may be waiting for its worker. */
        private boolean tryGrant() {
            return tryGrant(/* poolOnly= */ key.model.claimCount == 0);
        }

        private boolean tryOverdraw() {
            overdraws = !key.model.overdrawn && tryGrant(/* poolOnly= */ true);
            key.model.overdrawn |= overdraws;
            return overdraws;
        }

        private boolean tryGrant(boolean poolOnly) {
            granted = hasCapacity(key.model, key.connection, claimedBytes, critical, poolOnly);
            if (granted) {
                key.model.claimCount++;
                addBytes(key.model, key.connection, claimedBytes);
            }
            return granted;
        }

        /**
         * Lets a waiting claim pass its queue and the limits of its model and connection, because the replies that fill those
         * wait for its result. One claim of each model exceeds the limits at a time.
         */
        void prioritize() {
            synchronized (BufferBudget.this) {
                if (!granted) {
                    leaveQueue();
                    prioritizedClaims.add(this);
                    grantClaims();
                }
            }
        }

        private void leaveQueue() {
            claimQueues.computeIfPresent(key, (_, claims) -> claims.remove(this) && claims.isEmpty() ? null : claims);
        }

        /** Gives back what a granted claim has beyond {@code byteCount}. */
        void shrink(long byteCount) {
            synchronized (BufferBudget.this) {
                long keptBytes = Math.clamp(byteCount, MAX_SMALL_CALL_BYTES + 1, claimedBytes);
                addBytes(key.model, key.connection, -claimedBytes);
                addBytes(key.model, key.connection, keptBytes);
                claimedBytes = keptBytes;
                grantClaims();
            }
        }

        /** Frees the bytes, or stops waiting for them. Must be called once. */
        void release() {
            synchronized (BufferBudget.this) {
                if (granted) {
                    key.model.claimCount--;
                    key.model.overdrawn &= !overdraws;
                    addBytes(key.model, key.connection, -claimedBytes);
                } else if (!prioritizedClaims.remove(this)) {
                    leaveQueue();
                }
                grantClaims();
            }
        }
    }
}
