package com.dinvale.modelpool.client.routing;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of the requests and responses in progress, and keeps an eighth for critical models. A request that does
 * not fit is refused. A large response has been computed, so it waits instead, ahead of later large bodies. Thread-safe.
 */
public final class BufferBudget {
    /** Larger bodies use a connection and a share of the budget apart from the others. */
    public static final int MAX_SMALL_BYTES = 64 << 10;

    private static final int MAX_MEDIUM_BYTES = 1 << 20;

    /** Approximates the objects of a call. */
    static final int CALL_OVERHEAD_BYTES = 1024;

    /** Each use may fill the budget to a number of 32nds, so that it leaves space for the more urgent ones. */
    enum Use {
        LARGE_BODY(24, 30),
        /** Does not wait behind larger responses, which may belong to a caller that does not read. */
        MEDIUM_RESPONSE(25, 31),
        /** What a gateway sends of a large response before that has a reservation. */
        FIRST_WINDOW(26, 31),
        SMALL_REQUEST(27, 31),
        SMALL_RESPONSE(28, 32);

        private final int sharedLevel;
        private final int criticalLevel;

        Use(int sharedLevel, int criticalLevel) {
            this.sharedLevel = sharedLevel;
            this.criticalLevel = criticalLevel;
        }

        static Use ofRequest(long bodyBytes) {
            return bodyBytes <= MAX_SMALL_BYTES ? SMALL_REQUEST : LARGE_BODY;
        }
    }

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final Queue<Claim> criticalClaims = new ConcurrentLinkedQueue<>();
    private final Queue<Claim> sharedClaims = new ConcurrentLinkedQueue<>();
    private final ResponseShares largeShares;
    /** Separate, so that a model's unread large responses do not use up the share of its medium ones. */
    private final ResponseShares mediumShares;

    /** When a response last had to wait; 0 if none has. */
    private volatile long shortageNanos;

    public BufferBudget(long limitBytes) {
        this.limitBytes = limitBytes;
        largeShares = new ResponseShares(limitBytes / 8);
        mediumShares = new ResponseShares(limitBytes / 8);
    }

    /** Creates the permit that a large response needs before it makes its {@link Claim}. */
    ResponseShares.Permit createPermit(String modelName, Claim claim) {
        boolean large = claim.bodyBytes > MAX_MEDIUM_BYTES;
        long sharedBytes = getLimitBytes(large ? Use.LARGE_BODY : Use.MEDIUM_RESPONSE, claim.critical);
        ResponseShares shares = large ? largeShares : mediumShares;
        return shares.new Permit(modelName, claim.bodyBytes, sharedBytes, /* ordered= */ large);
    }

    boolean tryReserve(long byteCount, Use use, boolean critical) {
        long claimedBytes = use == Use.LARGE_BODY ? getClaimedBytes(critical) : 0;
        return tryReserveUpTo(byteCount, getLimitBytes(use, critical) - claimedBytes);
    }

    private boolean tryReserveUpTo(long byteCount, long maxTotalBytes) {
        long previousBytes = reservedBytes.get();
        while (previousBytes + byteCount <= maxTotalBytes) {
            if (reservedBytes.compareAndSet(previousBytes, previousBytes + byteCount)) {
                return true;
            }
            previousBytes = reservedBytes.get();
        }
        return false;
    }

    private long getLimitBytes(Use use, boolean critical) {
        return limitBytes / 32 * (critical ? use.criticalLevel : use.sharedLevel);
    }

    /** Returns the space that a large body leaves for the oldest waiting response of its priority, and of a higher one. */
    private long getClaimedBytes(boolean critical) {
        return getOldestClaimBytes(criticalClaims) + (critical ? 0 : getOldestClaimBytes(sharedClaims));
    }

    private static long getOldestClaimBytes(Queue<Claim> claims) {
        Claim oldest = claims.peek();
        return oldest == null ? 0 : oldest.bodyBytes;
    }

    void release(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }

    /** Returns how much of one response may be in memory. */
    long getMaxResponseBytes() {
        return Math.min(limitBytes / 2, ResponseBuffer.MAX_BYTES);
    }

    void recordShortage() {
        shortageNanos = System.nanoTime();
    }

    /** Whether a response has waited for buffers after {@code startNanos}. */
    public boolean wasShortSince(long startNanos) {
        return shortageNanos != 0 && shortageNanos - startNanos > 0;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    public String describeExhaustion() {
        return "the caller's buffer limit of " + limitBytes + " bytes for calls in progress is reached";
    }

    /** A response's demand for a reservation of its whole length. Used by one thread at a time. */
    final class Claim {
        final long bodyBytes;
        private final boolean critical;
        private final Queue<Claim> queue;
        private boolean queued;
        private boolean granted;

        Claim(long bodyBytes, boolean critical) {
            this.bodyBytes = bodyBytes;
            this.critical = critical;
            queue = critical ? criticalClaims : sharedClaims;
        }

        long getReservationBytes() {
            return bodyBytes + CALL_OVERHEAD_BYTES;
        }

        boolean isGranted() {
            return granted;
        }

        /** Reserves what {@code heldBytes} lacks of {@link #getReservationBytes}, or joins the queue. */
        boolean tryGrant(long heldBytes) {
            long missingBytes = Math.max(0, getReservationBytes() - heldBytes);
            if (bodyBytes <= MAX_MEDIUM_BYTES) {
                granted = tryReserve(missingBytes, Use.MEDIUM_RESPONSE, critical);
                return granted;
            }
            granted = equals(queue.peek())
                    ? tryReserveUpTo(
                            missingBytes,
                            getLimitBytes(Use.LARGE_BODY, critical) - (critical ? 0 : getClaimedBytes(true)))
                    : tryReserve(missingBytes, Use.LARGE_BODY, critical);
            if (granted) {
                withdraw();
            } else if (!queued) {
                queued = queue.add(this);
            }
            return granted;
        }

        void withdraw() {
            if (queued) {
                queued = false;
                queue.remove(this);
            }
        }
    }
}
