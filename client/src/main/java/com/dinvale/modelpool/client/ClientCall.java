package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One call with its attempts, and the single transition that ends it. Confined to the client's event loop. */
final class ClientCall {
    private static final int MAX_ATTEMPTS = 4;

    private final GatewayGroup gateways;
    private final String modelName;
    private final ModelState model;
    private final AsciiString path;
    private final ByteBuf message;
    private final long startNanos;
    private final long timeoutNanos;
    private final CompletableFuture<InferenceReply> reply;
    private final List<Attempt> attempts = new ArrayList<>(1);
    private @Nullable Future<?> deadlineTimer;
    private @Nullable Failure lastFailure;
    private int attemptCount;
    private boolean possiblyExecuted;
    private boolean hedgeRefused;

    ClientCall(
            GatewayGroup gateways,
            InferenceRequest request,
            AsciiString path,
            ByteBuf message,
            long startNanos,
            CompletableFuture<InferenceReply> reply) {
        this.gateways = gateways;
        this.path = path;
        this.message = message;
        this.startNanos = startNanos;
        this.reply = reply;
        modelName = request.model();
        model = gateways.getModelState(modelName);
        timeoutNanos = request.timeout().toNanos();
    }

    AsciiString getPath() {
        return path;
    }

    /** Returns a view of the message, which the caller must release. */
    ByteBuf duplicateMessage() {
        return message.retainedDuplicate();
    }

    long getRemainingNanos() {
        return timeoutNanos - (System.nanoTime() - startNanos);
    }

    void start() {
        model.failoverBudget.recordCall();
        model.overloadBudget.recordCall();
        deadlineTimer = gateways.getLoop()
                .schedule(
                        () -> endWithoutResult(
                                "no reply within " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms"),
                        getRemainingNanos(),
                        TimeUnit.NANOSECONDS);
        startAttempt();
    }

    /** Sends the request to a gateway that does not have it, waits for a connection, or ends the call. */
    void startAttempt() {
        if (reply.isDone() || getRemainingNanos() <= 0) {
            return;
        }
        GatewayConnection connection = gateways.selectConnection(message.readableBytes(), attempts);
        if (connection != null) {
            attemptCount++;
            Attempt attempt = new Attempt(this, connection);
            attempts.add(attempt);
            connection.sendAttempt(attempt);
        } else if (attempts.isEmpty() && !gateways.awaitConnection(this)) {
            endWithoutResult("no gateway is available: " + gateways.describeGateways());
        }
    }

    void onResult(InferenceReply.Result result) {
        release();
        reply.complete(result);
    }

    void onFailure(Attempt attempt, Failure failure) {
        attempts.remove(attempt);
        if (failure.reason().getOutcome() == Outcome.INVALID) {
            release();
            reply.completeExceptionally(new InvalidRequestException(failure));
            return;
        }
        model.fallback = failure.fallback().isEmpty() ? model.fallback : failure.fallback();
        lastFailure = failure;
        possiblyExecuted |= failure.reason().getOutcome() == Outcome.FALLBACK;
        boolean gatewayRefused = failure.reason() == Reason.DRAINING || failure.reason() == Reason.POLICY_STALE;
        if (gatewayRefused) {
            attempt.connection.getGateway().applyPushback(failure);
        }
        if (!attempts.isEmpty()) {
            hedgeRefused |= !gatewayRefused;
            return;
        }
        long pushbackNanos = TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis());
        if (gatewayRefused && mayRetry(model.failoverBudget)) {
            startAttempt();
        } else if (failure.reason().getOutcome() == Outcome.OVERLOAD
                && gateways.retriesOverloads()
                && getRemainingNanos() - pushbackNanos > timeoutNanos / 2
                && mayRetry(model.overloadBudget)) {
            gateways.getLoop().schedule(this::startAttempt, pushbackNanos, TimeUnit.NANOSECONDS);
        } else {
            endWithFailure(failure);
        }
    }

    /** The attempt has ended without a reply from the gateway. */
    void onAttemptLost(Attempt attempt, String cause, boolean reachedGateway) {
        attempts.remove(attempt);
        possiblyExecuted |= reachedGateway;
        if (attempts.isEmpty() && mayRetry(model.failoverBudget)) {
            startAttempt();
        } else if (attempts.isEmpty()) {
            endWithoutResult("gateway " + attempt.connection.getGateway().getAddress() + ": " + cause
                    + ", and no retry is left");
        }
    }

    /** Adds an attempt elsewhere if every gateway that has the request is silent. Those attempts stay, and may still win. */
    void onGatewaySilent() {
        if (!hedgeRefused
                && attempts.stream()
                        .allMatch(attempt -> attempt.connection.getGateway().isSilent())
                && gateways.hasResponsiveGateway()
                && mayRetry(model.failoverBudget)) {
            startAttempt();
        }
    }

    private boolean mayRetry(RetryBudget budget) {
        return !reply.isDone() && attemptCount < MAX_ATTEMPTS && budget.tryAcquire();
    }

    void endWithoutResult(String cause) {
        possiblyExecuted |= !attempts.isEmpty();
        if (lastFailure != null && !possiblyExecuted) {
            endWithFailure(lastFailure);
        } else {
            endWithFailure(createFailure(
                    possiblyExecuted || getRemainingNanos() <= 0 ? Reason.DEADLINE : Reason.NO_CAPACITY, cause));
        }
    }

    private Failure createFailure(Reason reason, String detail) {
        return new Failure(
                reason,
                reason + ": model '" + modelName + "': " + detail,
                model.fallback,
                reason == Reason.NO_CAPACITY ? ThreadLocalRandom.current().nextInt(50, 150) : 0);
    }

    private void endWithFailure(Failure failure) {
        release();
        if (failure.reason().getOutcome() == Outcome.FALLBACK) {
            reply.complete(new InferenceReply.Fallback(failure));
        } else if (possiblyExecuted) {
            // An overload promises that the request was never executed.
            reply.complete(new InferenceReply.Fallback(createFailure(
                    Reason.DEADLINE, "an attempt was lost, and its retry was refused with " + failure.message())));
        } else {
            reply.complete(new InferenceReply.Overload(failure));
        }
    }

    /** Cancels the timer and the remaining attempts. */
    void release() {
        if (deadlineTimer != null) {
            deadlineTimer.cancel(false);
        }
        attempts.forEach(attempt -> attempt.connection.cancelAttempt(attempt));
        attempts.clear();
        gateways.removeCall(this);
    }
}
