package com.dinvale.modelpool.transport.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import org.jspecify.annotations.Nullable;

/** Splits the bytes of a {@link Link} into message bodies. A fragmented body refers to the buffers that it arrived in. */
final class FrameDecoder {
    private final ByteBufAllocator allocator;
    private final int maxMessageBytes;
    private @Nullable CompositeByteBuf fragments;
    private int missingFragmentBytes;
    private boolean lastFragment;

    FrameDecoder(ByteBufAllocator allocator, int maxMessageBytes) {
        this.maxMessageBytes = maxMessageBytes;
        this.allocator = allocator;
    }

    /** Reads at most one frame. Returns a body that the caller must release, or null if none is complete yet. */
    @Nullable
    ByteBuf readBody(ByteBuf input) {
        if (missingFragmentBytes > 0) {
            return readFragment(input);
        }
        if (input.readableBytes() < Link.FRAME_PREFIX_BYTES) {
            return null;
        }
        int bodyBytes = input.getInt(input.readerIndex());
        byte kind = input.getByte(input.readerIndex() + Integer.BYTES);
        int earlierBytes = kind == Link.UNFRAGMENTED || fragments == null ? 0 : fragments.readableBytes();
        if (bodyBytes <= 0 || bodyBytes > maxMessageBytes - earlierBytes || kind < 0 || kind > Link.LAST_FRAGMENT) {
            throw new CorruptedFrameException(
                    "frame of kind " + kind + " has " + bodyBytes + " bytes; a message has 1 to " + maxMessageBytes);
        }
        if (kind != Link.UNFRAGMENTED) {
            input.skipBytes(Link.FRAME_PREFIX_BYTES);
            missingFragmentBytes = bodyBytes;
            lastFragment = kind == Link.LAST_FRAGMENT;
            return null;
        }
        return input.readableBytes() - Link.FRAME_PREFIX_BYTES < bodyBytes
                ? null
                : input.skipBytes(Link.FRAME_PREFIX_BYTES).readSlice(bodyBytes).retain();
    }

    private @Nullable ByteBuf readFragment(ByteBuf input) {
        CompositeByteBuf body = fragments != null ? fragments : allocator.compositeDirectBuffer(Integer.MAX_VALUE);
        int byteCount = Math.min(missingFragmentBytes, input.readableBytes());
        // A small part of a buffer is copied, so that a body holds at most four times its size.
        body.addComponent(
                true,
                4L * byteCount >= input.capacity()
                        ? input.readSlice(byteCount).retain()
                        : allocator.ioBuffer(byteCount).writeBytes(input, byteCount));
        missingFragmentBytes -= byteCount;
        boolean complete = lastFragment && missingFragmentBytes == 0;
        fragments = complete ? null : body;
        return complete ? body : null;
    }

    /** Returns how many of the next bytes belong to a fragment that has begun. */
    int getMissingFragmentBytes() {
        return missingFragmentBytes;
    }

    void releaseFragments() {
        if (fragments != null) {
            fragments.release();
            fragments = null;
        }
    }
}
