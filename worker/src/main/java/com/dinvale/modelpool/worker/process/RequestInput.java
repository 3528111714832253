package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.InputChecksum;
import com.dinvale.modelpool.transport.link.PayloadChecksums;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The input of a request in a model process. A cancelled request may last minutes, so it keeps only the checksum. */
final class RequestInput {
    /** The size of the contents, with the request id. */
    final int byteCount;

    private @Nullable ByteBuf contents;
    private @Nullable InputChecksum checksum;

    /** Takes ownership of {@code contents}. */
    RequestInput(ByteBuf contents) {
        this.contents = contents;
        byteCount = contents.readableBytes();
    }

    ByteBuf getContents() {
        return Objects.requireNonNull(contents);
    }

    InputChecksum getChecksum() {
        if (checksum == null) {
            checksum = InputChecksum.newBuilder()
                    .setByteCount(PayloadChecksums.countInputBytes(getContents()))
                    .setChecksum(PayloadChecksums.computeChecksum(getContents()))
                    .build();
        }
        return checksum;
    }

    boolean hasContentsOf(RequestInput other) {
        return getChecksum().getByteCount() == PayloadChecksums.countInputBytes(other.getContents())
                && getChecksum().equals(other.getChecksum());
    }

    void reduceToChecksum() {
        if (contents != null) {
            checksum = getChecksum();
            release();
        }
    }

    void release() {
        if (contents != null) {
            contents.release();
            contents = null;
        }
    }
}
