package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.transport.NodeLoop;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a framed connection. Its methods are called on the transport's loop, and hand their work to the
 * connection's loop if that is another one. The small messages of one loop iteration share a buffer, a TLS record and a system call.
 *
 * <p>Messages arrive in order, with one exception on a link that is not a {@linkplain #getPayloadPriority payload link}:
 * a message whose payload exceeds {@link #FRAGMENT_BYTES} travels in fragments, and later small messages overtake it.
 *
 * <p>A frame is a 4-byte big-endian body length, a kind byte and the body. The body of a whole message, or the
 * concatenation of its fragments, is a 4-byte header length, the protobuf header and the payload.
 */
public final class Link<S extends MessageLite> {
    public static final int MAX_MESSAGE_BYTES = 80 << 20;

    /** The limit on the links of controllers and between gateways, where a message can have the whole policy or a backup. */
    public static final int MAX_STATE_BYTES = 152 << 20;

    public static final int FRAGMENT_BYTES = 64 << 10;
    private static final int MAX_COPIED_BYTES = 1024;
    static final int FRAME_PREFIX_BYTES = 5;
    static final byte UNFRAGMENTED = 0;
    static final byte FRAGMENT = 1;
    static final byte LAST_FRAGMENT = 2;

    /** A peer that lets more than this accumulate loses its link, unless it is reading large messages. */
    private static final long MAX_PENDING_BYTES = 2L * MAX_MESSAGE_BYTES;

    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** On a payload link nothing overtakes, so a fragment only bounds the time before the loop serves other links. */
    private static final int PAYLOAD_LINK_FRAGMENT_BYTES = 256 << 10;

    /**
     * A message that waits for its turn, or is partly sent. {@code body} is a view of the memory of {@code owner} without
     * nested composite buffers, whose traversal costs the product of their component counts.
     */
    private record QueuedBody(MessageLite message, ByteBuf body, ByteBuf owner) {}

    private final Channel channel;
    private final NodeLoop loop;

    /** From the transport's loop to {@link #loop}. */
    private final Executor pipe;

    private final @Nullable Priority payloadPriority;
    private final Queue<QueuedBody> largeBodies = new ArrayDeque<>(1);
    private final Runnable flushTask = this::flushWrites;
    private final AtomicLong largeBodyBytes = new AtomicLong();

    /** The small frames that the channel has not been given yet. */
    private @Nullable ByteBuf frames;

    /** The bytes of small frames since the last flush, and in the flush before it. */
    private int batchBytes;

    private int previousBatchBytes;
    private long sentFragmentCount;
    private boolean stallCheckScheduled;
    private final AtomicLong fragmentByteCount = new AtomicLong();
    private boolean flushScheduled;
    private boolean closing;
    private volatile boolean closedLocally;

    Link(Channel channel, NodeLoop transportLoop, NodeLoop loop, @Nullable Priority payloadPriority) {
        this.loop = loop;
        pipe = transportLoop.equals(loop) ? loop : transportLoop.getPipeTo(loop);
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
        if (loop.isCurrentThread()) {
            writeMessage(message, payload);
        } else {
            pipe.execute(new Write<>(this, message, payload));
        }
    }

    private record Write<S extends MessageLite>(Link<S> link, S message, ByteBuf payload) implements Runnable {
        @Override
        public void run() {
            link.writeMessage(message, payload);
        }
    }

    private void writeMessage(S message, ByteBuf payload) {
        int payloadBytes = payload.readableBytes();
        byte[] head = encodeHead(message, payloadBytes);
        int bodyBytes = head.length - FRAME_PREFIX_BYTES + payloadBytes;
        if (!acceptBytes(bodyBytes)) {
            payload.release();
            return;
        }
        if (payloadBytes > FRAGMENT_BYTES || (payloadPriority != null && !largeBodies.isEmpty())) {
            ByteBuf header = channel.alloc()
                    .ioBuffer(bodyBytes - payloadBytes)
                    .writeBytes(head, FRAME_PREFIX_BYTES, bodyBytes - payloadBytes);
            ByteBuf owner = channel.alloc().compositeDirectBuffer(2).addComponents(true, header, payload);
            largeBodies.add(new QueuedBody(message, Unpooled.wrappedBuffer(owner.nioBuffers()), owner));
            largeBodyBytes.addAndGet(bodyBytes);
            scheduleStallCheck();
        } else {
            ByteBuf target = reserveFrame(head.length + payloadBytes).writeBytes(head);
            if (payloadBytes > 0) {
                target.writeBytes(payload, payload.readerIndex(), payloadBytes);
            }
            payload.release();
        }
        scheduleFlush();
    }

    /** Returns what precedes the payload in the frame of a whole message. */
    private static byte[] encodeHead(MessageLite message, int payloadBytes) {
        int headerBytes = message.getSerializedSize();
        byte[] head = new byte[FRAME_PREFIX_BYTES + Integer.BYTES + headerBytes];
        ByteBuffer.wrap(head)
                .putInt(Integer.BYTES + headerBytes + payloadBytes)
                .put(UNFRAGMENTED)
                .putInt(headerBytes);
        try {
            message.writeTo(CodedOutputStream.newInstance(head, head.length - headerBytes, headerBytes));
        } catch (IOException e) {
            throw new AssertionError("the array has the message's serialized size", e);
        }
        return head;
    }

    /** Returns {@link #frames} with space for {@code frameBytes}. A link that sends one frame per flush allocates only that. */
    private ByteBuf reserveFrame(int frameBytes) {
        if (frames == null || frames.writableBytes() < frameBytes) {
            writeFrames();
            int expectedBytes = Math.min(Math.max(batchBytes, previousBatchBytes), FRAGMENT_BYTES);
            frames = channel.alloc().ioBuffer(Math.max(frameBytes, expectedBytes));
        }
        batchBytes += frameBytes;
        return frames;
    }

    private void writeFrames() {
        ByteBuf written = frames;
        frames = null;
        if (written != null) {
            channel.write(written, channel.voidPromise());
        }
    }

    /** If no byte of {@code message} has left yet, frees its payload and sends {@code substitute} instead, as the last. */
    public void replaceUnsent(S message, S substitute) {
        if (!loop.isCurrentThread()) {
            pipe.execute(() -> replaceUnsent(message, substitute));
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

    /**
     * Returns the contents of a received {@code payload} for another thread, which must release them. A small one is copied,
     * because threads that share a read buffer contend for its reference count.
     */
    public static ByteBuf retainPayload(ByteBuf payload) {
        if (!payload.isReadable()) {
            return Unpooled.EMPTY_BUFFER;
        }
        return payload.isDirect() && payload.readableBytes() <= MAX_COPIED_BYTES
                ? Unpooled.wrappedBuffer(ByteBufUtil.getBytes(payload))
                : payload.slice().retain();
    }

    /** Encodes {@code message} once, for {@link #sendFrame} on many links. The caller releases the frame. */
    public static ByteBuf encodeFrame(MessageLite message) {
        byte[] frame = encodeHead(message, 0);
        return ByteBufAllocator.DEFAULT.ioBuffer(frame.length).writeBytes(frame);
    }

    /** Sends a frame from {@link #encodeFrame} on a main link, without copying it or taking ownership. */
    public void sendFrame(ByteBuf frame) {
        if (acceptBytes(frame.readableBytes())) {
            writeFrames();
            channel.write(frame.retainedDuplicate(), channel.voidPromise());
            scheduleFlush();
        }
    }

    /** Returns whether the link is open and has space for {@code byteCount} more bytes; closes it if it has none. */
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
        loop.schedule(STALL_TIMEOUT_NANOS, () -> {
            stallCheckScheduled = false;
            if (sentFragmentCount == earlierCount) {
                close();
            } else {
                scheduleStallCheck();
            }
        });
    }

    /** Returns whether so many large messages wait that the sender should produce no more. Any thread may call this. */
    public boolean isBackedUp() {
        return largeBodyBytes.get() > MAX_MESSAGE_BYTES;
    }

    /** Returns approximately how many bytes wait for space in the socket. */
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
            pipe.execute(() -> {
                writeFrames();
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
        ReferenceCountUtil.release(frames);
        frames = null;
        largeBodies.forEach(queued -> queued.owner().release());
        largeBodies.clear();
        largeBodyBytes.set(0);
    }

    void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.runAtIterationEnd(flushTask);
        }
    }

    /** Writes one fragment per loop iteration, so that a small message waits for at most that. */
    private void flushWrites() {
        flushScheduled = false;
        previousBatchBytes = batchBytes;
        batchBytes = 0;
        writeFrames();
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
            loop.schedule(0, flushTask);
        }
    }
}
