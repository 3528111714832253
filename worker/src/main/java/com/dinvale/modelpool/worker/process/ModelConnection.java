package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.ModelProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's end of one {@link ModelProtocol} connection. It uses its socket directly, because on cold caches a
 * channel's pipeline costs more than the system calls (journal/request-cost.md). Confined to the worker's loop.
 */
final class ModelConnection implements EpollIoHandle {
    private static final Logger LOG = LoggerFactory.getLogger(ModelConnection.class);
    private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;
    private static final EpollIoOps READ_AND_WRITE = EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT);

    /** A larger body is collected in parts that the allocator pools. One event moves at most this much each way. */
    private static final int MAX_PART_BYTES = 256 << 10;

    /** What the model process has measured of the batch that a frame answers. */
    record Cost(long cpuNanos, long blockedNanos) {}

    /** The process to which a connection belongs. */
    interface Listener {
        void onConnected(ModelConnection connection, int threadIndex, int threadId);

        /** The receiver must retain {@code body} to use it after this call. */
        void onFrame(ModelConnection connection, byte kind, Cost cost, ByteBuf body) throws IOException;

        void onDisconnected(ModelConnection connection);
    }

    private final ModelSocket owner;
    private final Socket socket;
    private final IoRegistration registration;
    private final Queue<ByteBuf> unsentBuffers = new ArrayDeque<>(0);
    private final List<Runnable> closeActions = new ArrayList<>(0);
    private @Nullable Listener process;
    private boolean closed;

    /** Counts the batches that were sent. */
    private long batchNumber;

    /** What the last read has brought of the next frame's prefix. */
    private byte[] partialPrefix = {};

    private @Nullable PartialFrame partialFrame;

    /** A frame whose body one read has not brought in full. */
    private static final class PartialFrame {
        final byte kind;
        final Cost cost;
        final int bodyBytes;
        final CompositeByteBuf body = ALLOCATOR.compositeDirectBuffer(Integer.MAX_VALUE);
        ByteBuf part;

        PartialFrame(byte kind, Cost cost, int bodyBytes) {
            this.kind = kind;
            this.cost = cost;
            this.bodyBytes = bodyBytes;
            part = allocatePart();
        }

        ByteBuf allocatePart() {
            int byteCount = Math.min(MAX_PART_BYTES, bodyBytes - body.readableBytes());
            return ALLOCATOR.directBuffer(byteCount, byteCount);
        }
    }

    ModelConnection(ModelSocket owner, Socket socket) {
        this.owner = owner;
        this.socket = socket;
        registration = owner.registerReader(this);
    }

    /** Replaces the listener, when a replica takes over a spare process. */
    void setListener(Listener next) {
        process = next;
    }

    /** Takes ownership of {@code body}. A failed write is reported by a later event, never during this call. */
    void writeFrame(byte kind, ByteBuf body) {
        writeFrame(kind, new byte[0], body);
    }

    /** Takes ownership of {@code body}, which follows {@code header} in the frame. */
    void writeFrame(byte kind, byte[] header, ByteBuf body) {
        owner.writeBuffer
                .clear()
                .putInt(header.length + body.readableBytes())
                .put(kind)
                .put(header);
        appendBytes(body);
        body.release();
        sendBytes();
    }

    long getBatchNumber() {
        return batchNumber;
    }

    /** Sends a batch, without taking ownership of {@code inputs} or of {@code trailer}, which follows them. */
    void writeBatch(int modelId, int slotCount, boolean joins, List<RequestInput> inputs, ByteBuf trailer) {
        batchNumber++;
        ByteBuffer frame = owner.writeBuffer
                .clear()
                .putInt(0)
                .put(ModelProtocol.REQUEST)
                .putInt(modelId)
                .putInt(slotCount)
                .putInt(joins ? 1 : 0)
                .putInt(inputs.size());
        int inputBytes = trailer.readableBytes();
        for (int index = 0; index < inputs.size(); index++) {
            int byteCount = inputs.get(index).getContents().readableBytes();
            frame.putInt(byteCount);
            inputBytes = Math.addExact(inputBytes, byteCount);
        }
        frame.putInt(0, frame.position() - ModelProtocol.PREFIX_BYTES + inputBytes);
        for (int index = 0; index < inputs.size(); index++) {
            appendBytes(inputs.get(index).getContents());
        }
        if (trailer.isReadable()) {
            appendBytes(trailer);
        }
        sendBytes();
    }

    /** Copies {@code source} to the shared buffer if it fits. Otherwise it is sent from its own memory. */
    private void appendBytes(ByteBuf source) {
        ByteBuffer frame = owner.writeBuffer;
        int byteCount = source.readableBytes();
        if (byteCount <= frame.remaining()) {
            source.getBytes(source.readerIndex(), frame.limit(frame.position() + byteCount));
            frame.limit(frame.capacity());
        } else {
            sendBytes();
            queueBuffer(
                    source.isDirect()
                            ? source.retainedDuplicate()
                            : ALLOCATOR.directBuffer(byteCount).writeBytes(source.duplicate()));
        }
    }

    /** Empties the shared buffer. */
    private void sendBytes() {
        ByteBuffer frame = owner.writeBuffer.flip();
        try {
            if (!closed && unsentBuffers.isEmpty() && frame.hasRemaining()) {
                frame.position(socket.send(frame, 0, frame.limit()));
            }
            if (frame.hasRemaining()) {
                queueBuffer(ALLOCATOR.directBuffer(frame.remaining()).writeBytes(frame));
            }
        } catch (IOException e) {
            abandonWrites();
        }
        frame.clear();
    }

    private void queueBuffer(ByteBuf buffer) {
        if (closed) {
            buffer.release();
            return;
        }
        unsentBuffers.add(buffer);
        if (unsentBuffers.size() == 1 && !sendQueuedBytes()) {
            registration.submit(READ_AND_WRITE);
        }
    }

    /** Returns whether nothing is left. */
    private boolean sendQueuedBytes() {
        try {
            ByteBuf buffer = unsentBuffers.element();
            ByteBuffer[] parts =
                    buffer.nioBuffers(buffer.readerIndex(), Math.min(buffer.readableBytes(), MAX_PART_BYTES));
            if (!buffer.skipBytes((int) socket.writev(parts, 0, parts.length, MAX_PART_BYTES))
                    .isReadable()) {
                unsentBuffers.remove().release();
            }
        } catch (IOException e) {
            abandonWrites();
        }
        return unsentBuffers.isEmpty();
    }

    /** What the process has sent before it closed its end is still read, and then the end of the stream. */
    private void abandonWrites() {
        discardUnsentBuffers();
        try {
            socket.shutdown();
        } catch (IOException expected) {
            // An earlier write has failed too.
        }
    }

    private void discardUnsentBuffers() {
        unsentBuffers.forEach(ByteBuf::release);
        unsentBuffers.clear();
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration unused, IoEvent event) {
        EpollIoOps ready = ((EpollIoEvent) event).ops();
        try {
            if (ready.contains(EpollIoOps.EPOLLOUT) && (unsentBuffers.isEmpty() || sendQueuedBytes())) {
                registration.submit(EpollIoOps.EPOLLIN);
            }
            if (ready.equals(EpollIoOps.EPOLLOUT)) {
                return;
            }
            if (partialFrame == null) {
                readFrames();
            } else {
                readPart(partialFrame);
            }
        } catch (IOException e) {
            close();
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("closing a model connection", e);
            close();
        }
    }

    private int receiveBytes(ByteBuffer target) throws IOException {
        int byteCount = socket.recv(target, target.position(), target.limit());
        if (byteCount < 0) {
            throw new IOException("the model process has closed the connection");
        }
        return byteCount;
    }

    private void readFrames() throws IOException {
        ByteBuffer input = owner.readBuffer.clear();
        if (partialPrefix.length > 0) {
            input.put(partialPrefix);
        }
        int end = partialPrefix.length + receiveBytes(input);
        input.position(0).limit(end);
        while (!closed && input.remaining() >= ModelProtocol.REPLY_PREFIX_BYTES) {
            int bodyBytes = input.getInt();
            byte kind = input.get();
            Cost cost = new Cost(input.getLong(), input.getLong());
            long answeredNumber = input.getLong();
            if (answeredNumber != batchNumber) {
                throw new IllegalStateException(
                        "a frame answers batch " + answeredNumber + "; expected " + batchNumber);
            }
            if (bodyBytes < 0 || bodyBytes > ModelProtocol.MAX_BODY_BYTES) {
                throw new IllegalStateException(
                        "a frame has " + bodyBytes + " bytes; the limit is " + ModelProtocol.MAX_BODY_BYTES);
            }
            if (bodyBytes > input.remaining()) {
                partialFrame = new PartialFrame(kind, cost, bodyBytes);
                partialFrame.part.writeBytes(input);
            } else {
                ByteBuf body = ALLOCATOR.directBuffer(bodyBytes).writeBytes(input.limit(input.position() + bodyBytes));
                input.limit(end);
                deliverFrame(kind, cost, body);
            }
        }
        if (input.hasRemaining() || partialPrefix.length > 0) {
            partialPrefix = new byte[input.remaining()];
            input.get(partialPrefix);
        }
    }

    private void readPart(PartialFrame frame) throws IOException {
        ByteBuf part = frame.part;
        int end = part.writerIndex() + receiveBytes(part.internalNioBuffer(part.writerIndex(), part.writableBytes()));
        if (part.writerIndex(end).isWritable()) {
            return;
        }
        frame.body.addComponent(true, part);
        if (frame.body.readableBytes() < frame.bodyBytes) {
            // The body owns the previous part, even if this allocation fails.
            frame.part = Unpooled.EMPTY_BUFFER;
            frame.part = frame.allocatePart();
        } else {
            partialFrame = null;
            deliverFrame(frame.kind, frame.cost, frame.body);
        }
    }

    /** Takes ownership of {@code body}. */
    private void deliverFrame(byte kind, Cost cost, ByteBuf body) throws IOException {
        try {
            if (process != null) {
                process.onFrame(this, kind, cost, body);
                return;
            }
            process = kind == ModelProtocol.HELLO ? owner.processesByLaunchId.apply(body.readLong()) : null;
            if (process == null) {
                close();
            } else {
                process.onConnected(this, body.readInt(), body.readInt());
            }
        } finally {
            body.release();
        }
    }

    /** Runs {@code action} once every frame has been delivered, which is after the connection has closed. */
    void runAfterClose(Runnable action) {
        if (closed) {
            owner.loop.execute(action);
        } else {
            closeActions.add(action);
        }
    }

    /** The listener learns of it by a later event. */
    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        ModelSocket.closeSocket(registration, socket);
        discardUnsentBuffers();
        if (partialFrame != null) {
            partialFrame.part.release();
            partialFrame.body.release();
            partialFrame = null;
        }
        closeActions.forEach(owner.loop::execute);
        owner.loop.execute(() -> {
            if (process != null) {
                process.onDisconnected(this);
            }
        });
    }
}
