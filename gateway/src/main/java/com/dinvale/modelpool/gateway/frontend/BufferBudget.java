package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes that calls hold. Small and large calls draw on separate pools. In each, a model may hold at most twice
 * what is still free, so any number of flooded models leave room for one more; each connection has a fixed limit per model.
 * Critical models may exceed each limit by a quarter, which no other model can take. Thread-safe.
 */
final class BufferBudget {
    static final int MAX_SMALL_CALL_BYTES = 2 * Limits.INLINE_BYTES;

    private static final long SMALL_POOL_BYTES = 64 << 20;
    private static final long LARGE_POOL_BYTES = 288 << 20;
    private static final long SMALL_CONNECTION_BYTES = 16 << 20;
    private static final long LARGE_CONNECTION_BYTES = 96 << 20;

    /** The bytes held by one model, one model on one connection, or the whole gateway. */
    static final class Usage {
        private long smallBytes;
        private long largeBytes;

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

    /** Reserves the {@code byteCount} bytes of one call; returns false if they do not fit. */
    synchronized boolean tryReserve(Usage model, ConnectionUsage connection, long byteCount, boolean critical) {
        Usage held = connection.usageByModel.getOrDefault(model, NO_USAGE);
        boolean large = byteCount > MAX_SMALL_CALL_BYTES;
        int quarterCount = critical ? 5 : 4;
        long freeBytes = (large ? LARGE_POOL_BYTES : SMALL_POOL_BYTES) / 4 * quarterCount
                - (large ? total.largeBytes : total.smallBytes)
                - byteCount;
        long connectionFreeBytes = (large ? LARGE_CONNECTION_BYTES : SMALL_CONNECTION_BYTES) / 4 * quarterCount
                - (large ? held.largeBytes : held.smallBytes);
        if (byteCount > connectionFreeBytes
                || (large ? model.largeBytes : model.smallBytes) + byteCount > 2 * freeBytes) {
            return false;
        }
        addBytes(model, connection, large, byteCount);
        return true;
    }

    /** Replaces a reservation of {@code heldBytes}, which stays if {@code byteCount} does not fit. */
    synchronized boolean tryReplace(
            Usage model, ConnectionUsage connection, long heldBytes, long byteCount, boolean critical) {
        release(model, connection, heldBytes);
        boolean fits = tryReserve(model, connection, byteCount, critical);
        if (!fits) {
            addBytes(model, connection, heldBytes > MAX_SMALL_CALL_BYTES, heldBytes);
        }
        return fits;
    }

    /** Whether {@link #tryReplace} would succeed. */
    synchronized boolean canReplace(
            Usage model, ConnectionUsage connection, long heldBytes, long byteCount, boolean critical) {
        boolean fits = tryReplace(model, connection, heldBytes, byteCount, critical);
        if (fits) {
            release(model, connection, byteCount);
            addBytes(model, connection, heldBytes > MAX_SMALL_CALL_BYTES, heldBytes);
        }
        return fits;
    }

    /** Releases exactly one earlier reservation. */
    synchronized void release(Usage model, ConnectionUsage connection, long byteCount) {
        addBytes(model, connection, byteCount > MAX_SMALL_CALL_BYTES, -byteCount);
    }

    private void addBytes(Usage model, ConnectionUsage connection, boolean large, long byteCount) {
        total.addBytes(large, byteCount);
        model.addBytes(large, byteCount);
        Usage held = connection.usageByModel.computeIfAbsent(model, _ -> new Usage());
        held.addBytes(large, byteCount);
        if (held.smallBytes == 0 && held.largeBytes == 0) {
            connection.usageByModel.remove(model);
        }
    }

    synchronized long getReservedBytes() {
        return total.smallBytes + total.largeBytes;
    }
}
