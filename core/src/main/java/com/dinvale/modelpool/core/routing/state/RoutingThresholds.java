package com.dinvale.modelpool.core.routing.state;

/**
 * The tuned values of routing. journal/routing-heuristics.md has the gain and the test of each rule that uses one.
 *
 * @param timerSlackNanos how late a timer may fire without a pause; every timeout allows for it
 * @param transferNanosPerByte the time allowed for sending inputs, so that a large request does not look lost
 * @param lateFactor an execution is late beyond this multiple of the mean service time
 * @param criticalReplyDivisor a critical model's reply timeout is at most its deadline over this, to leave time for a hedge
 * @param startNoticeDivisor a worker may delay a start notice by at most the request's remaining time over this
 * @param maxStartNoticeDelayNanos beside a longer request, the cost of a start notice is negligible
 * @param toleranceDivisor other models hedge after losing their deadline over this; shorter delays are not worth the load
 * @param cpuWaitFactor a timeout is extended by this multiple of the wait for a CPU that most workers report
 * @param maxDetectionNanos the most that a tolerance adds to a timeout, so that a dead worker is still noticed
 * @param probeMarginDivisor a progress probe may take the deadline over this longer, as it competes with the request
 * @param minProbeTimeoutNanos added to the reply timeout before a suspect replica is reported to the leader
 * @param probeIntervalNanos between probes of a replica that has failed one
 * @param silenceTimeoutNanos a link without a reply for this long is closed; dialing again beats TCP's backoff
 * @param idleProbeNanosPerWorker an idle link's probe interval per worker, which bounds a gateway's probe rate
 * @param maxConsecutiveFailures failures that eject a replica, which would otherwise attract traffic by failing fast
 * @param slowOdds a replica is slow when its late executions are this much likelier on a slow replica than on its peers
 * @param slowLateRate the share of a slow replica's executions that is assumed to be late
 * @param lateRateWindow executions over which the peers' share of late ones is averaged
 * @param firstAvoidanceNanos a slow replica is used last for this long, and twice as long after each failed probation
 * @param stallAvoidanceNanos the first such time after a stall, which unlike a long execution cannot be a large request
 * @param maxAvoidanceNanos the limit of that time, and so of the delay until a recovered replica is used again
 * @param maxExecutions attempts of one request that workers may have executed; refused ones do not count
 * @param maxModelFailures how many of those may fail in the model, which bounds the replicas that one input crashes
 * @param quarantineNanos an input that has crashed that many replicas is not run again for this long
 * @param retryRatio retries and hedges per admitted request; a quarter of the replicas may fail at once
 * @param minRetryBurst retries that a model may always have in its balance
 * @param minRetryRate retries per second that a model gets without any traffic
 * @param maxActiveCalls admitted requests of a gateway, beyond which only models that hold few are admitted
 * @param maxInputBytes the same for their inputs
 * @param maxWaitShare the part of a request's slack that its expected wait may take; the rest covers estimation errors
 * @param negligibleWaitDivisor an overload refuses no request whose wait and execution take less than the deadline over this
 * @param toleratedWaitDivisor a backlog that does not grow is no overload while wait and execution are below the deadline over this
 * @param minOverloadNanos a backlog is a sustained overload after this time, and after that rest of the deadline
 * @param scaleOutDivisor loads suspend the overload state if they add the ready replicas over this; churn must not
 * @param settleNanos and for this long after they end, until the mean response time reflects the new replicas
 * @param recheckNanos between retests of an estimate that refuses all requests; also the load time before any is known
 * @param maxGuessedLoadNanos limits the load time that a model which has never loaded takes from the others
 * @param blockExpiryNanos the leader's notice that a model cannot load expires, in case the leader has failed
 * @param failoverPushbackNanos the retry delay for a client that has no other gateway
 * @param maxCriticalRefusals refusals after which a critical request accepts the shortest known wait
 * @param maxStandardRefusals the same for a standard request; six gained nothing
 * @param refusalWeight the weight of one reply in a slot's refusal rate
 * @param waitSlackDivisor a queued critical attempt accepts the service time over this beyond its expected wait
 * @param maxCanaryShare the most of the requests that a rollout's canary gets, however few replicas serve
 * @param activeDigestInterval one request in this many is offered to the active digest, so that a rollout can judge it
 * @param sampleCount replicas that a selection compares, which makes its cost independent of the pool's size
 * @param minPoolCount the fewest queue positions, subset replicas or scanned candidates that chance rarely exhausts
 * @param gatewaysPerWorker gateways that use a worker under even load; more would all route on stale backlogs
 * @param subsetSlotsPerRequest slots in a gateway's subset for each of its requests in flight or waiting
 * @param demandWindowNanos a subset grows at once, and shrinks one or two of these after the demand
 * @param backlogLifetimeServices service times for which another gateway is assumed to keep refilling a slot
 * @param pollNanos between dispatches of waiting requests that no reply has triggered
 * @param reportIntervalNanos between demand reports, which bounds the leader's reaction time
 * @param relayDelayNanos before a policy is relayed to a worker; the leader reports sooner which workers have it
 */
public record RoutingThresholds(
        long timerSlackNanos,
        long transferNanosPerByte,
        double lateFactor,
        int criticalReplyDivisor,
        int startNoticeDivisor,
        long maxStartNoticeDelayNanos,
        int toleranceDivisor,
        int cpuWaitFactor,
        long maxDetectionNanos,
        int probeMarginDivisor,
        long minProbeTimeoutNanos,
        long probeIntervalNanos,
        long silenceTimeoutNanos,
        long idleProbeNanosPerWorker,
        int maxConsecutiveFailures,
        double slowOdds,
        double slowLateRate,
        int lateRateWindow,
        long firstAvoidanceNanos,
        long stallAvoidanceNanos,
        long maxAvoidanceNanos,
        int maxExecutions,
        int maxModelFailures,
        long quarantineNanos,
        double retryRatio,
        int minRetryBurst,
        int minRetryRate,
        int maxActiveCalls,
        long maxInputBytes,
        double maxWaitShare,
        int negligibleWaitDivisor,
        int toleratedWaitDivisor,
        long minOverloadNanos,
        int scaleOutDivisor,
        long settleNanos,
        long recheckNanos,
        long maxGuessedLoadNanos,
        long blockExpiryNanos,
        long failoverPushbackNanos,
        int maxCriticalRefusals,
        int maxStandardRefusals,
        double refusalWeight,
        int waitSlackDivisor,
        double maxCanaryShare,
        int activeDigestInterval,
        int sampleCount,
        int minPoolCount,
        int gatewaysPerWorker,
        int subsetSlotsPerRequest,
        long demandWindowNanos,
        int backlogLifetimeServices,
        long pollNanos,
        long reportIntervalNanos,
        long relayDelayNanos) {
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    public static final RoutingThresholds THRESHOLDS = new RoutingThresholds(
            /* timerSlackNanos= */ MILLISECOND,
            /* transferNanosPerByte= */ 20,
            /* lateFactor= */ 1.25,
            /* criticalReplyDivisor= */ 8,
            /* startNoticeDivisor= */ 16,
            /* maxStartNoticeDelayNanos= */ 16 * MILLISECOND,
            /* toleranceDivisor= */ 3,
            /* cpuWaitFactor= */ 3,
            /* maxDetectionNanos= */ 250 * MILLISECOND,
            /* probeMarginDivisor= */ 32,
            /* minProbeTimeoutNanos= */ 25 * MILLISECOND,
            /* probeIntervalNanos= */ 500 * MILLISECOND,
            /* silenceTimeoutNanos= */ 2 * SECOND,
            /* idleProbeNanosPerWorker= */ 10 * MILLISECOND,
            /* maxConsecutiveFailures= */ 3,
            /* slowOdds= */ 1000,
            /* slowLateRate= */ 0.75,
            /* lateRateWindow= */ 256,
            /* firstAvoidanceNanos= */ 2 * SECOND,
            /* stallAvoidanceNanos= */ 8 * SECOND,
            /* maxAvoidanceNanos= */ 32 * SECOND,
            /* maxExecutions= */ 6,
            /* maxModelFailures= */ 2,
            /* quarantineNanos= */ 60 * SECOND,
            /* retryRatio= */ 0.5,
            /* minRetryBurst= */ 32,
            /* minRetryRate= */ 10,
            /* maxActiveCalls= */ 65_536,
            /* maxInputBytes= */ 256L << 20,
            /* maxWaitShare= */ 0.75,
            /* negligibleWaitDivisor= */ 256,
            /* toleratedWaitDivisor= */ 16,
            /* minOverloadNanos= */ 250 * MILLISECOND,
            /* scaleOutDivisor= */ 4,
            /* settleNanos= */ 500 * MILLISECOND,
            /* recheckNanos= */ SECOND,
            /* maxGuessedLoadNanos= */ 3 * SECOND,
            /* blockExpiryNanos= */ 3 * SECOND,
            /* failoverPushbackNanos= */ 100 * MILLISECOND,
            /* maxCriticalRefusals= */ 24,
            /* maxStandardRefusals= */ 3,
            /* refusalWeight= */ 0.125,
            /* waitSlackDivisor= */ 16,
            /* maxCanaryShare= */ 0.25,
            /* activeDigestInterval= */ 16,
            /* sampleCount= */ 8,
            /* minPoolCount= */ 32,
            /* gatewaysPerWorker= */ 4,
            /* subsetSlotsPerRequest= */ 2,
            /* demandWindowNanos= */ 2 * SECOND,
            /* backlogLifetimeServices= */ 8,
            /* pollNanos= */ 5 * MILLISECOND,
            /* reportIntervalNanos= */ 50 * MILLISECOND,
            /* relayDelayNanos= */ 1000 * MILLISECOND);
}
