package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ChildCredit;
import com.dinvale.modelpool.api.proto.ChildResult;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.api.proto.ProbeReply;
import com.dinvale.modelpool.api.proto.Progress;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.ResultReady;
import com.dinvale.modelpool.api.proto.Started;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The worker's end of the dispatch protocol. It runs only digests that the worker's own policy approves. */
public final class DispatchEndpoint<P> {
    private final Scheduler scheduler;
    private final SlotScheduler<P> slots;
    private final Payloads<P> payloads;
    private final Supplier<PolicySnapshot> policy;
    private final Consumer<PolicyExcerpt> policyRelay;
    private final List<Session> sessions = new ArrayList<>();
    private final Map<Refused.Cause, AtomicLong> refusalCounts = createCounters(Refused.Cause.class);
    private final Map<Completed.Status, AtomicLong> completionCounts = createCounters(Completed.Status.class);
    private final HeldResults heldResults = new HeldResults();
    private final CpuPressure cpuPressure;
    private final PublishedTable table;
    private boolean hasLeader;
    private long totalServiceNanos;
    private long totalQueueNanos;

    /** {@code policyRelay} receives the excerpts that gateways relay. */
    public DispatchEndpoint(
            Scheduler scheduler,
            SlotScheduler<P> slots,
            Payloads<P> payloads,
            Supplier<PolicySnapshot> policy,
            Consumer<PolicyExcerpt> policyRelay) {
        this.scheduler = scheduler;
        table = new PublishedTable(scheduler.getNanos());
        cpuPressure = new CpuPressure(scheduler);
        this.slots = slots;
        this.payloads = payloads;
        this.policy = policy;
        this.policyRelay = policyRelay;
    }

    private static <E extends Enum<E>> Map<E, AtomicLong> createCounters(Class<E> type) {
        Map<E, AtomicLong> counters = new EnumMap<>(type);
        for (E constant : type.getEnumConstants()) {
            counters.put(constant, new AtomicLong());
        }
        return counters;
    }

    private static <E> AtomicLong getCounter(Map<E, AtomicLong> counters, E key) {
        return Objects.requireNonNull(counters.get(key));
    }

    public long getRefusalCount(Refused.Cause cause) {
        return getCounter(refusalCounts, cause).get();
    }

    public long getCompletionCount(Completed.Status status) {
        return getCounter(completionCounts, status).get();
    }

    public long getTotalServiceNanos() {
        return totalServiceNanos;
    }

    public long getTotalQueueNanos() {
        return totalQueueNanos;
    }

    public CpuPressure getCpuPressure() {
        return cpuPressure;
    }

    public int getSessionCount() {
        return sessions.size();
    }

    /** A leader reports this worker's revision to the gateways. A relay is then not needed, and may come from a copy of the cluster. */
    public void setHasLeader(boolean next) {
        hasLeader = next;
    }

    /** Tells every gateway what {@code next}, a whole table or a delta, changes in its routing. */
    public void publishTable(ReplicaTable next) {
        boolean revised = !hasLeader && next.getPolicyRevision() != table.getPolicyRevision();
        ReplicaTable delta = table.applyTable(next);
        if (delta != null || revised) {
            ReplicaTable sent = delta != null ? delta : table.createDelta(Set.of());
            sessions.forEach(session -> session.sendTable(sent));
        }
    }

    /** Tells every gateway which inputs a failed process held. */
    public void publishCrash(ReplicaCrash.Builder crash) {
        crash.setClockNanos(scheduler.getNanos());
        sessions.forEach(
                session -> session.sendMessage(WorkerMessage.newBuilder().setReplicaCrash(crash), null));
    }

    /** Starts a session on a new link, and sends the replica table. */
    public Session openSession(GatewayOutput<P> output) {
        Session session = new Session(output);
        sessions.add(session);
        session.sendTable(table.createDelta(Set.of()));
        return session;
    }

    private boolean isApproved(Dispatch dispatch) {
        ApprovedArtifact approval = policy.get().findApproval(dispatch.getModel(), dispatch.getDigest());
        return approval != null && approval.getEnvironment().getDigest().equals(dispatch.getEnvironment());
    }

    /** A {@code Completed} that waits for its gateway's credit. */
    private record HeldResult<P>(WorkerMessage.Builder message, P outputs, Scheduler.Timer expiryTimer) {}

    /** One gateway's link. */
    public final class Session {
        private final GatewayOutput<P> output;
        private final Map<Long, SessionAttempt> attempts = new LinkedHashMap<>();
        private final TransitMeter transit = new TransitMeter();
        private long channelId;
        private long sentRevision;
        private boolean readsDeltas;
        private boolean closed;

        private Session(GatewayOutput<P> output) {
            this.output = output;
        }

        /** Takes ownership of {@code payload}, which is present exactly if the message is a dispatch or a child's result. */
        public void onMessage(GatewayMessage message, @Nullable P payload) {
            switch (message.getBodyCase()) {
                case DISPATCH -> {
                    channelId = channelId == 0 ? message.getChannelId() : channelId;
                    onDispatch(message.getDispatch(), Objects.requireNonNull(payload, "payload"));
                }
                case CANCEL -> {
                    SessionAttempt attempt = findAttempt(
                            message.getChannelId(), message.getCancel().getAttemptId());
                    if (attempt != null) {
                        attempt.cancelAttempt();
                    }
                }
                case RESULT_CREDIT -> onResultCredit(message.getResultCredit().getAttemptId(), message.getChannelId());
                case CHILD_CREDIT -> {
                    ChildCredit credit = message.getChildCredit();
                    PendingCalls<P> calls = findCalls(message.getChannelId(), credit.getAttemptId());
                    if (calls != null) {
                        calls.sendInputs(credit.getCallId(), this::sendMessage);
                    }
                }
                case CHILD_RESULT ->
                    onChildResult(
                            message.getChildResult(),
                            message.getChannelId(),
                            Objects.requireNonNull(payload, "payload"));
                case PROBE -> onProbe(message.getProbe(), message.getChannelId());
                case POLICY_EXCERPT -> onExcerpt(message.getPolicyExcerpt());
                case DELTA_REQUEST -> readsDeltas = true;
                default -> {}
            }
        }

        /** The link has closed. Its attempts are stopped. */
        public void close() {
            closed = true;
            sessions.remove(this);
            List.copyOf(attempts.values()).forEach(SessionAttempt::cancelAttempt);
        }

        private void onDispatch(Dispatch dispatch, P input) {
            if (attempts.containsKey(dispatch.getAttemptId())) {
                payloads.release(input);
                throw new IllegalArgumentException("attempt_id " + dispatch.getAttemptId() + " is already in use");
            }
            long lateNanos = 0;
            if (dispatch.getSentNanos() != 0) {
                long nowNanos = scheduler.getNanos();
                lateNanos = transit.measureDelayNanos(dispatch.getSentNanos(), payloads.getByteCount(input), nowNanos);
                cpuPressure.recordLoopDelay(lateNanos, nowNanos);
            }
            boolean approved = isApproved(dispatch);
            SlotReplica<P> replica = slots.findAcceptingReplica(
                    dispatch.getModel(), dispatch.getDigest(), dispatch.getRuntime(), dispatch.getMemoryBytes());
            if (!approved || replica == null) {
                payloads.release(input);
                sendRefusal(
                        dispatch,
                        Refused.newBuilder().setCause(approved ? Refused.Cause.NOT_READY : Refused.Cause.NOT_APPROVED));
                return;
            }
            // A gateway with waiting requests tries a full queue again within one service time.
            replica.gatewayQueues.recordDispatch(
                    getGatewayKey(), dispatch.getWaitingCount(), 2 * replica.getServiceNanos(), scheduler.getNanos());
            SessionAttempt attempt = new SessionAttempt(dispatch, replica, input, lateNanos);
            attempts.put(dispatch.getAttemptId(), attempt);
            slots.submitAttempt(replica, attempt);
        }

        /** Returns a value that is equal on the links of one gateway. */
        private Object getGatewayKey() {
            return channelId == 0 ? this : channelId;
        }

        /** Looks on this link, and on the other links that have {@code messageChannelId}. */
        private @Nullable SessionAttempt findAttempt(long messageChannelId, long attemptId) {
            SessionAttempt attempt = attempts.get(attemptId);
            for (int index = 0; attempt == null && messageChannelId != 0 && index < sessions.size(); index++) {
                Session other = sessions.get(index);
                attempt = other.channelId == messageChannelId ? other.attempts.get(attemptId) : null;
            }
            return attempt;
        }

        private @Nullable PendingCalls<P> findCalls(long messageChannelId, long attemptId) {
            SessionAttempt attempt = findAttempt(messageChannelId, attemptId);
            return attempt == null ? null : attempt.pendingCalls;
        }

        private void onChildResult(ChildResult result, long messageChannelId, P outputs) {
            PendingCalls<P> calls = findCalls(messageChannelId, result.getAttemptId());
            if (calls == null || !calls.isPending(result.getCallId())) {
                payloads.release(outputs);
            } else if (result.getFailure().isEmpty()) {
                calls.finishCall(result.getCallId(), RequestOutcome.ofResult(outputs));
            } else {
                payloads.release(outputs);
                calls.finishCall(
                        result.getCallId(), RequestOutcome.ofError(Completed.Status.MODEL_FAILED, result.getFailure()));
            }
        }

        private void onResultCredit(long attemptId, long messageChannelId) {
            SessionAttempt attempt = findAttempt(messageChannelId, attemptId);
            if (attempt != null) {
                attempt.sendHeldResult(this);
            } else {
                // The attempt's refusal may have been lost with the link of its dispatch.
                sendMessage(
                        WorkerMessage.newBuilder()
                                .setRefused(Refused.newBuilder()
                                        .setAttemptId(attemptId)
                                        .setCause(Refused.Cause.CANCELLED)),
                        null);
            }
        }

        private void onProbe(Probe probe, long messageChannelId) {
            SlotReplica<P> replica = slots.findAcceptingReplica(
                    probe.getModel(), probe.getDigest(), probe.getRuntime(), probe.getMemoryBytes());
            if (replica != null) {
                replica.executor.probe(() -> sendProbeReply(probe, messageChannelId, true));
            } else {
                sendProbeReply(probe, messageChannelId, probe.getModel().isEmpty());
            }
        }

        private void sendProbeReply(Probe probe, long messageChannelId, boolean healthy) {
            ProbeReply.Builder reply = ProbeReply.newBuilder()
                    .setProbeId(probe.getProbeId())
                    .setHealthy(healthy)
                    .setPadding(probe.getPadding());
            SessionAttempt attempt =
                    probe.getAttemptId() == 0 ? null : findAttempt(messageChannelId, probe.getAttemptId());
            if (attempt != null && attempt.held == null) {
                reply.setProgress(Progress.newBuilder()
                        .setRunNanos(attempt.getRunNanos(scheduler.getNanos()))
                        .setCpuNanos(attempt.getProgressNanos())
                        .setBatchSize(attempt.getReportedBatchSize())
                        .setWaiting(!attempt.isRunning()));
            }
            sendMessage(WorkerMessage.newBuilder().setProbeReply(reply), null);
        }

        private void sendRefusal(Dispatch dispatch, Refused.Builder refused) {
            getCounter(refusalCounts, refused.getCause()).incrementAndGet();
            sendMessage(WorkerMessage.newBuilder().setRefused(refused.setAttemptId(dispatch.getAttemptId())), null);
        }

        private void onExcerpt(PolicyExcerpt excerpt) {
            if (!hasLeader) {
                policyRelay.accept(excerpt);
            }
            if (sentRevision != table.getPolicyRevision()) {
                sendTable(table.createDelta(Set.of()));
            }
        }

        /** A gateway that has not asked for deltas gets the whole table instead. */
        private void sendTable(ReplicaTable delta) {
            sentRevision = table.getPolicyRevision();
            if (output.carriesTables()) {
                sendMessage(
                        WorkerMessage.newBuilder().setReplicaTable(readsDeltas ? delta : table.createFullTable()),
                        null);
            }
        }

        private void sendMessage(WorkerMessage.Builder message, @Nullable P payload) {
            if (!closed) {
                long nowNanos = scheduler.getNanos();
                cpuPressure.reportPressures(message, nowNanos);
                output.send(message.setClockNanos(nowNanos).build(), payload);
            } else if (payload != null) {
                payloads.release(payload);
            }
        }

        private final class SessionAttempt extends Attempt<P> implements Runnable {
            final SlotReplica<P> replica;

            @Nullable
            HeldResult<P> held;

            /** Those of its last wait. */
            @Nullable
            PendingCalls<P> pendingCalls;

            private int callCount;

            /** Not null while its start notice is delayed. */
            private Scheduler.@Nullable Timer noticeTimer;

            /** How much longer than the fastest one its dispatch has taken to arrive. */
            private final long lateNanos;

            private long expectedWaitNanos;

            SessionAttempt(Dispatch dispatch, SlotReplica<P> replica, P input, long lateNanos) {
                super(dispatch, input, payloads.getByteCount(input), scheduler.getNanos());
                this.lateNanos = lateNanos;
                this.replica = replica;
            }

            @Override
            boolean isOutputBackedUp() {
                return output.isBackedUp(replica.priority) || heldResults.isAtLimit(dispatch.getModel());
            }

            @Override
            void onAccepted(long waitNanos) {
                if (dispatch.getMode() == DispatchMode.QUEUE) {
                    return;
                }
                expectedWaitNanos = waitNanos;
                // The notice of a late dispatch also tells the gateway soonest that this worker lacks CPU time.
                if (lateNanos + waitNanos < dispatch.getStartNoticeDelayNanos()) {
                    noticeTimer = scheduler.schedule(dispatch.getStartNoticeDelayNanos(), this);
                } else {
                    sendStartNotice(0);
                }
            }

            /** The task of {@link #noticeTimer}. */
            @Override
            public void run() {
                sendDelayedNotice();
            }

            /** Must precede every other reply, unless that has the result. */
            private void sendDelayedNotice() {
                if (noticeTimer != null) {
                    cancelDelayedNotice();
                    sendStartNotice(scheduler.getNanos() - arrivalNanos);
                }
            }

            private void cancelDelayedNotice() {
                if (noticeTimer != null) {
                    noticeTimer.cancel();
                    noticeTimer = null;
                }
            }

            private void sendStartNotice(long delayNanos) {
                sendMessage(
                        WorkerMessage.newBuilder()
                                .setStarted(Started.newBuilder()
                                        .setAttemptId(dispatch.getAttemptId())
                                        .setWaitNanos(expectedWaitNanos)
                                        .setDelayNanos(delayNanos)),
                        null);
            }

            @Override
            void callModels(List<ReplicaExecutor.ModelCall<P>> calls, Consumer<List<RequestOutcome<P>>> receiver) {
                sendDelayedNotice();
                pendingCalls = new PendingCalls<>(dispatch.getAttemptId(), callCount, calls, payloads, receiver);
                callCount += calls.size();
                if (stopped) {
                    failCalls();
                } else {
                    pendingCalls.sendCalls(Session.this::sendMessage);
                }
            }

            private void failCalls() {
                if (pendingCalls != null) {
                    scheduler.schedule(0, pendingCalls::failRemaining);
                }
            }

            @Override
            void refuseAttempt(Refused.Cause cause, long freeInNanos) {
                sendDelayedNotice();
                attempts.remove(dispatch.getAttemptId());
                failCalls();
                if (batch == null) {
                    payloads.release(input);
                }
                sendRefusal(
                        dispatch,
                        Refused.newBuilder()
                                .setCause(cause)
                                .setFreeInNanos(freeInNanos)
                                .setForeignWaitingCount(replica.gatewayQueues.countForeignRequests(
                                        getGatewayKey(), scheduler.getNanos()))
                                .setBacklog(slots.getEstimator().countBacklog(replica))
                                .setRunNanos(getRunNanos(scheduler.getNanos())));
            }

            @Override
            void complete(RequestOutcome<P> outcome, ExecutionTime time) {
                ModelPolicy model = policy.get().findModel(dispatch.getModel());
                // A stopped attempt counts too: in the worst shortage, no other kind is left.
                if (model != null && !time.equals(ExecutionTime.NONE)) {
                    cpuPressure.recordRequest(
                            replica.priority,
                            model.getDeadlineNanos(),
                            time,
                            Objects.requireNonNull(batch).startNanos - arrivalNanos,
                            scheduler.getNanos());
                }
                sendCompleted(
                        Completed.newBuilder()
                                .setStatus(outcome.status())
                                .setErrorMessage(outcome.errorMessage())
                                .setOutputsTooLarge(outcome.outputsTooLarge())
                                .setDependencyFailed(outcome.dependencyFailed())
                                .setCpuWaitNanos(time.cpuWaitNanos()),
                        outcome.output());
            }

            @Override
            void failWithProcess(String errorMessage) {
                failCalls();
                sendCompleted(
                        Completed.newBuilder()
                                .setStatus(Completed.Status.MODEL_FAILED)
                                .setErrorMessage(errorMessage)
                                .setCrashed(true),
                        null);
            }

            private void sendCompleted(Completed.Builder completed, @Nullable P result) {
                boolean pending = held == null && attempts.remove(dispatch.getAttemptId(), this);
                if (!pending || !isApproved(dispatch)) {
                    if (result != null) {
                        payloads.release(result);
                    }
                    if (pending) {
                        sendDelayedNotice();
                        // The digest was revoked while the attempt ran, so its result never leaves the worker.
                        sendRefusal(dispatch, Refused.newBuilder().setCause(Refused.Cause.NOT_APPROVED));
                    }
                    return;
                }
                long serviceNanos = getRunNanos(scheduler.getNanos());
                Batch<P> ended = Objects.requireNonNull(batch);
                long preemptedNanos = ended.getSuspendedNanos();
                long queueNanos = ended.startNanos - arrivalNanos + preemptedNanos;
                getCounter(completionCounts, completed.getStatus()).incrementAndGet();
                totalServiceNanos += serviceNanos * ended.slotCount / ended.attempts.size();
                totalQueueNanos += queueNanos;
                sendOrHoldResult(
                        WorkerMessage.newBuilder()
                                .setCompleted(completed
                                        .setAttemptId(dispatch.getAttemptId())
                                        .setServiceNanos(serviceNanos)
                                        .setBatchSize(getReportedBatchSize())
                                        .setQueueNanos(queueNanos)
                                        .setPreemptedNanos(preemptedNanos)
                                        .setCallCostNanos(slots.computeCallCostNanos(ended))
                                        .setCpuNanos(getProgressNanos())
                                        .setBacklog(slots.getEstimator().countBacklog(replica))
                                        .setFreeInNanos(slots.getEstimator()
                                                .estimateWaitNanos(replica, true, Integer.MAX_VALUE))),
                        result);
            }

            private void sendOrHoldResult(WorkerMessage.Builder message, @Nullable P result) {
                int creditBytes = dispatch.getResultCreditBytes();
                if (result != null && (creditBytes == 0 || payloads.getByteCount(result) <= creditBytes)) {
                    cancelDelayedNotice();
                    sendMessage(message, result);
                    return;
                }
                sendDelayedNotice();
                if (result == null) {
                    sendMessage(message, null);
                    return;
                }
                held = new HeldResult<>(
                        message,
                        result,
                        scheduler.schedule(
                                stopNanos - scheduler.getNanos(), () -> dropHeldResult(Refused.Cause.EXPIRED)));
                attempts.put(dispatch.getAttemptId(), this);
                heldResults.addBytes(dispatch.getModel(), payloads.getByteCount(result));
                sendMessage(
                        WorkerMessage.newBuilder()
                                .setResultReady(ResultReady.newBuilder()
                                        .setAttemptId(dispatch.getAttemptId())
                                        .setResultBytes(payloads.getByteCount(result))),
                        null);
            }

            void sendHeldResult(Session target) {
                if (held != null && isApproved(dispatch)) {
                    HeldResult<P> taken = takeHeldResult();
                    target.sendMessage(taken.message(), taken.outputs());
                } else if (held != null) {
                    dropHeldResult(Refused.Cause.NOT_APPROVED);
                }
            }

            void cancelAttempt() {
                if (held == null) {
                    slots.cancelAttempt(replica, this);
                } else {
                    dropHeldResult(Refused.Cause.CANCELLED);
                }
            }

            private void dropHeldResult(Refused.Cause cause) {
                payloads.release(takeHeldResult().outputs());
                sendRefusal(dispatch, Refused.newBuilder().setCause(cause));
            }

            private HeldResult<P> takeHeldResult() {
                HeldResult<P> taken = Objects.requireNonNull(held);
                held = null;
                taken.expiryTimer().cancel();
                attempts.remove(dispatch.getAttemptId());
                heldResults.addBytes(dispatch.getModel(), -payloads.getByteCount(taken.outputs()));
                return taken;
            }
        }
    }
}
