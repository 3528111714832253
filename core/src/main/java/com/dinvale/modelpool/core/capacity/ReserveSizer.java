package com.dinvale.modelpool.core.capacity;

/**
 * Sizes a critical model's reserve. Start-or-refuse makes the slots behave like one queue with many servers, so the wait
 * follows Erlang C, with the Allen-Cunneen correction for the service time's variation. Exclusive slots cover the traffic,
 * and further replicas cover a failure by preempting shared slots.
 */
public final class ReserveSizer {
    private static final double TAIL_PROBABILITY = 0.01;

    /** Against one central queue; journal/reserve-sizing.md has the comparison. */
    private static final double DISPATCH_EFFICIENCY = 0.98;

    private static final long DETECTION_MARGIN_NANOS = 5_000_000;
    private static final long RESOLUTION_NANOS = 10_000;

    private ReserveSizer() {}

    public static ReservePlan planReserve(ReserveGoal goal) {
        double busySlots = computeBusySlots(goal);
        int requiredSlots = (int) Math.ceil(busySlots / goal.maxUtilization());
        while (predictP99Nanos(goal, requiredSlots) > goal.budgetNanos()) {
            requiredSlots++;
        }
        int replicas = Math.ceilDiv(requiredSlots, goal.slotsPerReplica());
        while (countSurvivingSlots(goal, replicas) < requiredSlots) {
            replicas++;
        }
        int usableSlots = replicas * goal.slotsPerReplica();
        int survivingSlots = countSurvivingSlots(goal, replicas);
        ServiceTimes times = goal.serviceTimes();
        return new ReservePlan(
                requiredSlots,
                replicas,
                usableSlots,
                busySlots,
                survivingSlots,
                predictP99Nanos(goal, usableSlots),
                predictP99Nanos(goal, survivingSlots),
                (long) (times.getPercentileNanos(99) + times.getMeanNanos())
                        + 3 * goal.roundTripNanos()
                        + DETECTION_MARGIN_NANOS);
    }

    /** Returns the p99 at the client with {@code totalSlots}, or {@link Long#MAX_VALUE} if they cannot keep up. */
    public static long predictP99Nanos(ReserveGoal goal, int totalSlots) {
        ServiceTimes times = goal.serviceTimes();
        double holdingNanos = getHoldingNanos(goal);
        double secondMoment = times.computeMean(nanos -> Math.pow((nanos + goal.roundTripNanos()) / holdingNanos, 2));
        // A request waits at one worker, and not in a central queue. With varying service times it may choose wrongly.
        double variation = Math.sqrt(Math.max(0, secondMoment - 1));
        int slotCount = (int) Math.round(totalSlots * DISPATCH_EFFICIENCY - Math.min(1, 2 * variation));
        // A batch is treated as one request that takes a group of slots.
        slotCount /= goal.batchSize();
        double busySlots = computeBusySlots(goal) / goal.batchSize();
        if (slotCount <= busySlots) {
            return Long.MAX_VALUE;
        }
        // Of the requests that wait, most wait only for the first of the running ones, whose remaining times are
        // uniform; the Allen-Cunneen factor applies to the rest of the queue.
        double meanWaitNanos = holdingNanos
                * (secondMoment / 2 * busySlots / slotCount / (slotCount - busySlots) + 0.5 / (slotCount + 1));
        double waitProbability = computeWaitProbability(slotCount, busySlots);

        // A request's wait is exponential, and independent of its own service time.
        double lowNanos = times.getPercentileNanos(99);
        double highNanos = times.getPercentileNanos(100) - meanWaitNanos * Math.log(TAIL_PROBABILITY);
        while (highNanos - lowNanos > Math.max(RESOLUTION_NANOS, 2 * Math.ulp(highNanos))) {
            double limitNanos = (lowNanos + highNanos) / 2;
            double lateShare = times.computeMean(
                    nanos -> nanos > limitNanos ? 1 : waitProbability * Math.exp((nanos - limitNanos) / meanWaitNanos));
            if (lateShare > TAIL_PROBABILITY + 1e-12) {
                lowNanos = limitNanos;
            } else {
                highNanos = limitNanos;
            }
        }
        return (long) lowNanos + 2 * goal.roundTripNanos();
    }

    /** The Erlang C formula, through the stable recursion for Erlang B. */
    static double computeWaitProbability(int slotCount, double busySlots) {
        double blocking = 1;
        for (int count = 1; count <= slotCount; count++) {
            blocking = busySlots * blocking / (count + busySlots * blocking);
        }
        return blocking / (1 - busySlots / slotCount * (1 - blocking));
    }

    /** A slot is taken for the service time, and stays idle for up to a round trip between requests. */
    private static double getHoldingNanos(ReserveGoal goal) {
        return goal.serviceTimes().getMeanNanos() + goal.roundTripNanos();
    }

    private static double computeBusySlots(ReserveGoal goal) {
        return goal.rate() * getHoldingNanos(goal) / 1e9;
    }

    private static int countSurvivingSlots(ReserveGoal goal, int replicas) {
        int lostReplicas = (int) Math.ceil(replicas * goal.failureShare() - 1e-9);
        return (replicas - lostReplicas) * goal.slotsPerReplica();
    }
}
