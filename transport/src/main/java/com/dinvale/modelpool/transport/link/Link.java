package com.dinvale.modelpool.transport.link;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The sending half of a framed connection, confined to its event loop. Writes of one loop iteration share a system call.
 *
 * <p>Messages arrive in order, with one exception: a message whose payload exceeds {@link #FRAGMENT_BYTES} travels in
 * fragments, and later messages with small payloads overtake it.
 *
 * <p>A frame is a 4-byte big-endian body length, a kind byte and the body. The body of a whole message, or the
 * concatenation of its fragments, is a 4-byte header length, the protobuf header and the payload.
 */
public final class Link<S extends MessageLite> {
    public static final int MAX_MESSAGE_BYTES = 80 << 20;
    public static final int FRAGMENT_BYTES = 64 << 10;
    static final int FRAME_PREFIX_BYTES = 5;
    static final byte WHOLE = 0;
    static final byte FRAGMENT = 1;
    static final byte LAST_FRAGMENT = 2;

    /** A peer that lets more than this accumulate does not read, and loses its link. */
    private static final long MAX_PENDING_BYTES = 2L * MAX_MESSAGE_BYTES;

    private final Channel channel;
    private final Queue<ByteBuf> largeBodies = new ArrayDeque<>(1);
    private final Runnable flushTask = this::flushWrites;
    private long largeBodyBytes;
    private boolean flushScheduled;
    private boolean closing;

    Link(Channel channel) {
        this.channel = channel;
    }

    public void send(S message) {
        send(message, Unpooled.EMPTY_BUFFER);
    }

    /** Takes ownership of {@code payload}. On a closed link, the message is dropped. */
    public void send(S message, ByteBuf payload) {
        byte[] header = message.toByteArray();
        int bodyBytes = Integer.BYTES + header.length + payload.readableBytes();
        if (!acceptBytes(bodyBytes)) {
            payload.release();
            return;
        }

        if (payload.readableBytes() > FRAGMENT_BYTES) {
            ByteBuf head = channel.alloc()
                    .ioBuffer(Integer.BYTES + header.length)
                    .writeInt(header.length)
                    .writeBytes(header);
            largeBodies.add(channel.alloc().compositeDirectBuffer(2).addComponents(true, head, payload));
            largeBodyBytes += bodyBytes;
        } else {
            ByteBuf frame = startFrame(channel.alloc(), WHOLE, bodyBytes)
                    .writeInt(header.length)
                    .writeBytes(header);
            frame.writeBytes(payload, payload.readerIndex(), payload.readableBytes());
            payload.release();
            channel.write(frame, channel.voidPromise());
        }
        scheduleFlush();
    }

    /** Encodes {@code message} once, for {@link #sendFrame} on many links. The caller releases the frame. */
    public static ByteBuf encodeFrame(MessageLite message) {
        byte[] header = message.toByteArray();
        return startFrame(ByteBufAllocator.DEFAULT, WHOLE, Integer.BYTES + header.length)
                .writeInt(header.length)
                .writeBytes(header);
    }

    /** Sends a frame from {@link #encodeFrame} without copying it or taking ownership. */
    public void sendFrame(ByteBuf frame) {
        if (acceptBytes(frame.readableBytes())) {
            channel.write(frame.retainedDuplicate(), channel.voidPromise());
            scheduleFlush();
        }
    }

    /** Returns whether the link is open and has room for {@code byteCount} more bytes; closes it if it has none. */
    private boolean acceptBytes(int byteCount) {
        if (getPendingBytes() + byteCount > MAX_PENDING_BYTES) {
            close();
        }
        return !closing;
    }

    private static ByteBuf startFrame(ByteBufAllocator allocator, byte kind, int bodyBytes) {
        return allocator
                .ioBuffer(FRAME_PREFIX_BYTES + bodyBytes)
                .writeInt(bodyBytes)
                .writeByte(kind);
    }

    /** Returns approximately how many bytes wait for room in the socket. */
    public long getPendingBytes() {
        return largeBodyBytes + (closing ? 0 : Math.min(channel.bytesBeforeWritable(), MAX_PENDING_BYTES));
    }

    public Channel getChannel() {
        return channel;
    }

    /** Writes what the socket accepts at once, and closes the link. No message is delivered afterwards. */
    public void close() {
        if (!closing) {
            discardWrites();
            channel.eventLoop().execute(() -> channel.flush().close());
        }
    }

    boolean isClosing() {
        return closing;
    }

    void discardWrites() {
        closing = true;
        largeBodies.forEach(ByteBuf::release);
        largeBodies.clear();
        largeBodyBytes = 0;
    }

    void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            channel.eventLoop().execute(flushTask);
        }
    }

    /** Writes one fragment per loop iteration, so that a small message waits for at most that. */
    private void flushWrites() {
        flushScheduled = false;
        ByteBuf body = largeBodies.peek();
        if (body != null && channel.isWritable()) {
            int fragmentBytes = Math.min(FRAGMENT_BYTES, body.readableBytes());
            ByteBuf frame = startFrame(
                            channel.alloc(),
                            fragmentBytes < body.readableBytes() ? FRAGMENT : LAST_FRAGMENT,
                            fragmentBytes)
                    .writeBytes(body, fragmentBytes);
            largeBodyBytes -= fragmentBytes;
            if (!body.isReadable()) {
                largeBodies.remove().release();
            }
            channel.write(frame, channel.voidPromise());
        }
        channel.flush();
        if (!largeBodies.isEmpty() && channel.isWritable() && !flushScheduled) {
            flushScheduled = true;
            channel.eventLoop().schedule(flushTask, 0, TimeUnit.NANOSECONDS);
        }
    }
}
