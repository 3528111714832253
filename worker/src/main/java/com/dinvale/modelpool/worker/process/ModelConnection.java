package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.ModelProtocol;
import io.netty.buffer.ByteBuf;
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

    private final Channel channel;
    private final LongFunction<@Nullable ModelProcess> processesByLaunchId;
    private @Nullable ModelProcess process;
    private int slotIndex;

    ModelConnection(Channel channel, LongFunction<@Nullable ModelProcess> processesByLaunchId) {
        this.channel = channel;
        this.processesByLaunchId = processesByLaunchId;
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

    void close() {
        channel.close();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws IOException {
        if (input.readableBytes() < ModelProtocol.PREFIX_BYTES) {
            return;
        }
        int bodyBytes = input.getInt(input.readerIndex());
        if (bodyBytes < 0 || bodyBytes > ModelProtocol.MAX_BODY_BYTES) {
            input.clear();
            throw new CorruptedFrameException(
                    "a frame has " + bodyBytes + " bytes; the limit is " + ModelProtocol.MAX_BODY_BYTES);
        }
        if (input.readableBytes() - ModelProtocol.PREFIX_BYTES < bodyBytes) {
            return;
        }
        byte kind = input.skipBytes(Integer.BYTES).readByte();
        ByteBuf body = input.readSlice(bodyBytes);
        if (process != null) {
            process.onFrame(slotIndex, kind, body);
            return;
        }
        process = kind == ModelProtocol.HELLO ? processesByLaunchId.apply(body.readLong()) : null;
        if (process == null) {
            close();
        } else {
            slotIndex = body.readInt();
            process.onConnected(slotIndex, body.readInt(), this);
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
        if (process != null) {
            process.onDisconnected();
        }
    }
}
