package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.core.routing.admission.CapacityAdmission;
import com.dinvale.modelpool.core.routing.admission.LoadTracker;
import com.dinvale.modelpool.core.routing.overload.CpuClaim;
import com.dinvale.modelpool.core.routing.overload.MachineLimiter;
import com.dinvale.modelpool.core.routing.selection.ReplicaCriteria;
import com.dinvale.modelpool.core.routing.selection.ReplicaSelector;
import com.dinvale.modelpool.core.routing.selection.Target;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.tenant.RequestRank;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The admission and the waiting calls of a model's serving versions, or of one digest that requests name. */
final class CallQueue<P> {
    final LoadTracker loads;
    final CapacityAdmission admission;
    private final ModelContext model;
    private final ReplicaSelector replicas;
    private final CpuClaim claim;
    private final ModelStatistics statistics;
    private final String digest;
    private final Set<Call<P>> waitingCalls =
            new TreeSet<>(Comparator.<Call<P>>comparingInt(call -> call.criteria.rank.value)
                    .thenComparingLong(call -> call.queueSequence));
    private final int[] countsByRank = new int[RequestRank.COUNT];
    private final CoalescingTimer pollTimer;
    private long lastSequence;
    private boolean lacksCapacity;

    /** {@code digest} is empty for the serving versions. */
    CallQueue(ModelRoute<P> route, String digest, LoadTracker loads) {
        model = route.model;
        replicas = route.replicas;
        claim = route.claim;
        statistics = route.statistics;
        this.digest = digest;
        this.loads = loads;
        admission = new CapacityAdmission(
                model, digest, this::countCallsUpTo, replicas, loads, route.occupancy, route.refusals, claim);
        pollTimer = new CoalescingTimer(model.gateway.scheduler, this::dispatchWaitingCalls);
    }

    int countCalls() {
        return waitingCalls.size();
    }

    private int countCallsUpTo(int rank) {
        int count = 0;
        for (int index = 0; index < RequestRank.COUNT && index + RequestRank.MIN_VALUE <= rank; index++) {
            count += countsByRank[index];
        }
        return count;
    }

    private void countCall(Call<P> call, int change) {
        countsByRank[call.criteria.rank.value - RequestRank.MIN_VALUE] += change;
    }

    List<Call<P>> listCalls() {
        return List.copyOf(waitingCalls);
    }

    /** Whether calls wait for a slot, so that a new one of {@code rank} must go behind them. A hedge may wait for another worker alone. */
    boolean isBackedUp(RequestRank rank) {
        return lacksCapacity && countCallsUpTo(rank.value) > 0;
    }

    boolean containsCall(Call<P> call) {
        return !waitingCalls.isEmpty() && waitingCalls.contains(call);
    }

    void addCall(Call<P> call) {
        if (!containsCall(call)) {
            call.queueSequence = ++lastSequence;
            waitingCalls.add(call);
            countCall(call, 1);
        }
    }

    void removeCall(Call<P> call) {
        if (!waitingCalls.isEmpty() && waitingCalls.remove(call)) {
            countCall(call, -1);
        }
    }

    /** Returns null if the call must wait, for a replica or because the workers' CPUs allow no further attempt. */
    @Nullable
    Target selectTarget(ReplicaCriteria criteria, long nowNanos) {
        Target target = replicas.selectTarget(criteria, nowNanos);
        MachineLimiter machine = criteria.takeLimitingMachine();
        admission.setLimitingMachine(target == null ? machine : null);
        // If the attempts fill this gateway's share of the slots, the model may lack replicas too.
        if (admission.isCpuLimited()
                && replicas.countInFlight(digest) * model.gateway.getGatewayCount() < replicas.countSlots(digest)) {
            statistics.recordCpuLimit();
        }
        return target;
    }

    /** Dispatches waiting calls, by rank and then oldest first, but only into shallow queues: more replicas may be about to load. */
    void dispatchWaitingCalls() {
        if (waitingCalls.isEmpty() || !replicas.hasReplica(digest)) {
            return;
        }
        long nowNanos = model.gateway.scheduler.getNanos();
        int skippedCount = 0;
        lacksCapacity = false;
        for (var iterator = waitingCalls.iterator(); iterator.hasNext() && skippedCount < THRESHOLDS.minPoolCount(); ) {
            Call<P> call = iterator.next();
            Target target = selectTarget(call.criteria, nowNanos);
            if (admission.isCpuLimited()) {
                admission.awaitTurn(nowNanos);
                lacksCapacity = true;
                break;
            } else if (target == null) {
                skippedCount++;
                lacksCapacity |= call.criteria.acceptsEveryReplica();
            } else if (call.criteria.rank.shortenWait(target.waitNanos()) + model.getExecutionNanos()
                            > call.getRemainingNanos(nowNanos)
                    && (target.queuePosition() > 0 || !admission.claimMeasurement(nowNanos))) {
                // It would only take a slot from a call that can finish. Its deadline timer ends it.
                iterator.remove();
                countCall(call, -1);
            } else if (replicas.acceptsDispatch(target, call.criteria.rank)) {
                iterator.remove();
                countCall(call, -1);
                call.sendAttempt(target, nowNanos);
            } else {
                lacksCapacity = true;
                break;
            }
        }
        if (!waitingCalls.isEmpty()) {
            pollTimer.scheduleBy(nowNanos + THRESHOLDS.pollNanos());
        }
    }
}
