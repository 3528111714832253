package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.GrpcHeaders.PREFIX_BYTES;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.health.HealthCheckResponse;
import com.dinvale.modelpool.api.proto.health.HealthCheckResponse.ServingStatus;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.transport.http.Http2Exchange;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A call of a {@link GrpcMethod}. It answers each message as soon as that is complete. */
final class GrpcMetadataCall extends MetadataCall {
    /** Applies to all messages of a stream together. */
    private static final int MAX_STREAM_BYTES = 2048;

    private static final int MAX_REFLECTION_MESSAGES = 16;

    private final Http2Exchange stream;
    private final GrpcMethod method;
    private final Compression encoding;
    private final ByteBuf received = Unpooled.buffer(0);
    private int messageCount;
    private boolean requestComplete;

    /** The request of a health watch, which is answered again when the readiness changes. */
    private byte @Nullable [] watchRequest;

    private @Nullable MessageLite lastWatchReply;

    GrpcMetadataCall(
            ClientConnection client,
            Http2Exchange stream,
            GrpcMethod method,
            @Nullable String clientKey,
            Compression encoding) {
        super(client, stream, method.getKind(), clientKey);
        this.stream = stream;
        this.method = method;
        this.encoding = encoding;
    }

    @Override
    public void readBody(ByteBuf data, boolean endOfStream) {
        if (isEnded()) {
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
                int startIndex = received.readerIndex();
                byte[] message = readMessage();
                // A decompressed message may exceed the bytes that are reserved for it.
                if (!reserveOrEnd(Math.max(0, message.length - (received.readerIndex() - startIndex)))) {
                    return;
                }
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
        submitQuery(receiver -> method.answerMessage(client.state, clientKey, message, receiver), this::writeAnswer);
    }

    private void writeAnswer(GrpcMethod.Answer answer) {
        switch (answer) {
            case GrpcMethod.Refusal refusal -> endCall(refusal.failure());
            case GrpcMethod.Reply reply -> writeMessage(reply.message());
        }
        endIfAnswered();
    }

    private void writeMessage(MessageLite message) {
        if (message.equals(lastWatchReply)) {
            return;
        }
        lastWatchReply = watchRequest == null ? null : message;
        byte[] framed = ByteBuffer.allocate(PREFIX_BYTES + message.getSerializedSize())
                .put((byte) 0)
                .putInt(message.getSerializedSize())
                .put(message.toByteArray())
                .array();
        if (reserveOrEnd(framed.length)) {
            stream.writeMessage(GrpcHeaders.RESPONSE, wrapReply(framed));
        }
    }

    private void endIfAnswered() {
        if (requestComplete && !hasPendingQuery() && watchRequest == null && markEnded()) {
            if (!stream.isHeadersSent()) {
                stream.writeMessage(GrpcHeaders.RESPONSE, Unpooled.EMPTY_BUFFER);
            }
            stream.writeTrailers(GrpcHeaders.SUCCESS);
        }
    }

    @Override
    void writeFailure(Failure failure) {
        client.getLoop().grpcHeaders.writeFailure(stream, failure, RequestTrace.NONE);
    }

    @Override
    public void checkTimeout(long nowNanos) {
        if (watchRequest == null || isEnded()) {
            super.checkTimeout(nowNanos);
        } else if (isReclaimable(nowNanos)) {
            refuseForCapacity("this gateway is short of streams, so it ends the idle ones");
        } else if (!hasPendingQuery() && isWatchOutdated()) {
            requestAnswer(watchRequest);
        }
    }

    private boolean isWatchOutdated() {
        return lastWatchReply instanceof HealthCheckResponse reply
                && reply.getStatus() == (client.state.readyAtSweep ? ServingStatus.NOT_SERVING : ServingStatus.SERVING);
    }
}
