package com.dinvale.modelpool.client.routing;

/** What one shard keeps for one model. */
final class ModelState {
    private static final long SENDER_MEMORY_NANOS = 2_000_000_000L;

    /** Large enough for every call that one gateway has in hand when it stops. */
    private final RetryBudget failoverBudget = new RetryBudget(2000);

    /** The same for the senders that have had no overload lately, so that one tenant's flood does not end their failovers. */
    private final RetryBudget bystanderBudget = new RetryBudget(2000);

    /** Separate, so that retries of refusals leave the failovers their budget. */
    final RetryBudget overloadBudget = new RetryBudget(10);

    final LatencySeries latencies = new LatencySeries();

    /** One bit for each hash of a sender that has had an overload since the last reset. */
    private long overloadedSenders;

    private long resetNanos = System.nanoTime();

    ModelProfile profile;

    /** The fallback that a gateway named last, for replies that the caller itself produces. */
    String fallback;

    /** On the shard's clock. */
    long lastResultNanos = Long.MIN_VALUE;

    long nextProfileNanos = System.nanoTime();

    ModelState(ModelProfile profile) {
        this.profile = profile;
        fallback = profile.fallback();
    }

    boolean tryAcquireFailover(GatewayRequest request) {
        if (failoverBudget.tryAcquire()) {
            boolean _ = bystanderBudget.tryAcquire();
            return true;
        }
        return (overloadedSenders & getSenderBit(request)) == 0 && bystanderBudget.tryAcquire();
    }

    private static long getSenderBit(GatewayRequest request) {
        return 1L << ((request.hashSender() * 0x9E3779B9) >>> 26);
    }

    void recordOutcome(GatewayRequest request, boolean overloaded) {
        if (overloaded && System.nanoTime() - resetNanos > SENDER_MEMORY_NANOS) {
            resetNanos = System.nanoTime();
            overloadedSenders = 0;
        }
        long senderBit = overloaded ? getSenderBit(request) : 0;
        if ((overloadedSenders & senderBit) == 0) {
            bystanderBudget.recordOutcome(overloaded);
        }
        overloadedSenders |= senderBit;
        failoverBudget.recordOutcome(overloaded);
        overloadBudget.recordOutcome(overloaded);
    }
}
