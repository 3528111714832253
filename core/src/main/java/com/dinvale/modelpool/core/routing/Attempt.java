package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ChildCall;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Progress;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.Started;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.health.DigestProfile;
import com.dinvale.modelpool.core.routing.health.LatencyClass;
import com.dinvale.modelpool.core.routing.overload.MachineLimiter;
import com.dinvale.modelpool.core.routing.selection.Replica;
import com.dinvale.modelpool.core.routing.selection.SlotReport;
import com.dinvale.modelpool.core.routing.selection.Target;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.tenant.RequestRank;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One dispatch of a call to one replica. It lasts until the worker answers or its link closes.
 *
 * <p>One rule decides on a hedge. Once the result is due, the worker is asked repeatedly for the attempt's progress.
 * The attempt is overdue when an answer does not come, or when it has lost more time than it has computed. A request that
 * is slow by itself keeps receiving CPU time, so it stays on one slot. So does one whose peers all lack CPU time
 * too, because a hedge would take more of it. journal/hedging.md has the measurements.
 */
final class Attempt<P> {
    final Replica replica;
    /** Whether a rollout or a held canary is judged by the outcome. */
    final boolean unproven;

    private final Call<P> call;
    private final ModelRoute<P> route;
    private final ModelContext model;
    private final Target target;
    private final WorkerSession<P> session;
    private final long sentNanos;
    /** Fixed at the dispatch, so that the attempts of one stall cannot raise the limit for each other. */
    private final long sampleLimitNanos;

    private final MachineLimiter.Permit permit;

    private long id;
    private long expectedStartNanos;
    private long probedNanos;
    private int noticeDelayNanos;

    /** The link's {@link WorkerSession#getTransferNanos} at the dispatch, or at the last report of progress. */
    private long initialTransferNanos;

    /** The service time that the attempt's reported CPU time stands for. */
    private long computedNanos;

    /** Whether the call no longer waits for this attempt. It may still deliver the result. */
    private boolean overdue;

    /** Whether the worker has accepted the attempt, and the model process has not answered since then. */
    private boolean unconfirmed;

    /** Whether the attempt has less time than the mean execution. */
    private boolean admissionProbe;

    private boolean cancelled;
    private boolean latencyClassRecorded;
    private long stopNanos;

    /** The size of the result that the worker holds until it gets a credit, and since when; 0 for none. */
    private int heldResultBytes;

    private long heldSinceNanos;

    /** The time for which it has waited for a credit or for other models. */
    private long creditWaitNanos;

    /** Null until the attempt calls another model. */
    private @Nullable ChildCalls<P> children;

    private boolean awaitsChildren;
    private Scheduler.@Nullable Timer timer;
    private Scheduler.@Nullable Timer unprovenTimer;
    private ModelStatistics.@Nullable RunningAttempt running;
    /** The call has its result from another attempt, and this one runs on for its outcome. */
    private boolean detached;

    Attempt(Call<P> call, ModelRoute<P> route, Target target, long nowNanos) {
        this.call = call;
        this.route = route;
        this.target = target;
        model = route.model;
        replica = target.replica();
        unproven = route.replicas.isUnproven(replica);
        session = route.getSession(replica);
        sentNanos = nowNanos;
        permit = replica.machine.acquirePermit(route.claim, nowNanos);
        sampleLimitNanos = model.serviceTime.getSampleLimitNanos();
    }

    boolean isPending() {
        return !overdue && !cancelled;
    }

    /** The deadline has passed. An attempt that was computing normally has shown a lower bound of its service time. */
    void recordTimeout() {
        if (isPending() && computedNanos > 0) {

            route.statistics.recordServiceTime(computedNanos);
        }
    }

    boolean isCancelled() {
        return cancelled;
    }

    void sendInputs(P inputs, int inputBytes, long deadlineNanos) {
        // An attempt that starts later than this would almost certainly finish after the deadline.
        long lastStartNanos = deadlineNanos
                - (long) (THRESHOLDS.maxWaitShare()
                        * (double) Math.min(model.serviceTime.getMeanNanos(), deadlineNanos - sentNanos));
        DispatchMode mode = call.criteria.isExclusiveOnly() ? DispatchMode.START_EXCLUSIVE : target.mode();
        Caller caller = call.getBatchingCaller(replica);
        Dispatch.Builder dispatch = replica.createDispatch()
                .setMode(mode)
                .setResultCreditBytes(call.getResultCreditBytes())
                .setUnbatched(call.unbatched)
                .setCaller(caller.keyName())
                .setTenant(caller.tenant())
                .setBulk(caller.bulk())
                .setEnvironment(model.getEnvironment(replica.digest))
                .setRank(call.criteria.rank.value)
                .setSentNanos(sentNanos)
                .setWaitingCount(call.queue.countCalls())
                .setMaxWaitNanos(Math.min(target.maxWaitNanos(), lastStartNanos - sentNanos));
        Priority lowered = call.findLoweredPriority();
        if (lowered != null) {
            // The worker queues it behind the work that outranks it there.
            mode = DispatchMode.QUEUE;
            dispatch.setLoweredPriority(lowered).setMode(mode);
        }
        // An unproven version is judged by the attempts that it has started.
        noticeDelayNanos =
                mode == DispatchMode.QUEUE || unproven ? 0 : model.getStartNoticeDelayNanos(deadlineNanos - sentNanos);
        dispatch.setStartNoticeDelayNanos(noticeDelayNanos);
        id = session.sendDispatch(dispatch, inputs, lastStartNanos, deadlineNanos, this);
        initialTransferNanos = session.getTransferNanos(id);
        route.replicas.onAttemptSent(target, call.criteria, sentNanos);
        route.statistics.recordAttempt(AttemptEvent.SENT);
        stopNanos = deadlineNanos;
        admissionProbe = model.getExecutionNanos() > deadlineNanos - sentNanos;
        if (unproven && route.hedging && route.replicas.hasAlternative(replica, call.criteria)) {
            unprovenTimer = model.gateway.scheduler.schedule(computeRepeatDelayNanos(deadlineNanos - sentNanos), () -> {
                if (isPending() && heldResultBytes == 0) {
                    markOverdue();
                }
            });
        }
        long transferNanos = inputBytes * THRESHOLDS.transferNanosPerByte();
        if (mode == DispatchMode.QUEUE) {
            awaitResult(transferNanos + model.gateway.roundTrip.getMeanNanos() + target.waitNanos(), sentNanos);
        } else {
            setTimeout(transferNanos + noticeDelayNanos + model.getReplyTimeoutNanos(), Attempt::onStartOverdue);
        }
    }

    /** An unproven version may be too slow, or lose its shared slot, so a proven one starts while it can still meet the deadline. */
    private long computeRepeatDelayNanos(long remainingNanos) {
        // A reserved share may start late or be preempted, so the repetition gets half of a service time more.
        long slackNanos = remainingNanos - model.serviceTime.getUpperBoundNanos() * 3 / 2;
        return Math.max(0, Math.min(remainingNanos / 2, slackNanos));
    }

    /** The inputs may wait behind those of other attempts. */
    private void onStartOverdue() {
        long remainingNanos = sentNanos
                + getTransferNanos()
                + noticeDelayNanos
                + model.getReplyTimeoutNanos()
                - model.gateway.scheduler.getNanos();
        if (getTransferNanos() > 0 && remainingNanos > 0) {
            setTimeout(remainingNanos, Attempt::onStartOverdue);
        } else {
            onReplyOverdue();
        }
    }

    /** Returns the delay that the large payloads on the attempt's link account for. */
    private long getTransferNanos() {
        return session.getTransferNanos(id) - initialTransferNanos;
    }

    /** A refusal or a completion is the last message. {@code outputs} is valid only during this call. */
    void onMessage(WorkerMessage message, P outputs, long nowNanos) {
        switch (message.getBodyCase()) {
            case STARTED -> onStarted(message.getStarted(), nowNanos);
            case RESULT_READY -> onResultReady(message.getResultReady().getResultBytes(), nowNanos);
            case CHILD_CALL -> onChildCall(message.getChildCall(), outputs, nowNanos);
            case REFUSED -> onRefused(message.getRefused(), nowNanos);
            case COMPLETED -> onCompleted(message.getCompleted(), outputs, nowNanos);
            default ->
                onProgress(
                        message.getProbeReply().hasProgress()
                                ? message.getProbeReply().getProgress()
                                : null);
        }
    }

    private void onStarted(Started started, long nowNanos) {
        model.gateway.roundTrip.addSample(Math.max(0, nowNanos - sentNanos - started.getDelayNanos()));
        setUnconfirmed(true);
        overdue = overdue && call.hasOtherAttempt();
        awaitResult(started.getWaitNanos() - started.getDelayNanos(), nowNanos);
    }

    /** The children have timeouts of their own, so none runs for the attempt meanwhile. */
    private void onChildCall(ChildCall message, P inputs, long nowNanos) {
        if (cancelled || call.isFinished()) {
            cancelled = true;
            session.sendCancel(id);
            return;
        }
        if (children == null) {
            children = new ChildCalls<>(call, route, session, id, replica.digest, this::onChildrenEnded);
        }
        boolean beginsWait = !awaitsChildren && children.isNewCall(message);
        if (beginsWait) {
            setUnconfirmed(false);
            cancelTimeout();
            permit.release();
            overdue = overdue && call.hasOtherAttempt();
            heldSinceNanos = nowNanos;
            setAwaitsChildren(true, nowNanos);
        }
        children.onMessage(message, inputs);
        if (beginsWait) {
            route.dispatchWaitingCalls();
        }
    }

    private void setAwaitsChildren(boolean next, long nowNanos) {
        if (awaitsChildren != next) {
            awaitsChildren = next;
            route.replicas.setAttemptWaiting(target, next, nowNanos);
        }
    }

    private void onChildrenEnded(long resultBytes) {
        long nowNanos = model.gateway.scheduler.getNanos();
        creditWaitNanos += nowNanos - heldSinceNanos;
        setAwaitsChildren(false, nowNanos);
        // Its slot may have gone to another request of the model.
        scheduleProbe(resultBytes * THRESHOLDS.transferNanosPerByte() + model.serviceTime.getMeanNanos(), nowNanos);
    }

    /** The wait for a credit is the caller's, so no timeout runs. */
    private void onResultReady(int resultBytes, long nowNanos) {
        setUnconfirmed(false);
        cancelTimeout();
        permit.release();
        heldResultBytes = resultBytes;
        heldSinceNanos = nowNanos;
        if (!cancelled) {
            overdue = false;
            call.onResultReady(this, resultBytes);
        } else if (unproven) {
            // The outcome judges the version, also if nobody needs the result.
            sendCreditIfSufficient(resultBytes);
        }
    }

    void sendCreditIfSufficient(int creditBytes) {
        if (heldResultBytes > 0 && heldResultBytes <= creditBytes) {
            heldResultBytes = 0;
            long waitNanos = model.gateway.scheduler.getNanos() - heldSinceNanos;
            creditWaitNanos += waitNanos;
            expectedStartNanos += waitNanos;
            session.sendResultCredit(id, model.name);
            initialTransferNanos = session.getTransferNanos(id);
            setTimeout(model.getReplyTimeoutNanos(), Attempt::probeProgress);
        }
    }

    private void setUnconfirmed(boolean value) {
        if (unconfirmed != value) {
            unconfirmed = value;
            call.addUnconfirmedCount(value ? 1 : -1);
        }
    }

    private void awaitResult(long waitNanos, long nowNanos) {
        running = unproven ? route.statistics.startAttempt(replica.version) : null;
        scheduleProbe(waitNanos, nowNanos);
    }

    private void scheduleProbe(long waitNanos, long nowNanos) {
        expectedStartNanos = nowNanos + waitNanos;
        DigestProfile peers = replica.health.peers;
        setTimeout(
                Math.max(0, waitNanos + Math.min(peers.serviceTime.getUpperBoundNanos(), peers.getLateNanos()))
                        + model.getDetectionNanos(),
                Attempt::probeProgress);
    }

    private void probeProgress() {
        probedNanos = model.gateway.scheduler.getNanos();
        session.sendProbe(replica, id, id);
        // Where probes are frequent, a false alarm in each of them would add up.
        long marginNanos = Math.min(
                replica.health.peers.serviceTime.getExcessNanos() + computedNanos,
                model.getPolicy().getDeadlineNanos() / THRESHOLDS.probeMarginDivisor());
        setTimeout(model.getReplyTimeoutNanos() + marginNanos, Attempt::onReplyOverdue);
    }

    /** {@code progress} is null if the worker does not hold the attempt. */
    private void onProgress(@Nullable Progress progress) {
        setUnconfirmed(false);
        if (!isPending() || heldResultBytes > 0 || awaitsChildren) {
            return;
        }
        DigestProfile peers = replica.health.peers;
        long meanNanos = peers.serviceTime.getMeanNanos();
        // Without a report, large inputs or outputs are in transit, which is allowed one more service time.
        computedNanos = progress == null
                ? Math.max(computedNanos, meanNanos)
                : peers.convertToServiceNanos(progress.getCpuNanos());
        // A slow processor looks like a slow request, so a replica that has just been slow gets no credit for CPU time.
        long creditNanos = replica.health.isInProbation() ? 0 : computedNanos;
        // A wait that has ended is no reason for a hedge.
        long elapsedNanos =
                progress == null || progress.getWaiting() ? probedNanos - expectedStartNanos : progress.getRunNanos();
        if (progress == null) {
            elapsedNanos -= getTransferNanos();
        } else {
            initialTransferNanos = session.getTransferNanos(id);
        }
        boolean stalled = elapsedNanos - creditNanos > Math.max(creditNanos, model.getToleranceNanos());
        if (progress != null && progress.getRunNanos() > peers.getLateNanos()) {
            reportExecution(progress.getRunNanos(), progress.getCpuNanos());
        } else if (progress != null && progress.getRunNanos() > Math.max(meanNanos / 2, 2 * computedNanos)) {
            // With a constant service time, the first probe precedes the lateness.
            peers.recordReport(replica.workerId, LatencyClass.STALLED, model.gateway.scheduler.getNanos());
        }
        stalled &= progress == null || !arePeersStalled();
        int batchSize = progress == null ? 1 : Math.max(1, progress.getBatchSize());
        if (progress != null
                && representsBatch(batchSize)
                && progress.getRunNanos() > (stalled ? 0 : peers.getLateNanos())) {
            recordLatencyClass(
                    stalled
                            ? LatencyClass.STALLED
                            : peers.classifyLatency(progress.getRunNanos(), progress.getCpuNanos()));
        }
        if (stalled) {
            if (progress != null && progress.getWaiting()) {
                model.recordStarvation(probedNanos);
                markOverdue();
            } else {
                call.unbatched |= batchSize > 1;
                awaitCrashReport();
            }
            return;
        }
        setTimeout(
                Math.max(Math.max(meanNanos / 2, model.getDetectionNanos()), THRESHOLDS.pollNanos()),
                Attempt::probeProgress);
        long overrunNanos = 2 * peers.serviceTime.getUpperBoundNanos();
        // A large batch may take longer, but its requests need the other half of their time for running alone.
        long batchOverrunNanos =
                Math.min((long) (model.getBatchScale(batchSize) * (double) overrunNanos), (stopNanos - sentNanos) / 2);
        if (computedNanos <= Math.max(overrunNanos, batchOverrunNanos)) {
            return;
        }
        if (batchSize > 1) {
            // One of the batch's requests is slow. The worker's reply makes each call dispatch again.
            call.unbatched = true;
            cancelAttempt();
        } else {
            call.onAttemptOverrun(computedNanos);
        }
    }

    /** A batch is one observation of its replica's health, so on average one of its attempts reports it. */
    private boolean representsBatch(int batchSize) {
        return batchSize == 1 || Math.floorMod(Long.hashCode(id * 0x9e3779b97f4a7c15L), batchSize) == 0;
    }

    private boolean arePeersStalled() {
        return replica.health.peers.arePeersStalled(replica.workerId, model.gateway.scheduler.getNanos());
    }

    private void reportExecution(long runNanos, long cpuNanos) {
        DigestProfile peers = replica.health.peers;
        peers.recordReport(
                replica.workerId, peers.classifyLatency(runNanos, cpuNanos), model.gateway.scheduler.getNanos());
    }

    /** Where the executions lack CPU time, so do the replies. */
    private void onReplyOverdue() {
        if (arePeersStalled()) {
            setTimeout(replica.health.peers.serviceTime.getMeanNanos() / 2, Attempt::onSilence);
        } else {
            onSilence();
        }
    }

    private void onSilence() {
        // A paused worker must not hold the permits of its whole machine.
        permit.release();
        recordLatencyClass(LatencyClass.STALLED);
        replica.health.markSuspect();
        awaitCrashReport();
    }

    /** Until its worker reports it, a replica that the inputs have crashed looks stalled. */
    private void awaitCrashReport() {
        long delayNanos = model.getHedgeDelayNanos(stopNanos - model.gateway.scheduler.getNanos());
        if (delayNanos > 0) {
            setTimeout(delayNanos, Attempt::markOverdue);
        } else {
            markOverdue();
        }
    }

    private void markOverdue() {
        overdue = true;
        cancelTimeout();
        call.onAttemptOverdue();
    }

    private void recordLatencyClass(LatencyClass latencyClass) {
        if (!latencyClassRecorded && !(latencyClass == LatencyClass.STALLED && arePeersStalled())) {
            latencyClassRecorded = true;
            replica.health.recordLatencyClass(latencyClass);
        }
    }

    private void onRefused(Refused refused, long nowNanos) {
        // The worker confirms a cancellation without the model process.
        setUnconfirmed(unconfirmed && refused.getCause() == Refused.Cause.CANCELLED);
        boolean busy = refused.getCause() == Refused.Cause.BUSY;
        if (busy) {
            model.gateway.roundTrip.addSample(nowNanos - sentNanos);
            if (target.mode() == DispatchMode.QUEUE || refused.getFreeInNanos() <= target.maxWaitNanos()) {
                // The worker's queue is full.
                call.queue.admission.recordFullQueue(
                        refused.getFreeInNanos(), refused.getForeignWaitingCount(), nowNanos);
                replica.backOffUntil(
                        call.criteria.rank.value,
                        nowNanos
                                + Math.max(THRESHOLDS.pollNanos(), model.getExecutionNanos() / replica.getSlotCount()));
            }
        } else if (refused.getCause() == Refused.Cause.NOT_READY || refused.getCause() == Refused.Cause.NOT_APPROVED) {
            // A new replica table or a relayed policy is on its way.
            replica.backOffUntil(RequestRank.MIN_VALUE, nowNanos + THRESHOLDS.reportIntervalNanos());
        } else if (refused.getCause() == Refused.Cause.EXPIRED) {
            recordTimeout();
        }
        call.recordSlotTime((long) ((double) refused.getRunNanos() / model.getMeanBatchSize()));
        if (refused.getRunNanos() == 0) {
            permit.refundReserve();
        }
        if (admissionProbe && refused.getRunNanos() > 0) {
            call.queue.admission.recordProbeTimeout(nowNanos);
        }
        // A caller's timeout below the mean execution is not the version's fault.
        boolean expectedTimeout =
                admissionProbe && model.getExecutionNanos() < model.getPolicy().getDeadlineNanos();
        if (hasTimedOut(refused, nowNanos) && !expectedTimeout) {
            route.statistics.recordTimeout(replica.version);
        } else if (unproven && (running == null ? busy : 2 * refused.getRunNanos() < nowNanos - sentNanos)) {
            route.statistics.recordStarvedAttempt(replica.version, running != null);
        }
        route.statistics.recordAttempt(AttemptEvent.REFUSED);
        endAttempt(
                busy ? new SlotReport(true, refused.getBacklog(), refused.getFreeInNanos()) : SlotReport.NONE,
                nowNanos);
        call.onAttemptRefused(this, refused.getCause());
    }

    /** A missed deadline is the version's fault unless the attempt mostly waited for a slot or a CPU, or its worker stood still. */
    private boolean hasTimedOut(Refused refused, long nowNanos) {
        return (refused.getCause() == Refused.Cause.EXPIRED || nowNanos - stopNanos >= 0)
                && !replica.machine.isShortOfCpu(model.getPriorityIndex(), nowNanos)
                // The pressure omits a wait that other processes cause.
                && 2 * (refused.getRunNanos() - model.cpuWait.getMedian()) >= stopNanos - sentNanos
                // After a wait, less than the proven version's service time shows nothing.
                && refused.getRunNanos()
                        >= Math.min(model.serviceTime.getUpperBoundNanos(), (stopNanos - sentNanos) * 9 / 10)
                && nowNanos - stopNanos < THRESHOLDS.minProbeTimeoutNanos() + model.getReplyTimeoutNanos();
    }

    private void onCompleted(Completed completed, P outputs, long nowNanos) {
        int batchSize = Math.max(1, completed.getBatchSize());
        setUnconfirmed(unconfirmed && completed.getCrashed() && batchSize == 1);
        long costNanos = (completed.getServiceNanos() - completed.getCpuWaitNanos()) / batchSize;
        call.recordSlotTime(costNanos);
        boolean sampled = representsBatch(batchSize);
        model.cpuWait.addSample((double) completed.getCpuWaitNanos());
        long transitNanos = Math.max(
                0, nowNanos - sentNanos - creditWaitNanos - completed.getQueueNanos() - completed.getServiceNanos());
        permit.recordResponse(nowNanos - sentNanos - creditWaitNanos);
        endAttempt(new SlotReport(false, completed.getBacklog(), completed.getFreeInNanos()), nowNanos);
        if (completed.getStatus() == Completed.Status.OK) {
            long serviceNanos = completed.getServiceNanos();
            if (sampled) {
                double scale = model.getBatchScale(batchSize);
                long cpuNanos = (long) ((double) completed.getCpuNanos() / scale);
                recordLatencyClass(replica.health.peers.classifyLatency(
                        (long) ((double) (serviceNanos + completed.getPreemptedNanos()) / scale), cpuNanos));
                reportExecution((long) ((double) serviceNanos / scale), cpuNanos);
            }
            // A worker stops an attempt at its deadline, so a longer time measures a stall of the worker.
            boolean measured = serviceNanos + completed.getPreemptedNanos() <= stopNanos - sentNanos;
            if (measured) {
                replica.health.peers.recordExecution(serviceNanos, completed.getCpuNanos());
            }
            if (measured && (!unproven || route.replicas.isServing(replica))) {
                model.serviceTime.addSample(Math.min(serviceNanos, sampleLimitNanos));
                model.recordBatchSize(batchSize);
                model.cost.addSample(Math.min(costNanos, sampleLimitNanos));
                route.statistics.recordServiceTime(costNanos);
                route.statistics.recordCallCost(completed.getCallCostNanos());
                model.queueTime.addSample(completed.getQueueNanos());
                model.preemptedTime.addSample(completed.getPreemptedNanos());
                model.responseTime.addSample(nowNanos - sentNanos - creditWaitNanos);
            }
            if (detached && nowNanos - stopNanos < 0) {
                route.statistics.recordUnusedResult(replica.version);
            }
            model.gateway.roundTrip.addSample(transitNanos);
            call.queue.admission.recordMeasurement(admissionProbe && measured, nowNanos);
        }
        if (completed.getStatus() == Completed.Status.OK || completed.getStatus() == Completed.Status.INVALID_INPUT) {
            call.onAttemptCompleted(this, completed, outputs);
            replica.health.recordSuccess();
        } else {
            if (sampled && !completed.getDependencyFailed()) {
                replica.health.recordFailure();
            }
            call.onModelFailed(this, completed);
        }
        route.dispatchWaitingCalls();
    }

    void onWorkerLost(long nowNanos) {
        setUnconfirmed(false);
        endAttempt(SlotReport.NONE, nowNanos);
        call.onAttemptFailed(this, Reason.WORKER_LOST, "lost its link to " + replica.workerId);
    }

    /** The call no longer needs this attempt, so the worker should stop it. */
    void cancelAttempt() {
        if (!cancelled || awaitsChildren) {
            cancelled = true;
            cancelTimeout();
            cancelChildren();
            session.sendCancel(id);
        }
    }

    private void cancelChildren() {
        if (children != null) {
            setAwaitsChildren(false, model.gateway.scheduler.getNanos());
            children.cancelCalls();
        }
    }

    /** Another attempt has won. One on an unproven version is not stopped, because a lost hedge may yet be timely. */
    void detachIfUnproven() {
        if (unproven && !cancelled) {
            detached = true;
            cancelled = true;
            cancelTimeout();
        }
    }

    /** An attempt on a rollout's version that has taken far longer than usual runs on, to show whether it misses its deadline. */
    void onCallerCancelled() {
        if (!cancelled
                && unproven
                && model.getRoles().isCandidate(replica.version)
                && model.gateway.scheduler.getNanos() - sentNanos > 2 * model.serviceTime.getUpperBoundNanos()) {
            cancelled = true;
            cancelTimeout();
        }
    }

    private void endAttempt(SlotReport report, long nowNanos) {
        cancelChildren();
        if (unprovenTimer != null) {
            unprovenTimer.cancel();
        }
        if (running != null) {
            route.statistics.endAttempt(running);
        }
        cancelTimeout();
        permit.release();
        route.replicas.onAttemptEnded(target, call.criteria, report, nowNanos);
    }

    private void setTimeout(long timeoutNanos, Consumer<Attempt<P>> task) {
        cancelTimeout();
        if (route.hedging && isPending() && !awaitsChildren) {
            timer = model.gateway.timeouts.schedule(timeoutNanos, new Timeout<>(this, task));
        }
    }

    /** Where most workers wait for a CPU, so do their replies, and a probe or a hedge would lengthen the wait. */
    private void extendTimeout(Consumer<Attempt<P>> task) {
        long shortageNanos = model.estimateShortageNanos();
        // One worker may be far worse than most, so time remains for a hedge unless that would be late on any worker.
        long spareNanos =
                stopNanos - model.gateway.scheduler.getNanos() - model.serviceTime.getMeanNanos() - shortageNanos;
        long extensionNanos = Math.min(
                shortageNanos, (spareNanos > 0 ? spareNanos : model.getPolicy().getDeadlineNanos()) / 2);
        if (extensionNanos > 0) {
            timer = model.gateway.timeouts.schedule(extensionNanos, () -> task.accept(this));
        } else {
            task.accept(this);
        }
    }

    /** Each attempt starts one or two, and the gateway's JVM options make a capturing lambda a call into the JVM. */
    private record Timeout<P>(Attempt<P> attempt, Consumer<Attempt<P>> task) implements Runnable {
        @Override
        public void run() {
            attempt.extendTimeout(task);
        }
    }

    private void cancelTimeout() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
