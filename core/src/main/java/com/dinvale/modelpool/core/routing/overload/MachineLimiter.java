package com.dinvale.modelpool.core.routing.overload;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.routing.state.DurationEstimator;
import com.dinvale.modelpool.core.routing.state.RecentMedian;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import com.dinvale.modelpool.core.slots.CpuPressure;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Limits one gateway's attempts on the workers that share some CPUs to what those can finish.
 *
 * <p>An attempt's rank is its priority, within its model's reserve or beyond it. Each rank has a {@link ConcurrencyLimit},
 * which follows the median {@link CpuPressure} of its own priority and those above. While calls wait for one rank's
 * limit, the ranks below it get no attempt. journal/overload-ranks.md has the measurements.
 *
 * <p>Attempts delay one another only while every CPU is busy. So on a machine with CPU time to spare the pressure hardly
 * counts, and the limits rise by what the idle time can serve (journal/shedding-beside-idle-cpus.md).
 */
public final class MachineLimiter {
    private static final int PRIORITY_COUNT = CpuPressure.PRIORITY_COUNT;

    /** By rank: critical, standard and bulk within a reserve, and then the same beyond it. */
    private static final double[] TARGETS = {0.22, 0.15, 0.12, 0.1, 0.06, CpuPressure.NOTICEABLE};

    /** The period is the response time, after which a change shows, but at least this. */
    private static final long MIN_PERIOD_NANOS = 150 * MILLISECOND;

    /** A worker that resumes after a stall sends many messages at once, which count as one per this time. */
    private static final long BURST_NANOS = 2 * MILLISECOND;

    /** Each further part of the CPU time of this size that is spare divides the pressure that counts by e. */
    private static final double SPARE_SHARE_SCALE = 0.02;

    /** The attempts that a limit gains in a period, for each attempt in flight, if all CPU time is spare. */
    private static final double SPARE_GAIN = 2;

    private final RoutingContext gateway;
    private final ConcurrencyLimit[] limits = new ConcurrencyLimit[TARGETS.length];
    private final MachinePressure pressure;
    private final DurationEstimator responseTime = new DurationEstimator();
    private final CoalescingTimer turnTimer;
    private @Nullable CpuClaim claimInTurn;

    /** Whether any rank has a limit or a waiting model. */
    private boolean active;

    private int inFlightCount;
    private int cpuCount;
    private long updateNanos;
    private String lastWorkerId = "";

    /** The open links to the machine's workers. */
    int linkCount;

    final String machineId;

    MachineLimiter(RoutingContext gateway, String machineId) {
        this.gateway = gateway;
        this.machineId = machineId;
        Arrays.setAll(
                limits,
                rank -> new ConcurrencyLimit(TARGETS[rank], rank % PRIORITY_COUNT > 0, gateway.scheduler.getNanos()));
        pressure = new MachinePressure(gateway);
        updateNanos = gateway.scheduler.getNanos();
        turnTimer = new CoalescingTimer(gateway.scheduler, this::grantTurns);
    }

    /** One attempt's share of a limit. */
    public final class Permit {
        private final CpuClaim claim;
        private final ConcurrencyLimit limit;
        private final long chargedNanos;
        private boolean released;

        private Permit(CpuClaim claim, ConcurrencyLimit limit, long chargedNanos) {
            this.claim = claim;
            this.limit = limit;
            this.chargedNanos = chargedNanos;
            claim.chargeReserve(chargedNanos);
            limit.inFlightCount++;
            inFlightCount++;
        }

        public void recordResponse(long responseNanos) {
            limit.responseTime.addSample(responseNanos);
            responseTime.addSample(responseNanos);
        }

        /** The attempt was not started, so it has used none of the reserve. */
        public void refundReserve() {
            claim.chargeReserve(-chargedNanos);
        }

        /** Only the first call has an effect. */
        public void release() {
            if (!released) {
                released = true;
                limit.inFlightCount--;
                inFlightCount--;
                scheduleTurns();
            }
        }
    }

    /** Takes the pressures from any message of a worker on this machine. */
    public void recordPressures(String workerId, WorkerMessage message, long nowNanos) {
        long elapsedNanos = nowNanos - updateNanos;
        if (elapsedNanos < BURST_NANOS && workerId.equals(lastWorkerId)) {
            return;
        }
        lastWorkerId = workerId;
        updateNanos = nowNanos;
        cpuCount = message.getCpuCount() > 0 ? message.getCpuCount() : cpuCount;
        pressure.recordMessage(message, nowNanos);
        if (active || isShortOfCpu(PRIORITY_COUNT - 1, nowNanos)) {
            // With few messages, a change shows in the median later than in the response time.
            updateLimits(
                    Math.min(
                            (double) elapsedNanos / (double) Math.max(MIN_PERIOD_NANOS, responseTime.getMeanNanos()),
                            (double) MachinePressure.countSamples(elapsedNanos) / RecentMedian.SAMPLE_COUNT),
                    nowNanos);
        }
    }

    private void updateLimits(double periods, long nowNanos) {
        active = false;
        int higherCount = 0;
        double spareShare = pressure.getSpareShare();
        double pressureWeight = Math.exp(-spareShare / SPARE_SHARE_SCALE);
        for (int rank = 0; rank < limits.length; rank++) {
            ConcurrencyLimit limit = limits[rank];
            double median = pressureWeight * pressure.getPressure(rank % PRIORITY_COUNT, nowNanos);
            // While lower ranks have attempts in flight, their end may be enough.
            double ownShare = (limit.inFlightCount + 1.0) / (inFlightCount - higherCount + 1);
            // Critical reserves are not even held at their present use while other work could yield.
            int initialLimit = (rank == 0 ? inFlightCount : limit.inFlightCount) + 1;
            limit.applyPressure(
                    median,
                    median > limit.target ? ownShare * ownShare * periods : periods,
                    initialLimit,
                    SPARE_GAIN * spareShare * inFlightCount,
                    nowNanos);
            // Attempts that each have a CPU do not wait for one another.
            limit.floor = Math.max(1, (double) cpuCount / gateway.getGatewayCount() - higherCount);
            limit.openShare += ((isOutranked(rank) ? 0 : 1) - limit.openShare) * periods;
            higherCount += limit.inFlightCount;
            active |= limit.isActive() || !limit.waitingClaims.isEmpty();
        }
        scheduleTurns();
    }

    /** Whether requests of the priority at {@code priorityIndex}, or of a higher one, suffer from waiting for a CPU. */
    public boolean isShortOfCpu(int priorityIndex, long nowNanos) {
        return pressure.getPressure(priorityIndex, nowNanos) > CpuPressure.NOTICEABLE;
    }

    /** Whether the CPUs allow a further attempt of the model. */
    public boolean allowsAttempt(CpuClaim claim, long nowNanos) {
        if (!active) {
            return true;
        }
        if (inFlightCount == 0 && nowNanos - updateNanos > MachinePressure.WINDOW_NANOS) {
            Arrays.stream(limits).forEach(ConcurrencyLimit::removeLimit);
        }
        int rank = selectRank(claim, nowNanos);
        return isOpen(rank) && (claim == claimInTurn || limits[rank].waitingClaims.isEmpty());
    }

    private boolean isOpen(int rank) {
        return limits[rank].hasCapacity() && !isOutranked(rank);
    }

    private boolean isOutranked(int rank) {
        for (int higherRank = 0; higherRank < rank; higherRank++) {
            if (!limits[higherRank].waitingClaims.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private int selectRank(CpuClaim claim, long nowNanos) {
        return claim.model.getPriorityIndex() + (claim.isWithinReserve(nowNanos) ? 0 : PRIORITY_COUNT);
    }

    public Permit acquirePermit(CpuClaim claim, long nowNanos) {
        int rank = selectRank(claim, nowNanos);
        return new Permit(claim, limits[rank], rank < PRIORITY_COUNT ? claim.model.getCostNanos() : 0);
    }

    /** Makes the model dispatch its waiting calls once it is its turn. */
    public void awaitTurn(CpuClaim claim, long nowNanos) {
        limits[selectRank(claim, nowNanos)].waitingClaims.add(claim);
        scheduleTurns();
    }

    private void scheduleTurns() {
        for (int rank = 0; active && rank < limits.length; rank++) {
            if (!limits[rank].waitingClaims.isEmpty() && isOpen(rank)) {
                turnTimer.scheduleBy(gateway.scheduler.getNanos());
            }
        }
    }

    private void grantTurns() {
        for (int rank = 0; rank < limits.length; rank++) {
            ConcurrencyLimit limit = limits[rank];
            for (int count = limit.waitingClaims.size(); count > 0 && isOpen(rank); count--) {
                claimInTurn = limit.waitingClaims.removeFirst();
                claimInTurn.dispatchWaitingCalls.run();
            }
        }
        claimInTurn = null;
    }

    /** Returns how long the last of a model's {@code callCount} waiting calls waits for the limits. */
    public long estimateWaitNanos(CpuClaim claim, int callCount, long nowNanos) {
        int priority = claim.model.getPriorityIndex();
        return (long) Math.min(
                estimateRankWaitNanos(PRIORITY_COUNT + priority, claim, callCount),
                Math.max(
                        claim.estimateCreditWaitNanos(callCount, nowNanos),
                        estimateRankWaitNanos(priority, claim, callCount)));
    }

    private double estimateRankWaitNanos(int rank, CpuClaim claim, int callCount) {
        ConcurrencyLimit limit = limits[rank];
        int claimCount = limit.waitingClaims.size() + (limit.waitingClaims.contains(claim) ? 0 : 1);
        return limit.estimateWaitNanos((double) callCount * claimCount, claim.model.getExecutionNanos());
    }

    /** Returns the limit on the model's next attempt; 0 if there is none. */
    public int getLimit(CpuClaim claim) {
        return limits[selectRank(claim, gateway.scheduler.getNanos())].getLimit();
    }
}
