package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.*;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between workers. A frame is the lengths of its header and payload (4 bytes each, big-endian), a
 * protobuf header, and the payload. Unlike a link, it lets a payload leave through sendfile, and without TLS it has
 * the socket read a payload straight into its buffer.
 */
final class PeerChannel<R extends MessageLite> extends ChannelInboundHandlerAdapter {
    static final int PROTOCOL_VERSION = 1;
    /**
     * The smaller chunks of a chain are requested and paid for in batches of this size, because each timer and message
     * costs about 0.5 ms of CPU time in a worker whose transfer code is still interpreted.
     */
    static final int BATCH_BYTES = 1 << 20;

    private static final int PREFIX_BYTES = 8;
    private static final int MAX_HEADER_BYTES = 1 << 20;
    private static final int MIN_READ_BYTES = 1 << 10;

    /** The events of the connection. An exception from a method closes it. */
    interface Listener<R> {
        /** The listener must retain {@code payload} to use it after returning. */
        void onMessage(R header, ByteBuf payload);

        default void onBytesReceived() {}

        void onClosed(String cause);
    }

    private final Parser<R> parser;
    private final int maxPayloadBytes;
    private final Listener<R> listener;
    /** Received bytes that belong to no payload yet; empty while a payload is incomplete. */
    private final ByteBuf input = Unpooled.directBuffer(2 * MIN_READ_BYTES);
    /** Buffers of one capacity, on each of which this holds one reference. */
    private final List<ByteBuf> payloadBuffers = new ArrayList<>();

    private @Nullable R header;
    private ByteBuf payload = Unpooled.EMPTY_BUFFER;
    private boolean readInPlace;
    private boolean roleChecked;
    private String closeCause = "the connection closed";

    PeerChannel(Parser<R> parser, int maxPayloadBytes, Listener<R> listener) {
        this.parser = parser;
        this.maxPayloadBytes = maxPayloadBytes;
        this.listener = listener;
    }

    /** Returns the start of a frame; {@code payloadBytes} must follow it. */
    static ByteBuf encodeHeader(Channel channel, MessageLite header, int payloadBytes) {
        byte[] encoded = header.toByteArray();
        return channel.alloc()
                .ioBuffer(PREFIX_BYTES + encoded.length)
                .writeInt(encoded.length)
                .writeInt(payloadBytes)
                .writeBytes(encoded);
    }

    static ChannelFuture sendHeader(Channel channel, MessageLite header) {
        return channel.writeAndFlush(encodeHeader(channel, header, 0));
    }

    /** Returns how much of a payload has arrived that the listener has yet to get. */
    int getPartialPayloadBytes() {
        return payload.readableBytes();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        if (context.pipeline().get(SslHandler.class) == null) {
            context.channel().config().setRecvByteBufAllocator(new InPlaceAllocator());
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws InvalidProtocolBufferException {
        ByteBuf received = (ByteBuf) message;
        if (!readInPlace) {
            if (payload.isWritable()) {
                payload.writeBytes(received, Math.min(received.readableBytes(), payload.writableBytes()));
            }
            input.writeBytes(received);
        }
        received.release();
        listener.onBytesReceived();
        while (context.channel().isActive() && decodeFrame(context.channel())) {}
        input.discardReadBytes();
    }

    /** Passes the next frame to the listener, and returns false if it is incomplete. */
    private boolean decodeFrame(Channel channel) throws InvalidProtocolBufferException {
        R current = header != null ? header : decodeHeader(channel);
        if (current == null) {
            return false;
        }
        if (payload.isWritable() && input.isReadable()) {
            payload.writeBytes(input, Math.min(input.readableBytes(), payload.writableBytes()));
        }
        if (payload.isWritable()) {
            header = current;
            return false;
        }
        ByteBuf complete = payload;
        header = null;
        payload = Unpooled.EMPTY_BUFFER;
        listener.onMessage(current, complete);
        return true;
    }

    private @Nullable R decodeHeader(Channel channel) throws InvalidProtocolBufferException {
        if (input.readableBytes() < PREFIX_BYTES) {
            return null;
        }
        checkRole(channel);
        int headerBytes = input.getInt(input.readerIndex());
        int payloadBytes = input.getInt(input.readerIndex() + Integer.BYTES);
        if (headerBytes < 0 || headerBytes > MAX_HEADER_BYTES || payloadBytes < 0 || payloadBytes > maxPayloadBytes) {
            throw new CorruptedFrameException("a frame has a header of " + headerBytes + " bytes and a payload of "
                    + payloadBytes + "; the limits are " + MAX_HEADER_BYTES + " and " + maxPayloadBytes);
        }
        if (input.readableBytes() < PREFIX_BYTES + headerBytes) {
            return null;
        }
        byte[] encoded = new byte[headerBytes];
        input.skipBytes(PREFIX_BYTES).readBytes(encoded);
        if (payloadBytes > 0) {
            payload = takePayloadBuffer(payloadBytes);
        }
        return parser.parseFrom(encoded);
    }

    /** Reuses a buffer that the listener has released, because allocating one costs more than receiving into it. */
    private ByteBuf takePayloadBuffer(int payloadBytes) {
        for (ByteBuf buffer : payloadBuffers) {
            if (buffer.capacity() != payloadBytes) {
                releasePayloadBuffers();
                break;
            } else if (buffer.refCnt() == 1) {
                return buffer.clear();
            }
        }
        payloadBuffers.add(Unpooled.directBuffer(payloadBytes, payloadBytes));
        return payloadBuffers.getLast();
    }

    private void releasePayloadBuffers() {
        payloadBuffers.forEach(ByteBuf::release);
        payloadBuffers.clear();
    }

    private void checkRole(Channel channel) {
        if (!roleChecked && channel.pipeline().get(SslHandler.class) != null) {
            NodeRole role = TlsCredentials.findPeerRole(channel);
            if (role != NodeRole.WORKER) {
                throw new CorruptedFrameException("the peer's certificate has role " + role + "; expected WORKER");
            }
        }
        roleChecked = true;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeCause = cause.toString();
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        context.fireChannelInactive();
        listener.onClosed(closeCause);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        input.release();
        payload = Unpooled.EMPTY_BUFFER;
        releasePayloadBuffers();
    }

    /** Has the socket read into the rest of the current payload, or else into {@code input}. */
    private final class InPlaceAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
        @Override
        @SuppressWarnings("deprecation") // The interface declares this return type.
        public Handle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public ByteBuf allocate(ByteBufAllocator unused) {
                    readInPlace = true;
                    return (payload.isWritable() ? payload : input.ensureWritable(guess())).retain();
                }

                @Override
                public int guess() {
                    return MIN_READ_BYTES;
                }
            };
        }
    }
}
