package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import com.dinvale.modelpool.gateway.frontend.codec.TooLargeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One inference request on either protocol: receive, decompress, read the head, admit, decode, wait, encode, write.
 * Admission follows the last byte, so a slow sender holds no token and no slot. Steps on large bodies run on the
 * {@link CodecThreads}; everything else is confined to the event loop.
 */
abstract class FrontendCall implements InferenceCall<ByteBuf>, UnaryOperator<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(FrontendCall.class);
    private static final int MAX_MESSAGE_LENGTH = 1024;

    private enum Phase {
        RECEIVING,
        PROCESSING,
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
    private final @Nullable CharSequence authorization;
    private final long arrivalNanos;
    private final long headerTimeoutNanos;
    private final RequestBody body;
    private final CallMemory memory;
    private Phase phase = Phase.RECEIVING;
    private Step step = Step.READ_HEAD;
    private String resultDigest = "";
    private long writeStartNanos;
    private String modelName;
    private @Nullable CallHandle<ByteBuf> handle;
    private boolean admitted;

    FrontendCall(
            ClientConnection connection,
            RequestCodec codec,
            @Nullable CharSequence authorization,
            long headerTimeoutNanos) {
        this.connection = connection;
        this.state = connection.state;
        this.codec = codec;
        this.authorization = authorization;
        this.headerTimeoutNanos = headerTimeoutNanos;
        modelName = codec.getModelName();
        arrivalNanos = state.loop.getNanos();
        body = new RequestBody(getAllocator(), arrivalNanos);
        memory = new CallMemory(connection);
        state.openCallCount++;
    }

    /** Returns how many bytes {@link #writeResult} needs in front of the encoded result. */
    abstract int getReplyPrefixBytes();

    /** Takes ownership of {@code reply}, whose encoded result starts at {@link #getReplyPrefixBytes}. */
    abstract void writeResult(ByteBuf reply);

    abstract void writeFailure(Failure failure);

    /** Drops a reply that the client does not read. */
    abstract void abortReply();

    /** Announces the body, whose length may be {@link RequestBody#UNKNOWN_LENGTH}. */
    final void startBody(long bodyBytes, Compression compression) {
        if (bodyBytes > Limits.MAX_REQUEST_BYTES) {
            refuseBodySize(bodyBytes);
        } else {
            body.setFormat((int) bodyBytes, compression);
            checkAccess(modelName.isEmpty() ? null : modelName);
        }
    }

    private void refuseBodySize(long bodyBytes) {
        refuseInvalid(
                Reason.TOO_LARGE,
                "the body has at least " + bodyBytes + " bytes; the limit is " + Limits.MAX_REQUEST_BYTES);
    }

    private boolean checkAccess(@Nullable String accessedModel) {
        Failure failure = state.clientKeys.checkAccess(authorization, accessedModel);
        if (failure != null) {
            state.invalidRequestCount++;
            onFailure(failure, CallTrace.NONE);
        }
        return failure == null;
    }

    /** Copies {@code data}. */
    final void appendBody(ByteBuf data) {
        int receivedBytes = body.getReceivedBytes() + data.readableBytes();
        connection.recordRefusalRead(phase != Phase.RECEIVING);
        connection.recordUploadRead(receivedBytes > Limits.INLINE_BYTES);
        if (phase != Phase.RECEIVING || !data.isReadable()) {
            return;
        }
        if (receivedBytes > body.getMaxBytes()) {
            refuseBodySize(receivedBytes);
        } else if (body.appendData(data, state.loop)) {
            if (modelName.isEmpty()) {
                modelName = body.peekModelName();
            }
            reserveOrRefuse(body.getBytesToReserve());
        }
    }

    final void finishBody() {
        if (phase != Phase.RECEIVING) {
            return;
        }
        phase = Phase.PROCESSING;
        memory.setBuffer(body.takeBuffer());
        if (body.isCompressed()
                && isBufferSmall()
                && !checkStep(memory.runStep(data -> body.inflate(data, Limits.INLINE_BYTES)))) {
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

    private void requestAdmission() {
        if (!modelName.equals(codec.getModelName())) {
            modelName = codec.getModelName();
            memory.releaseReservation();
        }
        if (state.isStarting()) {
            refuse(state.createFailure(Reason.POLICY_STALE, modelName, "this gateway is not ready yet; try another"));
        } else if (checkAccess(modelName) && reserveOrRefuse(memory.getBuffer().capacity())) {
            handle = state.backend.startCall(this);
        }
    }

    @Override
    public final void onAdmitted(CallHandle<ByteBuf> handle) {
        this.handle = handle;
        admitted = true;
        if (isBufferSmall() && isCritical()) {
            connection.recordCriticalCall(arrivalNanos);
        }
        runStep(Step.DECODE_INPUTS, isBufferSmall());
    }

    private void submitInputs() {
        // Shared contents keep the whole body allocated, so the reservation never shrinks here.
        if (reserveOrRefuse(Math.max(memory.getBuffer().readableBytes(), memory.getReservedBytes()))) {
            Objects.requireNonNull(handle).submitInputs(memory.takeBuffer());
        }
    }

    private boolean isBufferSmall() {
        return memory.getBuffer().readableBytes() <= Limits.INLINE_BYTES;
    }

    private boolean isCritical() {
        ModelPolicy model = state.backend.getPolicy().findModel(modelName);
        return model != null && model.getPriority() == Priority.CRITICAL;
    }

    @Override
    public final void onResult(String digest, ByteBuf outputs, CallTrace trace) {
        handle = null;
        if (hasReplied() || !reserveOrRefuse(outputs.readableBytes())) {
            return;
        }
        memory.setBuffer(outputs.retainedSlice());
        resultDigest = digest;
        runStep(Step.ENCODE_REPLY, isBufferSmall());
    }

    private void writeReply() {
        if (reserveOrRefuse(memory.getBuffer().capacity())) {
            phase = Phase.WRITING;
            writeResult(memory.takeBuffer());
        }
    }

    /** Replaces the buffer with what {@code next} makes of it, and then continues, unless the call has ended. */
    private void runStep(Step next, boolean inline) {
        step = next;
        if (inline) {
            finishStep(memory.runStep(this));
        } else if (!memory.submitStep(modelName, isCritical(), this, this::finishStep)) {
            refuseForMemory();
        }
    }

    /** Runs the current step, on any thread. */
    @Override
    public final ByteBuf apply(ByteBuf data) {
        return switch (step) {
            case INFLATE -> body.inflate(data, Limits.MAX_REQUEST_BYTES);
            case READ_HEAD -> {
                codec.readHead(data);
                yield data.retain();
            }
            case DECODE_INPUTS -> codec.decodeInputs(data, getAllocator());
            case ENCODE_REPLY -> codec.encodeReply(resultDigest, data, getReplyPrefixBytes(), getAllocator());
        };
    }

    private void finishStep(@Nullable Throwable error) {
        if (checkStep(error)) {
            switch (step) {
                case INFLATE -> readHead();
                case READ_HEAD -> requestAdmission();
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
            case TooLargeException e -> refuseInvalid(Reason.TOO_LARGE, String.valueOf(e.getMessage()));
            case InvalidInputException e -> refuseInvalid(Reason.BAD_REQUEST, String.valueOf(e.getMessage()));
            case OutOfMemoryError e -> refuseForMemory();
            default -> {
                LOG.error("cannot process a request for model {}", modelName, error);
                refuse(state.createFailure(Reason.MODEL_FAILED, modelName, String.valueOf(error.getMessage())));
            }
        }
        return false;
    }

    /** Sets the reservation to {@code byteCount}; if that does not fit, ends the call and returns false. */
    private boolean reserveOrRefuse(long byteCount) {
        boolean reserved = memory.tryReserve(modelName, byteCount);
        if (!reserved) {
            refuseForMemory();
        }
        return reserved;
    }

    private void refuseForMemory() {
        state.bufferRefusalCount++;
        refuse(state.createFailure(
                admitted ? Reason.DEADLINE : Reason.NO_CAPACITY,
                modelName,
                "this gateway's buffer limit for the model or the connection is reached"));
    }

    final void refuseInvalid(Reason reason, String detail) {
        state.invalidRequestCount++;
        refuse(Failure.createInvalid(reason, (modelName.isEmpty() ? "" : "model '" + modelName + "': ") + detail));
    }

    /** Ends the call with a failure that the front end has decided, through the backend if that has the call. */
    final void refuse(Failure failure) {
        if (handle != null && !hasReplied()) {
            handle.rejectInputs(failure);
        }
        onFailure(failure, CallTrace.NONE);
    }

    @Override
    public final void onFailure(Failure failure, CallTrace trace) {
        if (hasReplied()) {
            return;
        }
        connection.recordRefusalRead(failure.reason().getOutcome() != Outcome.FALLBACK);
        phase = Phase.WRITING;
        releaseMemory();
        writeFailure(
                failure.message().length() <= MAX_MESSAGE_LENGTH
                        ? failure
                        : new Failure(
                                failure.reason(),
                                failure.message().substring(0, MAX_MESSAGE_LENGTH),
                                failure.fallback(),
                                failure.retryAfterMillis()));
    }

    private boolean hasReplied() {
        return phase == Phase.WRITING || phase == Phase.CLOSED;
    }

    /** The reply has left the gateway's buffers, or the client has gone. */
    public final void close() {
        if (phase == Phase.CLOSED) {
            return;
        }
        boolean cancelled = !hasReplied();
        phase = Phase.CLOSED;
        state.openCallCount--;
        if (cancelled && handle != null) {
            handle.cancel();
        }
        releaseMemory();
    }

    /** Ends the call if it has waited too long for its client to send or to read. */
    public final void checkTimeout(long nowNanos) {
        long timeoutNanos = state.getTransferTimeoutNanos(memory.isAccountExhausted());
        if (phase == Phase.RECEIVING
                && (nowNanos - body.getProgressNanos() > timeoutNanos
                        || nowNanos - arrivalNanos > state.getTransferTimeoutNanos(false))) {
            state.slowClientCount++;
            refuse(state.createFailure(
                    Reason.NO_CAPACITY,
                    modelName,
                    "the body arrived too slowly; the timeout is " + timeoutNanos / 1_000_000 + " ms"));
        } else if (phase == Phase.WRITING && writeStartNanos == 0) {
            writeStartNanos = nowNanos;
        } else if (phase == Phase.WRITING && nowNanos - writeStartNanos > timeoutNanos) {
            state.slowClientCount++;
            abortReply();
        }
    }

    private void releaseMemory() {
        body.takeBuffer().release();
        memory.release();
    }

    private ByteBufAllocator getAllocator() {
        return connection.channel.alloc();
    }

    @Override
    public final String getModelName() {
        return modelName;
    }

    @Override
    public final String getModelVersion() {
        return codec.getModelVersion();
    }

    @Override
    public final long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public final long getTimeoutNanos() {
        return Math.min(headerTimeoutNanos, codec.getTimeoutNanos());
    }
}
