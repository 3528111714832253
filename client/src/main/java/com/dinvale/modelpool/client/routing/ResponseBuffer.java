package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.client.routing.BufferBudget.Use;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * The body of a response. A large one reserves its whole length before it may exceed its first window, so that partial
 * responses cannot block each other. What exceeds the largest reservation is kept in a temporary file without a name.
 */
final class ResponseBuffer extends BodyBuffer {
    /** A gateway's limit on a result, with space for its framing. */
    static final int MAX_BYTES = 81 << 20;

    private final BufferBudget.Claim claim;
    private final boolean announcedLarge;
    /** Null unless the response is announced as large. */
    private final ResponseShares.@Nullable Permit permit;

    private @Nullable FileChannel file;
    private long fileBytes;

    /** {@code announcedBytes} is negative if the length is unknown. */
    ResponseBuffer(BufferBudget budget, String modelName, boolean critical, long announcedBytes) {
        super(budget, critical);
        announcedLarge = announcedBytes > BufferBudget.MAX_SMALL_BYTES;
        long expectedBytes = announcedBytes < 0 ? MAX_BYTES : announcedBytes;
        claim = budget.new Claim(Math.min(expectedBytes, budget.getMaxResponseBytes()), critical);
        permit = announcedLarge ? budget.createPermit(modelName, claim) : null;
    }

    /** Whether the response needs more than its first window. */
    boolean isLarge() {
        return announcedLarge || readableBytes() >= BufferBudget.MAX_SMALL_BYTES;
    }

    /** Returns whether the whole length is reserved. Within its model's share, later large bodies leave space for it. */
    boolean tryReserveFullLength() {
        if (!claim.isGranted() && (permit == null || permit.tryAcquire()) && claim.tryGrant(reservedBytes)) {
            reservedBytes = Math.max(reservedBytes, claim.getReservationBytes());
        }
        if (!claim.isGranted()) {
            budget.recordShortage();
        }
        return claim.isGranted();
    }

    /** Copies {@code data}. Returns false if it does not fit. */
    boolean tryAppendResponse(ByteBuf data) throws IOException {
        long totalBytes = readableBytes() + fileBytes + data.readableBytes();
        if (totalBytes > MAX_BYTES) {
            return false;
        }
        if (totalBytes <= budget.getMaxResponseBytes()) {
            boolean small = !announcedLarge && totalBytes <= BufferBudget.MAX_SMALL_BYTES;
            return tryAppend(data, small ? Use.SMALL_RESPONSE : Use.FIRST_WINDOW, claim.bodyBytes);
        }
        if (file == null) {
            file = TemporaryFiles.openFile();
        }
        for (ByteBuf unwritten = data.slice(); unwritten.isReadable(); ) {
            fileBytes += unwritten.readBytes(file, fileBytes, unwritten.readableBytes());
        }
        return true;
    }

    /** Makes the whole body readable, and returns the unused part of the reservation. */
    void finishBody() throws IOException {
        releaseUnusedBytes();
        if (file != null) {
            capacity(writerIndex());
            addComponent(true, TemporaryFiles.mapFile(file, () -> {}));
        }
    }

    @Override
    protected void deallocate() {
        claim.withdraw();
        super.deallocate();
        if (permit != null) {
            permit.release();
        }
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            // The descriptor is released nevertheless, and the contents are no longer needed.
        }
    }
}
