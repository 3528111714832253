package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import org.jspecify.annotations.Nullable;

/** One dispatch of a call to one replica. It lasts until the worker answers or its link closes. */
final class Attempt<P> {
    /** Transfer time allowed for inputs, which corresponds to 50 MB/s. */
    private static final long NANOS_PER_INPUT_BYTE = 20;

    private static final long MIN_BACKOFF_NANOS = 2 * RoutingContext.MILLISECOND;

    final long id;
    final Call<P> call;
    final Replica<P> replica;
    final Target<P> target;
    final long sentNanos;

    /** Whether the call no longer counts on this attempt. It may still deliver the result. */
    boolean overdue;

    /** Whether the worker refused it for lack of a slot. */
    boolean refusedBusy;

    /** The backlog and the time until a free slot that the worker's reply gave; -1 and 0 if it gave none. */
    int reportedBacklog = -1;

    long reportedFreeInNanos;

    private final ModelRoute<P> route;
    private final RoutingContext<P> context;
    private Scheduler.@Nullable Timer timer;

    Attempt(long id, Call<P> call, Target<P> target, long nowNanos) {
        this.id = id;
        this.call = call;
        this.target = target;
        replica = target.replica();
        route = replica.route;
        context = route.context;
        sentNanos = nowNanos;
    }

    void onSent(int inputBytes) {
        replica.attempts.add(this);
        route.inFlightCount++;
        route.strategy.onAttemptSent(this);
        route.statistics.recordAttempt(AttemptEvent.SENT);
        long transitNanos = route.getReplyTimeoutNanos() + inputBytes * NANOS_PER_INPUT_BYTE;
        if (target.mode() == DispatchMode.QUEUE) {
            setTimeout(
                    transitNanos + target.waitNanos() + route.getServiceTimeoutNanos() + route.getMinDetectionNanos(),
                    this::checkProgress);
        } else {
            setTimeout(transitNanos, this::onReplyOverdue);
        }
    }

    void onStarted(long waitNanos, long nowNanos) {
        context.roundTrip.addSample(nowNanos - sentNanos);
        route.strategy.onAttemptAccepted(this, waitNanos);
        if (!call.isFinished()) {
            // The worker has the attempt, so only the return trip and the variation of the round trip remain.
            long timeoutNanos = route.getServiceTimeoutNanos()
                    + route.getReplyTimeoutNanos()
                    - context.roundTrip.getMeanNanos()
                    + (waitNanos > 0 ? waitNanos + route.serviceTime.getExcessNanos() : 0);
            overdue = overdue && call.hasOtherAttempt();
            long lateNanos = waitNanos + route.serviceTime.getMeanNanos() * 5 / 4 + context.roundTrip.getMeanNanos();
            awaitResult(nowNanos + timeoutNanos, lateNanos);
        }
    }

    /**
     * Large inputs and stalls of other workers raise the measured timeout, possibly past the deadline. So until
     * {@code dueNanos}, probes tell a stopped worker, where a hedge helps, from a long computation, where it only adds load.
     */
    private void awaitResult(long dueNanos, long probeDelayNanos) {
        long timeoutNanos = dueNanos - context.scheduler.getNanos();
        long probeTimeoutNanos = route.getReplyTimeoutNanos() + route.policy.getDeadlineNanos() / 32;
        if (timeoutNanos <= probeDelayNanos + probeTimeoutNanos) {
            setTimeout(Math.max(0, timeoutNanos), this::onReplyOverdue);
            return;
        }
        setTimeout(probeDelayNanos, () -> {
            long probedNanos = context.scheduler.getNanos();
            replica.startProbe();
            setTimeout(probeTimeoutNanos, () -> {
                if (replica.isHealthySince(probedNanos)) {
                    awaitResult(dueNanos, route.serviceTime.getMeanNanos() / 2);
                } else {
                    onReplyOverdue();
                }
            });
        });
    }

    void onRefused(Refused refused, long nowNanos) {
        route.statistics.recordAttempt(AttemptEvent.REFUSED);
        Refused.Cause cause = refused.getCause();
        if (cause == Refused.Cause.BUSY) {
            refusedBusy = true;
            reportedBacklog = refused.getBacklog();
            reportedFreeInNanos = refused.getFreeInNanos();
            context.roundTrip.addSample(nowNanos - sentNanos);
        }
        if (cause == Refused.Cause.NOT_READY || cause == Refused.Cause.NOT_APPROVED) {
            // A new replica table or a relayed policy is on its way.
            replica.backoffEndNanos = nowNanos + 25 * MIN_BACKOFF_NANOS;
        } else if (refusedBusy
                && (target.mode() == DispatchMode.QUEUE || reportedFreeInNanos <= target.maxWaitNanos())) {
            replica.backoffEndNanos =
                    nowNanos + Math.max(MIN_BACKOFF_NANOS, route.serviceTime.getMeanNanos() / replica.getSlotCount());
        }
        endAttempt();
        call.onAttemptRefused(this, cause);
    }

    void onCompleted(Completed completed, P outputs, long nowNanos) {
        boolean failed =
                completed.getStatus() != Completed.Status.OK && completed.getStatus() != Completed.Status.INVALID_INPUT;
        reportedBacklog = completed.getBacklog();
        reportedFreeInNanos = completed.getFreeInNanos();
        if (completed.getStatus() == Completed.Status.OK) {
            route.recordServiceTime(completed.getServiceNanos(), nowNanos);
            route.responseTime.addSample(nowNanos - sentNanos);
            context.roundTrip.addSample(
                    Math.max(0, nowNanos - sentNanos - completed.getQueueNanos() - completed.getServiceNanos()));
        }
        endAttempt();
        if (failed) {
            route.statistics.recordModelFailure(replica.digest);
            context.demand.markActive(route);
            replica.recordFailure();
            call.onAttemptFailed(
                    this,
                    Reason.MODEL_FAILED,
                    "failed on " + replica.worker.workerId + ": " + completed.getErrorMessage());
        } else {
            call.onAttemptCompleted(this, completed, outputs);
            replica.recordSuccess();
        }
        route.dispatchWaitingCalls();
    }

    void onWorkerLost() {
        endAttempt();
        call.onAttemptFailed(this, Reason.WORKER_LOST, "lost its link to " + replica.worker.workerId);
    }

    /** The call has ended, so the worker should not start this attempt. */
    void cancelAttempt() {
        cancelTimeout();
        replica.worker.sendCancel(id);
    }

    void markOverdue() {
        if (!overdue && !call.isFinished()) {
            overdue = true;
            cancelTimeout();
            call.onAttemptOverdue();
        }
    }

    private void onReplyOverdue() {
        replica.markSuspect();
        markOverdue();
    }

    /** A queued attempt may be late only because others go first, so a probe decides, for a third of the time left. */
    private void checkProgress() {
        long nowNanos = context.scheduler.getNanos();
        long remainingNanos = call.deadlineNanos - nowNanos;
        if (replica.isUnresponsive()) {
            markOverdue();
        } else if (nowNanos - sentNanos > remainingNanos / 2) {
            replica.starvedUntilNanos = nowNanos + RoutingContext.SECOND;
            replica.probeIfQuiet(nowNanos - sentNanos);
            markOverdue();
        } else if (replica.exclusiveSlots > 0) {
            onReplyOverdue();
        } else {
            long intervalNanos =
                    Math.max(route.getServiceTimeoutNanos() + route.getReplyTimeoutNanos(), remainingNanos / 8);
            replica.probeIfQuiet(intervalNanos);
            setTimeout(intervalNanos, this::checkProgress);
        }
    }

    private void endAttempt() {
        cancelTimeout();
        replica.attempts.remove(this);
        route.inFlightCount--;
        route.strategy.onAttemptEnded(this);
    }

    private void setTimeout(long timeoutNanos, Runnable task) {
        cancelTimeout();
        if (context.options.hedging()) {
            timer = context.scheduleTimeout(timeoutNanos, task);
        }
    }

    private void cancelTimeout() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
