package com.dinvale.modelpool.gateway.frontend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.gateway.backend.ReplyCounts;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import com.dinvale.modelpool.gateway.frontend.codec.TooLargeException;
import com.dinvale.modelpool.gateway.telemetry.CallRecord;
import com.dinvale.modelpool.transport.ArrivalTimes;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One inference request on either protocol: receive, decompress, read the head, decode, wait, encode, write. A large
 * body is admitted or refused as soon as its model is known, a small one at its last byte. Steps that take long run on
 * the {@link CodecThreads}; everything else is confined to the connection's loop.
 */
abstract class FrontendCall implements UnaryOperator<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(FrontendCall.class);
    private static final int MAX_MESSAGE_LENGTH = 1024;

    /** A client's timer starts earlier than the gateway's, so a cancellation this close to the deadline is a missed one. */
    private static final long MAX_TIMER_SKEW_NANOS = MILLISECONDS.toNanos(10);

    private enum Phase {
        RECEIVING,
        READING_HEAD,
        AWAITING_ADMISSION,
        PROCESSING,
        /** The call is denied or shed, and the routing loop checks whether its client should try another gateway. */
        CONFIRMING_DENIAL,
        /** The terminal reply has been passed to the connection. */
        WRITING,
        CLOSED
    }

    /** Constants instead of capturing lambdas, each of which the gateway's JVM options make a call into the JVM. */
    private enum Step {
        INFLATE,
        READ_HEAD,
        DECODE_INPUTS,
        ENCODE_REPLY
    }

    private final ClientConnection connection;
    private final FrontendState state;
    private final RequestCodec codec;
    private final RequestHeaders headers;
    private final long arrivalNanos;
    private final long readNanos;
    private final RequestBody body;
    private final CallMemory memory;
    private Phase phase = Phase.RECEIVING;
    private Step step = Step.READ_HEAD;
    private String resultDigest = "";
    private RequestTrace trace = RequestTrace.NONE;
    private long writeStartNanos;
    private String modelName = "";
    /** The revision from which {@link #model}, {@link #maxRequestBytes} and the verdict on the key come. */
    private long policyRevision;

    private @Nullable ModelPolicy model;
    private Caller caller = Caller.ANONYMOUS;
    private int maxRequestBytes = Limits.MAX_REQUEST_BYTES;
    private @Nullable BackendCall backendCall;
    private Scheduler.@Nullable Timer stepTimer;
    private boolean identified;
    private boolean admitted;
    private boolean classified;

    FrontendCall(ClientConnection connection, RequestCodec codec, RequestHeaders headers) {
        this.connection = connection;
        this.state = connection.state;
        this.codec = codec;
        this.headers = headers;
        readNanos = connection.getNanos();
        arrivalNanos = connection.arrivalTimes.getArrivalNanos();
        body = new RequestBody(connection.channel.alloc(), readNanos);
        memory = new CallMemory(connection, codec, headers);
        connection.openCallCount.incrementAndGet();
    }

    /** Lets the client send the rest of the body. May be called twice. */
    abstract void allowBody(boolean critical);

    /** Returns how many bytes {@link #writeResult} needs in front of the encoded result. */
    abstract int getReplyPrefixBytes();

    /** Takes ownership of {@code reply}, whose encoded result starts at {@link #getReplyPrefixBytes}. */
    abstract void writeResult(ByteBuf reply);

    abstract void writeFailure(Failure failure, RequestTrace trace);

    /** Returns the exchange on which the reply is written. */
    abstract ServerExchange getExchange();

    /** Announces the body, whose length may be {@link RequestBody#UNKNOWN_LENGTH}. */
    final void startBody(long bodyBytes, Compression compression) {
        body.setFormat(bodyBytes, compression);
        // The first bytes of a gRPC message name the model, which a denial must name too.
        boolean awaitsName = codec.getModelName().isEmpty() && bodyBytes > 0 && bodyBytes <= maxRequestBytes;
        if (!awaitsName && applyPolicy() && !modelName.isEmpty()) {
            onModelKnown();
        }
    }

    /** Checks the key and the size for the model that the codec names, if any. Returns false if that ends the call. */
    private boolean applyPolicy() {
        PolicySnapshot policy = state.backend.getPolicy();
        policyRevision = policy.getRevision();
        modelName = codec.getModelName();
        model = policy.findModel(modelName);
        memory.setModel(model);
        maxRequestBytes = getMaxRequestBytes(model);
        ClientKeys clientKeys = connection.getLoop().clientKeys;
        Failure denial = clientKeys.checkCall(policy, headers, modelName.isEmpty() ? null : modelName);
        identified = denial == null;
        if (denial != null) {
            denyCall(denial);
            return false;
        }
        caller = clientKeys.identifyCaller(policy, headers);
        return checkBodySize(
                Math.max(body.getAnnouncedBytes(), memory.getBuffer().readableBytes()));
    }

    static int getMaxRequestBytes(@Nullable ModelPolicy model) {
        return model == null || model.getMaxRequestBytes() == 0
                ? Limits.MAX_REQUEST_BYTES
                : (int) Math.min(model.getMaxRequestBytes(), Limits.MAX_REQUEST_BYTES);
    }

    private boolean checkBodySize(long bodyBytes) {
        if (bodyBytes > maxRequestBytes) {
            denyCall(createInvalid(
                    Reason.TOO_LARGE,
                    "the body has at least " + bodyBytes + " bytes; the limit is " + maxRequestBytes));
        }
        return bodyBytes <= maxRequestBytes;
    }

    /** Ends the call with {@code denial}, or with {@code POLICY_STALE} unless a policy under lease denies it too. */
    private void denyCall(Failure denial) {
        state.invalidRequestCount.increment();
        deferRefusal(denial);
        String deniedModel = modelName;
        long checkedRevision = policyRevision;
        int checkedLimitBytes = maxRequestBytes;
        connection.queryBackend(
                () -> {
                    PolicySnapshot policy = state.backend.getPolicy();
                    Failure keyDenial = state.routingLoop.clientKeys.checkCall(
                            policy, headers, deniedModel.isEmpty() ? null : deniedModel);
                    boolean stillDenied = keyDenial != null
                            || (denial.reason() == Reason.TOO_LARGE
                                    && getMaxRequestBytes(policy.findModel(deniedModel)) == checkedLimitBytes);
                    Failure stale = state.checkLease(stillDenied ? policy.getRevision() : checkedRevision, deniedModel);
                    return stale != null ? stale : Objects.requireNonNullElse(keyDenial, denial);
                },
                this::refuseCall);
    }

    private boolean isShed() {
        // A shorter wait is not measured, and only shows how long the loop has worked on this read.
        boolean late = readNanos - arrivalNanos > ArrivalTimes.RESOLUTION_NANOS;
        if (late) {
            connection.recordLateRead();
        }
        // The model's deadline, because one caller's short timeout must not refuse the other requests of a proxy's
        // connection.
        return model != null
                && model.getDeadlineNanos() > 0
                && connection.shedder.shouldRefuse(
                        isCritical(), model.getDeadlineNanos(), late ? readNanos - arrivalNanos : 0, readNanos);
    }

    private void shedCall() {
        state.shedCount.increment();
        Failure overload = state.createFailure(
                Reason.NO_CAPACITY, modelName, "this gateway lacks CPU time, so the request has waited too long");
        if (!isCritical()) {
            refuseCall(overload);
            return;
        }
        // Throttling the connection would keep its next critical requests waiting too.
        connection.recordCriticalCall(readNanos);
        deferRefusal(overload);
        // The backlog of a pause can look like a standing one, and the client must then fail over.
        Failure failover = state.createFailure(
                Reason.POLICY_STALE, modelName, "this gateway is cut off or recovering; try another");
        connection.queryBackend(() -> state.backend.isImpaired() ? failover : overload, this::refuseCall);
    }

    private void deferRefusal(Failure failure) {
        classifyCall();
        phase = Phase.CONFIRMING_DENIAL;
        endBackendCall(failure);
        releaseMemory();
    }

    private void onModelKnown() {
        if (isShed()) {
            shedCall();
            return;
        }
        if (body.isAnnouncedSmall()) {
            allowBody(isCritical());
            return;
        }
        if (body.getAnnouncedBytes() != RequestBody.UNKNOWN_LENGTH) {
            classifyCall();
        }
        getExchange().holdBody();
        createBackendCall(true).start();
    }

    private BackendCall createBackendCall(boolean early) {
        backendCall = new BackendCall(
                this, connection, codec, headers, caller, arrivalNanos, policyRevision, memory.getAccount(), early);
        return backendCall;
    }

    private void classifyCall() {
        if (!classified) {
            classified = true;
            connection.recordCall(isCritical(), Math.max(body.getAnnouncedBytes(), body.getReceivedBytes()));
        }
    }

    /** Copies {@code data}. */
    final void appendBody(ByteBuf data) {
        int earlierBytes = body.getReceivedBytes();
        int receivedBytes = earlierBytes + data.readableBytes();
        connection.recordRefusalRead(phase != Phase.RECEIVING);
        connection.recordUploadRead(receivedBytes > Limits.INLINE_BYTES);
        if (phase != Phase.RECEIVING || !data.isReadable() || !checkBodySize(receivedBytes)) {
            return;
        }
        if (body.getAnnouncedBytes() != RequestBody.UNKNOWN_LENGTH && receivedBytes > body.getAnnouncedBytes()) {
            refuseInvalid(Reason.BAD_REQUEST, "the body exceeds its announced " + body.getAnnouncedBytes() + " bytes");
            return;
        }
        boolean allocated = body.appendData(data, connection.getLoop().loop);
        if (modelName.isEmpty() && earlierBytes < RequestBody.PEEK_BYTES) {
            body.peekHead(codec);
            if ((earlierBytes == 0 || !codec.getModelName().isEmpty()) && applyPolicy() && !modelName.isEmpty()) {
                allocated = true;
                onModelKnown();
            }
        }
        if (phase != Phase.RECEIVING) {
            return;
        }
        if (receivedBytes > Limits.INLINE_BYTES) {
            classifyCall();
            if (modelName.isEmpty()) {
                allowBody(false);
            }
        }
        if (allocated) {
            reserveOrRefuse(body.getBytesToReserve());
        }
    }

    final void finishBody() {
        if (phase != Phase.RECEIVING) {
            return;
        }
        phase = Phase.READING_HEAD;
        memory.setBuffer(body.takeBuffer());
        if (body.isCompressed() && isBufferSmall() && !checkStep(memory.runStep(data -> body.tryInflateSmall(data)))) {
            return;
        }
        if (body.isCompressed()) {
            runStep(Step.INFLATE, false);
        } else {
            readHead();
        }
    }

    private void readHead() {
        runStep(Step.READ_HEAD, codec.isHeadSmall(memory.getBuffer().readableBytes()));
    }

    private void onHeadRead() {
        // A protobuf message may repeat a field, and the last value counts.
        if (backendCall != null
                && !(backendCall.getModelName().equals(codec.getModelName())
                        && backendCall.getModelVersion().equals(codec.getModelVersion()))) {
            endBackendCall(null);
            admitted = false;
        }
        boolean checked = model != null
                && modelName.equals(codec.getModelName())
                && policyRevision == state.backend.getPolicy().getRevision();
        if (!(checked ? checkBodySize(memory.getBuffer().readableBytes()) : applyPolicy())
                || !reserveOrRefuse(memory.getBuffer().capacity())) {
            return;
        }
        phase = Phase.AWAITING_ADMISSION;
        if (backendCall == null && codec.hasLowPriority()) {
            caller = caller.lowerPriority();
        }
        if (backendCall != null) {
            backendCall.limitTimeout(getTimeoutNanos());
            decodeIfAdmitted();
        } else if (model != null
                && !connection.getLoop().routing
                && !connection.overloaded
                && isBufferSmall()
                && !codec.needsSignature()) {
            // Admission is likely, and asking for it first would double the events between the loops.
            decodeInputs();
        } else {
            createBackendCall(false).start();
        }
    }

    /** The model has no {@link UploadPermits permit} for an early admission, so admission follows the last byte. */
    final void onDeferred(BackendCall source) {
        if (source.equals(backendCall)) {
            backendCall = null;
            if (phase == Phase.AWAITING_ADMISSION) {
                createBackendCall(false).start();
            } else if (phase == Phase.RECEIVING) {
                allowBody(isCritical());
            }
        }
    }

    final void onAdmitted(BackendCall source, @Nullable ModelSignature signature) {
        if (source.equals(backendCall)) {
            codec.setSignature(signature);
            admitted = true;
            recordAdmission();
            if (phase == Phase.RECEIVING) {
                allowBody(isCritical());
            }
            decodeIfAdmitted();
        }
    }

    private void recordAdmission() {
        connection.overloaded = false;
        if (isCritical()) {
            connection.recordCriticalCall(arrivalNanos);
        }
    }

    private void decodeIfAdmitted() {
        if (admitted && phase == Phase.AWAITING_ADMISSION) {
            decodeInputs();
        }
    }

    private void decodeInputs() {
        phase = Phase.PROCESSING;
        classifyCall();
        runStep(Step.DECODE_INPUTS, isBufferSmall() || codec.sharesAllContents());
    }

    private void submitInputs() {
        // Shared contents keep the whole body allocated, so the reservation never shrinks here.
        if (!reserveOrRefuse(Math.max(memory.getBuffer().readableBytes(), memory.getReservedBytes()))) {
            return;
        }
        if (backendCall != null) {
            backendCall.submitInputs(memory.takeBuffer(), memory.getResultCreditBytes());
        } else {
            createBackendCall(false).startWithInputs(memory.takeBuffer(), memory.getResultCreditBytes());
        }
    }

    private boolean isBufferSmall() {
        return memory.getBuffer().readableBytes() <= Limits.INLINE_BYTES;
    }

    private boolean isCritical() {
        return model != null && model.getPriority() == Priority.CRITICAL;
    }

    /** A worker holds a result of {@code resultBytes} until the call has a buffer for it. */
    final void onResultReady(BackendCall source, int resultBytes) {
        if (source.equals(backendCall)
                && !memory.claimResult(resultBytes, source::grantResultCredit)
                && memory.tryReleaseInputs()) {
            source.releaseInputs();
        }
    }

    /** Takes ownership of {@code outputs}. */
    final void onResult(String digest, ByteBuf outputs, CallTrace backendTrace) {
        backendCall = null;
        admitted = true;
        setTrace(backendTrace);
        recordAdmission();
        if (hasReplied() || !reserveForResult(outputs.readableBytes(), false)) {
            outputs.release();
            return;
        }
        memory.setBuffer(outputs);
        resultDigest = digest;
        codec.setTrace(trace);
        if (!isBufferSmall()) {
            connection.recordCall(isCritical(), outputs.readableBytes());
        }
        runStep(Step.ENCODE_REPLY, isBufferSmall());
    }

    /** Ends the call and returns false if a result that has come without a claim does not fit. */
    private boolean reserveForResult(int byteCount, boolean encoded) {
        boolean reserved = memory.tryReserveResult(byteCount, encoded);
        if (!reserved) {
            refuseForMemory();
        }
        return reserved;
    }

    private boolean isPossiblyExecuted() {
        return phase == Phase.PROCESSING && (admitted || backendCall != null);
    }

    /** Returns {@link Long#MAX_VALUE} if neither the client nor a known model sets a limit. */
    final long getTimeoutNanos() {
        return headers.computeTimeoutNanos(codec.getTimeoutNanos(), model);
    }

    private void setTrace(CallTrace backendTrace) {
        long otherNanos =
                connection.getNanos() - arrivalNanos - backendTrace.queueNanos() - backendTrace.serviceNanos();
        trace = new RequestTrace(
                backendTrace.workerId(),
                backendTrace.attemptCount(),
                NANOSECONDS.toMicros(Math.max(0, otherNanos)),
                NANOSECONDS.toMicros(backendTrace.queueNanos()),
                NANOSECONDS.toMicros(backendTrace.serviceNanos()));
    }

    private void writeReply() {
        if (reserveForResult(memory.getBuffer().capacity(), true)) {
            phase = Phase.WRITING;
            reportCall(null);
            // The buffer's reader index shows how far the reply has been written.
            writeResult(memory.getBuffer().retain());
        }
    }

    private void reportCall(@Nullable Reason reason) {
        ReplyCounts counts = memory.getAccount().replyCounts;
        if (reason == null) {
            counts.recordResult(connection.getNanos() - arrivalNanos);
        } else {
            counts.recordFailure(reason);
        }
        if (model != null && identified) {
            state.usage.recordReply(caller, model.getName(), reason);
        }
        if (reason == Reason.UNKNOWN_MODEL && model == null) {
            state.invalidRequestCount.increment();
        }
        List<Consumer<CallRecord>> listeners = state.callListeners;
        if (!listeners.isEmpty()) {
            CallRecord call = new CallRecord(
                    modelName,
                    model,
                    caller,
                    codec.getRequestId(),
                    reason,
                    reason == null ? resultDigest : "",
                    Math.max(body.getAnnouncedBytes(), body.getReceivedBytes()),
                    connection.getNanos() - arrivalNanos,
                    trace,
                    headers.traceParent(),
                    headers.traceState());
            for (Consumer<CallRecord> listener : listeners) {
                listener.accept(call);
            }
        }
    }

    /** Replaces the buffer with what {@code next} makes of it, and then continues, unless the call has ended. */
    private void runStep(Step next, boolean inline) {
        step = next;
        if (inline) {
            finishStep(memory.runStep(this));
        } else if (!memory.submitStep(this, this::finishStep)) {
            refuseForMemory();
        } else if (getTimeoutNanos() != Long.MAX_VALUE && backendCall == null) {
            // A backend call has a deadline timer of its own.
            long timeoutNanos = getTimeoutNanos();
            stepTimer = connection
                    .getLoop()
                    .loop
                    .schedule(
                            timeoutNanos - (connection.getNanos() - arrivalNanos),
                            () -> connection.execute(() -> failAtDeadline(timeoutNanos)));
        }
    }

    private void failAtDeadline(long timeoutNanos) {
        refuseCall(state.createFailure(
                phase == Phase.PROCESSING ? Reason.DEADLINE : Reason.NO_CAPACITY,
                modelName,
                "this gateway could not convert the " + (step == Step.ENCODE_REPLY ? "result" : "request")
                        + " within the deadline of " + Durations.formatNanos(timeoutNanos)
                        + "; binary tensors are faster"));
    }

    private void cancelStepTimer() {
        if (stepTimer != null) {
            stepTimer.cancel();
            stepTimer = null;
        }
    }

    /** Runs the current step, on any thread. */
    @Override
    public final ByteBuf apply(ByteBuf data) {
        return switch (step) {
            case INFLATE -> body.inflate(data, maxRequestBytes, memory.getAllocator());
            case READ_HEAD -> {
                codec.readHead(data);
                yield data.retain();
            }
            case DECODE_INPUTS -> codec.decodeInputs(data, memory.getAllocator());
            case ENCODE_REPLY -> codec.encodeReply(resultDigest, data, getReplyPrefixBytes(), memory.getAllocator());
        };
    }

    private void finishStep(@Nullable Throwable error) {
        cancelStepTimer();
        if (checkStep(error)) {
            switch (step) {
                case INFLATE -> {
                    if (reserveOrRefuse(memory.getBuffer().capacity())) {
                        readHead();
                    }
                }
                case READ_HEAD -> onHeadRead();
                case DECODE_INPUTS -> submitInputs();
                case ENCODE_REPLY -> writeReply();
            }
        }
    }

    /** Ends the call and returns false if its step has failed with {@code error}. */
    private boolean checkStep(@Nullable Throwable error) {
        if (error == null) {
            return true;
        }
        switch (error) {
            case TooLargeException e
            when step == Step.INFLATE -> denyCall(createInvalid(Reason.TOO_LARGE, String.valueOf(e.getMessage())));
            case TooLargeException e -> refuseInvalid(Reason.TOO_LARGE, String.valueOf(e.getMessage()));
            case InvalidInputException e -> refuseInvalid(Reason.BAD_REQUEST, String.valueOf(e.getMessage()));
            case OutOfMemoryError e -> refuseForMemory();
            default -> {
                LOG.error("cannot process a request for model {}", modelName, error);
                refuseCall(state.createFailure(Reason.MODEL_FAILED, modelName, String.valueOf(error.getMessage())));
            }
        }
        return false;
    }

    /** Sets the reservation to {@code byteCount}; if that does not fit, ends the call and returns false. */
    private boolean reserveOrRefuse(long byteCount) {
        boolean reserved = memory.tryReserve(byteCount);
        if (!reserved) {
            refuseForMemory();
        }
        return reserved;
    }

    private void refuseForMemory() {
        state.bufferRefusalCount.increment();
        memory.recordExhaustion();
        refuseCall(state.createFailure(
                isPossiblyExecuted() ? Reason.DEADLINE : Reason.NO_CAPACITY,
                modelName,
                "this gateway's buffer limit for the model or the connection is reached"));
    }

    final void refuseInvalid(Reason reason, String detail) {
        state.invalidRequestCount.increment();
        refuseCall(createInvalid(reason, detail));
    }

    private Failure createInvalid(Reason reason, String detail) {
        return Failure.createInvalid(reason, (modelName.isEmpty() ? "" : "model '" + modelName + "': ") + detail);
    }

    /** Ends the call because the gateway is about to exit. */
    public final void failForShutdown() {
        refuseCall(
                isPossiblyExecuted()
                        ? state.createFailure(
                                Reason.DEADLINE, modelName, "no result within this gateway's drain timeout")
                        : state.createDrainingFailure(modelName));
    }

    /** {@code backendTrace} is null unless the call was admitted. */
    final void onFailure(BackendCall source, Failure failure, @Nullable CallTrace backendTrace) {
        if (source.equals(backendCall)) {
            backendCall = null;
            if (backendTrace != null) {
                setTrace(backendTrace);
                recordAdmission();
            } else {
                connection.overloaded = true;
            }
            refuseCall(failure);
        }
    }

    /** Ends the call with {@code failure}, unless it has a reply already. */
    final void refuseCall(Failure failure) {
        if (hasReplied()) {
            return;
        }
        classifyCall();
        connection.recordRefusalRead(failure.reason().getOutcome() != Outcome.FALLBACK);
        phase = Phase.WRITING;
        endBackendCall(failure);
        releaseMemory();
        reportCall(failure.reason());
        writeFailure(prepareFailure(failure), trace);
    }

    /** Limits the message's length. A request that has waited while the gateway was degraded may find capacity at another. */
    private Failure prepareFailure(Failure failure) {
        String message = failure.message();
        boolean degraded = failure.degraded()
                || (failure.reason() == Reason.NO_CAPACITY && state.backend.wasDegradedSince(arrivalNanos));
        return message.length() <= MAX_MESSAGE_LENGTH && degraded == failure.degraded()
                ? failure
                : new Failure(
                        failure.reason(),
                        message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)),
                        failure.fallback(),
                        failure.retryAfterMillis(),
                        degraded);
    }

    private void endBackendCall(@Nullable Failure failure) {
        BackendCall ended = backendCall;
        backendCall = null;
        if (ended != null) {
            ended.endCall(failure);
        }
    }

    private boolean hasReplied() {
        return phase == Phase.WRITING || phase == Phase.CLOSED;
    }

    /** The reply has left the gateway's buffers, or the client has gone. */
    public void close() {
        if (phase != Phase.CLOSED) {
            if (isPossiblyExecuted()
                    && connection.getNanos() - arrivalNanos
                            >= getTimeoutNanos() - Math.min(MAX_TIMER_SKEW_NANOS, getTimeoutNanos() / 10)) {
                reportCall(Reason.DEADLINE);
            }
            phase = Phase.CLOSED;
            connection.openCallCount.decrementAndGet();
            try {
                endBackendCall(null);
            } finally {
                releaseMemory();
            }
        }
    }

    /** Later replies of the call's stream wait for this one. */
    public final void prioritizeReply() {
        memory.prioritizeClaim();
    }

    /** Ends the call if it has waited too long for its client to send or to read. */
    public final void checkTimeout(long nowNanos) {
        FrontendTuning tuning = state.tuning;
        long timeoutNanos = memory.wasExhaustedSince(nowNanos - 2 * tuning.sweepPeriodNanos())
                ? tuning.shortageTimeoutNanos()
                : tuning.transferTimeoutNanos();
        if (phase == Phase.RECEIVING
                && (nowNanos - body.getProgressNanos() > timeoutNanos
                        || nowNanos - arrivalNanos > tuning.transferTimeoutNanos())) {
            state.slowClientCount.increment();
            refuseCall(state.createFailure(
                    Reason.NO_CAPACITY,
                    modelName,
                    "the body arrived too slowly; the timeout is " + timeoutNanos / 1_000_000 + " ms"));
        } else if (memory.isAwaitingClaim() && nowNanos - arrivalNanos > getTimeoutNanos() / 2) {
            // Clients that do not read may hold the buffers.
            memory.recordExhaustion();
        } else if (phase == Phase.WRITING && writeStartNanos == 0) {
            writeStartNanos = nowNanos;
        } else if (phase == Phase.WRITING && nowNanos - writeStartNanos > getWriteTimeoutNanos(timeoutNanos)) {
            state.slowClientCount.increment();
            getExchange().abort();
        }
    }

    /** Counts from the start of the reply, because sockets take data in bursts of several megabytes. */
    private long getWriteTimeoutNanos(long progressTimeoutNanos) {
        int periodCount = 1 + memory.countWrittenBytes(getExchange()) / RequestBody.PROGRESS_BYTES;
        return Math.min(periodCount * progressTimeoutNanos, state.tuning.transferTimeoutNanos());
    }

    private void releaseMemory() {
        cancelStepTimer();
        body.takeBuffer().release();
        memory.release();
    }
}
