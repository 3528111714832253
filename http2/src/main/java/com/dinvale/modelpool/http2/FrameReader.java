package com.dinvale.modelpool.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2Error.FRAME_SIZE_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's input into frames, and checks their syntax. Frames are read where they are. Only the start of a
 * frame that ends in a later read is copied; the rest of a DATA frame is passed on as it arrives.
 */
final class FrameReader {
    /** The first part of a DATA frame has this many bytes unless the frame is shorter, so that it names a call's model. */
    private static final int MIN_FIRST_DATA_BYTES = 1024;

    private static final int PRIORITY_BYTES = 5;

    /** A header block above the usual limit must still pass the decoder, so that only its own stream is refused. */
    private static final int MAX_OVERSIZED_BLOCK_BYTES = 256 << 10;

    /** For the incomplete oversized blocks of all connections of the process, which share its direct memory. */
    private static final Semaphore OVERSIZED_BLOCK_PERMITS = new Semaphore(32);

    /** The buffers are valid only during the call. */
    interface Listener {
        void readHeaderBlock(int streamId, ByteBuf block, boolean endOfStream) throws Http2Exception;

        /** {@code windowBytes} is what {@code data} and its padding take of the flow-control windows. */
        void readData(int streamId, ByteBuf data, int windowBytes, boolean endOfStream) throws Http2Exception;

        /** Gets RST_STREAM, SETTINGS, PING, GOAWAY and WINDOW_UPDATE, with a valid length and kind of stream id. */
        void readControlFrame(byte type, boolean acknowledgement, int streamId, ByteBuf payload) throws Http2Exception;
    }

    private final Listener listener;
    private final int maxHeaderBlockBytes;

    /** What remains of the client's preface. */
    private ByteBuf expectedPreface;

    /** Like {@link #partialBlock}, it is in direct memory, because the heap could not hold one for each connection. */
    private @Nullable ByteBuf partialFrame;

    /** The fragments of a header block that awaits a CONTINUATION frame. */
    private @Nullable ByteBuf partialBlock;

    private boolean holdsBlockPermit;
    private boolean settingsRead;
    private boolean stopped;

    // The current DATA frame or header block.
    private int streamId;
    private boolean endOfStream;
    private int remainingDataBytes;
    private int remainingPaddingBytes;

    FrameReader(Listener listener, boolean server, int maxHeaderBlockBytes) {
        this.listener = listener;
        this.maxHeaderBlockBytes = maxHeaderBlockBytes;
        expectedPreface = server ? Http2CodecUtil.connectionPrefaceBuf() : Unpooled.EMPTY_BUFFER;
    }

    /** Discards all further input, including the rest of the current read. */
    void stop() {
        stopped = true;
        ReferenceCountUtil.release(partialFrame);
        ReferenceCountUtil.release(partialBlock);
        partialFrame = null;
        partialBlock = null;
        releaseBlockPermit();
    }

    private void releaseBlockPermit() {
        if (holdsBlockPermit) {
            holdsBlockPermit = false;
            OVERSIZED_BLOCK_PERMITS.release();
        }
    }

    void readInput(ByteBuf input) throws Http2Exception {
        while (!settingsRead && !stopped && expectedPreface.isReadable() && input.isReadable()) {
            if (input.readByte() != expectedPreface.readByte()) {
                throw connectionError(
                        PROTOCOL_ERROR, "the client's HTTP/2 preface is missing; this port has no HTTP/1.1");
            }
        }
        for (int readableBytes = input.readableBytes();
                readableBytes > 0 && !stopped;
                readableBytes = input.readableBytes()) {
            if (remainingDataBytes > 0) {
                readDataPart(input, 0);
            } else if (remainingPaddingBytes > 0) {
                skipPadding(input);
            } else if (partialFrame == null && readableBytes >= countRequiredBytes(input)) {
                readFrame(input);
            } else {
                collectFrame(input);
            }
        }
    }

    /** Returns how many bytes of the frame at the start of {@code input} must be contiguous, as far as is known. */
    private int countRequiredBytes(ByteBuf input) throws Http2Exception {
        if (input.readableBytes() < FRAME_HEADER_LENGTH) {
            return FRAME_HEADER_LENGTH;
        }
        int lengthAndType = input.getInt(input.readerIndex());
        int payloadBytes = lengthAndType >>> Byte.SIZE;
        byte type = (byte) lengthAndType;
        if (!settingsRead && type != Http2FrameTypes.SETTINGS) {
            throw connectionError(PROTOCOL_ERROR, "the peer's first frame is not SETTINGS, so it has no HTTP/2 here");
        }
        if (payloadBytes > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
            throw connectionError(FRAME_SIZE_ERROR, "a frame has %d bytes; the limit is 16384", payloadBytes);
        }
        return FRAME_HEADER_LENGTH
                + (type == Http2FrameTypes.DATA ? Math.min(payloadBytes, MIN_FIRST_DATA_BYTES) : payloadBytes);
    }

    private void collectFrame(ByteBuf input) throws Http2Exception {
        if (partialFrame == null) {
            partialFrame = ByteBufAllocator.DEFAULT.ioBuffer(
                    countRequiredBytes(input), FRAME_HEADER_LENGTH + Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
        }
        ByteBuf frame = partialFrame;
        frame.writeBytes(input, Math.min(input.readableBytes(), countRequiredBytes(frame) - frame.readableBytes()));
        if (frame.readableBytes() == countRequiredBytes(frame)) {
            partialFrame = null;
            try {
                readFrame(frame);
            } finally {
                frame.release();
            }
        }
    }

    private void readFrame(ByteBuf input) throws Http2Exception {
        int headerIndex = input.readerIndex();
        int lengthAndType = input.getInt(headerIndex);
        int payloadBytes = lengthAndType >>> Byte.SIZE;
        byte type = (byte) lengthAndType;
        long flagsAndStream = input.getLong(headerIndex + 1);
        int flags = (int) (flagsAndStream >>> Integer.SIZE) & 0xff;
        int frameStreamId = (int) flagsAndStream & Integer.MAX_VALUE;
        int payloadIndex = headerIndex + FRAME_HEADER_LENGTH;
        boolean continuation = type == Http2FrameTypes.CONTINUATION;
        if (continuation != (partialBlock != null) || (continuation && frameStreamId != streamId)) {
            throw connectionError(PROTOCOL_ERROR, "the CONTINUATION frames of a header block must follow it directly");
        }
        if (type == Http2FrameTypes.DATA) {
            input.readerIndex(payloadIndex);
            remainingPaddingBytes = startStreamFrame(input, flags, frameStreamId, payloadBytes, 0);
            remainingDataBytes = payloadBytes - remainingPaddingBytes - (input.readerIndex() - payloadIndex);
            readDataPart(input, payloadBytes - remainingDataBytes);
            skipPadding(input);
            return;
        }
        int inputEndIndex = input.writerIndex();
        input.setIndex(payloadIndex, payloadIndex + payloadBytes);
        if (type == Http2FrameTypes.HEADERS) {
            int priorityBytes = (flags & Http2Flags.PRIORITY) == 0 ? 0 : PRIORITY_BYTES;
            int paddingBytes = startStreamFrame(input, flags, frameStreamId, payloadBytes, priorityBytes);
            input.setIndex(input.readerIndex() + priorityBytes, input.writerIndex() - paddingBytes);
            readHeaderFragment(input, flags);
        } else if (continuation) {
            readHeaderFragment(input, flags);
        } else {
            readOtherFrame(type, flags, frameStreamId, input);
        }
        input.setIndex(payloadIndex + payloadBytes, inputEndIndex);
    }

    /** Reads the pad length of a DATA or HEADERS frame, and returns it. */
    private int startStreamFrame(ByteBuf payload, int flags, int frameStreamId, int payloadBytes, int fixedBytes)
            throws Http2Exception {
        streamId = frameStreamId;
        endOfStream = (flags & Http2Flags.END_STREAM) != 0;
        int lengthBytes = (flags & Http2Flags.PADDED) == 0 ? 0 : 1;
        int paddingBytes = lengthBytes == 0 || payloadBytes == 0 ? 0 : payload.readUnsignedByte();
        if (frameStreamId == 0 || lengthBytes + fixedBytes + paddingBytes > payloadBytes) {
            throw connectionError(
                    PROTOCOL_ERROR,
                    "a DATA or HEADERS frame has stream id %d, length %d and pad length %d",
                    frameStreamId,
                    payloadBytes,
                    paddingBytes);
        }
        return paddingBytes;
    }

    private void readDataPart(ByteBuf input, int overheadBytes) throws Http2Exception {
        int inputEndIndex = input.writerIndex();
        int partBytes = Math.min(remainingDataBytes, input.readableBytes());
        int partEndIndex = input.readerIndex() + partBytes;
        remainingDataBytes -= partBytes;
        input.writerIndex(partEndIndex);
        listener.readData(streamId, input, partBytes + overheadBytes, endOfStream && remainingDataBytes == 0);
        input.setIndex(partEndIndex, inputEndIndex);
    }

    private void skipPadding(ByteBuf input) {
        if (remainingPaddingBytes > 0) {
            int skippedBytes = Math.min(remainingPaddingBytes, input.readableBytes());
            remainingPaddingBytes -= skippedBytes;
            input.skipBytes(skippedBytes);
        }
    }

    private void readHeaderFragment(ByteBuf fragment, int flags) throws Http2Exception {
        ByteBuf block = partialBlock;
        int blockBytes = fragment.readableBytes() + (block == null ? 0 : block.readableBytes());
        boolean last = (flags & Http2Flags.END_HEADERS) != 0;
        if (!last && blockBytes > maxHeaderBlockBytes && !holdsBlockPermit) {
            holdsBlockPermit = OVERSIZED_BLOCK_PERMITS.tryAcquire();
        }
        int limitBytes = last || holdsBlockPermit
                ? Math.max(maxHeaderBlockBytes, MAX_OVERSIZED_BLOCK_BYTES)
                : maxHeaderBlockBytes;
        if (blockBytes > limitBytes) {
            throw connectionError(PROTOCOL_ERROR, "a header block exceeds %d bytes", limitBytes);
        }
        if (!last) {
            partialBlock = block == null ? ByteBufAllocator.DEFAULT.ioBuffer(0) : block;
            partialBlock.writeBytes(fragment);
        } else if (block == null) {
            listener.readHeaderBlock(streamId, fragment, endOfStream);
        } else {
            partialBlock = null;
            try {
                listener.readHeaderBlock(streamId, block.writeBytes(fragment), endOfStream);
            } finally {
                block.release();
                releaseBlockPermit();
            }
        }
    }

    private void readOtherFrame(byte type, int flags, int frameStreamId, ByteBuf payload) throws Http2Exception {
        int payloadBytes = payload.readableBytes();
        boolean acknowledgement = (flags & Http2Flags.ACK) != 0;
        boolean validLength = switch (type) {
            case Http2FrameTypes.PRIORITY -> payloadBytes == PRIORITY_BYTES;
            case Http2FrameTypes.RST_STREAM, Http2FrameTypes.WINDOW_UPDATE -> payloadBytes == Integer.BYTES;
            case Http2FrameTypes.SETTINGS ->
                acknowledgement ? payloadBytes == 0 : payloadBytes % Http2CodecUtil.SETTING_ENTRY_LENGTH == 0;
            case Http2FrameTypes.PING -> payloadBytes == Long.BYTES;
            case Http2FrameTypes.GO_AWAY -> payloadBytes >= 2 * Integer.BYTES;
            default -> true;
        };
        boolean validStream = switch (type) {
            case Http2FrameTypes.PRIORITY, Http2FrameTypes.RST_STREAM -> frameStreamId != 0;
            case Http2FrameTypes.SETTINGS, Http2FrameTypes.PING, Http2FrameTypes.GO_AWAY -> frameStreamId == 0;
            case Http2FrameTypes.PUSH_PROMISE -> false;
            default -> true;
        };
        if (!validLength || !validStream) {
            throw connectionError(
                    validLength ? PROTOCOL_ERROR : FRAME_SIZE_ERROR,
                    "a frame of type %d cannot have length %d and stream id %d",
                    type,
                    payloadBytes,
                    frameStreamId);
        }
        settingsRead = true;
        if (type >= Http2FrameTypes.RST_STREAM && type <= Http2FrameTypes.WINDOW_UPDATE) {
            listener.readControlFrame(type, acknowledgement, frameStreamId, payload);
        }
    }
}
