package com.dinvale.modelpool.core.capacity;

/**
 * Sizes a critical model's exclusive reserve. Start-or-refuse makes the slots behave like one queue with many servers, so
 * the wait follows Erlang C, with the Allen-Cunneen correction for the service time's variation. Overflow onto shared
 * slots is not counted on.
 */
public final class ReservePlanner {
    private static final double TAIL_PROBABILITY = 0.01;
    /** The 99th percentile of the standard normal distribution. */
    private static final double P99_DEVIATIONS = 2.326;

    private static final long DETECTION_MARGIN_NANOS = 5_000_000;

    private ReservePlanner() {}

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
        int slots = replicas * goal.slotsPerReplica();
        int survivingSlots = countSurvivingSlots(goal, replicas);
        return new ReservePlan(
                slots,
                replicas,
                busySlots,
                survivingSlots,
                predictP99Nanos(goal, slots),
                predictP99Nanos(goal, survivingSlots),
                goal.serviceP99Nanos() + goal.serviceNanos() + 3 * goal.roundTripNanos() + DETECTION_MARGIN_NANOS);
    }

    /** Returns the p99 at the client with {@code slotCount} slots, or {@link Long#MAX_VALUE} if they cannot keep up. */
    public static long predictP99Nanos(ReserveGoal goal, int slotCount) {
        double busySlots = computeBusySlots(goal);
        if (slotCount <= busySlots) {
            return Long.MAX_VALUE;
        }
        double variation = (goal.serviceP99Nanos() - goal.serviceNanos()) / P99_DEVIATIONS / goal.serviceNanos();
        double tailLogarithm = Math.log(computeWaitProbability(slotCount, busySlots) / TAIL_PROBABILITY);
        // Of the requests that wait, most wait only for the first of the running ones, whose remaining times are
        // uniform; the Allen-Cunneen factor of one half applies to the rest of the queue.
        double meanWaitNanos = getHoldingNanos(goal)
                * ((1 + variation * variation) / 2 * busySlots / slotCount / (slotCount - busySlots)
                        + 0.5 / (slotCount + 1));
        return goal.serviceP99Nanos() + 2 * goal.roundTripNanos() + (long) (Math.max(0, tailLogarithm) * meanWaitNanos);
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
        return (double) goal.serviceNanos() + goal.roundTripNanos();
    }

    private static double computeBusySlots(ReserveGoal goal) {
        return goal.rate() * getHoldingNanos(goal) / 1e9;
    }

    private static int countSurvivingSlots(ReserveGoal goal, int replicas) {
        int lostReplicas = (int) Math.ceil(replicas * goal.failureShare() - 1e-9);
        return (replicas - lostReplicas) * goal.slotsPerReplica();
    }
}
