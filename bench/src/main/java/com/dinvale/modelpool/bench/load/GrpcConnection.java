package com.dinvale.modelpool.bench.load;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.bench.history.ReplyCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A gRPC client connection on Netty's HTTP/2 frame reader and HPACK encoder, with its own flow control. */
final class GrpcConnection extends Connection {
    private static final AsciiString STATUS_HEADER = AsciiString.cached("grpc-status");
    private static final AsciiString PUSHBACK_HEADER = AsciiString.cached("grpc-retry-pushback-ms");
    private static final int END_STREAM = 1;
    private static final byte[] NO_BYTES = {};
    private static final int ACK = 1;
    private static final int END_HEADERS = 4;
    private static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
    private static final int RECEIVE_WINDOW = 1 << 30;
    /** Until the server's settings arrive, the smallest limit that RFC 9113 recommends. */
    private static final int INITIAL_MAX_STREAMS = 100;

    private static final int LAST_STREAM_ID = 1 << 28;

    private final Http2Headers headers;
    private final DefaultHttp2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder();
    private final ByteBuf headerBlock = Unpooled.buffer();

    private final IntObjectHashMap<Stream> streams = new IntObjectHashMap<>();
    /** The streams that have bytes to send and space in their window. They take turns, one frame each. */
    private final ArrayDeque<Stream> sendingStreams = new ArrayDeque<>();
    /** By half the stream id. Frames may still arrive for these. */
    private final BitSet cancelledStreams = new BitSet();

    private int nextStreamId = 1;
    private long maxStreams = INITIAL_MAX_STREAMS;
    private long sendWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long initialStreamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int unacknowledgedBytes;

    private static final class Stream {
        final int id;
        final Call call;
        /** The stream's send window, less the initial window. */
        long windowChange;

        @Nullable
        ByteBuf unsent;

        /** Whether {@code sendingStreams} holds it. */
        boolean sending;

        byte[] received = NO_BYTES;

        Stream(int id, Call call) {
            this.id = id;
            this.call = call;
        }
    }

    GrpcConnection(
            NettySender.Pool pool, EventLoop loop, Address address, boolean tls, @Nullable String authorization) {
        super(pool, loop);
        headers = new DefaultHttp2Headers()
                .method(AsciiString.of("POST"))
                .scheme(AsciiString.of(tls ? "https" : "http"))
                .path(AsciiString.of("/inference.GRPCInferenceService/ModelInfer"))
                .authority(AsciiString.of(address.toString()))
                .add(AsciiString.of("content-type"), AsciiString.of("application/grpc"))
                .add(AsciiString.of("te"), AsciiString.of("trailers"));
        if (authorization != null) {
            headers.add(AsciiString.of("authorization"), AsciiString.of(authorization));
        }
        getOutput(64).writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        writeFrameHeader(6, Http2FrameTypes.SETTINGS, 0, 0)
                .writeChar(Http2CodecUtil.SETTINGS_ENABLE_PUSH)
                .writeInt(0);
        writeFrameHeader(4, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(RECEIVE_WINDOW);
    }

    private ByteBuf writeFrameHeader(int length, byte type, int flags, int streamId) {
        return getOutput(FRAME_HEADER_LENGTH + length)
                .writeMedium(length)
                .writeByte(type)
                .writeByte(flags)
                .writeInt(streamId);
    }

    @Override
    void addHandlers(ChannelPipeline pipeline) {
        DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader(false);
        FrameListener listener = new FrameListener();
        pipeline.addLast(
                new ByteToMessageDecoder() {
                    @Override
                    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
                            throws Http2Exception {
                        reader.readFrame(context, input, listener);
                    }
                },
                this);
    }

    @Override
    int countFreeStreams() {
        return Math.clamp(maxStreams - streams.size(), 0, Integer.MAX_VALUE);
    }

    @Override
    boolean isIdle() {
        return streams.isEmpty();
    }

    @Override
    Collection<Call> removeCalls() {
        List<Call> calls = streams.values().stream().map(stream -> stream.call).toList();
        streams.clear();
        sendingStreams.clear();
        return calls;
    }

    @Override
    void writeCall(Call call) {
        Stream stream = new Stream(nextStreamId, call);
        if (nextStreamId == 1 && call.service.getClientTimeoutMicros() > 0) {
            headers.add(
                    AsciiString.of("grpc-timeout"),
                    AsciiString.of(Math.ceilDiv(call.service.getClientTimeoutMicros(), 1000) + "m"));
        }
        if (call.tenant > 0) {
            headers.set(TENANT_HEADER, AsciiString.of(call.formatTenant()));
        }
        nextStreamId += 2;
        streams.put(stream.id, stream);
        call.canceller = () -> cancelStream(stream);
        try {
            headersEncoder.encodeHeaders(stream.id, headers, headerBlock.clear());
        } catch (Http2Exception e) {
            throw new IllegalStateException("cannot encode the request headers", e);
        }
        ByteBuf message = GrpcMessages.encodeRequest(call);
        getOutput(2 * FRAME_HEADER_LENGTH
                + headerBlock.readableBytes()
                + Math.min(message.readableBytes(), MAX_FRAME_BYTES));
        writeFrameHeader(headerBlock.readableBytes(), Http2FrameTypes.HEADERS, END_HEADERS, stream.id)
                .writeBytes(headerBlock);
        stream.unsent = message;
        resumeStream(stream);
        if (nextStreamId > LAST_STREAM_ID) {
            retire();
        }
    }

    private void resumeStream(Stream stream) {
        if (stream.unsent != null && !stream.sending) {
            stream.sending = true;
            sendingStreams.add(stream);
            scheduleFlush();
        }
    }

    @Override
    boolean writeBodies(int maxBytes) {
        long finalWindow = Math.max(0, sendWindow - maxBytes);
        while (sendWindow > finalWindow && !sendingStreams.isEmpty()) {
            Stream stream = sendingStreams.remove();
            stream.sending = false;
            ByteBuf data = stream.unsent;
            long window = Math.min(sendWindow, initialStreamWindow + stream.windowChange);
            if (data != null && window > 0) {
                int length = (int) Math.min(Math.min(data.readableBytes(), MAX_FRAME_BYTES), window);
                sendWindow -= length;
                stream.windowChange -= length;
                writeFrameHeader(
                                length,
                                Http2FrameTypes.DATA,
                                length == data.readableBytes() ? END_STREAM : 0,
                                stream.id)
                        .writeBytes(data, length);
                stream.unsent = data.isReadable() ? data : null;
                resumeStream(stream);
            }
        }
        return sendWindow > 0 && !sendingStreams.isEmpty();
    }

    private void cancelStream(Stream stream) {
        cancelledStreams.set(stream.id / 2);
        writeFrameHeader(4, Http2FrameTypes.RST_STREAM, 0, stream.id).writeInt((int) Http2Error.CANCEL.code());
        closeStream(stream);
    }

    private void closeStream(Stream stream) {
        stream.unsent = null;
        streams.remove(stream.id);
        releaseStream();
    }

    private @Nullable Stream findStream(int streamId) {
        Stream stream = streams.get(streamId);
        if (stream == null && !cancelledStreams.get(streamId / 2)) {
            recordDuplicate();
        }
        return stream;
    }

    private void endStream(Stream stream, Http2Headers trailers) {
        if (stream.unsent != null) {
            cancelStream(stream);
        } else {
            closeStream(stream);
        }
        int status = trailers.getInt(STATUS_HEADER, -1);
        if (status == 0) {
            GrpcMessages.completeWithResponse(stream.call, stream.received);
        } else if (stream.received.length > 0) {
            stream.call.complete(ReplyCode.DUPLICATE_REPLY);
        } else {
            stream.call.complete(classifyFailure(
                    status,
                    Reason::getGrpcStatus,
                    trailers.get(OUTCOME_HEADER),
                    trailers.get(REASON_HEADER),
                    trailers.contains(PUSHBACK_HEADER)));
        }
    }

    private final class FrameListener extends Http2FrameAdapter {
        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            int length = data.readableBytes();
            unacknowledgedBytes += length + padding;
            if (unacknowledgedBytes > RECEIVE_WINDOW / 2) {
                writeFrameHeader(4, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(unacknowledgedBytes);
                unacknowledgedBytes = 0;
            }
            Stream stream = findStream(streamId);
            if (stream != null) {
                stream.received = Arrays.copyOf(stream.received, stream.received.length + length);
                data.readBytes(stream.received, stream.received.length - length, length);
                if (endOfStream) {
                    closeStream(stream);
                    stream.call.complete(ReplyCode.MALFORMED_REPLY);
                }
            }
            return length + padding;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers received, int padding, boolean endOfStream) {
            Stream stream = findStream(streamId);
            if (stream != null && endOfStream) {
                endStream(stream, received);
            }
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers received,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream) {
            onHeadersRead(context, streamId, received, padding, endOfStream);
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            Stream stream = streams.get(streamId);
            if (stream != null) {
                closeStream(stream);
                stream.call.complete(ReplyCode.TRANSPORT_ERROR);
            }
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
            maxStreams = Objects.requireNonNullElse(
                    settings.maxConcurrentStreams(),
                    maxStreams == INITIAL_MAX_STREAMS ? Integer.MAX_VALUE : maxStreams);
            if (settings.initialWindowSize() != null) {
                initialStreamWindow = settings.initialWindowSize();
            }
            if (settings.headerTableSize() != null) {
                headersEncoder.maxHeaderTableSize(
                        Math.min(settings.headerTableSize(), Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
            }
            writeFrameHeader(0, Http2FrameTypes.SETTINGS, ACK, 0);
            streams.values().forEach(GrpcConnection.this::resumeStream);
            releaseStream();
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) {
            writeFrameHeader(8, Http2FrameTypes.PING, ACK, 0).writeLong(data);
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) {
            Stream stream = streams.get(streamId);
            if (streamId == 0) {
                sendWindow += increment;
                scheduleFlush();
            } else if (stream != null) {
                stream.windowChange += increment;
                resumeStream(stream);
            }
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
            retire();
            for (Stream stream : List.copyOf(streams.values())) {
                if (stream.id > lastStreamId) {
                    closeStream(stream);
                    stream.call.complete(ReplyCode.TRANSPORT_ERROR);
                }
            }
        }
    }
}
