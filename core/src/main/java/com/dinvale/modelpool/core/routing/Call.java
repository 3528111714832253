package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.RoutingContext.MILLISECOND;

import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its quota check to its terminal reply. Every public method is harmless after that reply.
 *
 * <p>The states are: awaiting a token, admitted, finished. Only a call that awaits its token can end in an overload,
 * and only an admitted one is dispatched. Every path to finished goes through {@link #finishCall}.
 */
public final class Call<P> implements CallHandle<P>, TokenCallback {
    /** Attempts that a worker may have executed; refused ones do not count. */
    static final int MAX_EXECUTIONS = 6;

    /** An input that crashes the model must not take many replicas with it. */
    static final int MAX_MODEL_FAILURES = 2;

    private enum State {
        AWAITING_TOKEN,
        ADMITTED,
        FINISHED
    }

    /** The requested digest; empty for any. */
    final String digest;

    final long deadlineNanos;
    int refusalCount;

    private final ModelRoute<P> route;
    private final RoutingContext<P> context;
    private final InferenceCall<P> caller;
    private final long timeoutNanos;
    private final List<Attempt<P>> attempts = new ArrayList<>(0);
    private State state = State.AWAITING_TOKEN;
    private Scheduler.@Nullable Timer deadlineTimer;
    private @Nullable P inputs;
    private int inputBytes;
    private @Nullable Target<P> admissionTarget;
    private @Nullable Replica<P> failedReplica;
    private int executionCount = 1;
    private int modelFailureCount;
    private int attemptCount;
    private String lastWorkerId = "";
    private Reason timeoutReason = Reason.DEADLINE;

    Call(ModelRoute<P> route, InferenceCall<P> caller, String digest) {
        this.route = route;
        this.caller = caller;
        this.digest = digest;
        context = route.context;
        timeoutNanos = Math.clamp(caller.getTimeoutNanos(), 0, route.policy.getDeadlineNanos());
        // The fallback is produced slightly early, so that it arrives by the deadline.
        deadlineNanos = caller.getArrivalNanos() + timeoutNanos - Math.min(2 * MILLISECOND, timeoutNanos / 100);
    }

    void acquireToken() {
        context.host.acquireToken(route.policy, this);
        if (state == State.AWAITING_TOKEN) {
            startDeadlineTimer();
        }
    }

    @Override
    public void onTokenGranted() {
        if (state != State.AWAITING_TOKEN) {
            return;
        }
        long nowNanos = context.scheduler.getNanos();
        Target<P> target = route.isBackedUp() ? null : route.selectTarget(this, nowNanos);
        Failure refusal = route.admission.checkCapacity(this, target, nowNanos);
        if (refusal != null) {
            failCall(refusal);
            return;
        }
        state = State.ADMITTED;
        route.onCallAdmitted();
        startDeadlineTimer();
        admissionTarget = target != null && route.admission.isShallow(target) ? target : null;
        caller.onAdmitted(this);
        admissionTarget = null;
    }

    @Override
    public void onTokenDenied(long retryAfterNanos) {
        if (state == State.AWAITING_TOKEN) {
            failCall(route.createQuotaRefusal(retryAfterNanos));
        }
    }

    @Override
    public void submitInputs(P payload) {
        if (state != State.ADMITTED || inputs != null) {
            context.host.releasePayload(payload);
            return;
        }
        inputs = payload;
        inputBytes = context.host.getPayloadBytes(payload);
        route.addInputBytes(inputBytes);
        if (admissionTarget != null) {
            sendAttempt(admissionTarget, context.scheduler.getNanos());
        } else if (route.isBackedUp()) {
            route.addWaitingCall(this);
        } else {
            dispatchCall();
        }
    }

    @Override
    public void rejectInputs(Failure failure) {
        failCall(failure);
    }

    @Override
    public void cancel() {
        finishCall();
    }

    boolean isFinished() {
        return state == State.FINISHED;
    }

    boolean acceptsEveryReplica() {
        return digest.isEmpty() && attempts.isEmpty() && failedReplica == null;
    }

    /** Whether the next attempt may go to {@code replica}. */
    boolean acceptsReplica(Replica<P> replica, long nowNanos) {
        if (replica.backoffEndNanos - nowNanos > 0
                || (replica == failedReplica && route.getRoutableCount() > 1)
                || !(digest.isEmpty() || digest.equals(replica.digest))) {
            return false;
        }
        for (int index = 0; index < attempts.size(); index++) {
            if (attempts.get(index).replica.worker == replica.worker) {
                return false;
            }
        }
        return true;
    }

    void sendAttempt(Target<P> target, long nowNanos) {
        long remainingNanos = deadlineNanos - nowNanos;
        if (inputs != null && remainingNanos > 0) {
            // An attempt that starts later than this would almost certainly finish after the deadline.
            long startByNanos =
                    deadlineNanos - Math.min(route.serviceTime.getMeanNanos() * 3 / 4, remainingNanos * 3 / 4);
            Attempt<P> attempt = target.replica().worker.sendDispatch(this, target, inputs, nowNanos, startByNanos);
            attempts.add(attempt);
            attemptCount++;
            lastWorkerId = attempt.replica.worker.workerId;
            attempt.onSent(inputBytes);
        }
    }

    void onAttemptCompleted(Attempt<P> attempt, Completed completed, P outputs) {
        attempts.remove(attempt);
        String resultDigest = attempt.replica.digest;
        if (isFinished()) {
            return;
        }
        if (completed.getStatus() == Completed.Status.INVALID_INPUT) {
            failCall(Failure.createInvalid(
                    Reason.BAD_REQUEST,
                    "model '" + route.name + "' rejected the inputs: " + completed.getErrorMessage()));
        } else if (context.policy.findApproval(route.name, resultDigest) == null) {
            onAttemptFailed(attempt, Reason.DIGEST_REVOKED, "ran on " + resultDigest + ", which is no longer approved");
        } else if (!context.host.hasLease()) {
            failWithFallback(
                    Reason.DIGEST_REVOKED,
                    "ran on " + resultDigest + ", whose approval cannot be confirmed: this gateway's lease expired");
        } else {
            finishCall();
            route.statistics.recordResult(resultDigest, context.scheduler.getNanos() - caller.getArrivalNanos());
            context.demand.markActive(route);
            caller.onResult(
                    resultDigest,
                    outputs,
                    new CallTrace(
                            attempt.replica.worker.workerId,
                            attemptCount,
                            completed.getQueueNanos(),
                            completed.getServiceNanos()));
        }
    }

    void onAttemptRefused(Attempt<P> attempt, Refused.Cause cause) {
        attempts.remove(attempt);
        refusalCount++;
        if (isFinished() || attempt.overdue || hasPendingAttempt()) {
            // An overdue attempt was replaced already, unless the budget forbade it.
            if (!isFinished() && attempts.isEmpty() && !route.isWaiting(this)) {
                dispatchCall();
            }
        } else if (cause != Refused.Cause.EXPIRED
                || deadlineNanos - context.scheduler.getNanos() > route.serviceTime.getMeanNanos()) {
            dispatchCall();
        }
    }

    void onAttemptFailed(Attempt<P> attempt, Reason reason, String detail) {
        attempts.remove(attempt);
        if (isFinished()) {
            return;
        }
        failedReplica = attempt.replica;
        timeoutReason = reason;
        modelFailureCount += reason == Reason.MODEL_FAILED ? 1 : 0;
        if (hasPendingAttempt() || route.isWaiting(this)) {
            return;
        }
        boolean retryable = modelFailureCount < MAX_MODEL_FAILURES && route.admission.canServeInTime(this);
        if (!(retryable && tryRepeat(AttemptEvent.RETRIED)) && attempts.isEmpty()) {
            failWithFallback(reason, detail);
        }
    }

    void onAttemptOverdue() {
        if (!hasPendingAttempt() && !route.isWaiting(this)) {
            tryRepeat(AttemptEvent.HEDGED);
        }
    }

    void failWithFallback(Reason reason, String detail) {
        failCall(route.createFallback(reason, detail));
    }

    /** Whether no attempt has been sent yet. */
    boolean isUndispatched() {
        return refusalCount == 0 && executionCount == 1;
    }

    /** Whether an attempt has been hedged: another one is under way, or the call waits to send one. */
    boolean hasOtherAttempt() {
        return attempts.size() > 1 || route.isWaiting(this);
    }

    private boolean hasPendingAttempt() {
        for (int index = 0; index < attempts.size(); index++) {
            if (!attempts.get(index).overdue) {
                return true;
            }
        }
        return false;
    }

    private boolean tryRepeat(AttemptEvent event) {
        long nowNanos = context.scheduler.getNanos();
        if (executionCount >= MAX_EXECUTIONS || deadlineNanos - nowNanos < route.serviceTime.getMeanNanos()) {
            return false;
        }
        if (!route.retryBudget.tryWithdraw(nowNanos)) {
            route.statistics.recordAttempt(AttemptEvent.BUDGET_EXHAUSTED);
            return false;
        }
        executionCount++;
        route.statistics.recordAttempt(event);
        dispatchCall();
        return true;
    }

    private void dispatchCall() {
        long nowNanos = context.scheduler.getNanos();
        Target<P> target = route.selectTarget(this, nowNanos);
        if (target != null && route.admission.isShallow(target)) {
            sendAttempt(target, nowNanos);
        } else {
            route.addWaitingCall(this);
        }
    }

    private void startDeadlineTimer() {
        if (deadlineTimer == null) {
            deadlineTimer = context.scheduler.schedule(deadlineNanos - context.scheduler.getNanos(), this::onDeadline);
        }
    }

    private void onDeadline() {
        if (state == State.AWAITING_TOKEN) {
            onTokenDenied(0);
            return;
        }
        if (route.isWaiting(this)) {
            route.admission.onWaitExpired();
        }
        failWithFallback(timeoutReason, "has no result within its deadline of " + Durations.formatNanos(timeoutNanos));
    }

    private void failCall(Failure failure) {
        if (finishCall()) {
            route.recordFailure(failure.reason());
            caller.onFailure(failure, new CallTrace(lastWorkerId, attemptCount, 0, 0));
        }
    }

    /** Releases everything that the call holds. Returns true exactly once. */
    private boolean finishCall() {
        if (isFinished()) {
            return false;
        }
        if (state == State.ADMITTED) {
            route.onCallFinished(this);
        }
        state = State.FINISHED;
        if (deadlineTimer != null) {
            deadlineTimer.cancel();
        }
        for (int index = 0; index < attempts.size(); index++) {
            attempts.get(index).cancelAttempt();
        }
        if (inputs != null) {
            route.addInputBytes(-inputBytes);
            context.host.releasePayload(inputs);
            inputs = null;
        }
        return true;
    }
}
