package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.inference.ModelStreamInferResponse;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Triton's {@code ModelStreamInfer}. Each message becomes the exchange of a {@code ModelInfer} call, so it is admitted, bounded
 * and answered like any other. The calls run concurrently, and their replies follow in the order of the requests.
 */
public final class InferenceStream implements RequestListener {
    public static final AsciiString PATH = AsciiString.cached("/inference.GRPCInferenceService/ModelStreamInfer");

    private static final int PREFIX_BYTES = 5;

    /** A message counts as a stream until its reply is sent, and the server has this many in all. */
    private static final int MAX_SERVER_STREAMS = 32768;

    /** The messages that a stream may have pending whatever the others do. */
    private static final int GUARANTEED_MESSAGES = 1;

    /** The gateway's or the proxy's side of one stream. */
    public interface Server {
        /** Sets the listener of the exchange of one {@code message}, which gets the message with its prefix. */
        void startCall(ServerExchange message);

        /** Whether the stream must end after its pending replies, so that the client opens another elsewhere. */
        boolean isDraining();

        /** Whether the stream must end if it is idle, because other callers need what it holds. */
        boolean isStreamShortage(long nowNanos);

        /** Returns how long a write of replies may take, and after how long a stream without requests is idle. */
        long getTransferTimeoutNanos();

        /**
         * Called periodically for a {@code reply} that waits for an earlier call, until it returns true. {@code receiver} may then
         * get a copy that needs none of the buffers for which that call may wait, on the channel's thread.
         */
        default boolean tryOffloadReply(ByteBuf reply, Consumer<ByteBuf> receiver) {
            return false;
        }
    }

    private final Http2Exchange stream;
    private final Server server;
    private final ArrayDeque<Message> messages = new ArrayDeque<>();

    /** Messages without a result. One that has to wait for an earlier reply keeps only its error's text. */
    private final List<Message> failedMessages = new ArrayList<>(0);

    private final ByteBuf prefix = Unpooled.buffer(PREFIX_BYTES, PREFIX_BYTES);

    /** The message whose bytes are arriving. */
    private @Nullable Message incoming;

    private long remainingBytes;

    /** How many of the first messages have their replies in the connection's buffers. */
    private int sendingCount;

    /** The replies of those messages. */
    private ByteBuf sendingReplies = Unpooled.EMPTY_BUFFER;

    /** How many messages have replies that are not in the connection's buffers yet. */
    private int waitingReplyCount;

    /** The first check of the timeouts since a write of replies began or ended; 0 if there was none. */
    private long waitStartNanos;

    private boolean sendScheduled;

    /** Set once no further message is accepted. They follow the last reply. */
    private @Nullable Http2Headers trailers;

    private final class Message implements ServerExchange {
        @Nullable
        RequestListener listener;

        @Nullable
        ByteBuf reply;

        boolean replied;
        boolean offloaded;

        @Override
        public void setListener(RequestListener next) {
            listener = next;
        }

        @Override
        public void allowBody(boolean critical) {}

        @Override
        public void writeReply(Http2Headers headers, ByteBuf body, @Nullable Http2Headers replyTrailers) {
            if (replied || stream.isAborted()) {
                body.release();
                return;
            }
            replied = true;
            Http2Headers lastHeaders = replyTrailers == null ? headers : replyTrailers;
            if (body.readableBytes() >= PREFIX_BYTES
                    && AsciiString.contentEquals(lastHeaders.get("grpc-status"), "0")) {
                reply = encodeResult(body);
            } else {
                body.release();
                reply = encodeError(lastHeaders);
                failedMessages.add(this);
            }
            waitingReplyCount++;
            scheduleSend();
        }

        @Override
        public int countWrittenBytes(ByteBuf body) {
            return sendingReplies.readerIndex();
        }

        @Override
        public void abort() {
            stream.abort();
        }

        void close() {
            stream.getConnection().addNestedStreams(-1);
            if (reply != null) {
                reply.release();
                reply = null;
            }
            replied = true;
            closeListener();
        }

        void replaceReply(ByteBuf copy) {
            if (reply == null) {
                copy.release();
            } else {
                reply.release();
                reply = copy;
            }
        }

        void closeListener() {
            RequestListener closing = listener;
            listener = null;
            if (closing != null) {
                closing.close();
            }
        }
    }

    private InferenceStream(Http2Exchange stream, Server server) {
        this.stream = stream;
        this.server = server;
    }

    public static void startStream(Http2Exchange stream, Server server) {
        stream.setListener(new InferenceStream(stream, server));
        stream.allowBody(/* critical= */ false);
        stream.writeMessage(
                new DefaultHttp2Headers().status("200").set(HttpHeaderNames.CONTENT_TYPE, "application/grpc"),
                Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void readBody(ByteBuf data, boolean last) {
        while (data.isReadable() && !stream.isAborted() && (incoming != null || trailers == null)) {
            if (incoming != null) {
                passBytes(incoming, data.readSlice((int) Math.min(remainingBytes, data.readableBytes())));
            } else if (!prefix.isReadable() && data.readableBytes() >= PREFIX_BYTES) {
                // The call gets the prefix together with the bytes that name its model.
                startMessage(data.getUnsignedInt(data.readerIndex() + 1));
            } else if (!prefix.writeBytes(data, Math.min(prefix.writableBytes(), data.readableBytes()))
                    .isWritable()) {
                startMessage(prefix.getUnsignedInt(1));
                if (incoming != null) {
                    passBytes(incoming, prefix.slice());
                    prefix.clear();
                }
            }
        }
        if (last && (incoming != null || prefix.isReadable())) {
            if (incoming != null && incoming.listener != null) {
                incoming.listener.readBody(Unpooled.EMPTY_BUFFER, true);
            }
            incoming = null;
            endStream(Reason.BAD_REQUEST, "the stream ended before its message was complete");
        } else if (last && trailers == null) {
            trailers = new DefaultHttp2Headers().setInt("grpc-status", 0);
            scheduleSend();
        }
    }

    private void startMessage(long messageBytes) {
        Http2ServerConnection connection = stream.getConnection();
        if (server.isDraining()) {
            endForDrain();
        } else if (messages.size() >= Http2ServerConnection.MAX_STREAMS
                || (messages.size() >= GUARANTEED_MESSAGES && connection.countServerStreams() > MAX_SERVER_STREAMS)) {
            endStream(
                    Reason.NO_CAPACITY,
                    messages.size() + " requests of this stream await their replies; no later one was started");
        } else {
            Message message = new Message();
            messages.add(message);
            connection.addNestedStreams(1);
            incoming = message;
            remainingBytes = PREFIX_BYTES + messageBytes;
            server.startCall(message);
        }
    }

    private void passBytes(Message message, ByteBuf data) {
        remainingBytes -= data.readableBytes();
        incoming = remainingBytes == 0 ? null : message;
        if (message.listener != null) {
            message.listener.readBody(data, remainingBytes == 0);
        }
    }

    /** Converts the failure of a {@code ModelInfer} call, whose outcome is in {@code lastHeaders}. */
    private static ByteBuf encodeError(Http2Headers lastHeaders) {
        String text = HeaderValues.decodeText(lastHeaders.get("grpc-message"));
        byte[] error = ModelStreamInferResponse.newBuilder()
                .setErrorMessage(text.isEmpty() ? "the call has ended without a result" : text)
                .build()
                .toByteArray();
        return Unpooled.buffer(PREFIX_BYTES + error.length)
                .writeByte(0)
                .writeInt(error.length)
                .writeBytes(error);
    }

    /** Converts the result of a {@code ModelInfer} call, and takes ownership of {@code body}. */
    private static ByteBuf encodeResult(ByteBuf body) {
        int length = body.skipBytes(PREFIX_BYTES).readableBytes();
        ByteBuf head = Unpooled.buffer(2 * PREFIX_BYTES + 1)
                .writeByte(0)
                .writeInt(1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length)
                .writeByte(ModelStreamInferResponse.INFER_RESPONSE_FIELD_NUMBER << 3
                        | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        for (; length >= 0x80; length >>>= 7) {
            head.writeByte(length | 0x80);
        }
        return Unpooled.wrappedBuffer(head.writeByte(length), body);
    }

    /** A task of its own joins the replies of one loop iteration, and closes no call from inside that call. */
    private void scheduleSend() {
        if (!sendScheduled) {
            sendScheduled = true;
            stream.getConnection().service.execute(this::sendReplies);
        }
    }

    private void sendReplies() {
        sendScheduled = false;
        writeNextReplies();
        for (Message message : failedMessages) {
            if (message.reply != null) {
                message.closeListener();
            }
        }
        failedMessages.clear();
    }

    private void writeNextReplies() {
        if (sendingCount > 0 || stream.isOutputComplete()) {
            return;
        }
        if (messages.isEmpty()) {
            if (trailers != null) {
                stream.writeTrailers(trailers);
            }
            return;
        }
        Message oldest = messages.element();
        if (oldest.reply == null) {
            if (waitingReplyCount > 0 && oldest.listener != null) {
                oldest.listener.prioritizeReply();
            }
            return;
        }
        // The calls keep their reservations until the connection has let go of their replies.
        CompositeByteBuf replies = new CompositeByteBuf(ByteBufAllocator.DEFAULT, true, Integer.MAX_VALUE) {
            @Override
            protected void deallocate() {
                super.deallocate();
                stream.getConnection().service.execute(InferenceStream.this::onRepliesSent);
            }
        };
        for (Message message : messages) {
            if (message.reply == null || (sendingCount > 0 && replies.readableBytes() > 1 << 20)) {
                break;
            }
            replies.addComponent(true, message.reply);
            message.reply = null;
            sendingCount++;
            waitingReplyCount--;
        }
        sendingReplies = replies;
        waitStartNanos = 0;
        stream.getConnection().writeData(stream, replies, false);
    }

    private void onRepliesSent() {
        sendingReplies = Unpooled.EMPTY_BUFFER;
        waitStartNanos = 0;
        for (; sendingCount > 0 && !messages.isEmpty(); sendingCount--) {
            messages.remove().close();
        }
        writeNextReplies();
    }

    private void endForDrain() {
        endStream(Reason.DRAINING, "this server is shutting down; no request without a reply was started");
    }

    private void endStream(Reason reason, String detail) {
        if (trailers == null) {
            trailers = new DefaultHttp2Headers()
                    .setInt("grpc-status", reason.getGrpcStatus())
                    .set("grpc-message", HeaderValues.encodeText(reason + ": " + detail))
                    .set(Outcome.OUTCOME_HEADER, reason.getOutcome().getHeaderValue())
                    .set(Outcome.REASON_HEADER, reason.name());
            scheduleSend();
        }
    }

    @Override
    public void checkTimeout(long nowNanos) {
        if (server.isDraining()) {
            endForDrain();
        }
        if (waitStartNanos == 0) {
            waitStartNanos = nowNanos;
        } else if (nowNanos - waitStartNanos > server.getTransferTimeoutNanos()) {
            if (sendingCount > 0) {
                stream.abort();
            } else if (messages.isEmpty() && server.isStreamShortage(nowNanos)) {
                endStream(Reason.NO_CAPACITY, "this server is short of streams, so it ends the idle ones");
            }
        }
        boolean awaitsCall = false;
        for (Message message : List.copyOf(messages)) {
            awaitsCall |= !message.replied;
            // A reply that waits for an earlier one is not the client's delay.
            if (message.listener != null && message.reply == null) {
                message.listener.checkTimeout(nowNanos);
            } else if (awaitsCall && message.reply != null && !message.offloaded) {
                message.offloaded = server.tryOffloadReply(message.reply, message::replaceReply);
            }
        }
    }

    @Override
    public void failForShutdown() {
        endForDrain();
        for (Message message : List.copyOf(messages)) {
            if (message.listener != null) {
                message.listener.failForShutdown();
            }
        }
    }

    @Override
    public void close() {
        incoming = null;
        while (!messages.isEmpty()) {
            messages.remove().close();
            stream.getConnection().holdCancelledStream();
        }
    }
}
