package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.gateway.CallHandle;
import com.dinvale.modelpool.gateway.InferenceCall;
import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.GrpcCodec;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import com.dinvale.modelpool.gateway.frontend.codec.TooLargeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One inference request on either protocol: receive, decompress, read the head, admit, decode, wait, encode, write.
 * Admission follows the last byte, so a slow sender holds no token and no slot. Steps on large bodies run on the
 * {@link CodecThreads}; everything else is confined to the event loop.
 */
abstract class FrontendCall implements InferenceCall {
    static final int UNKNOWN_LENGTH = -1;
    private static final Logger LOG = LoggerFactory.getLogger(FrontendCall.class);
    /** Approximates the objects of a call. */
    private static final int CALL_OVERHEAD_BYTES = 1024;

    private static final int CHUNK_BYTES = 64 << 10;
    /** Bounds what a client can reserve by announcing a body that it does not send. */
    private static final int RESERVE_AHEAD_FACTOR = 64;
    /** While buffers are short, an upload has to deliver this much within each timeout. */
    private static final int PROGRESS_BYTES = 512 << 10;

    private static final int MAX_CODEC_TASKS = 256;
    private static final int MAX_MESSAGE_LENGTH = 1024;

    private enum Phase {
        RECEIVING,
        PROCESSING,
        /** The terminal reply has been passed to the connection. */
        WRITING,
        CLOSED
    }

    private final ClientConnection connection;
    private final FrontendState state;
    private final RequestCodec codec;
    private final @Nullable CharSequence authorization;
    private final long arrivalNanos;
    private final long headerTimeoutNanos;
    private Compression compression = Compression.IDENTITY;
    private Phase phase = Phase.RECEIVING;
    private long writeStartNanos;
    private long progressNanos;
    private boolean lengthKnown;
    private int expectedBytes;
    private String modelName;
    private @Nullable CallHandle handle;
    private @Nullable ModelAccount account;
    private long reservedBytes;
    private boolean admitted;
    /** The body, inputs, outputs or reply, whichever the last step produced. A running step owns it. */
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

    private int runningStepCount;
    private volatile boolean replied;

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
        progressNanos = arrivalNanos;
        state.openCallCount++;
    }

    /** Returns how many bytes {@link #writeResult} needs in front of the encoded result. */
    abstract int getReplyPrefixBytes();

    /** Takes ownership of {@code reply}, whose encoded result starts at {@link #getReplyPrefixBytes}. */
    abstract void writeResult(ByteBuf reply);

    abstract void writeFailure(Failure failure);

    /** Drops a reply that the client does not read. */
    abstract void abortReply();

    /** Announces the body, whose length may be {@link #UNKNOWN_LENGTH}. */
    final void startBody(long bodyBytes, Compression compression) {
        this.compression = compression;
        if (bodyBytes > Limits.MAX_REQUEST_BYTES) {
            refuseBodySize(bodyBytes);
        } else {
            lengthKnown = bodyBytes != UNKNOWN_LENGTH;
            expectedBytes = lengthKnown ? (int) bodyBytes : Limits.MAX_REQUEST_BYTES;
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
            onFailure(failure);
        }
        return failure == null;
    }

    /** Copies {@code data}. */
    final void appendBody(ByteBuf data) {
        int receivedBytes = buffer.writerIndex() + data.readableBytes();
        connection.recordLowPriorityRead(phase != Phase.RECEIVING || receivedBytes > Limits.INLINE_BYTES);
        if (phase != Phase.RECEIVING || !data.isReadable()) {
            return;
        }
        if (receivedBytes > expectedBytes) {
            refuseBodySize(receivedBytes);
            return;
        }
        int oldCapacity = buffer.capacity();
        if (oldCapacity == 0) {
            buffer = expectedBytes <= Limits.INLINE_BYTES
                    ? getAllocator().directBuffer(expectedBytes)
                    : createLargeBuffer();
        }
        while (buffer.capacity() < receivedBytes) {
            buffer.capacity(Math.min(expectedBytes, buffer.capacity() + CHUNK_BYTES));
        }
        buffer.writeBytes(data, data.readerIndex(), data.readableBytes());
        if (buffer.capacity() > oldCapacity) {
            if (modelName.isEmpty()) {
                modelName = peekModelName();
            }
            if (buffer.capacity() / PROGRESS_BYTES > oldCapacity / PROGRESS_BYTES) {
                progressNanos = state.loop.getNanos();
            }
            // Reserving ahead lets some of many concurrent uploads finish, where all would otherwise run out halfway.
            boolean reserveAhead = lengthKnown && receivedBytes > CHUNK_BYTES;
            reserveOrRefuse(
                    reserveAhead
                            ? Math.min(expectedBytes, (long) RESERVE_AHEAD_FACTOR * buffer.capacity())
                            : buffer.capacity());
        }
    }

    /** Attributes a gRPC body to a model before it is complete. */
    private String peekModelName() {
        if (compression == Compression.IDENTITY) {
            return GrpcCodec.peekModelName(buffer);
        }
        ByteBuf prefix = Unpooled.buffer(256);
        try {
            compression.inflate(buffer, prefix, prefix.capacity());
        } catch (InvalidInputException e) {
            LOG.trace("the first part of a compressed body is incomplete or invalid", e);
        }
        return GrpcCodec.peekModelName(prefix);
    }

    final void finishBody() {
        if (phase != Phase.RECEIVING) {
            return;
        }
        phase = Phase.PROCESSING;
        if (compression == Compression.IDENTITY) {
            readHead();
        } else if (buffer.readableBytes() > Limits.INLINE_BYTES) {
            inflateLargeBody();
        } else {
            runStep(true, body -> inflateBody(body, Limits.INLINE_BYTES), () -> {
                if (compression == Compression.IDENTITY) {
                    readHead();
                } else {
                    inflateLargeBody();
                }
            });
        }
    }

    private void inflateLargeBody() {
        runStep(false, body -> inflateBody(body, Limits.MAX_REQUEST_BYTES), this::readHead);
    }

    /** Returns the decompressed body, or {@code body} itself if that exceeds {@code maxBytes} but may be in the limit. */
    private ByteBuf inflateBody(ByteBuf body, int maxBytes) {
        ByteBuf inflated = maxBytes <= Limits.INLINE_BYTES ? getAllocator().directBuffer() : createLargeBuffer();
        try {
            if (compression.inflate(body, inflated, maxBytes)) {
                compression = Compression.IDENTITY;
                return inflated.retain();
            }
            if (maxBytes == Limits.MAX_REQUEST_BYTES) {
                throw new TooLargeException("the decompressed body exceeds the limit of " + maxBytes + " bytes");
            }
            return body.retain();
        } finally {
            inflated.release();
        }
    }

    private void readHead() {
        runStep(
                codec.isHeadSmall(buffer.readableBytes()),
                body -> {
                    codec.readHead(body);
                    return body.retain();
                },
                this::requestAdmission);
    }

    private void requestAdmission() {
        if (!modelName.equals(codec.getModelName())) {
            modelName = codec.getModelName();
            releaseReservation();
        }
        if (state.isStarting()) {
            refuse(state.createFailure(Reason.POLICY_STALE, modelName, "this gateway is not ready yet; try another"));
        } else if (checkAccess(modelName) && reserveOrRefuse(buffer.capacity())) {
            handle = state.backend.startCall(this);
        }
    }

    @Override
    public final void onAdmitted(CallHandle handle) {
        this.handle = handle;
        admitted = true;
        boolean small = buffer.readableBytes() <= Limits.INLINE_BYTES;
        if (small && isCritical()) {
            connection.recordCriticalCall(arrivalNanos);
        }
        runStep(small, body -> codec.decodeInputs(body, getAllocator()), () -> {
            // Shared contents keep the whole body allocated, so the reservation never shrinks here.
            if (reserveOrRefuse(Math.max(buffer.readableBytes(), reservedBytes - CALL_OVERHEAD_BYTES))) {
                handle.submitInputs(takeBuffer());
            }
        });
    }

    private boolean isCritical() {
        ModelPolicy model = state.backend.getPolicy().findModel(modelName);
        return model != null && model.getPriority() == Priority.CRITICAL;
    }

    @Override
    public final void onResult(String digest, ByteBuf outputs) {
        handle = null;
        if (!replied && reserveOrRefuse(outputs.readableBytes())) {
            buffer = outputs.retainedSlice();
            runStep(outputs.readableBytes() <= Limits.INLINE_BYTES, batch -> encodeResult(digest, batch), () -> {
                if (reserveOrRefuse(buffer.capacity())) {
                    startWrite();
                    writeResult(takeBuffer());
                }
            });
        }
    }

    private ByteBuf encodeResult(String digest, ByteBuf batch) {
        int batchBytes = batch.readableBytes();
        ByteBuf contiguous = batch.nioBufferCount() == 1
                ? batch.retain()
                : getAllocator().directBuffer(batchBytes).writeBytes(batch);
        ByteBuf reply = Unpooled.EMPTY_BUFFER;
        try {
            List<Tensor> outputs;
            try {
                outputs = TensorBatch.decodeTensors(contiguous.nioBuffer());
            } catch (InvalidInputException e) {
                throw new IllegalStateException("the model's outputs are malformed: " + e.getMessage(), e);
            }
            reply = getAllocator()
                    .directBuffer(
                            Math.min(getReplyPrefixBytes() + batchBytes + 400, Limits.MAX_REPLY_BYTES),
                            Limits.MAX_REPLY_BYTES);
            codec.encodeResult(digest, outputs, reply.writerIndex(getReplyPrefixBytes()));
            return reply.retain();
        } catch (IndexOutOfBoundsException e) {
            throw new TooLargeException(
                    "the encoded result exceeds the limit of " + Limits.MAX_REPLY_BYTES
                            + " bytes; request raw or binary outputs",
                    e);
        } finally {
            contiguous.release();
            reply.release();
        }
    }

    /** Replaces the buffer with what {@code step} makes of it, and then runs {@code next}, unless the call has ended. */
    private void runStep(boolean inline, UnaryOperator<ByteBuf> step, Runnable next) {
        if (inline) {
            Throwable error = null;
            try {
                buffer = applyStep(step, takeBuffer());
            } catch (RuntimeException | OutOfMemoryError e) {
                error = e;
            }
            finishStep(error, next);
            return;
        }
        CodecThreads.TaskQueue tasks = state.getAccount(modelName).codecTasks;
        if (tasks.getLength() >= MAX_CODEC_TASKS) {
            refuseForMemory();
            return;
        }
        runningStepCount++;
        var task = new Object() {
            ByteBuf data = takeBuffer();

            @Nullable
            Throwable error;
        };
        state.codecThreads.submit(
                tasks,
                isCritical(),
                () -> {
                    try {
                        task.data = replied ? task.data : applyStep(step, task.data);
                    } catch (RuntimeException | OutOfMemoryError e) {
                        task.data = Unpooled.EMPTY_BUFFER;
                        task.error = e;
                    }
                },
                () -> {
                    runningStepCount--;
                    buffer = task.data;
                    finishStep(task.error, next);
                });
    }

    private static ByteBuf applyStep(UnaryOperator<ByteBuf> step, ByteBuf input) {
        try {
            return step.apply(input);
        } finally {
            input.release();
        }
    }

    private void finishStep(@Nullable Throwable error, Runnable next) {
        if (replied) {
            releaseMemory();
            return;
        }
        switch (error) {
            case null -> next.run();
            case TooLargeException e -> refuseInvalid(Reason.TOO_LARGE, String.valueOf(e.getMessage()));
            case InvalidInputException e -> refuseInvalid(Reason.BAD_REQUEST, String.valueOf(e.getMessage()));
            case OutOfMemoryError e -> refuseForMemory();
            default -> {
                LOG.error("cannot process a request for model {}", modelName, error);
                refuse(state.createFailure(Reason.MODEL_FAILED, modelName, String.valueOf(error.getMessage())));
            }
        }
    }

    /** Sets the reservation to {@code byteCount}; if that does not fit, ends the call and returns false. */
    private boolean reserveOrRefuse(long byteCount) {
        long requiredBytes = byteCount + CALL_OVERHEAD_BYTES;
        if (requiredBytes == reservedBytes
                || (requiredBytes < reservedBytes && reservedBytes <= BufferBudget.MAX_SMALL_CALL_BYTES)) {
            return true;
        }
        releaseReservation();
        account = state.getAccount(modelName);
        if (state.budget.tryReserve(account.usage, connection.usage, requiredBytes)) {
            reservedBytes = requiredBytes;
            return true;
        }
        account.exhausted = true;
        refuseForMemory();
        return false;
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
        if (handle != null && !replied) {
            handle.rejectInputs(failure);
        }
        onFailure(failure);
    }

    @Override
    public final void onFailure(Failure failure) {
        if (replied) {
            return;
        }
        connection.recordLowPriorityRead(failure.reason().getOutcome() != Outcome.FALLBACK);
        startWrite();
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

    private void startWrite() {
        replied = true;
        phase = Phase.WRITING;
    }

    /** The reply has left the gateway's buffers, or the client has gone. */
    final void close() {
        if (phase == Phase.CLOSED) {
            return;
        }
        phase = Phase.CLOSED;
        state.openCallCount--;
        if (!replied) {
            replied = true;
            if (handle != null) {
                handle.cancel();
            }
        }
        releaseMemory();
    }

    /** Ends the call if it has waited too long for its client to send or to read. */
    final void checkTimeout(long nowNanos) {
        long timeoutNanos = state.getTransferTimeoutNanos(account != null && account.exhausted);
        if (phase == Phase.RECEIVING
                && (nowNanos - progressNanos > timeoutNanos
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

    private ByteBuf takeBuffer() {
        ByteBuf taken = buffer;
        buffer = Unpooled.EMPTY_BUFFER;
        return taken;
    }

    private void releaseMemory() {
        takeBuffer().release();
        if (runningStepCount == 0) {
            releaseReservation();
        }
    }

    private void releaseReservation() {
        if (account != null && reservedBytes > 0) {
            state.budget.release(account.usage, connection.usage, reservedBytes);
            reservedBytes = 0;
        }
    }

    private ByteBufAllocator getAllocator() {
        return connection.channel.alloc();
    }

    /** Returns a buffer that grows by adding chunks, so that it never copies or zeroes much at once. */
    private ByteBuf createLargeBuffer() {
        return getAllocator().compositeDirectBuffer(Integer.MAX_VALUE);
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
