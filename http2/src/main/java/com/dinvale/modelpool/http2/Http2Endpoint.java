package com.dinvale.modelpool.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2Error.FLOW_CONTROL_ERROR;
import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Either end of an HTTP/2 connection: its streams, flow control and control frames. The frames of one loop iteration
 * share a system call (journal/http-server.md). Confined to the
 * channel's thread.
 *
 * <p>Receive windows only schedule the peer's writes. The callers' buffer budgets bound memory, so a peer that exceeds a
 * window is not disconnected. Streams may be reset at any rate, as they are whenever deadlines expire.
 */
public abstract class Http2Endpoint<S extends EndpointStream> extends ChannelDuplexHandler {
    /** So large that only the streams' windows limit the peer. */
    private static final int CONNECTION_WINDOW_BYTES = 1 << 30;

    /** The most data that is copied for one system call. A loop iteration has at most two. */
    private static final int MAX_WRITE_BYTES = 128 << 10;

    /**
     * The settings that this end announces.
     *
     * @param maxStreamCount the streams that the peer may open; 0 for a client
     * @param validatesHeaders whether the syntax of header names and the order of pseudo-headers are checked
     */
    public record Settings(int maxStreamCount, int streamWindowBytes, int maxHeaderBytes, boolean validatesHeaders) {
        boolean isServer() {
            return maxStreamCount > 0;
        }
    }

    private final Settings settings;
    private final FrameReader reader;
    private final FrameWriter writer = new FrameWriter(ByteBufAllocator.DEFAULT, this::writeChunk);
    private final DefaultHttp2HeadersDecoder decoder;
    private final HeaderBlockCache decodedBlocks = new HeaderBlockCache();
    private final IntObjectMap<S> streams = new IntObjectHashMap<>();

    private final SendQueue<S> sendQueue = new SendQueue<>(writer, this::onOutputComplete);
    private final Runnable flushTask = this::runFlushTask;
    private final Runnable resumeTask = this::resumeWriting;
    private @Nullable ChannelHandlerContext context;
    private int lastStreamId;
    private int firstWindowBytes;
    private int receiveWindowBytes = DEFAULT_WINDOW_SIZE;
    private int peerStreamWindowBytes = DEFAULT_WINDOW_SIZE;
    private long peerMaxStreamCount = Integer.MAX_VALUE;

    /** The most that data has added to {@code bytesBeforeWritable} since the channel was last writable. */
    private long dataBacklogBytes;

    private boolean started;
    private boolean reading;
    private boolean flushesAfterRead;
    private boolean flushScheduled;
    private boolean resumeScheduled;
    private boolean flushing;
    private boolean unflushed;
    private boolean ended;

    protected Http2Endpoint(Settings settings) {
        this.settings = settings;
        firstWindowBytes = settings.streamWindowBytes();
        reader = new FrameReader(new FrameListener(), settings.isServer(), settings.maxHeaderBytes() * 5 / 4);
        decoder = new DefaultHttp2HeadersDecoder(settings.validatesHeaders(), settings.maxHeaderBytes());
    }

    /** Returns the stream that a client has opened with {@code streamId}, or null to ignore its frames. */
    protected @Nullable S acceptStream(int streamId) {
        return null;
    }

    /** The peer's frames on {@code stream} are invalid. The implementation resets it. */
    protected abstract void onStreamError(S stream, Http2Exception error);

    /** The peer has reset {@code stream}, which is closed afterwards. */
    protected void onReset(S stream, long errorCode) {}

    /** The last frame of {@code stream}, or its reset, is in the next chunk that gets a {@link #createWritePromise}. */
    protected void onOutputComplete(S stream) {}

    protected abstract void onStreamClosed(S stream);

    /** Gets each entry of a SETTINGS frame. */
    protected void onSetting(char key, long value) {}

    /** A whole SETTINGS frame has been applied. */
    protected void onSettingsRead() {}

    protected void onPingAcknowledged(long payload) {}

    protected void onGoAway(int lastAcceptedStreamId) {}

    /** The implementation may write frames, which leave with the others. */
    protected void beforeFlush() {}

    /** A scheduled flush has run. */
    protected void afterFlush() {}

    protected ChannelPromise createWritePromise() {
        return getContext().voidPromise();
    }

    protected final boolean hasChannel() {
        return context != null;
    }

    protected final ChannelHandlerContext getContext() {
        return Objects.requireNonNull(context);
    }

    /** Returns a view of the open streams. */
    protected final Collection<S> getStreams() {
        return streams.values();
    }

    public final int getStreamCount() {
        return streams.size();
    }

    protected final int getLastStreamId() {
        return lastStreamId;
    }

    /** Whether the server's limit allows another stream. */
    protected final boolean hasFreeStream() {
        return streams.size() < peerMaxStreamCount;
    }

    /** Whether a task of this endpoint waits on the channel's thread. */
    protected final boolean isFlushPending() {
        return flushScheduled || resumeScheduled;
    }

    /** Returns how many bytes wait for the socket beyond those that flow control bounds. */
    protected final long countExcessBytes() {
        return getContext().channel().bytesBeforeWritable() - dataBacklogBytes;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        this.context = context;
        if (context.channel().isActive()) {
            sendPreface();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        sendPreface();
    }

    private void sendPreface() {
        if (started) {
            return;
        }
        started = true;
        if (!settings.isServer()) {
            ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
            writer.reserveBytes(preface.readableBytes(), 0).writeBytes(preface);
        }
        writer.startFrame(Http2FrameTypes.SETTINGS, 0, 0, 3 * Http2CodecUtil.SETTING_ENTRY_LENGTH)
                .writeChar(
                        settings.isServer()
                                ? Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS
                                : Http2CodecUtil.SETTINGS_ENABLE_PUSH)
                .writeInt(settings.maxStreamCount())
                .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                .writeInt(settings.streamWindowBytes())
                .writeChar(Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE)
                .writeInt(settings.maxHeaderBytes());
        refillConnectionWindow();
        flushFrames();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Http2Exception {
        ByteBuf input = (ByteBuf) message;
        reading = true;
        try {
            reader.readInput(input);
        } catch (Http2Exception | RuntimeException | Error e) {
            reader.stop();
            throw e;
        } finally {
            reading = false;
            input.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (flushesAfterRead) {
            flushFrames();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            dataBacklogBytes = 0;
            if (!flushing && canSendData()) {
                scheduleFlush();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeStreams();
    }

    /** Releases the streams of a connection that has closed or is closing. May be repeated. */
    protected final void closeStreams() {
        ended = true;
        reader.stop();
        writer.discardChunk();
        List.copyOf(streams.values()).forEach(this::closeStream);
    }

    /**
     * Opens {@code stream} as a client's next one, and writes its headers. Passing the same {@code headers} object again
     * saves their encoding.
     *
     * @param varyingFields further names and values in turn, each with at most 126 ASCII characters
     */
    protected final void openStream(S stream, Http2Headers headers, List<String> varyingFields, boolean endOfStream) {
        addStream(stream, lastStreamId == 0 ? 1 : lastStreamId + 2);
        stream.headersSent = true;
        stream.outputEnded = endOfStream;
        writer.writeHeaders(stream.id, headers, varyingFields, endOfStream);
        scheduleFlush();
    }

    private void addStream(S stream, int streamId) {
        lastStreamId = streamId;
        stream.id = streamId;
        stream.sendWindowBytes = peerStreamWindowBytes;
        stream.receiveWindowBytes = firstWindowBytes;
        streams.put(streamId, stream);
    }

    /** Forgets {@code stream} without a frame. Does nothing if it is closed. */
    public final void closeStream(S stream) {
        if (!stream.closed) {
            stream.closed = true;
            abortStream(stream);
            streams.remove(stream.id);
            onStreamClosed(stream);
        }
    }

    private void abortStream(S stream) {
        stream.aborted = true;
        sendQueue.removeStream(stream);
    }

    /** Writes the first header block of {@code stream}, or its trailers. {@code headers} must not change afterwards. */
    public final void writeHeaders(S stream, Http2Headers headers, boolean endOfStream) {
        if (stream.aborted || stream.outputEnded) {
            return;
        }
        stream.headersSent = true;
        stream.outputEnded = endOfStream;
        if (stream.unsentData != null) {
            stream.unsentTrailers = headers;
            return;
        }
        writer.writeHeaders(stream.id, headers, List.of(), endOfStream);
        scheduleFlush();
        if (endOfStream) {
            onOutputComplete(stream);
        }
    }

    /** Whether {@link #writeData} would encode {@code byteCount} bytes at once, ahead of other streams' unsent data. */
    public final boolean canWriteAtOnce(S stream, int byteCount) {
        return stream.unsentData == null
                && byteCount <= sendQueue.getMaxFrameBytes(stream)
                && getContext().channel().isWritable();
    }

    /** Takes ownership of {@code data}, whose reader index shows how much has been encoded. */
    public final void writeData(S stream, ByteBuf data, boolean endOfStream) {
        if (stream.aborted || stream.outputEnded) {
            data.release();
            return;
        }
        stream.outputEnded = endOfStream;
        boolean atOnce = canWriteAtOnce(stream, data.readableBytes());
        stream.unsentData = stream.unsentData == null ? data : Unpooled.wrappedBuffer(stream.unsentData, data);
        if (atOnce) {
            sendQueue.writeFrame(stream, data, data.readableBytes());
        } else {
            sendQueue.addStream(stream);
        }
        scheduleFlush();
    }

    private boolean canSendData() {
        return sendQueue.hasSendableData() && getContext().channel().isWritable();
    }

    /** Resets {@code stream}, and drops its unsent data. Does nothing after a reset. */
    public final void resetStream(S stream, Http2Error error) {
        if (!stream.aborted) {
            abortStream(stream);
            writeIntegerFrame(Http2FrameTypes.RST_STREAM, stream.id, (int) error.code());
            onOutputComplete(stream);
        }
    }

    /** Raises the window of {@code stream} to {@code targetBytes}, if the peer has used half of that. */
    public final void refillWindow(S stream, int targetBytes) {
        if (stream.receiveWindowBytes <= targetBytes / 2 && !stream.aborted && !stream.inputEnded) {
            // A peer that has exceeded its window cannot take more than the protocol's maximum.
            int incrementBytes = (int) Math.min((long) targetBytes - stream.receiveWindowBytes, Integer.MAX_VALUE);
            writeIntegerFrame(Http2FrameTypes.WINDOW_UPDATE, stream.id, incrementBytes);
            stream.receiveWindowBytes = targetBytes;
            if (!reading) {
                // The peer waits for this frame.
                flushFrames();
            }
        }
    }

    /** Changes the window with which streams start, and with it the windows of the open ones. Returns false if it is equal. */
    protected final boolean changeFirstWindow(int windowBytes) {
        if (windowBytes == firstWindowBytes) {
            return false;
        }
        for (S stream : streams.values()) {
            stream.receiveWindowBytes += windowBytes - firstWindowBytes;
        }
        firstWindowBytes = windowBytes;
        writer.startFrame(Http2FrameTypes.SETTINGS, 0, 0, Http2CodecUtil.SETTING_ENTRY_LENGTH)
                .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                .writeInt(windowBytes);
        scheduleFlush();
        return true;
    }

    private void refillConnectionWindow() {
        if (receiveWindowBytes < CONNECTION_WINDOW_BYTES / 2) {
            writeIntegerFrame(Http2FrameTypes.WINDOW_UPDATE, 0, CONNECTION_WINDOW_BYTES - receiveWindowBytes);
            receiveWindowBytes = CONNECTION_WINDOW_BYTES;
        }
    }

    private void writeIntegerFrame(byte type, int streamId, int payload) {
        writer.startFrame(type, 0, streamId, Integer.BYTES).writeInt(payload);
        scheduleFlush();
    }

    protected final void writePing(boolean acknowledgement, long payload) {
        writer.startFrame(Http2FrameTypes.PING, acknowledgement ? Http2Flags.ACK : 0, 0, Long.BYTES)
                .writeLong(payload);
        scheduleFlush();
    }

    protected final void writeGoAway(int lastAcceptedStreamId, Http2Error error, String message) {
        ByteBuf payload = Unpooled.buffer()
                .writeInt(lastAcceptedStreamId)
                .writeInt((int) error.code())
                .writeBytes(
                        message.substring(0, Math.min(message.length(), 256)).getBytes(UTF_8));
        writer.writeFrame(Http2FrameTypes.GO_AWAY, 0, 0, payload, payload.readableBytes());
        scheduleFlush();
    }

    private void writeChunk(ByteBuf chunk) {
        if (getContext().channel().isActive()) {
            unflushed = true;
            getContext().write(chunk, createWritePromise());
        } else {
            // The write would fail at once, and close streams in the middle of a frame. They close with the channel.
            chunk.release();
        }
    }

    /** Flushes at the end of the current read, if there is one, and otherwise at the end of the loop iteration. */
    protected final void scheduleFlush() {
        flushesAfterRead |= reading;
        if (!flushScheduled) {
            flushScheduled = true;
            getContext().executor().execute(flushTask);
        }
    }

    private void runFlushTask() {
        flushScheduled = false;
        flushFrames();
        afterFlush();
    }

    private void resumeWriting() {
        resumeScheduled = false;
        flushFrames();
        afterFlush();
    }

    protected final void flushFrames() {
        flushesAfterRead = false;
        if (ended) {
            writer.discardChunk();
            return;
        }
        if (flushing) {
            scheduleFlush();
            return;
        }
        flushing = true;
        try {
            flushOnce();
            if (canSendData()) {
                flushOnce();
            }
        } finally {
            flushing = false;
        }
        if (canSendData() && !resumeScheduled) {
            resumeScheduled = true;
            // A scheduled task, unlike an executed one, runs after the next poll of the sockets.
            getContext().executor().schedule(resumeTask, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void flushOnce() {
        boolean sendsData = canSendData();
        if (sendsData) {
            sendQueue.writeFrames(MAX_WRITE_BYTES);
        }
        beforeFlush();
        writer.finishChunk();
        if (unflushed) {
            unflushed = false;
            getContext().flush();
        }
        if (sendsData) {
            dataBacklogBytes = getContext().channel().bytesBeforeWritable();
        }
    }

    private final class FrameListener implements FrameReader.Listener {
        private void checkOpened(int streamId) throws Http2Exception {
            if (streamId > lastStreamId || streamId % 2 == 0) {
                throw connectionError(PROTOCOL_ERROR, "stream %d has not been opened", streamId);
            }
        }

        /** Returns null for a stream that has closed or been reset, whose frames may still be in transit. */
        private @Nullable S findStream(int streamId) throws Http2Exception {
            checkOpened(streamId);
            S stream = streams.get(streamId);
            return stream == null || stream.aborted ? null : stream;
        }

        @Override
        public void readHeaderBlock(int streamId, ByteBuf block, boolean endOfStream) throws Http2Exception {
            boolean opensStream = settings.isServer() && streamId > lastStreamId && streamId % 2 == 1;
            S stream;
            if (opensStream) {
                lastStreamId = streamId;
                stream = acceptStream(streamId);
                if (stream != null) {
                    addStream(stream, streamId);
                }
            } else {
                stream = findStream(streamId);
            }
            try {
                // The block of an ignored stream changes the header table too.
                Http2Headers headers = decodeHeaders(streamId, block, endOfStream);
                if (stream == null) {
                    return;
                }
                if (opensStream && streams.size() > settings.maxStreamCount()) {
                    throw createStreamError(stream, Http2Error.REFUSED_STREAM, "the limit on streams is reached");
                }
                if (settings.isServer() && !opensStream && !endOfStream) {
                    throw createStreamError(stream, PROTOCOL_ERROR, "the trailers do not end the stream");
                }
                if (opensStream || !endOfStream) {
                    stream.expectedBodyBytes = parseContentLength(stream, headers);
                }
                checkInput(stream, 0, endOfStream);
                stream.readHeaders(headers, endOfStream);
            } catch (Http2Exception.StreamException e) {
                if (stream != null) {
                    stream.inputEnded |= endOfStream;
                    onStreamError(stream, e);
                }
            }
        }

        private Http2Headers decodeHeaders(int streamId, ByteBuf block, boolean endOfStream) throws Http2Exception {
            byte[] bytes = new byte[block.readableBytes()];
            block.readBytes(bytes);
            Http2Headers headers = decodedBlocks.findHeaders(bytes, endOfStream);
            if (headers == null) {
                try {
                    headers = decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(bytes));
                } catch (Http2Exception e) {
                    decodedBlocks.clear();
                    throw e;
                }
                decodedBlocks.recordBlock(bytes, headers, endOfStream);
            }
            return headers;
        }

        private static long parseContentLength(EndpointStream stream, Http2Headers headers) throws Http2Exception {
            CharSequence text = headers.get(HttpHeaderNames.CONTENT_LENGTH);
            if (text == null) {
                return -1;
            }
            long bodyBytes = text.isEmpty() || text.length() > 18 ? -1 : 0;
            for (int index = 0; index < text.length() && bodyBytes >= 0; index++) {
                char digit = text.charAt(index);
                bodyBytes = digit >= '0' && digit <= '9' ? bodyBytes * 10 + digit - '0' : -1;
            }
            if (bodyBytes < 0) {
                throw createStreamError(stream, PROTOCOL_ERROR, "content-length is not a number of bytes");
            }
            return bodyBytes;
        }

        private static void checkInput(EndpointStream stream, int dataBytes, boolean endOfStream)
                throws Http2Exception {
            if (stream.inputEnded) {
                throw createStreamError(stream, Http2Error.STREAM_CLOSED, "a frame follows the end of the stream");
            }
            stream.inputEnded = endOfStream;
            if (stream.expectedBodyBytes >= 0) {
                stream.expectedBodyBytes -= dataBytes;
                if (stream.expectedBodyBytes < 0 || (endOfStream && stream.expectedBodyBytes > 0)) {
                    throw createStreamError(stream, PROTOCOL_ERROR, "the body's length differs from content-length");
                }
            }
        }

        private static Http2Exception createStreamError(EndpointStream stream, Http2Error error, String message) {
            return Http2Exception.streamError(stream.id, error, message);
        }

        @Override
        public void readData(int streamId, ByteBuf data, int windowBytes, boolean endOfStream) throws Http2Exception {
            receiveWindowBytes -= windowBytes;
            refillConnectionWindow();
            S stream = findStream(streamId);
            if (stream == null) {
                return;
            }
            try {
                checkInput(stream, data.readableBytes(), endOfStream);
            } catch (Http2Exception.StreamException e) {
                onStreamError(stream, e);
                return;
            }
            stream.receiveWindowBytes = Math.max(stream.receiveWindowBytes - windowBytes, -CONNECTION_WINDOW_BYTES);
            stream.readData(data, endOfStream);
        }

        @Override
        public void readControlFrame(byte type, boolean acknowledgement, int streamId, ByteBuf payload)
                throws Http2Exception {
            switch (type) {
                case Http2FrameTypes.WINDOW_UPDATE -> readWindowUpdate(streamId, payload.readInt() & Integer.MAX_VALUE);
                case Http2FrameTypes.RST_STREAM -> {
                    checkOpened(streamId);
                    S stream = streams.get(streamId);
                    if (stream != null) {
                        abortStream(stream);
                        onReset(stream, payload.readUnsignedInt());
                        closeStream(stream);
                    }
                }
                case Http2FrameTypes.PING -> {
                    if (acknowledgement) {
                        onPingAcknowledged(payload.readLong());
                    } else {
                        writePing(true, payload.readLong());
                    }
                }
                case Http2FrameTypes.SETTINGS -> {
                    if (!acknowledgement) {
                        readSettings(payload);
                    }
                }
                default -> onGoAway(payload.readInt() & Integer.MAX_VALUE);
            }
        }

        private void readWindowUpdate(int streamId, int incrementBytes) throws Http2Exception {
            S stream = streamId == 0 ? null : findStream(streamId);
            if (streamId != 0 && stream == null) {
                return;
            }
            long windowBytes =
                    (long) (stream == null ? sendQueue.connectionWindowBytes : stream.sendWindowBytes) + incrementBytes;
            if (incrementBytes == 0 || windowBytes > Integer.MAX_VALUE) {
                Http2Exception error = Http2Exception.streamError(
                        streamId,
                        incrementBytes == 0 ? PROTOCOL_ERROR : FLOW_CONTROL_ERROR,
                        "a window cannot grow by %d to %d bytes",
                        incrementBytes,
                        windowBytes);
                if (stream == null) {
                    throw error;
                }
                onStreamError(stream, error);
            } else if (stream == null) {
                sendQueue.connectionWindowBytes = (int) windowBytes;
            } else {
                stream.sendWindowBytes = (int) windowBytes;
                sendQueue.addStream(stream);
            }
            if (canSendData()) {
                scheduleFlush();
            }
        }

        private void readSettings(ByteBuf entries) throws Http2Exception {
            long streamWindowBytes = peerStreamWindowBytes;
            while (entries.isReadable()) {
                char key = entries.readChar();
                long value = entries.readUnsignedInt();
                switch (key) {
                    case Http2CodecUtil.SETTINGS_HEADER_TABLE_SIZE -> writer.limitHeaderTable(value);
                    case Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS -> peerMaxStreamCount = value;
                    case Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE -> streamWindowBytes = checkWindow(value);
                    case Http2CodecUtil.SETTINGS_ENABLE_PUSH -> checkSetting(key, value, 0, 1);
                    case Http2CodecUtil.SETTINGS_MAX_FRAME_SIZE ->
                        checkSetting(
                                key, value, FrameWriter.MAX_FRAME_BYTES, Http2CodecUtil.MAX_FRAME_SIZE_UPPER_BOUND);
                    default -> {}
                }
                onSetting(key, value);
            }
            if (streamWindowBytes != peerStreamWindowBytes) {
                for (S stream : streams.values()) {
                    stream.sendWindowBytes =
                            checkWindow(stream.sendWindowBytes + streamWindowBytes - peerStreamWindowBytes);
                    sendQueue.addStream(stream);
                }
                peerStreamWindowBytes = (int) streamWindowBytes;
            }
            writer.startFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
            scheduleFlush();
            onSettingsRead();
        }

        private static int checkWindow(long windowBytes) throws Http2Exception {
            if (windowBytes > Integer.MAX_VALUE) {
                throw connectionError(FLOW_CONTROL_ERROR, "a window cannot have %d bytes", windowBytes);
            }
            return (int) windowBytes;
        }

        private static void checkSetting(char key, long value, long minValue, long maxValue) throws Http2Exception {
            if (value < minValue || value > maxValue) {
                throw connectionError(PROTOCOL_ERROR, "setting %d cannot have the value %d", (int) key, value);
            }
        }
    }
}
