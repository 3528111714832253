package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.MILLISECOND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

/**
 * The thresholds by which the leader judges workers by their work. journal/impaired-workers.md has the reasons.
 *
 * @param impairedScoreNanos a worker whose links have stalled for this long, less the decay, is impaired
 * @param healthyScoreNanos a worker with a lower score counts as working
 * @param decayDivisor a score falls by the elapsed time over this, so stalls for a smaller part of the time never add up
 * @param maxOutageNanos the most that one outage adds if it stops the heartbeats too, so that a single pause impairs nothing
 * @param evidenceNanos an ejection, or a gateway's report of its probes, is current for this long
 * @param ejectionStreakNanos ejections of one replica without a gap of {@code evidenceNanos} impair its worker after this time
 * @param sampleCount workers that are probed beside the suspected ones, to show whether the rest of the pool works
 * @param probationNanos an impaired worker returns after this time without stalls, and twice as long after each relapse
 * @param maxProbationNanos the limit of that time; a worker that has worked for this long has no relapse on record
 * @param stallPenalty a stall lengthens the probation by this multiple of its duration
 * @param minLoadTimeoutNanos no pinned replica is overdue before this time
 * @param loadTimeoutFactor it is overdue after this multiple of the time that other replicas have needed meanwhile
 * @param minFetchBytesPerSecond without other replicas, it is overdue if its fetch is slower than this
 * @param failureShare a model fails while this part of its requests ends in a fallback
 */
record ImpairmentThresholds(
        long impairedScoreNanos,
        long healthyScoreNanos,
        int decayDivisor,
        long maxOutageNanos,
        long evidenceNanos,
        long ejectionStreakNanos,
        int sampleCount,
        long probationNanos,
        long maxProbationNanos,
        int stallPenalty,
        long minLoadTimeoutNanos,
        int loadTimeoutFactor,
        long minFetchBytesPerSecond,
        double failureShare) {
    static final ImpairmentThresholds THRESHOLDS = new ImpairmentThresholds(
            /* impairedScoreNanos= */ 1750 * MILLISECOND,
            /* healthyScoreNanos= */ 400 * MILLISECOND,
            /* decayDivisor= */ 16,
            /* maxOutageNanos= */ 1250 * MILLISECOND,
            /* evidenceNanos= */ 2 * SECOND,
            /* ejectionStreakNanos= */ 4 * SECOND,
            /* sampleCount= */ 9,
            /* probationNanos= */ 8 * SECOND,
            /* maxProbationNanos= */ 256 * SECOND,
            /* stallPenalty= */ 32,
            /* minLoadTimeoutNanos= */ 5 * SECOND,
            /* loadTimeoutFactor= */ 3,
            /* minFetchBytesPerSecond= */ 10_000_000,
            /* failureShare= */ 0.05);
}
