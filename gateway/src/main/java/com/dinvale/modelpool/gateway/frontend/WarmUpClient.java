package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import javax.net.SocketFactory;

/** Sends a front end the kinds of request that it will get, over one blocking connection for each protocol. */
final class WarmUpClient implements AutoCloseable {

    private static final int FRAME_BYTES = 16384;
    private static final int WINDOW_BYTES = 1 << 30;
    private static final String LENGTH_HEADER = "Content-Length: ";

    private final Socket rest;
    private final Socket grpc;
    private final DataInputStream restInput;
    private final DataInputStream grpcInput;
    private final DefaultHttp2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder();
    private final ByteBuf frames = Unpooled.buffer();
    private final Set<Integer> pendingStreamIds = new HashSet<>();
    private int nextStreamId = 1;

    WarmUpClient(SocketFactory sockets, Frontend frontend, Duration readTimeout) throws IOException {
        rest = connect(sockets, frontend.getHttpPort(), readTimeout);
        grpc = connect(sockets, frontend.getGrpcPort(), readTimeout);
        restInput = new DataInputStream(new BufferedInputStream(rest.getInputStream()));
        grpcInput = new DataInputStream(new BufferedInputStream(grpc.getInputStream()));
        frames.writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        startFrame(Http2FrameTypes.SETTINGS, 0, 0, 0);
        startFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
        startFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Integer.BYTES).writeInt(WINDOW_BYTES);
    }

    private static Socket connect(SocketFactory sockets, int port, Duration readTimeout) throws IOException {
        Socket socket = sockets.createSocket(WarmUp.LOOPBACK.host(), port);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(Math.clamp(readTimeout.toMillis(), 1, Integer.MAX_VALUE));
        return socket;
    }

    static byte[] createGrpcMessage(String modelName, int elementBytes, boolean withParameters) {
        ModelInferRequest.Builder request = ModelInferRequest.newBuilder()
                .setModelName(modelName)
                .addInputs(ModelInferRequest.InferInputTensor.newBuilder()
                        .setName("input")
                        .setDatatype("BYTES")
                        .addShape(1))
                .addRawInputContents(ByteString.copyFrom(
                        Tensor.createBytes("input", new byte[elementBytes]).getData()));
        if (withParameters) {
            request.setId("warm-up")
                    .putParameters(
                            "timeout",
                            InferParameter.newBuilder().setInt64Param(5_000_000).build())
                    .addOutputsBuilder()
                    .setName("output");
        }
        byte[] message = request.build().toByteArray();
        return ByteBufUtil.getBytes(
                Unpooled.buffer().writeByte(0).writeInt(message.length).writeBytes(message));
    }

    static byte[] createRestRequest(String modelName, int elementBytes, boolean binary) {
        String json = "{\"id\":\"warm-up\",\"parameters\":{\"timeout\":5000000,\"binary_data_output\":" + binary
                + "},\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],"
                + (binary
                        ? "\"parameters\":{\"binary_data_size\":" + (Integer.BYTES + elementBytes) + "}}]}"
                        : "\"data\":[\"" + "x".repeat(elementBytes) + "\"]}]}");
        ByteBuf body = Unpooled.buffer().writeBytes(json.getBytes(US_ASCII));
        if (binary) {
            body.writeIntLE(elementBytes).writeZero(elementBytes);
        }
        String head = "POST /v2/models/" + modelName
                + "/infer HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
                + (binary ? "Inference-Header-Content-Length: " + json.length() + "\r\n" : "")
                + LENGTH_HEADER + body.readableBytes() + "\r\n\r\n";
        return ByteBufUtil.getBytes(
                Unpooled.buffer().writeBytes(head.getBytes(US_ASCII)).writeBytes(body));
    }

    private ByteBuf startFrame(byte type, int flags, int streamId, int payloadBytes) {
        return frames.writeMedium(payloadBytes).writeByte(type).writeByte(flags).writeInt(streamId);
    }

    /** Adds a call to the next batch. */
    void addGrpcCall(byte[] message) throws Http2Exception {
        pendingStreamIds.add(writeCall(message));
    }

    void addCancelledCall(byte[] message) throws Http2Exception {
        int streamId = writeCall(message);
        startFrame(Http2FrameTypes.RST_STREAM, 0, streamId, Integer.BYTES).writeInt((int) Http2Error.CANCEL.code());
        startFrame(Http2FrameTypes.PING, 0, 0, Long.BYTES).writeLong(0);
    }

    private int writeCall(byte[] message) throws Http2Exception {
        int streamId = nextStreamId;
        nextStreamId += 2;
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("localhost")
                .path(GrpcMethod.SERVICE_PATH + "ModelInfer")
                .add("content-type", GrpcHeaders.CONTENT_TYPE)
                .add("te", "trailers");
        if (streamId % 3 != 0) {
            headers.add(GrpcHeaders.TIMEOUT, streamId % 3 == 1 ? "5000m" : (5_000_000 + streamId) + "u");
        }
        ByteBuf block = Unpooled.buffer();
        headersEncoder.encodeHeaders(streamId, headers, block);
        startFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, block.readableBytes())
                .writeBytes(block);
        for (int index = 0; index < message.length; index += FRAME_BYTES) {
            int length = Math.min(FRAME_BYTES, message.length - index);
            startFrame(
                            Http2FrameTypes.DATA,
                            index + length == message.length ? Http2Flags.END_STREAM : 0,
                            streamId,
                            length)
                    .writeBytes(message, index, length);
        }
        return streamId;
    }

    /** Sends the batch of gRPC calls and one REST request, waits for their replies, and returns how many were results. */
    int exchangeBatch(byte[] restRequest) throws IOException {
        frames.readBytes(grpc.getOutputStream(), frames.readableBytes()).clear();
        rest.getOutputStream().write(restRequest);
        int resultCount = readLine().contains(" 200 ") ? 1 : 0;
        int bodyBytes = 0;
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            bodyBytes = line.startsWith(LENGTH_HEADER)
                    ? Integer.parseInt(line.substring(LENGTH_HEADER.length()))
                    : bodyBytes;
        }
        restInput.skipNBytes(bodyBytes);
        while (!pendingStreamIds.isEmpty()) {
            int lengthAndType = grpcInput.readInt();
            int flags = grpcInput.readByte();
            int streamId = grpcInput.readInt();
            grpcInput.skipNBytes(lengthAndType >>> 8);
            resultCount += (byte) lengthAndType == Http2FrameTypes.DATA ? 1 : 0;
            if ((byte) lengthAndType == Http2FrameTypes.HEADERS && (flags & Http2Flags.END_STREAM) != 0) {
                pendingStreamIds.remove(streamId);
            }
        }
        return resultCount;
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (byte next = restInput.readByte(); next != '\n'; next = restInput.readByte()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }

    @Override
    public void close() throws IOException {
        try (rest) {
            grpc.close();
        }
    }
}
