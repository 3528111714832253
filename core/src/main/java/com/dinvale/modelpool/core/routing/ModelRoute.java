package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.core.routing.admission.CapacityAdmission;
import com.dinvale.modelpool.core.routing.admission.InputQuarantine;
import com.dinvale.modelpool.core.routing.admission.LoadTracker;
import com.dinvale.modelpool.core.routing.admission.Occupancy;
import com.dinvale.modelpool.core.routing.admission.Refusals;
import com.dinvale.modelpool.core.routing.admission.RetryBudget;
import com.dinvale.modelpool.core.routing.health.DigestProfile;
import com.dinvale.modelpool.core.routing.selection.Replica;
import com.dinvale.modelpool.core.routing.selection.ReplicaSelector;
import com.dinvale.modelpool.core.routing.selection.Target;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The parts of routing for one model at one gateway, and the calls that wait for one of its replicas. */
final class ModelRoute<P> {
    final ModelContext model;
    final RouterHost<P> host;
    final boolean hedging;
    final ModelStatistics statistics;
    final ReplicaSelector replicas;
    final LoadTracker loads;
    final Occupancy occupancy;
    final Refusals refusals;
    final CapacityAdmission admission;
    final RetryBudget retryBudget;
    final InputQuarantine quarantine;
    final Map<String, ModelSignature> signatures = new HashMap<>();

    private final Map<String, DigestProfile> profiles = new HashMap<>();
    private final Map<Replica, WorkerSession<P>> sessions = new HashMap<>();
    private final Set<Call<P>> waitingCalls = new LinkedHashSet<>();
    private final Set<Call<P>> overrunningCalls = new HashSet<>();
    private final DemandReporter demand;
    private final CoalescingTimer pollTimer;
    private long earlyReportNanos;
    private boolean lacksCapacity;

    /** What all routes of one router share. {@code loads} and {@code occupancy} are the totals of all models. */
    record Shared<P>(
            RoutingContext context,
            RouterHost<P> host,
            boolean hedging,
            DemandReporter demand,
            LoadTracker loads,
            Occupancy occupancy) {}

    ModelRoute(Shared<P> shared, ModelPolicy policy) {
        Scheduler scheduler = shared.context.scheduler;
        host = shared.host;
        demand = shared.demand;
        earlyReportNanos = scheduler.getNanos() - THRESHOLDS.recheckNanos();
        pollTimer = new CoalescingTimer(scheduler, this::dispatchWaitingCalls);
        hedging = shared.hedging;
        model = new ModelContext(shared.context, policy, waitingCalls::size);
        statistics = new ModelStatistics(model, shared.demand::markActive);
        replicas = new ReplicaSelector(model);
        loads = new LoadTracker(scheduler, shared.loads);
        occupancy = new Occupancy(shared.occupancy);
        refusals = new Refusals(model, host::isImpaired, host::isDegraded);
        admission = new CapacityAdmission(model, replicas, loads, occupancy, refusals);
        retryBudget = new RetryBudget(scheduler.getNanos());
        quarantine = new InputQuarantine(scheduler);
    }

    void setPolicy(ModelPolicy next, boolean gatewaysChanged) {
        ModelPolicy previous = model.getPolicy();
        model.setPolicy(next);
        signatures.keySet().removeIf(digest -> !model.isApproved(digest));
        profiles.keySet().removeIf(digest -> !model.isApproved(digest));
        statistics.updateDigests();
        if (!next.getActiveDigest().equals(previous.getActiveDigest())) {
            quarantine.clear();
        }
        if (gatewaysChanged
                || next.getPriority() != previous.getPriority()
                || !next.getCanaryDigest().equals(previous.getCanaryDigest())) {
            replicas.resetStrategies();
        }
    }

    /** Takes the measurements of a replica that has just become ready as priors, and returns those of its peers. */
    DigestProfile recordReadyReplica(ReplicaStatus status) {
        DigestProfile profile = profiles.computeIfAbsent(status.getDigest(), _ -> new DigestProfile());
        profile.serviceTime.setPriorMean(status.getServiceNanos());
        model.serviceTime.setPriorMean(status.getServiceNanos());
        loads.recordLoadTime(status.getLoadNanos());
        if (status.hasSignature()) {
            signatures.put(status.getDigest(), status.getSignature());
        }
        return profile;
    }

    void addReplica(Replica replica, WorkerSession<P> session) {
        sessions.put(replica, session);
        replicas.addReplica(replica);
    }

    void removeReplica(Replica replica) {
        replica.health.close();
        sessions.remove(replica);
        replicas.removeReplica(replica);
    }

    WorkerSession<P> getSession(Replica replica) {
        return Objects.requireNonNull(sessions.get(replica));
    }

    /** Ends the waiting calls that no approved digest can serve. */
    void failUnservableCalls() {
        List.copyOf(waitingCalls).forEach(this::failIfUnservable);
    }

    private void failIfUnservable(Call<P> call) {
        if (!model.isApproved(
                call.criteria.digest.isEmpty() ? model.getPolicy().getActiveDigest() : call.criteria.digest)) {
            call.failWithFallback(Reason.DIGEST_REVOKED, "lost its approval while the request was in progress");
        }
    }

    /** Ends the calls that wait for a first replica, which for {@code cause} will not come in time. */
    void blockLoads(BlockedModel.Cause cause) {
        loads.setBlockCause(cause);
        if (!replicas.hasReplica("")) {
            String detail = "has no ready replica; " + loads.describeBlock(model.gateway.scheduler.getNanos());
            List.copyOf(waitingCalls).forEach(call -> call.onLoadBlocked(cause, detail));
        }
    }

    /** A model that needs a load is reported to the leader at once, at most once per {@code recheckNanos}. */
    void recordOffer() {
        statistics.recordOffer();
        if (!replicas.hasReplica("")
                && !loads.isLoading()
                && model.gateway.scheduler.getNanos() - earlyReportNanos >= THRESHOLDS.recheckNanos()) {
            earlyReportNanos = model.gateway.scheduler.getNanos();
            demand.scheduleEarlyReport();
        }
    }

    void onCallAdmitted() {
        occupancy.addUsage(1, 0);
        retryBudget.recordAdmission(occupancy.getCallCount() + replicas.getRoutableSlotCount());
    }

    void onCallFinished(Call<P> call, int inputBytes) {
        occupancy.addUsage(-1, -inputBytes);
        if (!waitingCalls.isEmpty() || !overrunningCalls.isEmpty()) {
            waitingCalls.remove(call);
            overrunningCalls.remove(call);
        }
    }

    /**
     * Whether {@code call}, which has run since {@code startNanos} and for far longer than usual, may go on. Such calls
     * may hold half of a critical model's slots, divided among the gateways, and more only if no other request is delayed.
     */
    boolean admitOverrun(Call<P> call, long startNanos) {
        overrunningCalls.add(call);
        int limit = Math.max(1, replicas.getRoutableSlotCount() / 2 / model.gateway.getGatewayCount());
        return !model.isCritical() || overrunningCalls.size() <= limit || !admission.isCongestedSince(startNanos);
    }

    /** Whether calls wait for a slot, so that a new one must go behind them. A hedge may wait for another worker alone. */
    boolean isBackedUp() {
        return lacksCapacity && !waitingCalls.isEmpty();
    }

    boolean isWaiting(Call<P> call) {
        return !waitingCalls.isEmpty() && waitingCalls.contains(call);
    }

    void addWaitingCall(Call<P> call) {
        waitingCalls.add(call);
        failIfUnservable(call);
        statistics.markActive();
        dispatchWaitingCalls();
    }

    /** Dispatches waiting calls, oldest first, but only into shallow queues: more replicas may be about to load. */
    void dispatchWaitingCalls() {
        if (waitingCalls.isEmpty() || !replicas.hasReplica("")) {
            return;
        }
        long nowNanos = model.gateway.scheduler.getNanos();
        int skippedCount = 0;
        lacksCapacity = false;
        for (var iterator = waitingCalls.iterator(); iterator.hasNext() && skippedCount < THRESHOLDS.minPoolCount(); ) {
            Call<P> call = iterator.next();
            Target target = replicas.selectTarget(call.criteria, nowNanos);
            if (target == null) {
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

    ModelSummary createSummary() {
        int ejectedCount = replicas.getEjectedCount();
        return new ModelSummary(
                model.name,
                statistics,
                replicas.getRoutableCount() + ejectedCount,
                ejectedCount,
                occupancy.getCallCount(),
                waitingCalls.size());
    }
}
