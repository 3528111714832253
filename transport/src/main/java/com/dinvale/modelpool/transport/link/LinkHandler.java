package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving half of a link: the preamble, then the frames of {@link Link}. A preamble is the magic number, a 2-byte
 * wire version, a byte that is 1 plus the {@link Priority} if the sender dialled a payload link and otherwise 0, and the
 * protocol code.
 */
final class LinkHandler<R extends MessageLite, S extends MessageLite> extends ByteToMessageDecoder {
    static final int MAGIC = 0x4d504f4c;
    static final int WIRE_VERSION = 1;
    private static final String CLOSED = "connection closed";
    private static final int PREAMBLE_BYTES = 8;
    private static final int PREAMBLE_TIMEOUT_SECONDS = 10;

    /** No probe passes over a payload link, so TCP finds out by itself that a firewall has dropped it. */
    private static final int PAYLOAD_LINK_IDLE_SECONDS = 30;

    private static final Logger LOG = LoggerFactory.getLogger(LinkHandler.class);

    private final Transport transport;
    private final int protocolCode;
    private final Parser<R> parser;
    private final Set<NodeRole> peerRoles;
    private LinkListener<R, S> listener;
    private NodeLoop linkLoop;
    private @Nullable Priority payloadPriority;
    private @Nullable Future<?> preambleTimeout;
    private boolean preambleReceived;
    private @Nullable Link<S> link;
    private final FrameDecoder frames;
    private @Nullable String failure;
    private boolean closedReported;

    LinkHandler(
            Transport transport,
            int protocolCode,
            Parser<R> parser,
            Set<NodeRole> peerRoles,
            LinkListener<R, S> listener) {
        this.transport = transport;
        this.protocolCode = protocolCode;
        this.parser = parser;
        frames = new FrameDecoder(
                ByteBufAllocator.DEFAULT,
                protocolCode == LinkProtocol.DISPATCH_CODE ? Link.MAX_MESSAGE_BYTES : Link.MAX_STATE_BYTES);
        this.peerRoles = peerRoles;
        this.listener = listener;
        linkLoop = transport.getLoop();
    }

    /** Makes this a payload link, whose connection must be on {@code loop}. */
    void assignPayloadLoop(Priority priority, NodeLoop loop) {
        payloadPriority = priority;
        linkLoop = loop;
        if (!loop.equals(transport.getLoop())) {
            listener = new CrossLoopListener<>(loop.getPipeTo(transport.getLoop()), listener);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.writeAndFlush(context.alloc()
                .ioBuffer(PREAMBLE_BYTES)
                .writeInt(MAGIC)
                .writeShort(WIRE_VERSION)
                .writeByte(payloadPriority == null ? 0 : 1 + payloadPriority.getNumber())
                .writeByte(protocolCode));
        preambleTimeout = context.executor()
                .schedule(
                        () -> {
                            failure = "no preamble within " + PREAMBLE_TIMEOUT_SECONDS + " s";
                            context.close();
                        },
                        PREAMBLE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    private void cancelPreambleTimeout() {
        if (preambleTimeout != null) {
            preambleTimeout.cancel(false);
            preambleTimeout = null;
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        if (failure != null || (link != null && link.isClosedLocally())) {
            input.skipBytes(input.readableBytes());
        } else if (link != null) {
            if (frames.getMissingFragmentBytes() > 0) {
                link.addFragmentBytes(Math.min(frames.getMissingFragmentBytes(), input.readableBytes()));
            }
            ByteBuf body = frames.readBody(input);
            if (body != null) {
                try {
                    deliverMessage(body);
                } finally {
                    body.release();
                }
            }
        } else if (!preambleReceived && input.readableBytes() >= PREAMBLE_BYTES) {
            preambleReceived = true;
            cancelPreambleTimeout();
            Priority requested = readPreamble(context, input);
            if (requested != null) {
                assignPayloadLoop(requested, transport.getIoLoops().selectLoop(requested));
            }
            if (requested == null || linkLoop.equals(transport.getLoop())) {
                openLink(context.channel());
            } else {
                linkLoop.adoptChannel(context.channel()).thenAccept(this::resumeDecoding);
            }
        }
    }

    /** Frames that arrived while the connection moved to its loop are still in the decoder's buffer. */
    private void resumeDecoding(Channel channel) {
        try {
            openLink(channel);
            channelRead(channel.pipeline().context(this), Unpooled.EMPTY_BUFFER);
        } catch (Exception e) {
            exceptionCaught(channel.pipeline().context(this), e);
        }
    }

    private void openLink(Channel channel) {
        if (payloadPriority == null) {
            // Keeps unsent data out of the kernel, where a small message could not overtake it.
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) Link.FRAGMENT_BYTES);
        } else {
            channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, PAYLOAD_LINK_IDLE_SECONDS);
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, PAYLOAD_LINK_IDLE_SECONDS * 1000);
        }
        link = new Link<>(channel, transport.getLoop(), linkLoop, payloadPriority);
        listener.onOpened(link);
    }

    /** Returns the priority of the payload link that the peer asks for, or null for a main link. */
    private @Nullable Priority readPreamble(ChannelHandlerContext context, ByteBuf input) {
        if (input.readInt() != MAGIC) {
            throw new CorruptedFrameException("the peer is not a modelpool link, or only one side uses TLS");
        }
        int version = input.readUnsignedShort();
        int priorityCode = input.readUnsignedByte();
        int code = input.readUnsignedByte();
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
        return priorityCode == 0
                ? null
                : Objects.requireNonNullElse(Priority.forNumber(priorityCode - 1), Priority.BULK);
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
        cancelPreambleTimeout();
        frames.releaseFragments();
        reportClosed(failure != null ? failure : CLOSED);
    }

    void reportClosed(String cause) {
        if (!closedReported) {
            closedReported = true;
            listener.onClosed(cause);
        }
    }
}
