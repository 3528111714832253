package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;
import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.admission.Refusals;
import com.dinvale.modelpool.core.routing.selection.Replica;
import com.dinvale.modelpool.core.routing.selection.ReplicaCriteria;
import com.dinvale.modelpool.core.routing.selection.Target;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its quota check to its terminal reply. Every public method has no effect after that reply.
 *
 * <p>The states are: awaiting a token, admitted, finished. Only an admitted call is dispatched, and one that has
 * been dispatched never ends in an overload. Every path to finished goes through {@link #finishCall}.
 */
final class Call<P> implements CallHandle<P>, TokenCallback {
    private enum State {
        AWAITING_TOKEN,
        ADMITTED,
        FINISHED
    }

    final ReplicaCriteria criteria;
    final CallQueue<P> queue;
    private final ModelRoute<P> route;
    private final ModelContext model;
    private final Scheduler scheduler;
    final InferenceCall<P> caller;
    private final List<Attempt<P>> attempts = new ArrayList<>(0);
    private State state = State.AWAITING_TOKEN;
    private long timeoutNanos;
    private Scheduler.@Nullable Timer deadlineTimer;
    private @Nullable P inputs;
    private int inputBytes;
    private int resultCreditBytes;
    private @Nullable Long inputChecksum;
    private long submittedNanos;
    private @Nullable Target admissionTarget;
    /** An unproven version that has rejected the inputs. The proven one decides whether it was right. */
    private @Nullable ReplicaVersion rejectingVersion;

    /** The same for one that has failed. */
    private @Nullable ReplicaVersion failingVersion;

    /** Null until a client's request calls another model. */
    private @Nullable CallOrigin origin;

    private boolean failedByCrash;
    /** Whether further attempts run alone, because a batch with this call has crashed or overrun. */
    boolean unbatched;

    /** Orders the waiting calls of one rank. */
    long queueSequence;

    private int modelFailureCount;
    private int crashCount;

    /** The replicas that have received the inputs and have not answered a probe since, so that the inputs may have crashed them. */
    private int unconfirmedCount;

    private Reason timeoutReason = Reason.DEADLINE;

    /** Whether the next repetition takes nothing from the retry budget. */
    private boolean budgetExempt;

    private int attemptCount;
    private String workerId = "";
    private long gatewayQueueNanos;

    Call(ModelRoute<P> route, InferenceCall<P> caller, String digest) {
        this.route = route;
        this.caller = caller;
        model = route.model;
        scheduler = model.gateway.scheduler;
        criteria = route.replicas.createCriteria(
                digest, !caller.getModelVersion().isEmpty(), route.claim, route.rankRequest(caller.getCaller()));
        origin = caller.getOrigin();
        if (findLoweredPriority() != null) {
            criteria.requireSharedSlot();
        }
        queue = route.getQueue(digest);
        route.openCallCount++;
        timeoutNanos = Math.clamp(caller.getTimeoutNanos(), 0, model.getPolicy().getDeadlineNanos());
    }

    CallOrigin getOrigin() {
        if (origin == null) {
            origin = new CallOrigin();
        }
        return origin;
    }

    /** Returns the priority of a model above this call, if that is lower than its own model's. */
    @Nullable
    Priority findLoweredPriority() {
        return origin != null && origin.lowersPriority(model.getPolicy().getPriority()) ? origin.maxPriority : null;
    }

    boolean isFinished() {
        return state == State.FINISHED;
    }

    /** Returns false if the call has ended already. */
    boolean acquireToken() {
        acquireTenantToken(caller.getCaller().tenant());
        if (state == State.AWAITING_TOKEN) {
            startDeadlineTimer();
        }
        return state != State.FINISHED;
    }

    /** Takes a token of each quota that applies: the tenant's, that of its key's tenant, and the model's. */
    private void acquireTenantToken(String tenant) {
        ModelPolicy quota = route.tenants.findQuota(tenant);
        if (quota == null) {
            acquireNextToken(tenant);
        } else {
            route.host.acquireToken(quota, caller.isDuplicate(), new TenantToken(this, tenant, quota));
        }
    }

    private void acquireNextToken(String previousTenant) {
        if (state != State.AWAITING_TOKEN) {
            return;
        }
        if (previousTenant.equals(caller.getCaller().keyTenant())) {
            // A flood keeps the bucket below what a duplicate needs, and yields the token that this one takes.
            boolean displacesFlood = !model.isCritical() && criteria.rank.isWithinShare() && criteria.rank.overtakes;
            route.host.acquireToken(model.getPolicy(), caller.isDuplicate() && !displacesFlood, this);
        } else {
            acquireTenantToken(caller.getCaller().keyTenant());
        }
    }

    private record TenantToken(Call<?> call, String tenant, ModelPolicy quota) implements TokenCallback {
        @Override
        public void onTokenGranted() {
            call.acquireNextToken(tenant);
        }

        @Override
        public void onQuotaOverdrawn() {
            onTokenGranted();
        }

        @Override
        public void onTokenDenied(long retryAfterNanos) {
            call.criteria.rank.withdrawOffer();
            call.failCall(call.route.refusals.createTenantRefusal(tenant, quota.getQuotaRate(), retryAfterNanos));
        }
    }

    @Override
    public boolean isYielding() {
        return !criteria.rank.isWithinShare();
    }

    @Override
    public double getReserveFraction() {
        return criteria.rank.reserveFraction;
    }

    @Override
    public void onTokenGranted() {
        if (state != State.AWAITING_TOKEN) {
            return;
        }
        long nowNanos = scheduler.getNanos();
        Target target = queue.isBackedUp(criteria.rank) ? null : queue.selectTarget(criteria, nowNanos);
        Failure refusal = queue.admission.checkCapacity(criteria, target, getRemainingNanos(nowNanos), nowNanos);
        if (refusal != null) {
            refuseCall(timeoutNanos < model.getExecutionNanos() ? refusal.withDetail(describeOwnTimeout()) : refusal);
            return;
        }
        criteria.rank.recordAdmission();
        state = State.ADMITTED;
        route.onCallAdmitted();
        startDeadlineTimer();
        admissionTarget = route.replicas.acceptsDispatch(target, criteria.rank) ? target : null;
        caller.onAdmitted(this);
        admissionTarget = null;
    }

    @Override
    public void onQuotaOverdrawn() {
        criteria.requireExclusiveSlot();
        onTokenGranted();
    }

    @Override
    public void onTokenDenied(long retryAfterNanos) {
        if (state == State.AWAITING_TOKEN) {
            criteria.rank.recordContention(true);
            refuseCall(route.refusals.createQuotaRefusal(retryAfterNanos));
        }
    }

    private void refuseCall(Failure refusal) {
        failCall(Refusals.nameTenant(refusal, caller.getCaller(), criteria.rank));
    }

    /** An attempt has ended, after {@code runNanos} on each of its slots that it did not share with a batch. */
    void recordSlotTime(long runNanos) {
        if (runNanos > 0) {
            long slotNanos = runNanos * model.getThreadCount();
            criteria.rank.recordCost(slotNanos);
            route.host.recordSlotTime(caller.getCaller(), model.name, slotNanos);
        }
    }

    @Override
    public void submitInputs(P payload) {
        if (state != State.ADMITTED || inputs != null) {
            route.host.releasePayload(payload);
            return;
        }
        inputs = payload;
        resultCreditBytes = caller.getResultCreditBytes();
        inputBytes = route.host.getPayloadBytes(payload);
        submittedNanos = scheduler.getNanos();
        route.occupancy.addUsage(0, inputBytes);
        // A request's body may name a shorter timeout than its headers did.
        if (caller.getTimeoutNanos() < timeoutNanos) {
            timeoutNanos = Math.max(0, caller.getTimeoutNanos());
            startDeadlineTimer();
        }
        if (failIfQuarantined()) {
            return;
        }
        if (admissionTarget != null) {
            sendAttempt(admissionTarget, submittedNanos);
        } else if (queue.isBackedUp(criteria.rank)) {
            route.addWaitingCall(this);
        } else {
            dispatchCall();
        }
    }

    /** Returns whether the call has ended, because its inputs are known to crash the model. */
    private boolean failIfQuarantined() {
        boolean quarantined = isQuarantined();
        if (quarantined) {
            failWithFallback(Reason.MODEL_FAILED, "did not run these inputs, because they have just crashed a replica");
        }
        return quarantined;
    }

    private boolean isQuarantined() {
        return inputs != null
                && route.quarantine.hasSuspects()
                && route.quarantine.containsInput(inputBytes, this::getInputChecksum);
    }

    private long getInputChecksum() {
        if (inputChecksum == null) {
            inputChecksum = route.host.computeChecksum(Objects.requireNonNull(inputs));
        }
        return inputChecksum;
    }

    int getResultCreditBytes() {
        return resultCreditBytes;
    }

    void onResultReady(Attempt<P> attempt, int resultBytes) {
        if (resultBytes <= resultCreditBytes) {
            attempt.sendCreditIfSufficient(resultCreditBytes);
        } else {
            caller.onResultReady(resultBytes);
        }
    }

    @Override
    public void grantResultCredit(int resultBytes) {
        if (state == State.ADMITTED) {
            resultCreditBytes = Math.max(resultCreditBytes, resultBytes);
            attempts.forEach(attempt -> attempt.sendCreditIfSufficient(resultCreditBytes));
        }
    }

    @Override
    public void releaseInputs() {
        if (inputs != null) {
            recordInputCompletion();
            queue.removeCall(this);
            route.host.releasePayload(inputs);
            inputs = null;
            if (attempts.isEmpty()) {
                failWithLostResult();
            }
        }
    }

    private void recordInputCompletion() {
        if (inputs != null && route.quarantine.hasSuspects()) {
            route.quarantine.recordCompletion(inputBytes, this::getInputChecksum);
        }
    }

    private void failWithLostResult() {
        failWithFallback(timeoutReason, "lost its result on " + workerId + " while this gateway had no buffer for it");
    }

    @Override
    public void rejectInputs(Failure failure) {
        failCall(failure);
    }

    @Override
    public void cancel() {
        attempts.forEach(Attempt::onCallerCancelled);
        finishCall();
    }

    /** The fallback is produced slightly early, so that it arrives by the deadline. */
    long getRemainingNanos(long nowNanos) {
        return caller.getArrivalNanos() + timeoutNanos - Math.min(2 * MILLISECOND, timeoutNanos / 100) - nowNanos;
    }

    void sendAttempt(Target target, long nowNanos) {
        long remainingNanos = getRemainingNanos(nowNanos);
        if (!failIfQuarantined() && inputs != null && remainingNanos > 0) {
            gatewayQueueNanos = criteria.getExecutionCount() == 1 ? nowNanos - submittedNanos : gatewayQueueNanos;
            attemptCount++;
            // A request that only a canary has had adds nothing to the load for which the serving versions are sized.
            budgetExempt = criteria.getExecutionCount() == 1
                    && !route.replicas.isServing(target.replica())
                    && route.replicas.hasAlternative(target.replica(), criteria);
            workerId = target.replica().workerId;
            attempts.add(new Attempt<>(this, route, target, nowNanos));
            attempts.getLast().sendInputs(inputs, inputBytes, nowNanos + remainingNanos);
        }
    }

    void onAttemptCompleted(Attempt<P> attempt, Completed completed, P outputs) {
        attempts.remove(attempt);
        String digest = attempt.replica.digest;
        if (state == State.FINISHED) {
            return;
        }
        workerId = attempt.replica.workerId;
        recordInputCompletion();
        boolean rejected = completed.getStatus() == Completed.Status.INVALID_INPUT;
        if (rejected && attempt.unproven && route.replicas.hasAlternative(attempt.replica, criteria)) {
            rejectingVersion = attempt.replica.version;
            onAttemptFailed(
                    attempt,
                    Reason.MODEL_FAILED,
                    "was rejected by the unproven " + digest + ": " + completed.getErrorMessage());
        } else if (rejected) {
            recordRejection(true);
            route.statistics.recordInvalidInput(attempt.replica.version, true);
            failCall(Failure.createInvalid(
                    completed.getOutputsTooLarge() ? Reason.TOO_LARGE : Reason.BAD_REQUEST,
                    "model '" + model.name + "' rejected the inputs: " + completed.getErrorMessage()));
        } else if (!model.isApproved(digest)) {
            onAttemptFailed(attempt, Reason.DIGEST_REVOKED, "ran on " + digest + ", which is no longer approved");
        } else if (criteria.digest.isEmpty() && model.getRoles().isHalted(attempt.replica.version)) {
            budgetExempt = true;
            onAttemptFailed(attempt, Reason.MODEL_FAILED, "ran on " + digest + ", whose rollout has halted meanwhile");
        } else if (!route.host.hasLease()) {
            failWithFallback(
                    Reason.DEADLINE,
                    "ran on " + digest + ", whose approval cannot be confirmed: this gateway's lease expired");
        } else {
            attempts.forEach(Attempt::detachIfUnproven);
            finishCall();
            recordRejection(false);
            route.statistics.recordResult(attempt.replica.version, scheduler.getNanos() - caller.getArrivalNanos());
            caller.onResult(
                    digest,
                    outputs,
                    new CallTrace(
                            workerId,
                            attemptCount,
                            gatewayQueueNanos + completed.getQueueNanos(),
                            completed.getServiceNanos()));
        }
    }

    private void recordUnprovenFailure(boolean shared) {
        if (failingVersion != null) {
            route.statistics.recordModelFailure(failingVersion, shared, failedByCrash);
            failingVersion = null;
        }
    }

    private void recordRejection(boolean clientError) {
        if (rejectingVersion != null) {
            route.statistics.recordInvalidInput(rejectingVersion, clientError);
        }
    }

    void onAttemptRefused(Attempt<P> attempt, Refused.Cause cause) {
        attempts.remove(attempt);
        criteria.recordRefusal();
        if (state == State.FINISHED || hasPendingAttempt()) {
            return;
        }
        if (inputs == null && attempts.isEmpty()) {
            failWithLostResult();
        }
        boolean tooLate = cause == Refused.Cause.EXPIRED
                && getRemainingNanos(scheduler.getNanos()) <= model.serviceTime.getMeanNanos();
        // An overdue attempt was replaced already, unless the budget forbade it.
        if (!tooLate && inputs != null && (attempt.isPending() || attempts.isEmpty())) {
            dispatchCall();
        }
    }

    /** Returns what the requests of a batch must have in common: a program never gets the rows of two keys or tenants in one request. */
    Caller getBatchingCaller(Replica replica) {
        return switch (replica.version.getRuntime()) {
            case "onnx", "synthetic" -> Caller.ANONYMOUS;
            default -> caller.getCaller();
        };
    }

    void onModelFailed(Attempt<P> attempt, Completed completed) {
        if (completed.getDependencyFailed()
                && !(attempt.unproven && route.replicas.hasAlternative(attempt.replica, criteria))) {
            // Its calls have had their own retries. Only a proven version may do better.
            attempts.remove(attempt);
            recordUnprovenFailure(true);
            failWithFallback(Reason.DEPENDENCY_FAILED, "failed, because " + completed.getErrorMessage());
            return;
        }
        if (completed.getCrashed() && completed.getBatchSize() > 1) {
            // Any request of the batch may be the cause, so only a failure alone counts against this one.
            unbatched = true;
            budgetExempt = true;
            onAttemptFailed(attempt, Reason.MODEL_FAILED, describeFailure(attempt, completed));
            return;
        }
        modelFailureCount++;
        recordUnprovenFailure(!attempt.unproven);
        if (attempt.unproven && state != State.FINISHED) {
            failingVersion = attempt.replica.version;
            failedByCrash = completed.getCrashed();
            // The repetition decides whether the failure counts against the version.
            budgetExempt = true;
        } else {
            route.statistics.recordModelFailure(attempt.replica.version, false, completed.getCrashed());
        }
        if (completed.getCrashed() && ++crashCount == THRESHOLDS.maxModelFailures() && inputs != null) {
            route.quarantine.recordRepeatedCrash(inputBytes, this::getInputChecksum);
        }
        onAttemptFailed(attempt, Reason.MODEL_FAILED, describeFailure(attempt, completed));
    }

    private String describeFailure(Attempt<P> attempt, Completed completed) {
        return "failed on " + attempt.replica.workerId + ": " + completed.getErrorMessage();
    }

    void onAttemptFailed(Attempt<P> attempt, Reason reason, String detail) {
        attempts.remove(attempt);
        criteria.recordFailure(attempt.replica);
        timeoutReason = reason;
        if (state == State.FINISHED || hasPendingAttempt()) {
            return;
        }
        long nowNanos = scheduler.getNanos();
        boolean retryable = queue.admission.canServeInTime(criteria.digest, getRemainingNanos(nowNanos), nowNanos);
        if (!(retryable && tryRepeat(AttemptEvent.RETRIED)) && attempts.stream().allMatch(Attempt::isCancelled)) {
            failWithFallback(reason, detail);
        }
    }

    void addUnconfirmedCount(int change) {
        unconfirmedCount += change;
    }

    void onAttemptOverdue() {
        if (!hasPendingAttempt()) {
            tryRepeat(AttemptEvent.HEDGED);
        }
    }

    /** An attempt has computed for {@code computedNanos}, far longer than the model's requests do, and goes on. */
    void onAttemptOverrun(long computedNanos) {
        if (!route.admitOverrun(this, scheduler.getNanos() - computedNanos)) {
            failWithFallback(
                    Reason.DEADLINE,
                    "was stopped after computing for " + computedNanos / MILLISECOND
                            + "ms, because such requests held half of its slots while others waited");
        }
    }

    /** The leader cannot load the replica that the call waits for. A call that has only just arrived is refused. */
    void onLoadBlocked(BlockedModel.Cause cause, String detail) {
        if (cause == BlockedModel.Cause.LOADS_FAIL) {
            failWithFallback(Reason.MODEL_FAILED, detail);
        } else if (attemptCount == 0 && scheduler.getNanos() - submittedNanos < 2 * THRESHOLDS.reportIntervalNanos()) {
            failCall(route.refusals.createOverload(Reason.MODEL_LOADING, detail, THRESHOLDS.recheckNanos()));
        } else {
            failWithFallback(Reason.DEADLINE, detail);
        }
    }

    void failWithFallback(Reason reason, String detail) {
        failCall(route.refusals.createFallback(reason, detail));
    }

    /** Whether an attempt has been hedged: another one is under way, or the call is queued to send one. */
    boolean hasOtherAttempt() {
        return attempts.size() > 1 || queue.containsCall(this);
    }

    /** Whether an attempt is pending, or the call is queued to send one. */
    private boolean hasPendingAttempt() {
        return queue.containsCall(this)
                || (!attempts.isEmpty() && attempts.stream().anyMatch(Attempt::isPending));
    }

    private boolean tryRepeat(AttemptEvent event) {
        long nowNanos = scheduler.getNanos();
        if (inputs == null
                || criteria.getExecutionCount() >= THRESHOLDS.maxExecutions()
                || modelFailureCount >= THRESHOLDS.maxModelFailures()
                || unconfirmedCount
                        >= Math.max(
                                THRESHOLDS.maxModelFailures(),
                                (route.replicas.getRoutableCount() + route.replicas.getEjectedCount()) / 2)
                || isQuarantined()
                || getRemainingNanos(nowNanos) < model.serviceTime.getMeanNanos()) {
            return false;
        }
        if ((origin != null && origin.depth > 0 && !origin.tryTakeAttempt())
                || (!budgetExempt && !route.retryBudget.tryWithdraw(nowNanos))) {
            route.statistics.recordAttempt(AttemptEvent.BUDGET_EXHAUSTED);
            return false;
        }
        // Only the newest overdue attempt goes on, so one request never holds more than two slots.
        for (int index = 0; index < attempts.size() - 1; index++) {
            attempts.get(index).cancelAttempt();
        }
        criteria.recordRepeat();
        route.statistics.recordAttempt(event);
        dispatchCall();
        return true;
    }

    private void dispatchCall() {
        long nowNanos = scheduler.getNanos();
        Target target = queue.selectTarget(criteria, nowNanos);
        if (target != null && route.replicas.acceptsDispatch(target, criteria.rank)) {
            sendAttempt(target, nowNanos);
        } else {
            route.addWaitingCall(this);
        }
    }

    private void startDeadlineTimer() {
        if (deadlineTimer != null) {
            deadlineTimer.cancel();
        }
        deadlineTimer = scheduler.schedule(getRemainingNanos(scheduler.getNanos()), new Deadline(this));
    }

    /** Not a lambda, for the reason at {@code Attempt.Timeout}. */
    private record Deadline(Call<?> call) implements Runnable {
        @Override
        public void run() {
            call.onDeadline();
        }
    }

    private void onDeadline() {
        if (state == State.AWAITING_TOKEN) {
            onTokenDenied(0);
            return;
        }
        if (queue.containsCall(this) && !route.replicas.hasReplica(criteria.digest)) {
            queue.loads.onWaitExpired(timeoutNanos);
        }
        attempts.forEach(Attempt::recordTimeout);
        failWithFallback(
                timeoutReason,
                "has no result within its deadline of " + Durations.formatNanos(timeoutNanos) + describeOwnTimeout());
    }

    /** A timeout in seconds or milliseconds is a common mistake, which would otherwise look like an overload. */
    private String describeOwnTimeout() {
        return timeoutNanos < model.getPolicy().getDeadlineNanos()
                ? "; the request's own timeout is " + timeoutNanos / 1000 + " microseconds"
                : "";
    }

    private void failCall(Failure failure) {
        long queueNanos =
                inputs != null && attemptCount == 0 ? scheduler.getNanos() - submittedNanos : gatewayQueueNanos;
        if (finishCall()) {
            route.statistics.recordFailure(failure.reason());
            caller.onFailure(failure, new CallTrace(workerId, attemptCount, queueNanos, 0));
        }
    }

    /** Releases everything that the call holds. Returns true exactly once. */
    private boolean finishCall() {
        if (state == State.FINISHED) {
            return false;
        }
        if (state == State.ADMITTED) {
            route.onCallFinished(this, inputBytes);
        }
        state = State.FINISHED;
        route.openCallCount--;
        recordUnprovenFailure(false);
        if (deadlineTimer != null) {
            deadlineTimer.cancel();
        }
        attempts.forEach(Attempt::cancelAttempt);
        if (inputs != null) {
            route.host.releasePayload(inputs);
            inputs = null;
        }
        return true;
    }
}
