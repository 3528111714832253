package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import com.dinvale.modelpool.transport.http.ServerExchange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The buffer of one call, and its reservation in the {@link BufferBudget}. Each step replaces the buffer: body, inputs,
 * outputs, reply. Confined to the connection's loop.
 */
final class CallMemory {
    /** Approximates the objects of a call. */
    static final int CALL_OVERHEAD_BYTES = 1024;

    /** Small reservations are multiples of this, so that most calls need only one. */
    private static final int SMALL_UNIT_BYTES = 2048;

    /** How many times its size a result may take as JSON or as typed gRPC contents, in which a byte can become ten. */
    private static final int MAX_CONVERSION_FACTOR = 10;

    private final ClientConnection connection;
    private final FrontendState state;
    private final RequestCodec codec;
    private final int overheadBytes;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

    /** For a result that its worker has announced. */
    private BufferBudget.@Nullable Claim claim;

    private int claimedResultBytes;
    private boolean claimGranted;
    private boolean prioritized;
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
        } catch (RuntimeException | Error e) {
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

    /** Returns how much of the reply {@code exchange} has taken. */
    int countWrittenBytes(ServerExchange exchange) {
        return exchange.countWrittenBytes(stepSubmitted ? Unpooled.EMPTY_BUFFER : buffer);
    }

    /** Returns the {@code byteCount} of the current reservation. */
    long getReservedBytes() {
        return bufferBytes;
    }

    /** Sets the reservation to {@code byteCount} and the call's objects and texts; if that does not fit, keeps it and returns false. */
    boolean tryReserve(long byteCount) {
        long requiredBytes = byteCount + overheadBytes + codec.getRetainedBytes();
        boolean large = requiredBytes > BufferBudget.MAX_SMALL_CALL_BYTES;
        // A reservation that shrinks a little within its pool stays, because a new one may not fit.
        if (requiredBytes > reservedBytes
                || reservedBytes - requiredBytes > BufferBudget.MAX_SMALL_CALL_BYTES
                || large != hasLargeReservation()) {
            long nextBytes = large ? requiredBytes : (requiredBytes + SMALL_UNIT_BYTES - 1) & -SMALL_UNIT_BYTES;
            if (!state.budget.tryReplace(account.usage, connection.usage, reservedBytes, nextBytes, critical)) {
                return false;
            }
            reservedBytes = nextBytes;
        }
        bufferBytes = byteCount;
        return true;
    }

    private boolean hasLargeReservation() {
        return reservedBytes > BufferBudget.MAX_SMALL_CALL_BYTES;
    }

    private int getConversionFactor() {
        return codec.convertsOutputs() ? MAX_CONVERSION_FACTOR : 1;
    }

    /** Returns the size up to which a result needs no claim, because it is small or fits in place of the inputs. */
    int getResultCreditBytes() {
        return (int) Math.max(Limits.INLINE_BYTES, bufferBytes / getConversionFactor());
    }

    /**
     * Claims a buffer for a result of {@code resultBytes} and its encoding. {@code onGranted} gets the size that may be
     * sent, now or later, on the connection's loop. Returns false if the call has to wait.
     */
    boolean claimResult(int resultBytes, IntConsumer onGranted) {
        if (claim == null || resultBytes > claimedResultBytes) {
            releaseClaim();
            claimedResultBytes = resultBytes;
            claim = state.budget
            .new Claim(
                    account.usage,
                    connection.usage,
                    Math.min((long) resultBytes * getConversionFactor() + CALL_OVERHEAD_BYTES, Limits.MAX_REPLY_BYTES),
                    critical,
                    () -> connection.execute(() -> grantClaim(resultBytes, onGranted)));
            if (claim.request()) {
                grantClaim(resultBytes, onGranted);
            } else if (prioritized) {
                claim.prioritize();
            }
        }
        return !isAwaitingClaim();
    }

    /** Applies {@link BufferBudget.Claim#prioritize} to the call's current and later claims. */
    void prioritizeClaim() {
        if (!prioritized && claim != null) {
            claim.prioritize();
        }
        prioritized = true;
    }

    private void grantClaim(int resultBytes, IntConsumer onGranted) {
        if (claim != null && resultBytes == claimedResultBytes) {
            claimGranted = true;
            onGranted.accept(resultBytes);
        }
    }

    boolean isAwaitingClaim() {
        return claim != null && !claimGranted;
    }

    /** Gives up the reservation of large inputs, which could keep the claims of their own calls waiting. Returns false for small ones. */
    boolean tryReleaseInputs() {
        boolean large = hasLargeReservation();
        if (large && !tryReserve(0)) {
            releaseReservation();
            bufferBytes = 0;
        }
        return large;
    }

    /** Replaces the inputs' reservation with one for a result, before or after its encoding. Returns false if it does not fit. */
    boolean tryReserveResult(int byteCount, boolean encoded) {
        if (claim != null && claimGranted) {
            tryReleaseInputs();
            if (encoded) {
                claim.shrink(byteCount);
            }
            return true;
        }
        releaseClaim();
        if (hasLargeReservation() && byteCount <= bufferBytes + Limits.INLINE_BYTES) {
            // The result came under its credit, so it may use the inputs' reservation.
            if (encoded) {
                tryReserve(byteCount);
            }
            return true;
        }
        return tryReserve(byteCount);
    }

    private void releaseClaim() {
        if (claim != null) {
            claim.release();
            claim = null;
            claimGranted = false;
        }
    }

    ModelAccount getAccount() {
        return account;
    }

    /** Shortens the timeouts of the model's slow clients. */
    void recordExhaustion() {
        account.exhaustedNanos = connection.getNanos();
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
        if (stepSubmitted) {
            released = true;
        } else {
            takeBuffer().release();
            codec.release();
            releaseReservation();
            releaseClaim();
        }
    }
}
