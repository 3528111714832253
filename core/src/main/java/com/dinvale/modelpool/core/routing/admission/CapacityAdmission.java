package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;
import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.routing.overload.CpuClaim;
import com.dinvale.modelpool.core.routing.overload.MachineLimiter;
import com.dinvale.modelpool.core.routing.selection.ReplicaCriteria;
import com.dinvale.modelpool.core.routing.selection.ReplicaSelector;
import com.dinvale.modelpool.core.routing.selection.Target;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.tenant.RequestRank;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the replicas behind one queue of a model can finish a request in time.
 *
 * <p>A burst may queue for most of its deadline. Once every replica has been backed up for a whole interval, the
 * overload is sustained, and a request is admitted only into a shallow queue, until an interval passes with no refusal.
 * A backlog that is shrinking, that bursts explain, or that waits for loads, is not sustained: journal/placement-long-tail.md.
 */
public final class CapacityAdmission {
    /** The part of its slack that a critical request may spend in a queue that is expected to last. */
    private static final double MAX_CRITICAL_QUEUE_SHARE = 0.5;

    private final ModelContext model;
    private final String queueDigest;
    /** Counts the waiting calls up to a rank. */
    private final IntUnaryOperator waitingCount;

    private final ReplicaSelector replicas;
    private final LoadTracker loads;
    private final Occupancy occupancy;
    private final Refusals refusals;
    /** Of the requests since every replica became backed up. */
    private final ArrivalDispersion arrivals = new ArrivalDispersion();

    private final ProbeBudget probeBudget;
    private final CpuClaim claim;

    /** Null unless the last selection has found no replica, and has passed over this machine for lack of CPU time. */
    private @Nullable MachineLimiter limitingMachine;

    private boolean backedUp;
    private long backedUpSinceNanos;

    /** The number of waiting calls at {@link #backedUpSinceNanos}. */
    private int initialWaitingCount;

    /** The most admitted calls in the first half of that interval. */
    private int earlyPeakCount;

    private long backlogStartNanos;
    /** The results since {@link #backlogStartNanos}. */
    private long completedCount;

    private boolean overloaded;
    private long lastRefusalNanos;
    private long measuredNanos;
    private long claimedNanos;
    private long congestedNanos;
    private long cpuLimitedUntilNanos;

    /** When the last full queue of a worker, and the requests that then waited at the other gateways, will have started. */
    private long foreignDrainNanos;

    /** {@code queueDigest} is empty for the queue of the serving versions. */
    public CapacityAdmission(
            ModelContext model,
            String queueDigest,
            IntUnaryOperator waitingCount,
            ReplicaSelector replicas,
            LoadTracker loads,
            Occupancy occupancy,
            Refusals refusals,
            CpuClaim claim) {
        this.model = model;
        this.queueDigest = queueDigest;
        this.waitingCount = waitingCount;
        this.replicas = replicas;
        this.loads = loads;
        this.occupancy = occupancy;
        this.refusals = refusals;
        probeBudget = new ProbeBudget(model);
        this.claim = claim;
        measuredNanos = model.gateway.scheduler.getNanos() - THRESHOLDS.recheckNanos();
        claimedNanos = measuredNanos;
        congestedNanos = measuredNanos;
        cpuLimitedUntilNanos = measuredNanos;
        foreignDrainNanos = measuredNanos;
        lastRefusalNanos = measuredNanos;
    }

    /** Returns the refusal of a request, or null to admit it. {@code target} is null if it would have to wait. */
    public @Nullable Failure checkCapacity(
            ReplicaCriteria criteria, @Nullable Target target, long remainingNanos, long nowNanos) {
        RequestRank rank = criteria.rank;
        String excess = occupancy.describeExcess(model.isCritical(), rank.overtakes);
        if (excess != null) {
            rank.recordContention(false);
            return createRefusal(excess);
        }
        if (!replicas.hasReplica(criteria.digest)) {
            return checkLoad(criteria.digest, remainingNanos, nowNanos);
        }
        long executionNanos = model.getExecutionNanos();
        boolean idle = target != null && target.queuePosition() == 0;
        if (remainingNanos <= 0
                || (executionNanos > remainingNanos
                        && !claimMeasurement(nowNanos)
                        && !(idle && probeBudget.tryWithdraw(nowNanos)))) {
            return createRefusal("needs " + formatMillis(executionNanos) + " per request, but the deadline leaves "
                    + formatMillis(remainingNanos));
        }
        long slackNanos = remainingNanos - executionNanos;
        if (limitingMachine != null) {
            return checkCpuWait(limitingMachine, rank, slackNanos, nowNanos);
        }
        if (criteria.isExclusiveOnly()) {
            return target != null && (target.queuePosition() <= 1 || acceptsOverdrawnWait(target, rank, slackNanos))
                    ? null
                    : refusals.createQuotaRefusal(executionNanos);
        }
        boolean shallow = replicas.isShallow(target);
        long waitNanos = target != null
                ? stretchWait(rank.shortenWait(target.waitNanos()), rank)
                : stretchWait(estimateGatewayWaitNanos(rank, nowNanos), rank);
        congestedNanos = waitNanos > executionNanos ? nowNanos : congestedNanos;
        if (!shallow || waitNanos > executionNanos) {
            rank.recordContention(false);
        }
        // However many requests it holds, a backlog that short delays none of them noticeably.
        boolean negligible =
                waitNanos + executionNanos < model.getPolicy().getDeadlineNanos() / THRESHOLDS.negligibleWaitDivisor();
        boolean tolerated =
                waitNanos + executionNanos < model.getPolicy().getDeadlineNanos() / THRESHOLDS.toleratedWaitDivisor();
        // A request that overtakes waiting calls does not see their backlog, and must not end it.
        if (!rank.overtakes || waitingCount.applyAsInt(rank.value) == countWaitingCalls()) {
            updateOverload(shallow, tolerated, nowNanos);
        }
        boolean dispatchable = replicas.acceptsDispatch(target, rank);
        double waitShare = dispatchable ? THRESHOLDS.maxWaitShare() : getMaxWaitShare(nowNanos);
        boolean shed = overloaded && !dispatchable && !negligible;
        if (shed && rank.overtakes) {
            // The overload is that of the later ranks, unless this rank backs up too.
            shed = false;
            waitShare *= waitingCount.applyAsInt(rank.value) == 0 ? 1 : 1.0 / 6;
        }
        waitShare = raiseWaitShare(waitShare, rank);
        if (shed || (!idle && waitNanos > (long) ((double) slackNanos * waitShare))) {
            rank.recordContention(false);
            lastRefusalNanos = nowNanos;
            return createRefusal("has " + replicas.countReplicas(queueDigest)
                    + " ready replicas, all busy; the expected wait is " + formatMillis(waitNanos));
        }
        return null;
    }

    /**
     * A request without a token does not wait at the gateway, where it would keep later ones off the shared slots. On a worker
     * it takes a quarter of the wait that the model's deadline allows, so requests with a token are still admitted.
     */
    private boolean acceptsOverdrawnWait(Target target, RequestRank rank, long slackNanos) {
        long maxNanos = Math.min(slackNanos, (model.getPolicy().getDeadlineNanos() - model.getExecutionNanos()) / 4);
        return replicas.isShallow(target)
                && (rank.overtakes || target.waitNanos() <= (long) ((double) maxNanos * THRESHOLDS.maxWaitShare()));
    }

    /**
     * Requests of lower ranks that arrive during a wait go first. If they use the fraction u of the capacity, they divide the
     * mean wait by 1 - u, and its tail by about the square of that.
     */
    private long stretchWait(long waitNanos, RequestRank rank) {
        if (rank.precedingFraction == 0) {
            return waitNanos;
        }
        // In an overload the admitted requests are the capacity, which other models or the CPUs may keep below the
        // slots.
        double utilization = overloaded || isCpuLimited()
                ? rank.precedingFraction
                : Math.min(rank.precedingFraction, rank.precedingSlots / Math.max(1, replicas.countSlots(queueDigest)));
        double remaining = Math.max(0.2, 1 - utilization);
        return (long) ((double) waitNanos / (remaining * remaining));
    }

    /** A limit for lack of CPU time may yet fall several times over, so a queue behind one gets less of the slack. */
    private double getMaxWaitShare(long nowNanos) {
        if (nowNanos - cpuLimitedUntilNanos >= 0) {
            return THRESHOLDS.maxWaitShare();
        }
        return model.isCritical() ? MAX_CRITICAL_QUEUE_SHARE : claim.isWithinReserve(nowNanos) ? 0.25 : 0.125;
    }

    /** The smaller a tenant, the longer the queue that its request may join. So a growing queue refuses the largest tenants first. */
    private double raiseWaitShare(double waitShare, RequestRank rank) {
        double maxShare = model.isCritical() ? MAX_CRITICAL_QUEUE_SHARE : THRESHOLDS.maxWaitShare();
        return waitShare + Math.max(0, maxShare - waitShare) * rank.shareHeadroom;
    }

    private @Nullable Failure checkCpuWait(MachineLimiter machine, RequestRank rank, long slackNanos, long nowNanos) {
        congestedNanos = nowNanos;
        cpuLimitedUntilNanos = nowNanos + model.getPolicy().getDeadlineNanos();
        rank.recordContention(false);
        claim.claimUnusedReserve(nowNanos);
        int callCount = waitingCount.applyAsInt(rank.value) + 1;
        long waitNanos = machine.estimateWaitNanos(claim, callCount, nowNanos);
        if (rank.isWithinShare() && rank.overtakes) {
            // It takes the turn of whichever attempt ends next, on any machine.
            waitNanos = Math.min(
                    waitNanos,
                    callCount * model.responseTime.getMeanNanos() / Math.max(1, replicas.countInFlight(queueDigest)));
        }
        return stretchWait(waitNanos, rank)
                        > (long) ((double) slackNanos * raiseWaitShare(getMaxWaitShare(nowNanos), rank))
                ? createRefusal(
                        "has " + replicas.countReplicas(queueDigest) + " ready replicas, whose workers lack CPU time")
                : null;
    }

    public void setLimitingMachine(@Nullable MachineLimiter machine) {
        limitingMachine = machine;
    }

    public boolean isCpuLimited() {
        return limitingMachine != null;
    }

    /** Makes the machine that limits the waiting calls dispatch them when it has capacity. */
    public void awaitTurn(long nowNanos) {
        if (limitingMachine != null) {
            limitingMachine.awaitTurn(claim, nowNanos);
        }
    }

    /** Returns 0 if there is none. */
    public int getConcurrencyLimit() {
        return limitingMachine == null ? 0 : limitingMachine.getLimit(claim);
    }

    /** Whether a request since {@code sinceNanos} has had to expect a wait of more than one execution. */
    public boolean isCongestedSince(long sinceNanos) {
        return congestedNanos - sinceNanos > 0;
    }

    /** Whether a replica of {@code digest} exists, or one can be expected within {@code remainingNanos}. */
    public boolean canServeInTime(String digest, long remainingNanos, long nowNanos) {
        return replicas.hasReplica(digest) || checkLoad(digest, remainingNanos, nowNanos) == null;
    }

    public void recordProbeTimeout(long nowNanos) {
        probeBudget.recordTimeout(nowNanos);
    }

    /** A worker's full queue takes {@code queueNanos}, and {@code foreignCount} requests wait at the other gateways. */
    public void recordFullQueue(long queueNanos, int foreignCount, long nowNanos) {
        foreignDrainNanos = foreignCount == 0
                ? nowNanos
                : nowNanos
                        + queueNanos
                        + foreignCount * model.getExecutionNanos() / Math.max(1, replicas.countSlots(queueDigest));
    }

    /** {@code admissionProbe}: the attempt had less time than the mean execution. */
    public void recordMeasurement(boolean admissionProbe, long nowNanos) {
        if (admissionProbe) {
            probeBudget.recordResult();
        }
        completedCount++;
        measuredNanos = nowNanos;
    }

    /** Lets one request per {@code recheckNanos} through an execution time that forbids all of them, so that it is measured again. */
    public boolean claimMeasurement(long nowNanos) {
        // An estimate above the model's own deadline is more likely the result of a stall, however recent its samples
        // are.
        long previousNanos =
                model.getExecutionNanos() > model.getPolicy().getDeadlineNanos() ? claimedNanos : measuredNanos;
        if (nowNanos - previousNanos < THRESHOLDS.recheckNanos() || model.getInFlightCount() > 0) {
            return false;
        }
        claimedNanos = nowNanos;
        measuredNanos = nowNanos;
        // At so few samples, a moving average that a stall has inflated would refuse requests for a minute.
        model.serviceTime.restartMean();
        model.cost.restartMean();
        model.preemptedTime.restartMean();
        return true;
    }

    /** Returns how long a call that joins the waiting ones will wait, by Little's law, with the loads that fit the deadline. */
    private long estimateGatewayWaitNanos(RequestRank rank, long nowNanos) {
        int gatewayCount = model.gateway.getGatewayCount();
        int inFlightCount = replicas.countInFlight(queueDigest);
        boolean expectsCapacity = expectsCapacity(nowNanos);
        int slotCount = Math.max(1, replicas.countSlots(queueDigest) + (expectsCapacity ? loads.getLoadingCount() : 0));
        long callCount = waitingCount.applyAsInt(rank.value) + 1L;
        long responseNanos = Math.max(model.responseTime.getMeanNanos(), model.getExecutionNanos());
        long waitNanos = callCount * responseNanos / Math.max(1, Math.max(inFlightCount, slotCount / gatewayCount));
        long drainNanos = (callCount + Math.max(0, inFlightCount - slotCount)) * model.getExecutionNanos() / slotCount;
        if (!expectsCapacity) {
            // The other gateways' requests go first only as far as they leave this one an equal share of the slots.
            long foreignNanos = Math.clamp(foreignDrainNanos - nowNanos, 0, drainNanos * (gatewayCount - 1));
            // When a surge begins, the response time does not include the queues yet, but the slots set a limit.
            return Math.max(
                    correctWaitNanos(waitNanos, drainNanos * gatewayCount, callCount + inFlightCount, nowNanos),
                    drainNanos + foreignNanos);
        }
        // The response time includes the queues of the few ready replicas, which the loaded ones will not have.
        long loadNanos = loads.isLoading() ? loads.estimateRemainingNanos(nowNanos) : 0;
        return Math.min(waitNanos, Math.max(loadNanos, drainNanos * gatewayCount));
    }

    /** Lowers {@code waitNanos} to what the rate of results in this backlog implies, but not below {@code fairShareNanos}. */
    private long correctWaitNanos(long waitNanos, long fairShareNanos, long callCount, long nowNanos) {
        long elapsedNanos = nowNanos - backlogStartNanos;
        // Within a short deadline, the rate mostly shows the network's jitter.
        if (!backedUp || model.isCritical() || model.getPolicy().getDeadlineNanos() < THRESHOLDS.settleNanos()) {
            return waitNanos;
        }
        long observedNanos = elapsedNanos / (completedCount + 1) * callCount;
        // Until the other gateways' queues have filled too, the rate may be too high.
        long minNanos = elapsedNanos < THRESHOLDS.settleNanos() ? waitNanos : Math.min(waitNanos, fairShareNanos);
        return Math.clamp(observedNanos, minNanos, waitNanos);
    }

    /** Whether loads that fit the model's deadline are adding substantially to its replicas, or have just done so. */
    private boolean expectsCapacity(long nowNanos) {
        return !model.isCritical()
                && loads.isAddingCapacity(
                        replicas.countReplicas(queueDigest) / THRESHOLDS.scaleOutDivisor(),
                        model.getPolicy().getDeadlineNanos(),
                        nowNanos);
    }

    private void updateOverload(boolean shallow, boolean tolerated, long nowNanos) {
        long intervalNanos = Math.max(THRESHOLDS.minOverloadNanos(), (long)
                ((double) model.getPolicy().getDeadlineNanos() * (1 - THRESHOLDS.maxWaitShare())));
        if (overloaded && nowNanos - lastRefusalNanos > intervalNanos) {
            overloaded = false;
            backedUp = false;
        }
        if (backedUp) {
            arrivals.recordArrival(nowNanos);
        } else {
            arrivals.restart(nowNanos);
            backlogStartNanos = nowNanos;
            completedCount = 0;
        }
        if (shallow) {
            backedUp = false;
        } else if (expectsCapacity(nowNanos)) {
            startInterval(nowNanos);
            overloaded = false;
        } else if (!backedUp) {
            startInterval(nowNanos);
        } else if (nowNanos - backedUpSinceNanos < intervalNanos / 2) {
            earlyPeakCount = Math.max(earlyPeakCount, occupancy.getCallCount());
        } else if (!overloaded && nowNanos - backedUpSinceNanos > intervalNanos) {
            boolean explainedByBursts =
                    lastRefusalNanos - backedUpSinceNanos < 0 && countWaitingCalls() < arrivals.estimateBurstBacklog();
            // Clients with a fixed number of requests in flight keep a backlog that does not grow.
            boolean constant = tolerated && occupancy.getCallCount() <= earlyPeakCount + Math.sqrt(earlyPeakCount);
            // A backlog that refusals keep at its limit is as often a little shorter as a little longer.
            boolean shrinking =
                    countWaitingCalls() < initialWaitingCount && nowNanos - lastRefusalNanos > intervalNanos / 2;
            if (shrinking || explainedByBursts || constant) {
                startInterval(nowNanos);
            } else {
                overloaded = true;
                lastRefusalNanos = nowNanos;
            }
        }
    }

    private int countWaitingCalls() {
        return waitingCount.applyAsInt(Integer.MAX_VALUE);
    }

    private void startInterval(long nowNanos) {
        backedUp = true;
        backedUpSinceNanos = nowNanos;
        initialWaitingCount = countWaitingCalls();
        earlyPeakCount = 0;
    }

    private @Nullable Failure checkLoad(String digest, long remainingNanos, long nowNanos) {
        ModelPolicy policy = model.getPolicy();
        String activeDigest = policy.getActiveDigest();
        if (activeDigest.isEmpty()) {
            return createRefusal("has no approved digest");
        }
        String refusalReason = digest.isEmpty() ? null : model.getRoles().findLoadRefusalReason(digest);
        if (refusalReason != null) {
            return createRefusal("has no replica of " + digest + "; " + refusalReason);
        }
        if (policy.hasMaxReplicas() && policy.getMaxReplicas() == 0) {
            return createRefusal("has max_replicas 0");
        }
        if (model.isCritical() && !loads.isLoading()) {
            return createRefusal("has no ready replica");
        }
        // Other models' loads, which may have started a process, say nothing about one into a shared process.
        long loadNanos =
                !loads.hasLoaded() && ProcessSharing.mayShare(policy) ? 0 : loads.estimateRemainingNanos(nowNanos);
        String block = loads.describeBlock(nowNanos);
        if (block != null) {
            return refuseUntilLoaded(block, Math.max(THRESHOLDS.recheckNanos(), loadNanos));
        }
        if (model.isCritical()) {
            return refuseUntilLoaded("a critical request never waits for a load", loadNanos);
        }
        return loadNanos + model.getExecutionNanos() > remainingNanos
                ? refuseUntilLoaded(
                        "a load takes at least " + formatMillis(loadNanos) + " more, and the deadline leaves "
                                + formatMillis(remainingNanos),
                        loadNanos)
                : null;
    }

    private Failure refuseUntilLoaded(String cause, long retryAfterNanos) {
        return refusals.createOverload(Reason.MODEL_LOADING, "has no ready replica; " + cause, retryAfterNanos);
    }

    private Failure createRefusal(String detail) {
        return refusals.createOverload(Reason.NO_CAPACITY, detail, model.getExecutionNanos());
    }

    private static String formatMillis(long nanos) {
        return Durations.formatNanos(Math.max(0, nanos) / MILLISECOND * MILLISECOND);
    }
}
