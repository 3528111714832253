package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.GrpcHeaders.PREFIX_BYTES;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.dinvale.modelpool.transport.http.RequestListener;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** A call of a {@link GrpcMethod}. It answers each message as soon as that is complete. */
final class GrpcMetadataCall implements RequestListener {
    /** Applies to all messages of a stream together. */
    private static final int MAX_STREAM_BYTES = 2048;

    private static final int MAX_REFLECTION_MESSAGES = 16;

    private final ClientConnection client;
    private final Http2Exchange stream;
    private final GrpcMethod method;
    private final @Nullable String clientKey;
    private final Compression encoding;
    private final ByteBuf received = Unpooled.buffer(0);
    private final long arrivalNanos;
    private final MetadataReservation reservation;
    private int messageCount;
    private int pendingAnswerCount;
    private boolean requestComplete;
    private boolean ended;

    /** The request of a health watch, which each sweep answers again. */
    private byte @Nullable [] watchRequest;

    private @Nullable MessageLite lastWatchReply;

    GrpcMetadataCall(
            ClientConnection client,
            Http2Exchange stream,
            GrpcMethod method,
            @Nullable String clientKey,
            Compression encoding) {
        this.client = client;
        this.stream = stream;
        this.method = method;
        this.clientKey = clientKey;
        this.encoding = encoding;
        reservation = new MetadataReservation(client);
        arrivalNanos = client.getNanos();
    }

    @Override
    public void readBody(ByteBuf data, boolean endOfStream) {
        if (ended) {
            return;
        }
        if (received.writerIndex() + data.readableBytes() > MAX_STREAM_BYTES) {
            endCall(
                    method == GrpcMethod.REPOSITORY_CONTROL
                            ? ModelRepository.CONTROL_REFUSAL
                            : Failure.createInvalid(
                                    Reason.TOO_LARGE, "a metadata call is limited to " + MAX_STREAM_BYTES + " bytes"));
            return;
        }
        if (!reserveOrEnd(data.readableBytes())) {
            return;
        }
        received.writeBytes(data);
        try {
            while (received.readableBytes() >= PREFIX_BYTES
                    && received.getUnsignedInt(received.readerIndex() + 1) <= received.readableBytes() - PREFIX_BYTES) {
                byte[] message = readMessage();
                watchRequest = method == GrpcMethod.HEALTH_WATCH ? message : null;
                requestAnswer(message);
            }
            if (endOfStream && (received.isReadable() || (messageCount == 0 && method != GrpcMethod.REFLECTION))) {
                throw new InvalidInputException("the stream ended before its message was complete");
            }
            requestComplete = endOfStream;
            endIfAnswered();
        } catch (InvalidInputException e) {
            endCall(Failure.createInvalid(Reason.BAD_REQUEST, String.valueOf(e.getMessage())));
        }
    }

    private byte[] readMessage() {
        int maxMessageCount = method == GrpcMethod.REFLECTION ? MAX_REFLECTION_MESSAGES : 1;
        if (++messageCount > maxMessageCount) {
            throw new InvalidInputException("the call has more than " + maxMessageCount + " messages");
        }
        boolean compressed = received.readBoolean();
        ByteBuf message = received.readSlice(received.readInt());
        if (!compressed) {
            return ByteBufUtil.getBytes(message);
        }
        ByteBuf inflated = Unpooled.buffer();
        if (!encoding.inflate(message, inflated, MAX_STREAM_BYTES)) {
            throw new InvalidInputException("a metadata call is limited to " + MAX_STREAM_BYTES + " bytes");
        }
        return ByteBufUtil.getBytes(inflated);
    }

    private void requestAnswer(byte[] message) {
        pendingAnswerCount++;
        client.awaitBackend(
                receiver -> method.answerMessage(client.state, clientKey, message, receiver), this::writeAnswer);
    }

    private void writeAnswer(GrpcMethod.Answer answer) {
        pendingAnswerCount--;
        switch (answer) {
            case GrpcMethod.Refusal refusal -> endCall(refusal.failure());
            case GrpcMethod.Reply reply -> writeMessage(reply.message());
        }
        endIfAnswered();
    }

    private void writeMessage(MessageLite message) {
        if (ended || message.equals(lastWatchReply)) {
            return;
        }
        lastWatchReply = watchRequest == null ? null : message;
        byte[] encoded = message.toByteArray();
        if (reserveOrEnd(encoded.length)) {
            stream.writeMessage(
                    GrpcHeaders.RESPONSE,
                    Unpooled.buffer(PREFIX_BYTES + encoded.length)
                            .writeByte(0)
                            .writeInt(encoded.length)
                            .writeBytes(encoded));
        }
    }

    private boolean reserveOrEnd(int byteCount) {
        Failure refusal = reservation.addBytes(byteCount);
        if (refusal != null) {
            endCall(refusal);
        }
        return refusal == null;
    }

    private void endIfAnswered() {
        if (!ended && requestComplete && pendingAnswerCount == 0 && watchRequest == null) {
            ended = true;
            if (!stream.isHeadersSent()) {
                stream.writeMessage(GrpcHeaders.RESPONSE, Unpooled.EMPTY_BUFFER);
            }
            stream.writeTrailers(GrpcHeaders.SUCCESS);
        }
    }

    private void endCall(Failure failure) {
        if (!ended) {
            ended = true;
            client.getLoop().grpcHeaders.writeFailure(stream, failure, RequestTrace.NONE);
        }
    }

    @Override
    public void checkTimeout(long nowNanos) {
        if (watchRequest != null && !ended) {
            requestAnswer(watchRequest);
        } else if (nowNanos - arrivalNanos > client.state.tuning.transferTimeoutNanos()) {
            ended = true;
            stream.abort();
        }
    }

    @Override
    public void failForShutdown() {
        endCall(client.state.createDrainingFailure(""));
    }

    @Override
    public void close() {
        ended = true;
        reservation.release();
    }
}
