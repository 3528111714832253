package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.*;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between workers. A frame is the lengths of its header and payload (4 bytes each, big-endian), a
 * protobuf header, and the payload. Unlike a link, it lets a payload leave through sendfile and copies it once on arrival.
 */
final class PeerChannel<R extends MessageLite> extends ByteToMessageDecoder {
    static final int PROTOCOL_VERSION = 1;
    private static final int PREFIX_BYTES = 8;
    private static final int MAX_HEADER_BYTES = 1 << 20;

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
    private @Nullable R header;
    private ByteBuf payload = Unpooled.EMPTY_BUFFER;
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

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
            throws InvalidProtocolBufferException {
        if (!context.channel().isActive()) {
            input.skipBytes(input.readableBytes());
            return;
        }
        listener.onBytesReceived();
        R current = header != null ? header : decodeHeader(context, input);
        if (current == null) {
            return;
        }
        if (payload.isWritable()) {
            payload.writeBytes(input, Math.min(input.readableBytes(), payload.writableBytes()));
        }
        header = payload.isWritable() ? current : null;
        if (header == null) {
            ByteBuf complete = payload;
            payload = Unpooled.EMPTY_BUFFER;
            try {
                listener.onMessage(current, complete);
            } finally {
                complete.release();
            }
        }
    }

    private @Nullable R decodeHeader(ChannelHandlerContext context, ByteBuf input)
            throws InvalidProtocolBufferException {
        if (input.readableBytes() < PREFIX_BYTES) {
            return null;
        }
        checkRole(context.channel());
        int headerBytes = input.getInt(input.readerIndex());
        int payloadBytes = input.getInt(input.readerIndex() + Integer.BYTES);
        if (headerBytes < 0 || headerBytes > MAX_HEADER_BYTES || payloadBytes < 0 || payloadBytes > maxPayloadBytes) {
            throw new CorruptedFrameException("a frame has a header of " + headerBytes + " bytes and a payload of "
                    + payloadBytes + "; the limits are " + MAX_HEADER_BYTES + " and " + maxPayloadBytes);
        }
        if (input.readableBytes() < PREFIX_BYTES + headerBytes) {
            return null;
        }
        R decoded = parser.parseFrom(
                ByteBufUtil.getBytes(input.skipBytes(PREFIX_BYTES).readSlice(headerBytes)));
        if (payloadBytes > 0) {
            payload = context.alloc().directBuffer(payloadBytes, payloadBytes);
        }
        return decoded;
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
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        payload.release();
        payload = Unpooled.EMPTY_BUFFER;
        listener.onClosed(closeCause);
    }
}
