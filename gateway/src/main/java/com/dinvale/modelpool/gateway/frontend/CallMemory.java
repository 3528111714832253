package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The buffer of one call, and its reservation in the {@link BufferBudget}. Each step replaces the buffer: body, inputs,
 * outputs, reply. Confined to the connection's loop.
 */
final class CallMemory {
    /** Approximates the objects of a call. */
    static final int CALL_OVERHEAD_BYTES = 1024;

    private final ClientConnection connection;
    private final FrontendState state;
    private final RequestCodec codec;
    private final int overheadBytes;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private @Nullable ByteBuf keptInputs;
    private long keptInputBytes;
    private @Nullable DiscardedResult discardedResult;
    /** What the last repeat has reserved for its result. */
    private long presetResultBytes;

    private ByteBufAllocator allocator;
    private ModelAccount account;
    private boolean critical;
    private long reservedBytes;
    private long bufferBytes;
    private boolean stepSubmitted;
    /** Read by a codec thread, which then skips its step. */
    private volatile boolean released;

    CallMemory(ClientConnection connection, RequestCodec codec, RequestHeaders headers) {
        this.codec = codec;
        overheadBytes = CALL_OVERHEAD_BYTES + headers.countTextBytes();
        this.connection = connection;
        state = connection.state;
        account = state.getAccount(null);
        allocator = connection.channel.alloc();
    }

    /** Charges later reservations to {@code model}, which is null for a name that the policy does not have. */
    void setModel(@Nullable ModelPolicy model) {
        ModelAccount next = state.getAccount(model);
        if (!next.equals(account)) {
            releaseReservation();
            account = next;
        }
        critical = model != null && model.getPriority() == Priority.CRITICAL;
    }

    ByteBuf getBuffer() {
        return buffer;
    }

    /** Takes ownership of {@code buffer}. The previous one must have been taken. */
    void setBuffer(ByteBuf buffer) {
        this.buffer = buffer;
    }

    /** Returns the buffer, which the caller must release. */
    ByteBuf takeBuffer() {
        ByteBuf taken = buffer;
        buffer = Unpooled.EMPTY_BUFFER;
        return taken;
    }

    /** Replaces the buffer with what {@code step} makes of it. Returns the error of {@code step}, or null. */
    @Nullable
    Throwable runStep(UnaryOperator<ByteBuf> step) {
        ByteBuf input = takeBuffer();
        try {
            buffer = step.apply(input);
            return null;
        } catch (RuntimeException | OutOfMemoryError e) {
            return e;
        } finally {
            input.release();
        }
    }

    /**
     * Like {@link #runStep}, but on a codec thread, which owns the buffer until {@code completion} gets the error on the
     * connection's loop. Returns false if the model has too many steps waiting.
     */
    boolean submitStep(UnaryOperator<ByteBuf> step, Consumer<@Nullable Throwable> completion) {
        stepSubmitted = state.codecThreads.trySubmit(account.codecTasks, critical, () -> {
            Throwable error = released ? null : runSubmittedStep(step);
            connection.execute(() -> {
                stepSubmitted = false;
                if (released) {
                    release();
                } else {
                    completion.accept(error);
                }
            });
        });
        return stepSubmitted;
    }

    private @Nullable Throwable runSubmittedStep(UnaryOperator<ByteBuf> step) {
        try (StepAllocator stepAllocator = state.codecThreads.createAllocator(allocator, critical)) {
            allocator = stepAllocator;
            return runStep(step);
        } finally {
            allocator = connection.channel.alloc();
        }
    }

    /** Returns the allocator for the step that is running. */
    ByteBufAllocator getAllocator() {
        return allocator;
    }

    /** Returns how much of the reply the connection has taken. */
    int countWrittenBytes() {
        return stepSubmitted ? 0 : buffer.readerIndex();
    }

    /** Returns the {@code byteCount} of the current reservation. */
    long getReservedBytes() {
        return bufferBytes;
    }

    /** Sets the reservation to {@code byteCount} and the call's objects and texts; if that does not fit, keeps it and returns false. */
    boolean tryReserve(long byteCount) {
        long requiredBytes = byteCount + overheadBytes + codec.getRetainedBytes();
        // A reservation that shrinks a little within its pool stays, because a new one may not fit.
        if (requiredBytes <= reservedBytes
                && reservedBytes - requiredBytes <= BufferBudget.MAX_SMALL_CALL_BYTES
                && (requiredBytes > BufferBudget.MAX_SMALL_CALL_BYTES)
                        == (reservedBytes > BufferBudget.MAX_SMALL_CALL_BYTES)) {
            bufferBytes = byteCount;
            return true;
        }
        boolean fits = state.budget.tryReplace(account.usage, connection.usage, reservedBytes, requiredBytes, critical);
        if (fits) {
            reservedBytes = requiredBytes;
            bufferBytes = byteCount;
        }
        return fits;
    }

    boolean hasRoom(long byteCount) {
        return state.budget.canReplace(
                account.usage,
                connection.usage,
                reservedBytes,
                byteCount + overheadBytes + codec.getRetainedBytes(),
                critical);
    }

    /**
     * Reserves {@code resultBytes}. If they do not fit, returns false, and if the call may then wait for another execution,
     * {@link #hasDiscardedResult} holds and the buffer is the inputs again.
     */
    boolean tryReserveResult(long resultBytes) {
        // An earlier execution may have shown the size after encoding.
        long expectedBytes = Math.max(resultBytes, discardedResult == null ? 0 : discardedResult.getResultBytes());
        releaseDiscardedResult();
        boolean large = resultBytes > Limits.INLINE_BYTES;
        if (!large || (keptInputBytes > DiscardedResult.MAX_INPUT_BYTES && !codec.requestsTextOutputs())) {
            releaseKeptInputs();
        }
        if (tryReserve(Math.max(resultBytes + keptInputBytes, presetResultBytes))) {
            return true;
        }
        if (tryReserve(resultBytes)) {
            releaseKeptInputs();
            return true;
        }
        if (keptInputs != null) {
            takeBuffer().release();
            buffer = keptInputs.retain();
            // If this fails, the earlier reservation stays, which is not smaller.
            tryReserve(keptInputBytes);
            discardedResult = DiscardedResult.tryCreate(account.discardedResults, keptInputBytes, expectedBytes);
            releaseKeptInputs();
        }
        return false;
    }

    boolean hasDiscardedResult() {
        return discardedResult != null;
    }

    /** Returns whether the discarded result would now fit. The {@code last} repeat also reserves it, with its envelope. */
    boolean tryStartRepeat(boolean last) {
        if (discardedResult == null || !discardedResult.tryStartRepeat(this)) {
            return false;
        }
        if (last && tryReserve(Math.max(bufferBytes, discardedResult.getResultBytes() + Limits.INLINE_BYTES))) {
            presetResultBytes = bufferBytes;
        }
        return !last || presetResultBytes > 0;
    }

    /** The repeat was not admitted, so only the inputs stay reserved until the next {@link #tryStartRepeat}. */
    void postponeRepeat() {
        if (discardedResult != null && presetResultBytes > 0) {
            presetResultBytes = 0;
            tryReserve(discardedResult.getInputBytes());
        }
    }

    private void releaseDiscardedResult() {
        if (discardedResult != null) {
            discardedResult.release();
            discardedResult = null;
        }
    }

    /** The reply is final, so the inputs and their part of the reservation are released. */
    void commitResult() {
        if (keptInputs != null) {
            tryReserve(bufferBytes - keptInputBytes);
            releaseKeptInputs();
        }
    }

    /** Shortens the timeouts of the model's slow clients. */
    void recordExhaustion() {
        account.exhaustedNanos = connection.getNanos();
    }

    /** Like {@link #takeBuffer}, but keeps a reference for another execution. */
    ByteBuf lendInputs() {
        keptInputs = takeBuffer();
        keptInputBytes = bufferBytes;
        return keptInputs.retainedSlice();
    }

    private void releaseKeptInputs() {
        keptInputBytes = 0;
        if (keptInputs != null) {
            keptInputs.release();
            keptInputs = null;
        }
    }

    /** Whether the buffers of the call's model were exhausted after {@code startNanos}. */
    boolean wasExhaustedSince(long startNanos) {
        long exhaustedNanos = account.exhaustedNanos;
        return exhaustedNanos != 0 && exhaustedNanos - startNanos > 0;
    }

    private void releaseReservation() {
        if (reservedBytes > 0) {
            state.budget.release(account.usage, connection.usage, reservedBytes);
            reservedBytes = 0;
        }
    }

    /** Releases the buffer and the reservation, now or when the submitted step has ended. No completion runs afterwards. */
    void release() {
        releaseDiscardedResult();
        releaseKeptInputs();
        if (stepSubmitted) {
            released = true;
        } else {
            takeBuffer().release();
            codec.release();
            releaseReservation();
        }
    }
}
