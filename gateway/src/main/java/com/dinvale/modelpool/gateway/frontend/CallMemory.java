package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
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

    /** Sets the reservation to {@code byteCount} and the call's objects and texts; returns false if that does not fit. */
    boolean tryReserve(long byteCount) {
        bufferBytes = byteCount;
        long requiredBytes = byteCount + overheadBytes + codec.getRetainedBytes();
        // A reservation that shrinks a little within its pool stays, because a new one may not fit.
        if (requiredBytes <= reservedBytes
                && reservedBytes - requiredBytes <= BufferBudget.MAX_SMALL_CALL_BYTES
                && (requiredBytes > BufferBudget.MAX_SMALL_CALL_BYTES)
                        == (reservedBytes > BufferBudget.MAX_SMALL_CALL_BYTES)) {
            return true;
        }
        releaseReservation();
        if (state.budget.tryReserve(account.usage, connection.usage, requiredBytes, critical)) {
            reservedBytes = requiredBytes;
            return true;
        }
        account.exhaustedNanos = connection.getNanos();
        return false;
    }

    /** Whether a reservation for the call's model has failed after {@code startNanos}. */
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
        if (stepSubmitted) {
            released = true;
        } else {
            takeBuffer().release();
            codec.release();
            releaseReservation();
        }
    }
}
