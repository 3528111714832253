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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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
    private final Set<Call<P>> waitingCalls = new LinkedHashSet<>();
    private final CoalescingTimer pollTimer;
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
                model, digest, waitingCalls::size, replicas, loads, route.occupancy, route.refusals, claim);
        pollTimer = new CoalescingTimer(model.gateway.scheduler, this::dispatchWaitingCalls);
    }

    int countCalls() {
        return waitingCalls.size();
    }

    List<Call<P>> listCalls() {
        return List.copyOf(waitingCalls);
    }

    /** Whether calls wait for a slot, so that a new one must go behind them. A hedge may wait for another worker alone. */
    boolean isBackedUp() {
        return lacksCapacity && !waitingCalls.isEmpty();
    }

    boolean containsCall(Call<P> call) {
        return !waitingCalls.isEmpty() && waitingCalls.contains(call);
    }

    void addCall(Call<P> call) {
        waitingCalls.add(call);
    }

    void removeCall(Call<P> call) {
        if (!waitingCalls.isEmpty()) {
            waitingCalls.remove(call);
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

    /** Dispatches waiting calls, oldest first, but only into shallow queues: more replicas may be about to load. */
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
            } else if (target.waitNanos() + model.getExecutionNanos() > call.getRemainingNanos(nowNanos)
                    && (target.queuePosition() > 0 || !admission.claimMeasurement(nowNanos))) {
                // It would only take a slot from a call that can finish. Its deadline timer ends it.
                iterator.remove();
            } else if (replicas.isShallow(target)) {
                iterator.remove();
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
