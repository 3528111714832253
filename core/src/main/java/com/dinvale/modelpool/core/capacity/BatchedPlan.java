package com.dinvale.modelpool.core.capacity;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The smallest reserve for a model that may batch. A batch counts as one request that takes longer, and that its first
 * member has waited for during a whole execution. Both err on the safe side: journal/batching.md.
 *
 * @param maxBatchSize 1 if batches would need no fewer slots
 */
public record BatchedPlan(ReservePlan reserve, int maxBatchSize) {
    /** {@code timeFactors} has, by batch size, how many times as long as one request a batch takes. */
    public static BatchedPlan planReserve(ReserveGoal goal, NavigableMap<Integer, Double> timeFactors) {
        BatchedPlan best = new BatchedPlan(ReserveSizer.planReserve(goal), 1);
        for (Map.Entry<Integer, Double> entry : timeFactors.tailMap(2, true).entrySet()) {
            if (!(entry.getValue() > 0 && Double.isFinite(entry.getValue()))) {
                throw new InvalidInputException("the time of a batch of " + entry.getKey() + " must be above 0");
            }
            ServiceTimes times = goal.serviceTimes().multiplyBy(Math.max(1, entry.getValue()));
            long waitNanos = (long) times.getMeanNanos();
            if (goal.budgetNanos() - waitNanos <= times.getPercentileNanos(99) + 2.0 * goal.roundTripNanos()) {
                continue;
            }
            ReservePlan plan = ReserveSizer.planReserve(new ReserveGoal(
                    goal.rate() / entry.getKey(),
                    times,
                    goal.budgetNanos() - waitNanos,
                    goal.failureShare(),
                    goal.slotsPerReplica(),
                    goal.roundTripNanos(),
                    goal.maxUtilization(),
                    Math.ceilDiv(goal.batchSize(), entry.getKey())));
            if (plan.slots() < best.reserve().slots()) {
                best = new BatchedPlan(plan.addLatency(waitNanos), entry.getKey());
            }
        }
        return best;
    }
}
