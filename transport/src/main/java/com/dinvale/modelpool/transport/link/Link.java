package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.proto.Priority;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a framed connection. Its methods are called on the transport's loop, and hand their work to the
 * connection's loop if that is another one. Writes of one loop iteration share a system call.
 *
 * <p>Messages arrive in order, with one exception on a link that is not a {@linkplain #getPayloadPriority payload link}:
 * a message whose payload exceeds {@link #FRAGMENT_BYTES} travels in fragments, and later small messages overtake it.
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

    /** A peer that lets more than this accumulate loses its link, unless it is reading large messages. */
    private static final long MAX_PENDING_BYTES = 2L * MAX_MESSAGE_BYTES;

    private static final long STALL_TIMEOUT_SECONDS = 2;

    /** On a payload link nothing overtakes, so a fragment only bounds the time before the loop serves other links. */
    private static final int PAYLOAD_LINK_FRAGMENT_BYTES = 256 << 10;

    /**
     * A message that waits for its turn, or is partly sent. {@code body} is a view of the memory of {@code owner} without
     * nested composite buffers, whose traversal costs the product of their component counts.
     */
    private record QueuedBody(MessageLite message, ByteBuf body, ByteBuf owner) {}

    private final Channel channel;
    private final @Nullable Priority payloadPriority;
    private final Queue<QueuedBody> largeBodies = new ArrayDeque<>(1);
    private final Runnable flushTask = this::flushWrites;
    private final AtomicLong largeBodyBytes = new AtomicLong();
    private long sentFragmentCount;
    private boolean stallCheckScheduled;
    private final AtomicLong fragmentByteCount = new AtomicLong();
    private boolean flushScheduled;
    private boolean closing;
    private volatile boolean closedLocally;

    Link(Channel channel, @Nullable Priority payloadPriority) {
        this.channel = channel;
        this.payloadPriority = payloadPriority;
    }

    /** Returns the priority whose large payloads this link carries, or null if it is a node's main link to its peer. */
    public @Nullable Priority getPayloadPriority() {
        return payloadPriority;
    }

    public void send(S message) {
        send(message, Unpooled.EMPTY_BUFFER);
    }

    /** Takes ownership of {@code payload}. On a closed link, the message is dropped. */
    public void send(S message, ByteBuf payload) {
        if (channel.eventLoop().inEventLoop()) {
            writeMessage(message, payload);
        } else {
            channel.eventLoop().execute(() -> writeMessage(message, payload));
        }
    }

    private void writeMessage(S message, ByteBuf payload) {
        byte[] header = message.toByteArray();
        int bodyBytes = Integer.BYTES + header.length + payload.readableBytes();
        if (!acceptBytes(bodyBytes)) {
            payload.release();
            return;
        }

        if (payload.readableBytes() > FRAGMENT_BYTES || (payloadPriority != null && !largeBodies.isEmpty())) {
            ByteBuf head = channel.alloc()
                    .ioBuffer(Integer.BYTES + header.length)
                    .writeInt(header.length)
                    .writeBytes(header);
            ByteBuf owner = channel.alloc().compositeDirectBuffer(2).addComponents(true, head, payload);
            largeBodies.add(new QueuedBody(message, Unpooled.wrappedBuffer(owner.nioBuffers()), owner));
            largeBodyBytes.addAndGet(bodyBytes);
            scheduleStallCheck();
        } else {
            ByteBuf frame = startFrame(channel.alloc(), bodyBytes)
                    .writeInt(header.length)
                    .writeBytes(header);
            frame.writeBytes(payload, payload.readerIndex(), payload.readableBytes());
            payload.release();
            channel.write(frame, channel.voidPromise());
        }
        scheduleFlush();
    }

    /** If no byte of {@code message} has left yet, frees its payload and sends {@code substitute} instead, as the last. */
    public void replaceUnsent(S message, S substitute) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> replaceUnsent(message, substitute));
            return;
        }
        for (Iterator<QueuedBody> bodies = largeBodies.iterator(); bodies.hasNext(); ) {
            QueuedBody queued = bodies.next();
            if (queued.body().readerIndex() == 0 && queued.message().equals(message)) {
                bodies.remove();
                largeBodyBytes.addAndGet(-queued.body().readableBytes());
                queued.owner().release();
                writeMessage(substitute, Unpooled.EMPTY_BUFFER);
                return;
            }
        }
    }

    /** Encodes {@code message} once, for {@link #sendFrame} on many links. The caller releases the frame. */
    public static ByteBuf encodeFrame(MessageLite message) {
        byte[] header = message.toByteArray();
        return startFrame(ByteBufAllocator.DEFAULT, Integer.BYTES + header.length)
                .writeInt(header.length)
                .writeBytes(header);
    }

    /** Sends a frame from {@link #encodeFrame} on a main link, without copying it or taking ownership. */
    public void sendFrame(ByteBuf frame) {
        if (acceptBytes(frame.readableBytes())) {
            channel.write(frame.retainedDuplicate(), channel.voidPromise());
            scheduleFlush();
        }
    }

    /** Returns whether the link is open and has room for {@code byteCount} more bytes; closes it if it has none. */
    private boolean acceptBytes(int byteCount) {
        if (getPendingBytes() - largeBodyBytes.get() + byteCount > MAX_PENDING_BYTES) {
            close();
        }
        return !closing && !closedLocally;
    }

    private void scheduleStallCheck() {
        if (stallCheckScheduled || largeBodyBytes.get() <= MAX_PENDING_BYTES) {
            return;
        }
        stallCheckScheduled = true;
        long earlierCount = sentFragmentCount;
        channel.eventLoop()
                .schedule(
                        () -> {
                            stallCheckScheduled = false;
                            if (sentFragmentCount == earlierCount) {
                                close();
                            } else {
                                scheduleStallCheck();
                            }
                        },
                        STALL_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    /** Returns whether so many large messages wait that the sender should produce no more. Any thread may call this. */
    public boolean isBackedUp() {
        return largeBodyBytes.get() > MAX_MESSAGE_BYTES;
    }

    private static ByteBuf startFrame(ByteBufAllocator allocator, int bodyBytes) {
        return allocator
                .ioBuffer(FRAME_PREFIX_BYTES + bodyBytes)
                .writeInt(bodyBytes)
                .writeByte(WHOLE);
    }

    /** Returns approximately how many bytes wait for room in the socket. */
    public long getPendingBytes() {
        return largeBodyBytes.get() + (closing ? 0 : Math.min(channel.bytesBeforeWritable(), MAX_PENDING_BYTES));
    }

    /** Returns the bytes of fragments that the link has sent and received. Any thread may call this. */
    public long getFragmentBytes() {
        return fragmentByteCount.get();
    }

    void addFragmentBytes(int byteCount) {
        fragmentByteCount.addAndGet(byteCount);
    }

    public Channel getChannel() {
        return channel;
    }

    /** Writes what the socket accepts at once, and closes the link. No message is delivered afterwards. */
    public void close() {
        if (!closedLocally) {
            closedLocally = true;
            channel.eventLoop().execute(() -> {
                discardWrites();
                channel.flush().close();
            });
        }
    }

    boolean isClosedLocally() {
        return closedLocally;
    }

    void discardWrites() {
        closing = true;
        largeBodies.forEach(queued -> queued.owner().release());
        largeBodies.clear();
        largeBodyBytes.set(0);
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
        if (!largeBodies.isEmpty() && channel.isWritable()) {
            ByteBuf body = largeBodies.element().body();
            int fragmentBytes = Math.min(
                    payloadPriority == null ? FRAGMENT_BYTES : PAYLOAD_LINK_FRAGMENT_BYTES, body.readableBytes());
            ByteBuf prefix = channel.alloc()
                    .ioBuffer(FRAME_PREFIX_BYTES)
                    .writeInt(fragmentBytes)
                    .writeByte(fragmentBytes < body.readableBytes() ? FRAGMENT : LAST_FRAGMENT);
            // The TLS handler would traverse all components of body for each record of a slice.
            ByteBuf fragment =
                    Unpooled.wrappedBuffer(body.readSlice(fragmentBytes).nioBuffers());
            ByteBuf owner = largeBodies.element().owner().retain();
            largeBodyBytes.addAndGet(-fragmentBytes);
            sentFragmentCount++;
            addFragmentBytes(fragmentBytes);
            if (!body.isReadable()) {
                largeBodies.remove().owner().release();
            }
            channel.write(prefix, channel.voidPromise());
            channel.write(fragment).addListener(written -> owner.release());
        }
        channel.flush();
        if (!largeBodies.isEmpty() && channel.isWritable() && !flushScheduled) {
            flushScheduled = true;
            channel.eventLoop().schedule(flushTask, 0, TimeUnit.NANOSECONDS);
        }
    }
}
