package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.GrpcHeaders.PREFIX_BYTES;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataRequest;
import com.dinvale.modelpool.api.proto.inference.ModelReadyRequest;
import com.dinvale.modelpool.api.proto.inference.ModelReadyResponse;
import com.dinvale.modelpool.api.proto.inference.ServerLiveResponse;
import com.dinvale.modelpool.api.proto.inference.ServerReadyResponse;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Stream;
import org.jspecify.annotations.Nullable;

/** A call for health, metadata or reflection. It answers each message as soon as that is complete. */
final class GrpcMetadataCall implements StreamCall {
    /** Applies to all messages of a stream together. */
    private static final int MAX_STREAM_BYTES = 2048;

    private static final int MAX_REFLECTION_MESSAGES = 16;

    enum Method {
        SERVER_LIVE,
        SERVER_READY,
        SERVER_METADATA,
        MODEL_READY,
        MODEL_METADATA,
        REFLECTION;

        static @Nullable Method findByPath(String path) {
            return switch (path) {
                case StreamRouter.SERVICE_PATH + "ServerLive" -> SERVER_LIVE;
                case StreamRouter.SERVICE_PATH + "ServerReady" -> SERVER_READY;
                case StreamRouter.SERVICE_PATH + "ServerMetadata" -> SERVER_METADATA;
                case StreamRouter.SERVICE_PATH + "ModelReady" -> MODEL_READY;
                case StreamRouter.SERVICE_PATH + "ModelMetadata" -> MODEL_METADATA;
                case "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
                        "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo" -> REFLECTION;
                default -> null;
            };
        }
    }

    private final Http2ServerConnection connection;
    private final FrontendState state;
    private final Http2Stream stream;
    private final Method method;
    private final @Nullable CharSequence authorization;
    private final Compression encoding;
    private final ByteBuf received = Unpooled.buffer(0);
    private final long arrivalNanos;
    private final MetadataReservation reservation;
    private int messageCount;
    private boolean ended;

    GrpcMetadataCall(
            Http2ServerConnection connection,
            Http2Stream stream,
            Method method,
            @Nullable CharSequence authorization,
            Compression encoding) {
        this.connection = connection;
        this.state = connection.getClient().state;
        this.stream = stream;
        this.method = method;
        this.authorization = authorization;
        this.encoding = encoding;
        reservation = new MetadataReservation(connection.getClient());
        arrivalNanos = state.loop.getNanos();
    }

    @Override
    public void readData(ByteBuf data, boolean endOfStream) {
        if (ended) {
            return;
        }
        if (received.writerIndex() + data.readableBytes() > MAX_STREAM_BYTES) {
            endCall(Failure.createInvalid(
                    Reason.TOO_LARGE, "a metadata call is limited to " + MAX_STREAM_BYTES + " bytes"));
            return;
        }
        if (!passesCheck(reservation.addBytes(data.readableBytes()))) {
            return;
        }
        received.writeBytes(data);
        try {
            while (!ended
                    && received.readableBytes() >= PREFIX_BYTES
                    && received.getUnsignedInt(received.readerIndex() + 1) <= received.readableBytes() - PREFIX_BYTES) {
                answerMessage(readMessage());
            }
            if (endOfStream && !ended) {
                if (received.isReadable() || (messageCount == 0 && method != Method.REFLECTION)) {
                    throw new InvalidInputException("the stream ended before its message was complete");
                }
                endCall(null);
            }
        } catch (InvalidInputException | InvalidProtocolBufferException e) {
            endCall(Failure.createInvalid(Reason.BAD_REQUEST, String.valueOf(e.getMessage())));
        }
    }

    private byte[] readMessage() {
        int maxMessageCount = method == Method.REFLECTION ? MAX_REFLECTION_MESSAGES : 1;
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

    private void answerMessage(byte[] message) throws InvalidProtocolBufferException {
        switch (method) {
            case SERVER_LIVE ->
                writeMessage(ServerLiveResponse.newBuilder().setLive(true).build());
            case SERVER_READY ->
                writeMessage(ServerReadyResponse.newBuilder()
                        .setReady(state.backend.isReady())
                        .build());
            case SERVER_METADATA, REFLECTION -> {
                if (passesCheck(state.clientKeys.checkAccess(authorization, null))) {
                    writeMessage(method == Method.REFLECTION ? GrpcReflection.answerRequest(message) : Metadata.SERVER);
                }
            }
            case MODEL_READY -> {
                ModelReadyRequest request = ModelReadyRequest.parseFrom(message);
                if (passesCheck(Metadata.checkModel(state, authorization, request.getName(), request.getVersion()))) {
                    boolean ready =
                            state.backend.isModelReady(request.getName(), Metadata.toDigest(request.getVersion()));
                    writeMessage(ModelReadyResponse.newBuilder().setReady(ready).build());
                }
            }
            case MODEL_METADATA -> {
                ModelMetadataRequest request = ModelMetadataRequest.parseFrom(message);
                if (passesCheck(Metadata.checkModel(state, authorization, request.getName(), request.getVersion()))) {
                    writeMessage(Metadata.describeModel(state, request.getName(), request.getVersion()));
                }
            }
        }
    }

    private boolean passesCheck(@Nullable Failure failure) {
        if (failure != null) {
            endCall(failure);
        }
        return failure == null;
    }

    private void writeMessage(MessageLite message) {
        byte[] encoded = message.toByteArray();
        if (!passesCheck(reservation.addBytes(encoded.length))) {
            return;
        }
        connection.writeGrpcMessage(
                stream,
                Unpooled.buffer(PREFIX_BYTES + encoded.length)
                        .writeByte(0)
                        .writeInt(encoded.length)
                        .writeBytes(encoded));
    }

    private void endCall(@Nullable Failure failure) {
        ended = true;
        if (failure == null) {
            connection.writeGrpcSuccess(stream);
        } else {
            connection.writeGrpcFailure(stream, failure);
        }
    }

    @Override
    public void checkTimeout(long nowNanos) {
        if (nowNanos - arrivalNanos > state.getTransferTimeoutNanos(false)) {
            ended = true;
            connection.abortStream(stream);
        }
    }

    @Override
    public void close() {
        ended = true;
        reservation.release();
    }
}
