package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewaySelector.Condition;
import com.dinvale.modelpool.client.routing.GatewaySelector.Selection;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call with its attempts, and the single transition that ends it. Confined to the event loop of its shard. */
final class RoutedCall {
    private static final Thresholds THRESHOLDS = Thresholds.DEFAULT;
    private static final Set<String> INTERMEDIARY_STATUSES = Set.of("502", "503", "504");

    private static final Set<Reason> OVERLOAD_REASONS =
            EnumSet.of(Reason.NO_CAPACITY, Reason.QUOTA_EXCEEDED, Reason.DEADLINE);
    private static final long MIN_REPORTED_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A model's deadline or latency may fall while a call waits. */
    private static final long MAX_CHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** What the calls of a shard share. */
    record Context(
            EventLoop loop,
            PauseAwareClock clock,
            RouterSettings settings,
            GatewaySelector selector,
            SlownessDetector detector,
            Consumer<Gateway> pollGateway,
            RouterCounters counters,
            CheckSchedule schedule) {}

    /** Belongs to the {@link CheckSchedule}. */
    int scheduleIndex = CheckSchedule.NO_INDEX;

    private final Context context;
    private final GatewayRequest request;
    private final ModelState model;
    private final ReplyListener listener;
    private final List<Attempt> attempts = new ArrayList<>(1);
    private final List<Gateway> refusingGateways = new ArrayList<>(0);

    /** Only the head, unless {@link #bodyComplete}. */
    private ByteBuf body;

    private boolean bodyComplete;
    private @Nullable Future<?> deadlineTimer;
    private @Nullable Failure lastFailure;
    private String lossCause = "";
    private long nextAttemptNanos;
    private int attemptCount;
    private boolean possiblyExecuted;
    private boolean bodyReleased;
    private boolean ended;

    RoutedCall(
            Context context, GatewayRequest request, ModelState model, ReplyListener listener, boolean bodyComplete) {
        this.bodyComplete = bodyComplete;
        body = request.body();
        this.context = context;
        this.request = request;
        this.model = model;
        this.listener = listener;
        nextAttemptNanos = request.startNanos();
    }

    long getStartNanos() {
        return request.startNanos();
    }

    /** May change while the call runs, when a gateway describes the model. */
    private long getTimeoutNanos() {
        ModelProfile profile = model.profile;
        boolean enforced = context.settings().enforceModelDeadlines() && profile.isKnown();
        return enforced || request.timeoutNanos() == GatewayRequest.NO_TIMEOUT
                ? Math.min(request.timeoutNanos(), profile.deadlineNanos())
                : request.timeoutNanos();
    }

    private long getRemainingNanos() {
        return getTimeoutNanos() - (System.nanoTime() - request.startNanos());
    }

    void start() {
        if (request.isInference()) {
            context.counters().calls.increment();
        }
        checkProgress(System.nanoTime(), context.clock().getNanos());
    }

    /** Runs in each check period in which the call is due. */
    void checkProgress(long nowNanos, long clockNanos) {
        if (ended) {
            return;
        }
        long remainingNanos = getTimeoutNanos() - (nowNanos - request.startNanos());
        checkAttempts(nowNanos, clockNanos, remainingNanos);
        if (attemptCount == 1 && attempts.size() == 1 && model.profile.isKnown()) {
            // Until then, only the attempt's failure or its connection's silence can give a check something to do.
            long suspectAgeNanos = Math.min(model.latencies.getOverdueNanos(), getTimeoutNanos() / 2);
            long delayNanos = Math.min(
                    suspectAgeNanos - (clockNanos - attempts.getFirst().startClockNanos),
                    remainingNanos - 2 * THRESHOLDS.checkPeriodNanos());
            context.schedule().setDueNanos(this, nowNanos + Math.min(delayNanos, MAX_CHECK_DELAY_NANOS));
        }
    }

    /** Most calls end long before their deadline, so its timer starts only near it. */
    private void checkAttempts(long nowNanos, long clockNanos, long remainingNanos) {
        if (deadlineTimer == null && remainingNanos < 2 * THRESHOLDS.checkPeriodNanos()) {
            deadlineTimer = context.loop().schedule(this::checkDeadline, remainingNanos, TimeUnit.NANOSECONDS);
        }
        Condition bestCondition = Condition.SILENT;
        for (int index = 0; index < attempts.size(); index++) {
            Condition condition = attempts.get(index).checkCondition(nowNanos, clockNanos);
            bestCondition = condition.isBetterThan(bestCondition) ? condition : bestCondition;
        }
        if (bestCondition != Condition.SILENT && attempts.size() > 1) {
            cancelStalledResponses();
        }
        if (bestCondition == Condition.HEALTHY || remainingNanos <= 0 || nowNanos - nextAttemptNanos < 0) {
            return;
        }
        if (attempts.isEmpty()) {
            sendOrWait();
            return;
        }
        // The stalled attempts stay, so a wrong suspicion costs a duplicate and no latency.
        Selection selection = selectGateway();
        if (selection != null
                && selection
                        .condition()
                        .isBetterThan(bestCondition == Condition.SILENT ? Condition.REFUSING : Condition.DEGRADED)
                && acquireFailover()) {
            sendAttempt(selection);
        }
    }

    /** The part of a response that a silent gateway has sent holds buffers that the other attempts may need. */
    private void cancelStalledResponses() {
        for (Attempt attempt : List.copyOf(attempts)) {
            if (attempt.hasPartialResponse() && attempt.isSilent()) {
                attempts.remove(attempt);
                possiblyExecuted = true;
                attempt.connection.cancelExchange(attempt);
            }
        }
    }

    private void checkDeadline() {
        deadlineTimer = null;
        if (getRemainingNanos() <= 0) {
            endWithoutResult("no reply within " + TimeUnit.NANOSECONDS.toMillis(getTimeoutNanos()) + " ms");
        }
    }

    private @Nullable Selection selectGateway() {
        return bodyReleased
                ? null
                : context.selector()
                        .selectGateway(bodyComplete ? body.readableBytes() : Integer.MAX_VALUE, this::hasTried);
    }

    private boolean hasTried(Gateway gateway) {
        for (int index = 0; index < attempts.size(); index++) {
            if (attempts.get(index).gateway.equals(gateway)) {
                return true;
            }
        }
        return refusingGateways.contains(gateway);
    }

    /** Without a gateway, waits for a connection that is being established, or ends the call. */
    private void sendOrWait() {
        Selection selection = selectGateway();
        if (selection != null) {
            sendAttempt(selection);
        } else if (!context.selector().isConnecting()) {
            endWithoutResult("no gateway is available: " + context.selector().describeGateways());
        }
    }

    private void sendAttempt(Selection selection) {
        boolean duplicate = possiblyExecuted || !attempts.isEmpty();
        List<String> fields = new ArrayList<>(8);
        // The gateway applies the model's deadline itself, and may know a newer one. Only a retry has less time.
        long timeoutNanos = attemptCount > 0 && model.profile.isKnown() ? getTimeoutNanos() : request.timeoutNanos();
        long elapsedNanos = System.nanoTime() - request.startNanos();
        if (context.settings().enforceModelDeadlines() && elapsedNanos >= MIN_REPORTED_NANOS) {
            fields.add(WireHeaders.ELAPSED);
            fields.add(HeaderValues.formatTimeout(elapsedNanos));
        }
        if (timeoutNanos != GatewayRequest.NO_TIMEOUT) {
            fields.add(WireHeaders.TIMEOUT.toString());
            fields.add(HeaderValues.formatTimeout(timeoutNanos - elapsedNanos));
        }
        if (duplicate) {
            fields.add(WireHeaders.DUPLICATE);
            fields.add("1");
        }
        if (request.isInference()) {
            context.detector().recordSelection(selection.gateway().getAddress(), System.nanoTime());
            context.counters().attempts.increment();
            context.counters().duplicates.add(duplicate ? 1 : 0);
            countRequestBytes(selection.gateway(), body.readableBytes());
        }
        attemptCount++;
        Attempt attempt = new Attempt(selection);
        attempts.add(attempt);
        Http2Headers headers =
                attempt.gateway.createHeaders(request.method(), request.path(), request.extractTenant(fields));
        attempt.connection.startExchange(attempt, headers, fields, body, bodyComplete);
    }

    private void countRequestBytes(Gateway gateway, int byteCount) {
        context.counters().requestBytes.add(byteCount);
        context.counters().crossZoneRequestBytes.add(context.selector().isLocal(gateway) ? 0 : byteCount);
    }

    /** See {@link PartialCall#completeBody}. */
    void completeBody(ByteBuf wholeBody) {
        if (bodyReleased) {
            wholeBody.release();
            return;
        }
        int headBytes = body.readableBytes();
        int restBytes = wholeBody.readableBytes() - headBytes;
        body.release();
        body = wholeBody;
        bodyComplete = true;
        for (Attempt attempt : List.copyOf(attempts)) {
            // The caller's upload is not the gateway's latency.
            attempt.startClockNanos = context.clock().getNanos();
            countRequestBytes(attempt.gateway, restBytes);
            attempt.connection.writeData(attempt, body.retainedSlice(body.readerIndex() + headBytes, restBytes), true);
        }
    }

    private boolean mayRetry(RetryBudget budget) {
        return attemptCount < THRESHOLDS.maxAttempts() && budget.tryAcquire();
    }

    private boolean acquireFailover() {
        return attemptCount < THRESHOLDS.maxAttempts() && model.tryAcquireFailover(request);
    }

    private void handleFailure(Attempt attempt, GatewayResponse response, Failure failure) {
        model.fallback = failure.fallback().isEmpty() ? model.fallback : failure.fallback();
        lastFailure = failure;
        context.schedule().requestCheck(this);
        boolean overload = failure.reason().getOutcome() == Outcome.OVERLOAD;
        boolean gatewayRefused = failure.reason() == Reason.DRAINING || failure.reason() == Reason.POLICY_STALE;
        possiblyExecuted |= !overload;
        if (gatewayRefused) {
            attempt.gateway.applyPushback(failure);
        } else if (failure.degraded()) {
            attempt.gateway.setDegraded(true);
        }
        boolean gatewayFailed = gatewayRefused || failure.degraded();
        refusingGateways.add(attempt.gateway);
        long pushbackNanos = TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis());
        if (!attempts.isEmpty()) {
            response.body().release();
            nextAttemptNanos = System.nanoTime() + (gatewayFailed ? 0 : getSilenceLimitNanos());
            return;
        }
        Selection selection = gatewayFailed ? selectGateway() : null;
        if (selection != null && mayFailOver(selection, failure)) {
            response.body().release();
            sendAttempt(selection);
        } else if (overload
                && context.settings().retryOverloads()
                && getRemainingNanos() - pushbackNanos > getTimeoutNanos() / 2
                && mayRetry(model.overloadBudget)) {
            response.body().release();
            refusingGateways.clear();
            nextAttemptNanos = System.nanoTime() + pushbackNanos;
        } else if (overload && possiblyExecuted) {
            // An overload promises that the request was never executed.
            response.body().release();
            endWithoutResult(
                    "an attempt was lost" + lossCause + ", and its retry was refused with " + failure.message());
        } else {
            endWithResponse(response, failure);
        }
    }

    private boolean mayFailOver(Selection selection, Failure failure) {
        boolean better = selection.condition().isBetterThan(Condition.REFUSING);
        // If the other gateway is degraded too, the cause is in the pool, and a failover would only add to its load.
        if (failure.degraded()
                && (!better
                        || selection.gateway().isDegraded(System.nanoTime())
                        || getRemainingNanos() < model.latencies.getMeanNanos())) {
            return false;
        }
        // A refusal by one gateway executed nothing and costs the pool nothing, so passing it on needs no budget.
        return (better && failure.reason().getOutcome() == Outcome.OVERLOAD)
                ? attemptCount < THRESHOLDS.maxAttempts()
                : acquireFailover();
    }

    private void handleLoss(Attempt attempt, String cause, boolean reachedGateway) {
        possiblyExecuted |= reachedGateway;
        lossCause = " (" + cause + ")";
        context.schedule().requestCheck(this);
        if (!attempts.isEmpty()) {
            return;
        }
        if (!bodyReleased && (reachedGateway ? acquireFailover() : attemptCount < THRESHOLDS.maxAttempts())) {
            nextAttemptNanos = System.nanoTime();
            sendOrWait();
        } else {
            endWithoutResult("gateway " + attempt.gateway.getAddress() + ": " + cause + ", and no retry is left");
        }
    }

    private long getSilenceLimitNanos() {
        return Math.clamp(
                getTimeoutNanos() / THRESHOLDS.silenceDivisor(),
                THRESHOLDS.minSilenceNanos(),
                THRESHOLDS.maxSilenceNanos());
    }

    private void endWithResponse(GatewayResponse response, @Nullable Failure failure) {
        model.recordOutcome(request, failure != null && OVERLOAD_REASONS.contains(failure.reason()));
        cancel();
        listener.onResponse(response);
    }

    void endWithoutResult(String cause) {
        if (ended) {
            return;
        }
        possiblyExecuted |= !attempts.isEmpty();
        Reason reason = possiblyExecuted || getRemainingNanos() <= 0 ? Reason.DEADLINE : Reason.NO_CAPACITY;
        model.recordOutcome(request, /* overloaded= */ reason == Reason.DEADLINE);
        cancel();
        if (request.isInference()) {
            context.counters().localReplies.increment();
        }
        listener.onFailure(
                lastFailure != null && !possiblyExecuted
                        ? lastFailure
                        : createFailure(reason, request.modelName(), model.fallback, cause));
    }

    static Failure createFailure(Reason reason, String modelName, String fallback, String detail) {
        return new Failure(
                reason,
                reason + ": " + (modelName.isEmpty() ? "" : "model '" + modelName + "': ") + detail,
                reason.getOutcome() == Outcome.INVALID ? "" : fallback,
                reason.getOutcome() == Outcome.OVERLOAD
                        ? ThreadLocalRandom.current().nextInt(50, 150)
                        : 0);
    }

    /** Ends the call without a callback, and cancels its attempts. */
    void cancel() {
        if (ended) {
            return;
        }
        ended = true;
        if (deadlineTimer != null) {
            deadlineTimer.cancel(false);
        }
        for (int index = 0; index < attempts.size(); index++) {
            attempts.get(index).connection.cancelExchange(attempts.get(index));
        }
        attempts.clear();
        releaseBody();
        context.schedule().removeCall(this);
    }

    private void releaseBody() {
        if (!bodyReleased) {
            bodyReleased = true;
            body.release();
        }
    }

    private final class Attempt extends Exchange {
        final Gateway gateway;
        final GatewayConnection connection;
        private long startClockNanos = context.clock().getNanos();
        private boolean headAccepted;
        private long nextPollAgeNanos;
        /** The age at which it last counted as evidence; 0 if it has not. */
        private long sampledAgeNanos;

        Attempt(Selection selection) {
            super(context.settings().budget(), request.modelName(), model.profile.critical());
            gateway = selection.gateway();
            connection = selection.connection();
        }

        /**
         * Returns {@code HEALTHY} unless the gateway is to blame for the wait. Being overdue is not enough, because a
         * request that is slow by itself would be slow elsewhere too.
         */
        Condition checkCondition(long nowNanos, long clockNanos) {
            // Once the gateway has the head, the call waits for its caller.
            long ageNanos = headAccepted && !bodyComplete ? 0 : clockNanos - startClockNanos;
            boolean overdue = model.latencies.isOverdue(ageNanos);
            if (overdue) {
                recordSample(ageNanos);
            }
            long limitNanos = getSilenceLimitNanos();
            if (isSilent()) {
                return Condition.SILENT;
            }
            if (ageNanos < limitNanos || !(overdue || ageNanos > getTimeoutNanos() / 2)) {
                return Condition.HEALTHY;
            }
            if (context.selector().isAvoidedAsDegraded(gateway, nowNanos)) {
                return Condition.DEGRADED;
            }
            if (ageNanos >= nextPollAgeNanos) {
                // A gateway that is cut off from its workers still answers pings, and only it knows the cause.
                nextPollAgeNanos = ageNanos + limitNanos / 2;
                context.pollGateway().accept(gateway);
            }
            return overdue && context.detector().isAvoided(gateway.getAddress()) ? Condition.SLOW : Condition.HEALTHY;
        }

        boolean isSilent() {
            return connection.isSilent() && connection.getSilenceNanos() >= getSilenceLimitNanos();
        }

        private void recordSample(long latencyNanos) {
            // An attempt that others overtake, at a gateway that returns nothing, counts again whenever its age
            // doubles.
            // Its first sample may have found no reference, and no further call may come to supply the evidence.
            boolean overtaken = model.lastResultNanos > startClockNanos && gateway.lastResultNanos < startClockNanos;
            if (request.isInference() && (sampledAgeNanos == 0 || (overtaken && latencyNanos >= 2 * sampledAgeNanos))) {
                sampledAgeNanos = latencyNanos;
                context.detector()
                        .recordCall(
                                gateway.getAddress(),
                                context.selector().isLocal(gateway),
                                model.latencies,
                                latencyNanos,
                                getTimeoutNanos(),
                                System.nanoTime());
            }
        }

        @Override
        void onResponse(GatewayResponse response) {
            attempts.remove(this);
            Failure failure = WireHeaders.findFailure(response.getLastHeaders());
            if (failure != null && failure.reason().getOutcome() != Outcome.INVALID) {
                if (failure.reason().getOutcome() == Outcome.FALLBACK && bodyComplete) {
                    recordSample(getTimeoutNanos());
                }
                handleFailure(this, response, failure);
            } else if (failure != null || !request.isInference()) {
                endWithResponse(response, failure);
            } else if (isFromIntermediary(response)) {
                response.body().release();
                handleLoss(this, "HTTP status " + response.headers().status() + " without a reason", true);
            } else {
                gateway.lastResultNanos = context.clock().getNanos();
                model.lastResultNanos = gateway.lastResultNanos;
                long latencyNanos = gateway.lastResultNanos - startClockNanos;
                recordSample(latencyNanos);
                model.latencies.recordResult(latencyNanos);
                endWithResponse(response, null);
            }
        }

        /** Whether a load balancer says that it has lost or found no gateway. */
        private static boolean isFromIntermediary(GatewayResponse response) {
            return INTERMEDIARY_STATUSES.contains(
                            String.valueOf(response.headers().status()))
                    || response.getLastHeaders().contains(WireHeaders.STATUS, "14");
        }

        @Override
        void onLost(String cause, boolean reachedGateway) {
            attempts.remove(this);
            handleLoss(this, cause, reachedGateway);
        }

        /** Gives up further attempts, because the requests that fill the buffers would wait for their own responses. */
        @Override
        void onBufferShortage() {
            if (!bodyReleased && body.readableBytes() > BufferBudget.MAX_SMALL_BYTES) {
                releaseBody();
            }
        }

        @Override
        protected void onDataEncoded() {
            headAccepted = true;
            listener.onHeadAccepted();
        }

        @Override
        void onSilence() {
            context.schedule().requestCheck(RoutedCall.this);
        }

        @Override
        void onOverflow(String cause) {
            endWithoutResult(cause);
        }

        @Override
        double estimateResponseChance(long quietNanos) {
            long usualNanos = Math.min(model.latencies.getUsualNanos(), 2 * getSilenceLimitNanos());
            return context.clock().getNanos() - startClockNanos >= usualNanos ? 1 : (double) quietNanos / usualNanos;
        }
    }
}
