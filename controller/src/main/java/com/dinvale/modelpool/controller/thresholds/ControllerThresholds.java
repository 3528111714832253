package com.dinvale.modelpool.controller.thresholds;

import java.time.Duration;

/** The timeouts and tuning values of a controller. Limits of formats and of the admin API stay beside their checks. */
public final class ControllerThresholds {
    public static final Sessions SESSIONS = new Sessions(
            /* tickPeriod= */ Duration.ofMillis(100),
            /* helloTimeout= */ Duration.ofSeconds(10),
            /* silenceTimeout= */ Duration.ofSeconds(30),
            /* heartbeatInterval= */ Duration.ofMillis(350),
            /* duplicateIdWindow= */ Duration.ofMillis(750),
            /* gatewayConnectTimeout= */ Duration.ofSeconds(2),
            /* workerConnectTimeout= */ Duration.ofSeconds(4),
            /* policyCollectionTimeout= */ Duration.ofSeconds(7),
            /* batchCount= */ 16,
            /* minBatchSize= */ 24,
            /* batchInterval= */ Duration.ofMillis(20),

            /* maxQueuedBytes= */ 16 << 20);
    public static final Raft RAFT = new Raft(
            /* leadershipCheckPeriod= */ Duration.ofMillis(20),
            /* electionTimeout= */ Duration.ofSeconds(1),
            /* entriesPerSnapshot= */ 256,
            /* voteTimeout= */ Duration.ofSeconds(1),
            /* transferTimeout= */ Duration.ofSeconds(10),
            /* callTimeout= */ Duration.ofSeconds(3),
            /* pollTimeout= */ Duration.ofSeconds(1),
            /* redialSilence= */ Duration.ofSeconds(3),
            /* maxPendingCalls= */ 4096,
            /* waitingPeriod= */ Duration.ofMillis(40),
            /* runningPeriod= */ Duration.ofMillis(400),
            /* restartDelay= */ Duration.ofSeconds(3),
            /* diskProbePeriod= */ Duration.ofSeconds(1),
            /* diskStallTimeout= */ Duration.ofSeconds(5),
            /* catchUpTimeout= */ Duration.ofSeconds(3),
            /* suspensionTimeout= */ Duration.ofSeconds(15),
            /* epochTimeout= */ Duration.ofSeconds(30),
            /* epochPollPeriod= */ Duration.ofMillis(20));
    public static final Admin ADMIN = new Admin(
            /* leaderTimeout= */ Duration.ofSeconds(5),
            /* forwardTimeout= */ Duration.ofSeconds(110),
            /* leaderPollPeriod= */ Duration.ofMillis(25),
            /* pollsAfterLeaderChange= */ 8,
            /* fenceTimeout= */ Duration.ofSeconds(8),
            /* maxQueuedWrites= */ 1024,
            /* capacityRetryDelay= */ Duration.ofMillis(100),
            /* restoreLookupTimeout= */ Duration.ofSeconds(10),
            /* lookupTimeout= */ Duration.ofSeconds(100),
            /* maxReordering= */ Duration.ofSeconds(1),
            /* queryTimeFactor= */ 5,
            /* queryNanosPerByte= */ 20,
            /* queryBurst= */ Duration.ofMillis(500),
            /* maxQueryDuration= */ Duration.ofMillis(400));

    /**
     * The leader's links to workers and gateways.
     *
     * @param tickPeriod the period in which sessions get heartbeats and missed policies
     * @param helloTimeout a link that sends no hello or requested policy for this long is closed
     * @param silenceTimeout a silent session is closed only after this long, so that a paused node resumes it
     * @param heartbeatInterval with {@code tickPeriod} added, it stays below the gap that a node expects of its leader
     * @param duplicateIdWindow a session with a message this recent is live, so another process cannot take its id
     * @param gatewayConnectTimeout a running gateway finds a new leader within this time
     * @param workerConnectTimeout the same for workers; until then, missing capacity is not yet a refusal
     * @param policyCollectionTimeout in this time a gateway dials each of five controllers, even if four do not answer
     * @param batchCount a policy reaches the workers in this many batches: it takes each some milliseconds, and if all
     *     are busy together, no hedge finds a free one (journal/fault-stalls.md)
     * @param minBatchSize a small pool needs fewer batches
     * @param batchInterval the time between two batches
     * @param maxQueuedBytes bounds the encoded size of the received messages that wait for the event loop
     */
    public record Sessions(
            Duration tickPeriod,
            Duration helloTimeout,
            Duration silenceTimeout,
            Duration heartbeatInterval,
            Duration duplicateIdWindow,
            Duration gatewayConnectTimeout,
            Duration workerConnectTimeout,
            Duration policyCollectionTimeout,
            int batchCount,
            int minBatchSize,
            Duration batchInterval,

            int maxQueuedBytes) {}

    /**
     * The Raft member and its links to the other controllers.
     *
     * @param leadershipCheckPeriod a term begins or ends at most this long after the Raft role has changed
     * @param electionTimeout a follower starts an election after one to two times this; the leader sends a heartbeat
     *     every half of it
     * @param entriesPerSnapshot bounds the log that a restart replays
     * @param voteTimeout a vote that takes longer is not counted
     * @param transferTimeout for one request with log entries or a part of a snapshot
     * @param callTimeout for the other calls between members
     * @param pollTimeout a member that does not give its status in this time counts as absent
     * @param redialSilence after a partition, a new connection is quicker than TCP's retransmission backoff
     * @param maxPendingCalls bounds the memory of calls to a paused member
     * @param waitingPeriod the period of the supervisor's checks while the member has no server or no link to its
     *     leader
     * @param runningPeriod that period otherwise
     * @param restartDelay a disk that has failed is tried again after this long. It exceeds twice {@code pollTimeout},
     *     so that by then no member acts on an earlier report of the failure
     * @param diskProbePeriod the period of the write that detects a stalled disk
     * @param diskStallTimeout a member whose disk takes longer for that write leaves the group to the others
     * @param catchUpTimeout a member that is behind and gets no entry for this long asks the leader to step down
     * @param suspensionTimeout outlasts the calls with which a forced restore reads the logs
     * @param epochTimeout a bootstrap or a forced restore waits this long for its epoch to have a leader
     * @param epochPollPeriod the period of its checks
     */
    public record Raft(
            Duration leadershipCheckPeriod,
            Duration electionTimeout,
            int entriesPerSnapshot,
            Duration voteTimeout,
            Duration transferTimeout,
            Duration callTimeout,
            Duration pollTimeout,
            Duration redialSilence,
            int maxPendingCalls,
            Duration waitingPeriod,
            Duration runningPeriod,
            Duration restartDelay,
            Duration diskProbePeriod,
            Duration diskStallTimeout,
            Duration catchUpTimeout,
            Duration suspensionTimeout,
            Duration epochTimeout,
            Duration epochPollPeriod) {}

    /**
     * Calls of the admin API.
     *
     * @param leaderTimeout a call waits this long for a leader to be elected
     * @param forwardTimeout for the leader's reply to a forwarded call
     * @param leaderPollPeriod a forwarded call checks this often who leads
     * @param pollsAfterLeaderChange after a leadership transfer, the previous leader may still have a reply in flight
     * @param fenceTimeout a committed change that too few gateways confirm in this time is reported as unacknowledged
     * @param maxQueuedWrites further changes are refused at once
     * @param capacityRetryDelay while workers still connect, a change that lacks capacity is checked again after this
     *     long
     * @param restoreLookupTimeout for the lookup of artifacts in a forced restore
     * @param lookupTimeout for any lookup of artifacts; its 503 precedes {@code forwardTimeout}
     * @param maxReordering a pool may replace that of a request which arrived this much later; such calls are concurrent
     * @param queryTimeFactor a large query is charged this multiple of its duration, which bounds its share of the
     *     event loop
     * @param queryNanosPerByte charged for each caller: 50 MB/s in all, which leaves bandwidth for Raft on the links
     *     between controllers
     * @param queryBurst the charge that is not waited for, so that an occasional caller is answered at once
     * @param maxQueryDuration a longer duration comes from a pause of this process
     */
    public record Admin(
            Duration leaderTimeout,
            Duration forwardTimeout,
            Duration leaderPollPeriod,
            int pollsAfterLeaderChange,
            Duration fenceTimeout,
            int maxQueuedWrites,
            Duration capacityRetryDelay,
            Duration restoreLookupTimeout,
            Duration lookupTimeout,
            Duration maxReordering,
            int queryTimeFactor,
            int queryNanosPerByte,
            Duration queryBurst,
            Duration maxQueryDuration) {}

    private ControllerThresholds() {}
}
