package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.ModelProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The worker's end of one {@link ModelProtocol} connection. */
final class ModelConnection extends ByteToMessageDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(ModelConnection.class);

    /** A larger body is collected in parts, because one buffer would be copied whenever it grows. */
    private static final int MAX_CONTIGUOUS_BYTES = 256 << 10;

    /** Copying this much costs less than a buffer of its own in a write. */
    private static final int MAX_COPIED_BYTES = 16 << 10;

    /** What the model process has measured of the batch that a frame answers. */
    record Cost(long cpuNanos, long blockedNanos) {}

    /** The process to which a connection belongs. */
    interface Listener {
        void onConnected(ModelConnection connection, int threadIndex, int threadId);

        /** The receiver must retain {@code body} to use it after this call. */
        void onFrame(ModelConnection connection, byte kind, Cost cost, ByteBuf body) throws IOException;

        void onDisconnected(ModelConnection connection);
    }

    private final Channel channel;
    private final LongFunction<@Nullable Listener> processesByLaunchId;
    private @Nullable Listener process;
    private @Nullable LargeFrame largeFrame;

    private record LargeFrame(byte kind, Cost cost, int bodyBytes, CompositeByteBuf body) {}

    ModelConnection(Channel channel, LongFunction<@Nullable Listener> processesByLaunchId) {
        this.channel = channel;
        this.processesByLaunchId = processesByLaunchId;
    }

    /** Passes a connection of a spare process to the replica that has taken it. */
    void setListener(Listener next) {
        process = next;
    }

    /** Takes ownership of {@code body}. A failed write is reported by a later event, never during this call. */
    void writeFrame(byte kind, ByteBuf body) {
        channel.write(
                channel.alloc()
                        .ioBuffer(ModelProtocol.PREFIX_BYTES)
                        .writeInt(body.readableBytes())
                        .writeByte(kind),
                channel.voidPromise());
        channel.writeAndFlush(body, channel.voidPromise());
    }

    /** Sends a batch, without taking ownership of {@code inputs}. */
    void writeBatch(int slotCount, boolean joins, List<RequestInput> inputs) {
        int headerBytes = (3 + inputs.size()) * Integer.BYTES;
        int bodyBytes = headerBytes;
        int copiedBytes = 0;
        for (int index = 0; index < inputs.size(); index++) {
            int inputBytes = inputs.get(index).getContents().readableBytes();
            bodyBytes = Math.addExact(bodyBytes, inputBytes);
            copiedBytes += inputBytes;
        }
        boolean copies = copiedBytes <= MAX_COPIED_BYTES;
        ByteBuf frame = channel.alloc()
                .ioBuffer(ModelProtocol.PREFIX_BYTES + (copies ? bodyBytes : headerBytes))
                .writeInt(bodyBytes)
                .writeByte(ModelProtocol.REQUEST)
                .writeInt(slotCount)
                .writeInt(joins ? 1 : 0)
                .writeInt(inputs.size());
        for (int index = 0; index < inputs.size(); index++) {
            frame.writeInt(inputs.get(index).getContents().readableBytes());
        }
        for (int index = 0; copies && index < inputs.size(); index++) {
            ByteBuf contents = inputs.get(index).getContents();
            frame.writeBytes(contents, contents.readerIndex(), contents.readableBytes());
        }
        channel.write(frame, channel.voidPromise());
        for (int index = 0; !copies && index < inputs.size(); index++) {
            channel.write(inputs.get(index).getContents().retainedDuplicate(), channel.voidPromise());
        }
        channel.flush();
    }

    /** Runs {@code action} once every frame has been delivered, which is after the connection has closed. */
    void runAfterClose(Runnable action) {
        channel.closeFuture().addListener(_ -> channel.eventLoop().execute(action));
    }

    void close() {
        channel.close();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws IOException {
        if (largeFrame != null) {
            readPart(largeFrame, input);
            return;
        }
        if (input.readableBytes() < ModelProtocol.REPLY_PREFIX_BYTES) {
            return;
        }
        int bodyBytes = input.getInt(input.readerIndex());
        if (bodyBytes < 0 || bodyBytes > ModelProtocol.MAX_BODY_BYTES) {
            input.clear();
            throw new CorruptedFrameException(
                    "a frame has " + bodyBytes + " bytes; the limit is " + ModelProtocol.MAX_BODY_BYTES);
        }
        if (input.readableBytes() - ModelProtocol.REPLY_PREFIX_BYTES < Math.min(bodyBytes, MAX_CONTIGUOUS_BYTES)) {
            return;
        }
        byte kind = input.skipBytes(Integer.BYTES).readByte();
        Cost cost = new Cost(input.readLong(), input.readLong());
        if (bodyBytes > MAX_CONTIGUOUS_BYTES) {
            largeFrame =
                    new LargeFrame(kind, cost, bodyBytes, channel.alloc().compositeDirectBuffer(Integer.MAX_VALUE));
        } else {
            deliverFrame(kind, cost, input.readSlice(bodyBytes));
        }
    }

    private void readPart(LargeFrame frame, ByteBuf input) throws IOException {
        int partBytes = Math.min(MAX_CONTIGUOUS_BYTES, frame.bodyBytes - frame.body.readableBytes());
        if (input.readableBytes() < partBytes) {
            return;
        }
        frame.body.addComponent(true, channel.alloc().ioBuffer(partBytes).writeBytes(input, partBytes));
        if (frame.body.readableBytes() == frame.bodyBytes) {
            largeFrame = null;
            try {
                deliverFrame(frame.kind, frame.cost, frame.body);
            } finally {
                frame.body.release();
            }
        }
    }

    private void deliverFrame(byte kind, Cost cost, ByteBuf body) throws IOException {
        if (process != null) {
            process.onFrame(this, kind, cost, body);
            return;
        }
        process = kind == ModelProtocol.HELLO ? processesByLaunchId.apply(body.readLong()) : null;
        if (process == null) {
            close();
        } else {
            process.onConnected(this, body.readInt(), body.readInt());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.error("closing a model connection", cause);
        }
        close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        if (largeFrame != null) {
            largeFrame.body.release();
            largeFrame = null;
        }
        if (process != null) {
            process.onDisconnected(this);
        }
    }
}
