package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Cancel;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.api.proto.ResultCredit;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.WorkerClockListener;
import com.dinvale.modelpool.core.routing.selection.Replica;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** The dispatch protocol on one open link: its unanswered attempts, the worker's clock, and the link's liveness. */
final class WorkerSession<P> {
    /** The clock offset may fall by 1% of the elapsed time, which covers any drift. */
    private static final int DRIFT_DIVISOR = 100;

    /** Limits a gateway to 2,000 expedited probes per second. */
    private static final long EXPEDITED_PROBE_NANOS_PER_WORKER = 500_000;

    private final RoutingContext context;
    private final WorkerChannel<P> channel;
    private final IntSupplier workerCount;
    private final Runnable onDead;
    private final Map<Long, Attempt<P>> attempts = new LinkedHashMap<>();
    private long nextId = 1;
    private long lastMessageNanos;

    /** The worker's clock minus this gateway's. Each message gives a lower bound, so deadlines err toward early. */
    private long clockOffsetNanos;

    /** The attempt or probe that was sent at {@link #timedSinceNanos}; 0 if no round trip is being measured. */
    private long timedId;

    private long timedSinceNanos;
    private Scheduler.Timer livenessTimer;
    private long livenessProbeNanos;
    private boolean hasMessage;
    private boolean awaitingLiveness;
    private boolean closed;

    /** {@code onDead} runs when the worker has stayed silent, before {@code channel} is closed. */
    WorkerSession(RoutingContext context, WorkerChannel<P> channel, IntSupplier workerCount, Runnable onDead) {
        this.context = context;
        this.channel = channel;
        this.workerCount = workerCount;
        this.onDead = onDead;
        lastMessageNanos = context.scheduler.getNanos();
        livenessTimer = scheduleIdleCheck();
    }

    void onMessage(WorkerMessage message, P payload) {
        long nowNanos = context.scheduler.getNanos();
        long offsetNanos = message.getClockNanos() - nowNanos;
        long decayedNanos = clockOffsetNanos - (nowNanos - lastMessageNanos) / DRIFT_DIVISOR;
        clockOffsetNanos = !hasMessage || offsetNanos - decayedNanos > 0 ? offsetNanos : decayedNanos;
        lastMessageNanos = nowNanos;
        hasMessage = true;
        Attempt<P> attempt = switch (message.getBodyCase()) {
            case STARTED -> attempts.get(message.getStarted().getAttemptId());
            case RESULT_READY -> attempts.get(message.getResultReady().getAttemptId());
            case CHILD_CALL -> attempts.get(message.getChildCall().getAttemptId());
            case PROBE_REPLY -> attempts.get(message.getProbeReply().getProbeId());
            case REFUSED -> attempts.remove(message.getRefused().getAttemptId());
            case COMPLETED -> attempts.remove(message.getCompleted().getAttemptId());
            default -> null;
        };
        if (attempt != null) {
            attempt.onMessage(message, payload, nowNanos);
        }
    }

    /** Sends nothing more, and reports the unanswered attempts as lost. */
    void close() {
        closed = true;
        livenessTimer.cancel();
        List<Attempt<P>> lost = List.copyOf(attempts.values());
        attempts.clear();
        lost.forEach(attempt -> attempt.onWorkerLost(context.scheduler.getNanos()));
    }

    void onAttemptLost(long attemptId) {
        Attempt<P> attempt = attempts.remove(attemptId);
        if (attempt != null) {
            attempt.onWorkerLost(context.scheduler.getNanos());
        }
    }

    /** Returns the time that is allowed for all the large payloads that the attempt's link has carried so far. */
    long getTransferNanos(long attemptId) {
        return channel.getTransferredBytes(attemptId) * THRESHOLDS.transferNanosPerByte();
    }

    /** Returns an id that no attempt or probe on this link has. */
    long createId() {
        return nextId++;
    }

    private long createTimedId() {
        if (timedId == 0) {
            timedId = nextId;
            timedSinceNanos = context.scheduler.getNanos();
        }
        return createId();
    }

    /** Returns an upper bound of the time since the worker sent {@code message}, if it ends the timed round trip. */
    long measureRoundTripNanos(WorkerMessage message) {
        long answeredId = switch (message.getBodyCase()) {
            case STARTED -> message.getStarted().getAttemptId();
            case PROBE_REPLY -> message.getProbeReply().getProbeId();
            case REFUSED -> message.getRefused().getAttemptId();
            case COMPLETED -> message.getCompleted().getAttemptId();
            default -> 0;
        };
        if (timedId == 0 || answeredId < timedId) {
            return WorkerClockListener.UNKNOWN_DELAY;
        }
        timedId = 0;
        return context.scheduler.getNanos() - timedSinceNanos;
    }

    /** Returns the attempt's id. Both times are on this gateway's clock. */
    long sendDispatch(Dispatch.Builder dispatch, P inputs, long lastStartNanos, long stopNanos, Attempt<P> attempt) {
        long id = createTimedId();
        attempts.put(id, attempt);
        dispatch.setAttemptId(id)
                .setDeadlineNanos(lastStartNanos + clockOffsetNanos)
                .setStopNanos(stopNanos + clockOffsetNanos);
        channel.send(GatewayMessage.newBuilder().setDispatch(dispatch).build(), inputs);
        return id;
    }

    void sendCancel(long attemptId) {
        sendMessage(GatewayMessage.newBuilder().setCancel(Cancel.newBuilder().setAttemptId(attemptId)));
    }

    void sendResultCredit(long attemptId, String model) {
        sendMessage(GatewayMessage.newBuilder()
                .setResultCredit(
                        ResultCredit.newBuilder().setAttemptId(attemptId).setModel(model)));
    }

    /** Sends a probe through the model process of {@code replica}. {@code attemptId} is 0 if it asks about none. */
    void sendProbe(Replica replica, long probeId, long attemptId) {
        sendMessage(GatewayMessage.newBuilder()
                .setProbe(Probe.newBuilder()
                        .setProbeId(probeId)
                        .setAttemptId(attemptId)
                        .setModel(replica.model.name)
                        .setDigest(replica.digest)
                        .setRuntime(replica.version.getRuntime())
                        .setMemoryBytes(replica.version.getMemoryBytes())));
    }

    void sendMessage(GatewayMessage.Builder message) {
        if (!closed) {
            channel.send(message.build());
        }
    }

    void sendMessage(GatewayMessage.Builder message, P payload) {
        if (!closed) {
            channel.send(message.build(), payload);
        }
    }

    boolean isClosed() {
        return closed;
    }

    boolean isSilentSince(long sinceNanos) {
        return lastMessageNanos - sinceNanos <= 0;
    }

    /** The jitter spreads the probes of links that became idle together. */
    private Scheduler.Timer scheduleIdleCheck() {
        long sinceNanos = lastMessageNanos;
        long intervalNanos = Math.max(
                2 * THRESHOLDS.silenceTimeoutNanos(), workerCount.getAsInt() * THRESHOLDS.idleProbeNanosPerWorker());
        return scheduleIdleCheck(sinceNanos, sinceNanos + intervalNanos / 2 + context.random.nextLong(intervalNanos));
    }

    /** Brings the next check of a link forward if the link has been idle for half of the silence timeout. */
    void expediteIdleCheck() {
        long nowNanos = context.scheduler.getNanos();
        boolean probeUnanswered = awaitingLiveness && isSilentSince(livenessProbeNanos - 1);
        if (!probeUnanswered && !closed && isSilentSince(nowNanos - THRESHOLDS.silenceTimeoutNanos() / 2)) {
            awaitingLiveness = false;
            livenessTimer.cancel();
            long jitterNanos = context.random.nextLong(1 + workerCount.getAsInt() * EXPEDITED_PROBE_NANOS_PER_WORKER);
            livenessTimer = scheduleIdleCheck(lastMessageNanos, nowNanos + jitterNanos);
        }
    }

    private Scheduler.Timer scheduleIdleCheck(long sinceNanos, long dueNanos) {
        return context.scheduler.schedule(dueNanos - context.scheduler.getNanos(), () -> {
            if (isSilentSince(sinceNanos)) {
                startLivenessCheck();
            } else {
                livenessTimer = scheduleIdleCheck();
            }
        });
    }

    /** Closes the link unless the worker answers a probe. Also refreshes the clock offset of an idle link. */
    void startLivenessCheck() {
        if (awaitingLiveness || closed) {
            return;
        }
        awaitingLiveness = true;
        livenessProbeNanos = context.scheduler.getNanos();
        sendMessage(GatewayMessage.newBuilder().setProbe(Probe.newBuilder().setProbeId(createTimedId())));
        livenessTimer.cancel();
        livenessTimer = context.timeouts.schedule(THRESHOLDS.silenceTimeoutNanos(), () -> {
            awaitingLiveness = false;
            if (isSilentSince(livenessProbeNanos - 1)) {
                onDead.run();
                channel.close();
            } else {
                livenessTimer = scheduleIdleCheck();
            }
        });
    }
}
