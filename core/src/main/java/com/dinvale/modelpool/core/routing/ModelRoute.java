package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.RoutingContext.MILLISECOND;
import static com.dinvale.modelpool.core.routing.RoutingContext.SECOND;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One model at one gateway: its replicas, its measurements, and the calls that wait for a replica. */
final class ModelRoute<P> {
    private static final long WAITING_POLL_NANOS = 5 * MILLISECOND;
    private static final int CANARY_INTERVAL = 16;
    private static final int MAX_SKIPPED_CALLS = 32;

    final RoutingContext<P> context;
    final String name;
    final ModelStatistics statistics = new ModelStatistics();
    final DurationEstimator serviceTime = new DurationEstimator(5 * MILLISECOND);
    /** From a dispatch to its result. */
    final DurationEstimator responseTime = new DurationEstimator(5 * MILLISECOND);

    final RetryBudget retryBudget;
    final LoadTracker loads;
    final CapacityAdmission<P> admission;
    final Map<String, ModelSignature> signatures = new HashMap<>();

    ModelPolicy policy;
    DispatchStrategy<P> strategy;
    boolean listedForReport;
    int activeCallCount;
    int inFlightCount;
    long inputBytes;

    /** Replicas that are ready and not ejected. */
    private final Map<String, IndexedSet<Replica<P>>> routableByDigest = new LinkedHashMap<>();

    private final Set<Replica<P>> ejectedReplicas = new LinkedHashSet<>();
    private final Set<Call<P>> waitingCalls = new LinkedHashSet<>();
    private int routableCount;
    private int routableSlotCount;
    private boolean pollScheduled;
    private boolean lacksCapacity;
    private long measuredNanos;
    private long earlyReportNanos;
    private String quotaMessage = "";

    ModelRoute(RoutingContext<P> context, ModelPolicy policy) {
        this.context = context;
        this.policy = policy;
        name = policy.getName();
        long nowNanos = context.scheduler.getNanos();
        measuredNanos = nowNanos - SECOND;
        earlyReportNanos = nowNanos - SECOND;
        retryBudget = new RetryBudget(nowNanos);
        loads = new LoadTracker(context);
        admission = new CapacityAdmission<>(this);
        strategy = context.options.dispatch().createStrategy(this);
    }

    void setPolicy(ModelPolicy next, boolean gatewaysChanged) {
        boolean priorityChanged = next.getPriority() != policy.getPriority();
        policy = next;
        quotaMessage = "";
        signatures.keySet().removeIf(digest -> context.policy.findApproval(name, digest) == null);
        if (priorityChanged || gatewaysChanged) {
            strategy = context.options.dispatch().createStrategy(this);
            for (IndexedSet<Replica<P>> replicas : routableByDigest.values()) {
                for (int index = 0; index < replicas.size(); index++) {
                    strategy.addReplica(replicas.get(index));
                }
            }
        }
    }

    /** Ends the waiting calls that no approved digest can serve. */
    void failUnservableCalls() {
        List.copyOf(waitingCalls).forEach(this::failIfUnservable);
    }

    private void failIfUnservable(Call<P> call) {
        String digest = call.digest.isEmpty() ? policy.getActiveDigest() : call.digest;
        if (context.policy.findApproval(name, digest) == null) {
            call.failWithFallback(Reason.DIGEST_REVOKED, "lost its approval while the request was in progress");
        }
    }

    /** Ends the calls that wait for a first replica, which for {@code cause} will not come in time. */
    void blockLoads(BlockedModel.Cause cause) {
        loads.setBlockCause(cause);
        if (routableCount == 0) {
            Reason reason = cause == BlockedModel.Cause.LOADS_FAIL ? Reason.MODEL_FAILED : Reason.DEADLINE;
            String detail = "has no ready replica; " + loads.describeBlock(context.scheduler.getNanos());
            List.copyOf(waitingCalls).forEach(call -> call.failWithFallback(reason, detail));
        }
    }

    boolean isCritical() {
        return policy.getPriority() == Priority.CRITICAL;
    }

    void recordOffer(long nowNanos) {
        statistics.recordOffer();
        context.demand.markActive(this);
        if (routableCount == 0 && !loads.isLoading() && nowNanos - earlyReportNanos >= SECOND) {
            earlyReportNanos = nowNanos;
            context.demand.scheduleEarlyReport();
        }
    }

    void recordFailure(Reason reason) {
        statistics.recordFailure(reason);
        context.demand.markActive(this);
    }

    void recordServiceTime(long serviceNanos, long nowNanos) {
        serviceTime.addSample(serviceNanos);
        measuredNanos = nowNanos;
    }

    /** Lets one request per second through a service time that forbids all of them, so that it is measured again. */
    boolean claimMeasurement(long nowNanos) {
        if (nowNanos - measuredNanos < SECOND || inFlightCount > 0) {
            return false;
        }
        measuredNanos = nowNanos;
        // At one sample per second, a moving average that a stall has inflated would refuse requests for a minute.
        serviceTime.restartMean();
        return true;
    }

    /** However noisy the round trips are, a critical call must keep enough of its deadline for a hedge. */
    long getReplyTimeoutNanos() {
        long limitNanos = context.roundTrip.getMeanNanos() + policy.getDeadlineNanos() / 8 + MILLISECOND;
        return isCritical() ? Math.min(context.getReplyTimeoutNanos(), limitNanos) : context.getReplyTimeoutNanos();
    }

    long getServiceTimeoutNanos() {
        return serviceTime.getMeanNanos() > 0 ? serviceTime.getUpperBoundNanos() : policy.getDeadlineNanos() / 4;
    }

    /** A model that is not critical has time to spare, and does not spend probes and hedges on short delays. */
    long getMinDetectionNanos() {
        return isCritical() ? 0 : Math.min(policy.getDeadlineNanos() / 10, SECOND / 4);
    }

    void onCallAdmitted() {
        activeCallCount++;
        context.activeCallCount++;
        retryBudget.recordAdmission(activeCallCount + routableSlotCount);
    }

    void onCallFinished(Call<P> call) {
        activeCallCount--;
        context.activeCallCount--;
        if (!waitingCalls.isEmpty()) {
            waitingCalls.remove(call);
        }
    }

    void addInputBytes(long bytes) {
        inputBytes += bytes;
        context.inputBytes += bytes;
    }

    int getRoutableCount() {
        return routableCount;
    }

    /** Whether a replica of {@code digest} is routable; an empty {@code digest} stands for any. */
    boolean hasReplica(String digest) {
        return digest.isEmpty() ? routableCount > 0 : routableByDigest.containsKey(digest);
    }

    void addReplica(Replica<P> replica) {
        routableByDigest
                .computeIfAbsent(replica.digest, unused -> new IndexedSet<>())
                .add(replica);
        routableCount++;
        routableSlotCount += replica.getSlotCount();
        strategy.addReplica(replica);
    }

    void removeReplica(Replica<P> replica) {
        replica.removed = true;
        replica.cancelProbe();
        if (!ejectedReplicas.remove(replica)) {
            removeRoutable(replica);
        }
        while (ejectedReplicas.size() > routableCount) {
            reinstateReplica(ejectedReplicas.iterator().next());
        }
    }

    /** Ejects a suspect, unless that would leave fewer than half of the replicas; reinstates a healthy replica. */
    void onSuspicionChanged(Replica<P> replica) {
        if (replica.suspect && !replica.ejected && ejectedReplicas.size() + 1 <= routableCount - 1) {
            replica.ejected = true;
            ejectedReplicas.add(replica);
            removeRoutable(replica);
            statistics.recordEjection();
        } else if (!replica.suspect && replica.ejected) {
            reinstateReplica(replica);
        }
    }

    private void reinstateReplica(Replica<P> replica) {
        replica.ejected = false;
        ejectedReplicas.remove(replica);
        addReplica(replica);
    }

    private void removeRoutable(Replica<P> replica) {
        routableByDigest.computeIfPresent(replica.digest, (digest, replicas) -> {
            replicas.remove(replica);
            return replicas.size() == 0 ? null : replicas;
        });
        routableCount--;
        routableSlotCount -= replica.getSlotCount();
        strategy.removeReplica(replica);
    }

    @Nullable
    Target<P> selectTarget(Call<P> call, long nowNanos) {
        if (!call.digest.isEmpty() && !(routableByDigest.size() == 1 && hasReplica(call.digest))) {
            return sampleReplicas(call.digest, call, nowNanos);
        }
        // A strategy may leave some replicas unused, but a rollout judges its new digest by the requests that it
        // serves.
        if (routableByDigest.size() > 1 && call.isUndispatched() && context.random.nextInt(CANARY_INTERVAL) == 0) {
            Target<P> target = sampleReplicas(policy.getActiveDigest(), call, nowNanos);
            if (target != null && target.queuePosition() == 0) {
                return target;
            }
        }
        return strategy.selectTarget(call, nowNanos);
    }

    /** Returns the best of a few replicas of {@code digest}. */
    private @Nullable Target<P> sampleReplicas(String digest, Call<P> call, long nowNanos) {
        IndexedSet<Replica<P>> replicas = routableByDigest.get(digest);
        return replicas == null ? null : strategy.sampleReplicas(replicas, call, nowNanos, context.random);
    }

    int getWaitingCount() {
        return waitingCalls.size();
    }

    /** Whether calls wait for a slot, so that a new one must go behind them. A hedge may wait for another worker alone. */
    boolean isBackedUp() {
        return lacksCapacity && !waitingCalls.isEmpty();
    }

    boolean isWaiting(Call<P> call) {
        return waitingCalls.contains(call);
    }

    /** Returns how long a call that joins the waiting ones will wait, by Little's law, with the loads that fit the deadline. */
    long estimateGatewayWaitNanos(long nowNanos) {
        long responseNanos = Math.max(responseTime.getMeanNanos(), serviceTime.getMeanNanos());
        boolean expectsCapacity = expectsCapacity(nowNanos);
        int slotCount = routableSlotCount + (expectsCapacity ? loads.getLoadingCount() : 0);
        long callCount = waitingCalls.size() + 1L;
        long waitNanos =
                callCount * responseNanos / Math.max(1, Math.max(inFlightCount, slotCount / context.gatewayCount));
        long queuedCount = callCount + Math.max(0, inFlightCount - slotCount);
        long drainNanos = queuedCount * serviceTime.getMeanNanos() / Math.max(1, slotCount);
        if (!expectsCapacity) {
            // When a surge begins, the response time does not include the queues yet, but all slots together set a
            // limit.
            return Math.max(waitNanos, drainNanos);
        }
        // The response time includes the queues of the few ready replicas, which the loaded ones will not have.

        return Math.min(
                waitNanos,
                Math.max(
                        loads.isLoading() ? loads.estimateRemainingNanos(nowNanos) : 0,
                        drainNanos * context.gatewayCount));
    }

    /** Whether loads that fit the model's deadline are adding at least a quarter to its replicas, or have just done so. */
    boolean expectsCapacity(long nowNanos) {
        return !isCritical() && loads.isAddingCapacity(routableCount / 4, policy.getDeadlineNanos(), nowNanos);
    }

    void addWaitingCall(Call<P> call) {
        waitingCalls.add(call);
        failIfUnservable(call);
        context.demand.markActive(this);
        dispatchWaitingCalls();
    }

    /** Dispatches waiting calls, oldest first, but only into shallow queues: more replicas may be about to load. */
    void dispatchWaitingCalls() {
        if (waitingCalls.isEmpty() || routableCount == 0) {
            return;
        }
        long nowNanos = context.scheduler.getNanos();
        int skippedCount = 0;
        lacksCapacity = false;
        for (var iterator = waitingCalls.iterator(); iterator.hasNext() && skippedCount < MAX_SKIPPED_CALLS; ) {
            Call<P> call = iterator.next();
            Target<P> target = selectTarget(call, nowNanos);
            if (target == null) {
                skippedCount++;
                lacksCapacity |= call.acceptsEveryReplica();
            } else if (target.waitNanos() + serviceTime.getMeanNanos() > call.deadlineNanos - nowNanos
                    && (target.queuePosition() > 0 || !claimMeasurement(nowNanos))) {
                // It would only take a slot from a call that can finish. Its deadline timer ends it.
                iterator.remove();
            } else if (admission.isShallow(target)) {
                iterator.remove();
                call.sendAttempt(target, nowNanos);
            } else {
                lacksCapacity = true;
                break;
            }
        }
        if (!waitingCalls.isEmpty() && !pollScheduled) {
            pollScheduled = true;
            context.scheduler.schedule(WAITING_POLL_NANOS, () -> {
                pollScheduled = false;
                dispatchWaitingCalls();
            });
        }
    }

    Failure createQuotaRefusal(long retryAfterNanos) {
        if (quotaMessage.isEmpty()) {
            quotaMessage = formatMessage(
                    Reason.QUOTA_EXCEEDED,
                    "is over its quota of "
                            + BigDecimal.valueOf(policy.getQuotaRate())
                                    .stripTrailingZeros()
                                    .toPlainString()
                            + " requests/s");
        }
        return createRefusal(Reason.QUOTA_EXCEEDED, quotaMessage, retryAfterNanos);
    }

    Failure createOverload(Reason reason, String detail, long retryAfterNanos) {
        return createRefusal(reason, formatMessage(reason, detail), retryAfterNanos);
    }

    /** A critical request cannot wait for this gateway to recover, so it is refused in a way that clients fail over on. */
    private Failure createRefusal(Reason reason, String message, long retryAfterNanos) {
        return isCritical() && context.host.isImpaired()
                ? createFailover()
                : new Failure(reason, message, policy.getFallback(), drawPushbackMillis(retryAfterNanos));
    }

    private Failure createFailover() {
        return new Failure(
                Reason.POLICY_STALE,
                formatMessage(
                        Reason.POLICY_STALE,
                        "cannot be served by gateway '" + context.options.gatewayId()
                                + "', which is cut off or recovering; try another"),
                policy.getFallback(),
                drawPushbackMillis(Router.FAILOVER_PUSHBACK_MILLIS * MILLISECOND));
    }

    Failure createFallback(Reason reason, String detail) {
        return new Failure(reason, formatMessage(reason, detail), policy.getFallback(), 0);
    }

    ModelSummary createSummary() {
        int ejectedCount = ejectedReplicas.size();
        return new ModelSummary(
                name, statistics, routableCount + ejectedCount, ejectedCount, activeCallCount, waitingCalls.size());
    }

    private String formatMessage(Reason reason, String detail) {
        return reason + ": model '" + name + "' " + detail;
    }

    /** Returns between one and two times {@code retryAfterNanos}, so that refused callers do not return together. */
    private int drawPushbackMillis(long retryAfterNanos) {
        int millis = Math.clamp(Math.ceilDiv(retryAfterNanos, MILLISECOND), 20, 3_600_000);
        return millis + context.random.nextInt(millis);
    }
}
