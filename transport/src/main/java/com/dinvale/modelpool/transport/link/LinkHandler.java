package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving half of a link: the preamble (magic, wire version, protocol code), then the frames of {@link Link}. */
final class LinkHandler<R extends MessageLite, S extends MessageLite> extends ByteToMessageDecoder {
    static final int MAGIC = 0x4d504f4c;
    static final int WIRE_VERSION = 1;
    private static final String CLOSED = "connection closed";
    private static final int PREAMBLE_BYTES = 8;
    private static final int PREAMBLE_TIMEOUT_SECONDS = 10;
    private static final Logger LOG = LoggerFactory.getLogger(LinkHandler.class);

    private final int protocolCode;
    private final Parser<R> parser;
    private final Set<NodeRole> peerRoles;
    private final LinkListener<R, S> listener;
    private @Nullable Link<S> link;
    private @Nullable CompositeByteBuf fragments;
    private @Nullable String failure;
    private boolean closedReported;

    LinkHandler(int protocolCode, Parser<R> parser, Set<NodeRole> peerRoles, LinkListener<R, S> listener) {
        this.protocolCode = protocolCode;
        this.parser = parser;
        this.peerRoles = peerRoles;
        this.listener = listener;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        // Keeps unsent data out of the kernel, where a small message could not overtake it.
        context.channel().config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) Link.FRAGMENT_BYTES);
        context.writeAndFlush(context.alloc()
                .ioBuffer(PREAMBLE_BYTES)
                .writeInt(MAGIC)
                .writeShort(WIRE_VERSION)
                .writeShort(protocolCode));
        var timeout = context.executor()
                .schedule(
                        () -> {
                            if (link == null) {
                                failure = "no preamble within " + PREAMBLE_TIMEOUT_SECONDS + " s";
                                context.close();
                            }
                        },
                        PREAMBLE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(closed -> timeout.cancel(false));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        if (failure != null || (link != null && link.isClosing())) {
            input.skipBytes(input.readableBytes());
        } else if (link != null) {
            decodeFrame(context, input);
        } else if (input.readableBytes() >= PREAMBLE_BYTES) {
            checkPreamble(context, input);
            link = new Link<>(context.channel());
            listener.onOpened(link);
        }
    }

    private void checkPreamble(ChannelHandlerContext context, ByteBuf input) {
        if (input.readInt() != MAGIC) {
            throw new CorruptedFrameException("the peer is not a modelpool link, or only one side uses TLS");
        }
        int version = input.readUnsignedShort();
        int code = input.readUnsignedShort();
        if (version != WIRE_VERSION || code != protocolCode) {
            throw new CorruptedFrameException("the peer speaks protocol " + code + " version " + version
                    + "; expected protocol " + protocolCode + " version " + WIRE_VERSION);
        }
        if (context.pipeline().get(SslHandler.class) != null) {
            NodeRole role = TlsCredentials.findPeerRole(context.channel());
            if (role == null || !peerRoles.contains(role)) {
                throw new CorruptedFrameException(
                        "the peer's certificate has role " + role + "; expected " + peerRoles);
            }
        }
    }

    private void decodeFrame(ChannelHandlerContext context, ByteBuf input) {
        if (input.readableBytes() < Link.FRAME_PREFIX_BYTES) {
            return;
        }
        int bodyBytes = input.getInt(input.readerIndex());
        byte kind = input.getByte(input.readerIndex() + Integer.BYTES);
        int earlierBytes = kind == Link.WHOLE || fragments == null ? 0 : fragments.readableBytes();
        if (bodyBytes <= 0
                || bodyBytes > Link.MAX_MESSAGE_BYTES - earlierBytes
                || kind < 0
                || kind > Link.LAST_FRAGMENT) {
            throw new CorruptedFrameException("frame of kind " + kind + " has " + bodyBytes
                    + " bytes; a message has 1 to " + Link.MAX_MESSAGE_BYTES);
        }
        if (input.readableBytes() - Link.FRAME_PREFIX_BYTES < bodyBytes) {
            return;
        }
        ByteBuf body = input.skipBytes(Link.FRAME_PREFIX_BYTES).readSlice(bodyBytes);
        if (kind == Link.WHOLE) {
            deliverMessage(body);
            return;
        }
        CompositeByteBuf message = fragments != null
                ? fragments
                : context.alloc().compositeDirectBuffer(Link.MAX_MESSAGE_BYTES / Link.FRAGMENT_BYTES + 1);
        message.addComponent(true, body.retain());
        fragments = kind == Link.FRAGMENT ? message : null;
        if (kind == Link.LAST_FRAGMENT) {
            try {
                deliverMessage(message);
            } finally {
                message.release();
            }
        }
    }

    private void deliverMessage(ByteBuf body) {
        int headerBytes = body.readableBytes() < Integer.BYTES ? -1 : body.readInt();
        if (headerBytes < 0 || headerBytes > body.readableBytes()) {
            throw new CorruptedFrameException(
                    "header length " + headerBytes + " does not fit a body of " + body.writerIndex() + " bytes");
        }
        R message;
        try {
            message = parser.parseFrom(ByteBufUtil.getBytes(body, body.readerIndex(), headerBytes));
        } catch (InvalidProtocolBufferException e) {
            throw new CorruptedFrameException("malformed header: " + e.getMessage(), e);
        }
        listener.onMessage(message, body.skipBytes(headerBytes));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (link != null && context.channel().isWritable()) {
            link.scheduleFlush();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (failure == null) {
            failure = Objects.requireNonNullElse(cause.getMessage(), CLOSED);
            if (cause instanceof CorruptedFrameException || cause.getCause() instanceof IOException) {
                LOG.warn("closing the link with {}: {}", context.channel().remoteAddress(), failure);
            } else if (!(cause instanceof IOException)) {
                LOG.error("closing the link with {}", context.channel().remoteAddress(), cause);
            }
        }
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        if (link != null) {
            link.discardWrites();
        }
        if (fragments != null) {
            fragments.release();
            fragments = null;
        }
        reportClosed(failure != null ? failure : CLOSED);
    }

    void reportClosed(String cause) {
        if (!closedReported) {
            closedReported = true;
            listener.onClosed(cause);
        }
    }
}
