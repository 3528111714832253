package com.dinvale.modelpool.http2;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Encodes the unsent data of a connection's streams within the peer's windows. The streams take turns, a frame each. */
final class SendQueue<S extends EndpointStream> {
    int connectionWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;

    private final FrameWriter writer;
    private final Consumer<S> completionListener;

    /** The streams that have unsent data and may have a window for it. */
    private final Queue<S> streams = new ArrayDeque<>();

    /** {@code completionListener} gets each stream whose last frame this has encoded. */
    SendQueue(FrameWriter writer, Consumer<S> completionListener) {
        this.writer = writer;
        this.completionListener = completionListener;
    }

    /** Returns the most data that the next frame of {@code stream} may have; negative after a window has shrunk. */
    int getMaxFrameBytes(S stream) {
        return Math.min(FrameWriter.MAX_FRAME_BYTES, Math.min(stream.sendWindowBytes, connectionWindowBytes));
    }

    /** Does nothing unless {@code stream} has unsent data. */
    void addStream(S stream) {
        if (!stream.queued && stream.unsentData != null) {
            stream.queued = true;
            streams.add(stream);
        }
    }

    /** Drops the unsent data of {@code stream}. */
    void removeStream(S stream) {
        if (stream.queued) {
            stream.queued = false;
            streams.remove(stream);
        }
        if (stream.unsentData != null) {
            stream.unsentData.release();
            stream.unsentData = null;
        }
    }

    boolean hasSendableData() {
        return !streams.isEmpty() && connectionWindowBytes > 0;
    }

    void writeFrames(int maxBytes) {
        for (int budgetBytes = maxBytes; budgetBytes > 0 && hasSendableData(); ) {
            S stream = streams.remove();
            stream.queued = false;
            ByteBuf data = stream.unsentData;
            if (data != null && (stream.sendWindowBytes > 0 || !data.isReadable())) {
                int frameBytes = Math.clamp(getMaxFrameBytes(stream), 0, data.readableBytes());
                writeFrame(stream, data, frameBytes);
                addStream(stream);
                budgetBytes -= frameBytes;
            }
        }
    }

    /** {@code data} is the unsent data of {@code stream}, and the windows allow {@code frameBytes}. */
    void writeFrame(S stream, ByteBuf data, int frameBytes) {
        boolean last = frameBytes == data.readableBytes();
        Http2Headers trailers = stream.unsentTrailers;
        int flags = last && stream.outputEnded && trailers == null ? Http2Flags.END_STREAM : 0;
        stream.sendWindowBytes -= frameBytes;
        connectionWindowBytes -= frameBytes;
        writer.writeFrame(Http2FrameTypes.DATA, flags, stream.id, data, frameBytes);
        if (last) {
            stream.unsentData = null;
            data.release();
            if (trailers != null) {
                writer.writeHeaders(stream.id, trailers, List.of(), true);
            }
            if (stream.outputEnded) {
                completionListener.accept(stream);
            } else {
                stream.onDataEncoded();
            }
        }
    }
}
