package com.dinvale.modelpool.core.placement.state;

/** Every threshold of placement. journal/placement-structure.md has the gain of each heuristic that uses one. */
public final class PlacementThresholds {
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1000 * MILLISECOND;
    /** Absorbs the rounding of sums of fractional slots. */
    public static final double SLOT_TOLERANCE = 1e-6;

    /** A gateway that the leader has asked to back off joins at most this many windows in one report. */
    private static final int MAX_WINDOWS_PER_REPORT = 32;

    public static final Liveness LIVENESS = new Liveness(
            /* heartbeatNanos= */ 250 * MILLISECOND,
            /* suspectNanos= */ 600 * MILLISECOND,
            /* minReplacementNanos= */ 1300 * MILLISECOND,
            /* lostNanos= */ 2500 * MILLISECOND,
            /* criticalRecoveryNanos= */ 4500 * MILLISECOND,
            /* reconnectNanos= */ 100 * MILLISECOND,
            /* discoveryNanos= */ 3500 * MILLISECOND,
            /* maxDiscoveryNanos= */ 14 * SECOND,
            /* minDiscoveredShare= */ 0.85,
            /* joinGapNanos= */ 750 * MILLISECOND,
            /* lateJoinGapNanos= */ 5 * SECOND,
            /* propagationNanos= */ 200 * MILLISECOND);
    public static final Demand DEMAND = new Demand(
            /* windowNanos= */ 50 * MILLISECOND,
            /* minWindowNanos= */ 40 * MILLISECOND,
            /* windowExpiryNanos= */ 120 * MILLISECOND,
            /* surgeDeviations= */ 3,
            /* meanSeconds= */ 2,
            /* popularitySeconds= */ 60,
            /* serviceRiseSeconds= */ 8,
            /* maxServiceFactor= */ 2,
            /* defaultServiceNanos= */ 50 * MILLISECOND,
            /* idleNanos= */ 5 * SECOND,
            /* headroom= */ 1.15,
            /* scaleMargin= */ 1.2,
            /* shortfallRatio= */ 0.005,
            /* maxCorrection= */ 4,
            /* correctionDecay= */ 0.95,
            /* minSlots= */ 0.05,
            /* urgentRate= */ 4);
    public static final Work WORK = new Work(
            /* roundNanos= */ 25 * MILLISECOND,
            /* loadsPerRound= */ 1000,
            /* sampleSize= */ 512,
            /* victimSampleSize= */ 64,
            /* retryNanos= */ 200 * MILLISECOND,
            /* retryNanosPerVisit= */ 5000,
            /* prefetchVisitsPerRound= */ 5000,
            /* prefetchScansPerPass= */ 32,
            /* pauseFactor= */ 10,

            /* deferralRoundCount= */ 64,
            /* modelsPerPass= */ 1000,
            /* unloadedModelCount= */ 20_000);
    public static final Repacking REPACKING = new Repacking(
            /* maxChainLength= */ 3,
            /* visitsPerSearch= */ 40_000,
            /* maxOpenSteps= */ 48,
            /* retryNanos= */ 5 * SECOND);

    public static final Loads LOADS = new Loads(
            /* minBackoffNanos= */ 500 * MILLISECOND,
            /* maxBackoffNanos= */ 16 * SECOND,
            /* failureExpiryNanos= */ 60 * SECOND,
            /* failureCount= */ 3,
            /* storeOutageNanos= */ 30 * SECOND,
            /* startTimeoutNanos= */ 10 * SECOND,
            /* queueSlackShare= */ 0.25,
            /* busyQueueSlackShare= */ 0.5,
            /* maxQueueSlackShare= */ 0.75,
            /* prefetchRetryNanos= */ 300 * SECOND,
            /* startsPerCpu= */ 2,
            /* lightBudgetShare= */ 0.25,
            /* prefetchesPerStart= */ 4,
            /* workersPerGuaranteedPrefetch= */ 16);
    public static final Residency RESIDENCY = new Residency(
            /* minResidencyNanos= */ 5 * SECOND,
            /* minResidencyLoadCount= */ 2,
            /* hysteresis= */ 2,
            /* priorityWeight= */ 4,
            /* missNanos= */ 100 * MILLISECOND,
            /* recentUseNanos= */ 300 * SECOND,
            /* failoverShare= */ 0.25);
    public static final Rollouts ROLLOUT = new Rollouts(
            /* canaryShare= */ 0.05,
            /* batchShare= */ 0.5,
            /* unpinnedBatchShare= */ 0.2,
            /* minSoakNanos= */ SECOND,
            /* idleSoakNanos= */ 3 * SECOND,
            /* maxSoakNanos= */ 15 * SECOND,
            /* sufficientRequestCount= */ 20,
            /* errorMargin= */ 0.1,
            /* errorEvidence= */ 6.5);
    public static final Costs COSTS = new Costs(
            /* failedLoad= */ 20_000,
            /* reducedShare= */ 5000,
            /* lastSharedSlot= */ 500,
            /* missedSlot= */ 300,
            /* missingReserve= */ 200,
            /* load= */ 100,
            /* zone= */ 60,
            /* elasticVictim= */ 40,
            /* fetch= */ 35,
            /* processStart= */ 15,
            /* strandedSlots= */ 25,
            /* popularVictim= */ 20,
            /* contention= */ 12,
            /* occupancy= */ 4);

    /**
     * When workers count as suspect or lost.
     *
     * @param heartbeatNanos a worker's longest gap between messages, and a gateway's between lists of missing links
     * @param suspectNanos silence after which a worker gets no new replicas, and standby ones take over
     * @param minReplacementNanos least silence before a replacement is loaded: a pause of 1 s and a heartbeat
     * @param lostNanos silence after which all its replicas are replaced: a pause of 2 s and a heartbeat
     * @param criticalRecoveryNanos a critical reserve should be restored this long after a worker fell silent
     * @param reconnectNanos a live worker whose link closed has dialled again by then
     * @param discoveryNanos every live node has dialled a new leader or worker by then. With an election and a round,
     *     it must stay below the 5 s in which an acknowledged change is applied
     * @param maxDiscoveryNanos standby replicas and prefetches wait no longer for workers that keep joining
     * @param minDiscoveredShare with less of the worker directory, all planning waits for them. It is below the 90%
     *     that remain after the largest tolerated fault
     * @param joinGapNanos without a new worker for this long, no more are expected
     * @param lateJoinGapNanos the same for workers that gateways reach: the longest backoff of a dial, and its timeout
     * @param propagationNanos gateways have learned of a ready replica by then
     */
    public record Liveness(
            long heartbeatNanos,
            long suspectNanos,
            long minReplacementNanos,
            long lostNanos,
            long criticalRecoveryNanos,
            long reconnectNanos,
            long discoveryNanos,
            long maxDiscoveryNanos,
            double minDiscoveredShare,
            long joinGapNanos,
            long lateJoinGapNanos,
            long propagationNanos) {}

    /**
     * How rates become required slots.
     *
     * @param windowNanos the period of a gateway's reports; a surge must last for two
     * @param minWindowNanos reports that come early are joined until they span this long
     * @param windowExpiryNanos a gateway that has omitted a model from two reports has no traffic for it
     * @param surgeDeviations standard deviations above the mean rate that Poisson noise does not reach
     * @param meanSeconds time constant of the mean rates
     * @param popularitySeconds time constant of the rates that tell busy models from a scan, and of the baseline of errors
     * @param serviceRiseSeconds time constant of a rising service time, so that a stall starts no loads
     * @param maxServiceFactor a reported service time counts as at most this multiple of the estimate
     * @param defaultServiceNanos the service time of a model that has never been loaded
     * @param idleNanos a model without a request for this long has no demand; also the period of scale-in
     * @param headroom slots per busy slot, besides the square root of the busy slots
     * @param scaleMargin scale-in keeps this multiple of the peak, and a shortfall raises the estimate by it
     * @param shortfallRatio share of requests without a result that shows the estimate to be too low
     * @param maxCorrection limit on the factor by which shortfalls raise the estimate
     * @param correctionDecay that factor is multiplied by this in each second without a shortfall
     * @param minSlots a replica that gets fewer slots is not worth a load
     * @param urgentRate requests per second without a slot from which a model passes others in the queue for loads
     */
    public record Demand(
            long windowNanos,
            long minWindowNanos,
            long windowExpiryNanos,
            double surgeDeviations,
            double meanSeconds,
            double popularitySeconds,
            double serviceRiseSeconds,
            long maxServiceFactor,
            long defaultServiceNanos,
            long idleNanos,
            double headroom,
            double scaleMargin,
            double shortfallRatio,
            double maxCorrection,
            double correctionDecay,
            double minSlots,
            double urgentRate) {
        /** Returns {@link #windowExpiryNanos} for a gateway whose last report covered {@code intervalNanos}. */
        long computeExpiryNanos(long intervalNanos) {
            return windowExpiryNanos
                    * Math.clamp(Math.round((double) intervalNanos / windowNanos), 1, MAX_WINDOWS_PER_REPORT);
        }
    }

    /**
     * How much work planning may cause.
     *
     * @param roundNanos the period of planning rounds, and the time that the searches of a punctual round may take
     * @param loadsPerRound bounds the duration of a round
     * @param sampleSize feasible workers among which a search for few loads chooses, so that its cost does not grow with the pool
     * @param victimSampleSize the standby and idle replicas of one worker among which a victim is chosen
     * @param retryNanos least delay after a search that found no worker, the period of background planning, and the longest time for a late round's searches
     * @param retryNanosPerVisit failed searches visit at most one worker per this time, so they never use up the rounds
     * @param prefetchVisitsPerRound the workers and copies that one round visits to plan prefetches
     * @param prefetchScansPerPass the models after this many with missing copies are planned when those are done
     * @param pauseFactor the next pass over standby replicas or prefetches begins after this multiple of the time of the
     *     last, or after its square if that found nothing to do
     * @param deferralRoundCount changes that are not urgent reach every worker within this many rounds
     * @param modelsPerPass bounds the unchanged models that one pass plans, with and without a reserve each. A pool with more models leaves its idle ones out
     * @param unloadedModelCount such a pool remembers the measurements of this many models without a replica
     */
    public record Work(
            long roundNanos,
            int loadsPerRound,
            int sampleSize,
            int victimSampleSize,
            long retryNanos,
            long retryNanosPerVisit,
            int prefetchVisitsPerRound,
            int prefetchScansPerPass,
            int pauseFactor,

            int deferralRoundCount,
            int modelsPerPass,
            int unloadedModelCount) {

        /** Standby replicas, and each active model that has not changed, are planned once in this many rounds. */
        public int getRoundsPerPass() {
            return (int) (retryNanos / roundNanos);
        }
    }

    /**
     * How far the search for moves of pinned replicas goes.
     *
     * @param maxChainLength a replica may move for one that moves for another, up to this many in all
     * @param visitsPerSearch the workers and replicas that one search considers; bounds its duration
     * @param maxOpenSteps the steps over which a search backtracks; bounds its stack
     * @param retryNanos a search that found nothing is repeated after this long, or when its input changes
     */
    public record Repacking(int maxChainLength, int visitsPerSearch, int maxOpenSteps, long retryNanos) {}

    /**
     * How loads are limited and retried.
     *
     * @param minBackoffNanos first delay after failed loads; it doubles
     * @param maxBackoffNanos limit on that delay
     * @param failureExpiryNanos failures are forgotten after this long without another
     * @param failureCount fewer failures than this may be chance
     * @param storeOutageNanos the store counts as down for this long after failed fetches
     * @param startTimeoutNanos a start or prefetch without a sign of progress no longer counts against the budget
     * @param queueSlackShare a model without a replica is queued if the estimated wait is within this share of its slack:
     *     its deadline less its load time
     * @param busyQueueSlackShare the same from one request per second
     * @param maxQueueSlackShare it leaves the queue after this share of its slack
     * @param prefetchRetryNanos bounds the transfers to a worker whose prefetch fails or is evicted from its cache
     * @param startsPerCpu a start also waits, for an evicted process to exit and for the next round
     * @param lightBudgetShare the part of the budget that loads for single requests keep during a surge
     * @param prefetchesPerStart a prefetch mostly waits, so this many count as one process start
     * @param workersPerGuaranteedPrefetch one of this many workers of a machine may prefetch, however busy that is
     */
    public record Loads(
            long minBackoffNanos,
            long maxBackoffNanos,
            long failureExpiryNanos,
            int failureCount,
            long storeOutageNanos,
            long startTimeoutNanos,
            double queueSlackShare,
            double busyQueueSlackShare,
            double maxQueueSlackShare,
            long prefetchRetryNanos,
            int startsPerCpu,
            double lightBudgetShare,
            int prefetchesPerStart,
            int workersPerGuaranteedPrefetch) {}

    /**
     * When a replica is evicted for another.
     *
     * @param minResidencyNanos an elastic replica is evicted for other demand only after this long
     * @param minResidencyLoadCount and only after this many of its load times
     * @param hysteresis it then is evicted only for this multiple of its own model's pressure
     * @param priorityWeight pressure of a priority relative to the next lower one
     * @param missNanos the cost of a reload besides its duration, so that the number of reloads counts too
     * @param recentUseNanos a standby load keeps the only replica of a model that was requested within this time
     * @param failoverShare share of a reserve that the pool is prepared to replace at once
     */
    public record Residency(
            long minResidencyNanos,
            int minResidencyLoadCount,
            double hysteresis,
            double priorityWeight,
            long missNanos,
            long recentUseNanos,
            double failoverShare) {}

    /**
     * How a new version is proven and spread.
     *
     * @param canaryShare share of the reserve that loads an unproven version
     * @param batchShare share of the reserve that loads a proven version at a time
     * @param unpinnedBatchShare share of the replicas that retire at a time, apart from the reserve
     * @param minSoakNanos time for which a version must serve, given {@code sufficientRequestCount} requests
     * @param idleSoakNanos the same with a few requests, or for a model that gets none
     * @param maxSoakNanos the same if the model's requests do not reach the version
     * @param sufficientRequestCount see {@code minSoakNanos}
     * @param errorMargin a version may have this much more of an error ratio than the earlier one
     * @param errorEvidence the log-likelihood ratio that halts a rollout: three errors in three requests reach it
     */
    public record Rollouts(
            double canaryShare,
            double batchShare,
            double unpinnedBatchShare,
            long minSoakNanos,
            long idleSoakNanos,
            long maxSoakNanos,
            int sufficientRequestCount,
            double errorMargin,
            double errorEvidence) {}

    /**
     * The costs by which workers are ranked. They have no unit; mainly their order matters.
     *
     * @param failedLoad per recent load of the version that has failed on the worker
     * @param reducedShare for a worker on which guaranteed shares must move before a slot can be exclusive
     * @param lastSharedSlot for making a worker's last shared slot exclusive
     * @param missedSlot per slot that a victim's model would lack, times its priority's rank
     * @param missingReserve for a worker that cannot give a pinned replica its slots
     * @param load for waiting until a replica is ready, and again for having to load it
     * @param zone per pinned replica of the model in the worker's zone
     * @param elasticVictim for evicting an elastic replica
     * @param fetch for a worker without the artifact on disk; less than {@code elasticVictim}
     * @param processStart for a worker without a spare process, whose load holds the budget longer
     * @param strandedSlots for a worker that fits the largest model, since nothing else would use the others' slots
     * @param popularVictim at most, for evicting the only replica of an idle model
     * @param contention for a worker whose shared slots are all busy
     * @param occupancy for one other replica on the worker; all of them cost less than a fetch
     */
    public record Costs(
            double failedLoad,
            double reducedShare,
            double lastSharedSlot,
            double missedSlot,
            double missingReserve,
            double load,
            double zone,
            double elasticVictim,
            double fetch,
            double processStart,
            double strandedSlots,
            double popularVictim,
            double contention,
            double occupancy) {}

    private PlacementThresholds() {}
}
