package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The buffer of one call, and its reservation in the {@link BufferBudget}. Each step replaces the buffer: body, inputs,
 * outputs, reply. Confined to the event loop.
 */
final class CallMemory {
    /** Approximates the objects of a call. */
    private static final int CALL_OVERHEAD_BYTES = 1024;

    private static final int MAX_CODEC_TASKS = 256;

    private final ClientConnection connection;
    private final FrontendState state;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private @Nullable ModelAccount account;
    private long reservedBytes;
    private boolean stepSubmitted;
    /** Read by a codec thread, which then skips its step. */
    private volatile boolean released;

    CallMemory(ClientConnection connection) {
        this.connection = connection;
        state = connection.state;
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
     * event loop. Returns false if the model has too many steps waiting.
     */
    boolean submitStep(
            String modelName, boolean critical, UnaryOperator<ByteBuf> step, Consumer<@Nullable Throwable> completion) {
        CodecThreads.TaskQueue tasks = state.getAccount(modelName).codecTasks;
        if (tasks.getLength() >= MAX_CODEC_TASKS) {
            return false;
        }
        stepSubmitted = true;
        var outcome = new Object() {
            @Nullable
            Throwable error;
        };
        state.codecThreads.submit(tasks, critical, () -> outcome.error = released ? null : runStep(step), () -> {
            stepSubmitted = false;
            if (released) {
                release();
            } else {
                completion.accept(outcome.error);
            }
        });
        return true;
    }

    /** Returns the {@code byteCount} of the current reservation. */
    long getReservedBytes() {
        return reservedBytes - CALL_OVERHEAD_BYTES;
    }

    /** Sets the reservation to {@code byteCount}, charged to {@code modelName}; returns false if that does not fit. */
    boolean tryReserve(String modelName, long byteCount) {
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
        return false;
    }

    /** Whether a reservation for the call's model has failed recently. */
    boolean isAccountExhausted() {
        return account != null && account.exhausted;
    }

    void releaseReservation() {
        if (account != null && reservedBytes > 0) {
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
            releaseReservation();
        }
    }
}
