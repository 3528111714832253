package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A blocking HTTP/2 client whose frames, and whose reading, a test controls. It ignores the server's windows. */
final class RawGrpcClient implements AutoCloseable {
    /** The response to one call. {@code trailers} includes the headers. */
    record Response(Map<String, String> trailers, ByteArrayOutputStream data) {
        byte[] getMessage() {
            return Arrays.copyOfRange(data.toByteArray(), 5, data.size());
        }
    }

    private final Socket socket;
    private final DataInputStream input;
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(false);
    private final Map<Integer, Response> responses = new HashMap<>();
    private final Set<Integer> endedStreams = new HashSet<>();
    private int nextStreamId = 1;
    boolean goAwayReceived;
    long receivedDataBytes;

    /** The server's last SETTINGS_INITIAL_WINDOW_SIZE that has been read. */
    int firstWindowBytes;

    /** The sum of the WINDOW_UPDATE frames that have been read, by stream. */
    final Map<Integer, Long> grantedBytes = new HashMap<>();

    RawGrpcClient(int port) throws IOException {
        this(port, 1 << 30, 1 << 30);
    }

    /** The connection's window is {@code windowIncrementBytes} above the protocol's initial 65,535 bytes. */
    RawGrpcClient(int port, int streamWindowBytes, int windowIncrementBytes) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
        input = new DataInputStream(socket.getInputStream());
        socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        writeFrame(
                Http2FrameTypes.SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6)
                        .putShort((short) 4)
                        .putInt(streamWindowBytes)
                        .array());
        incrementWindow(0, windowIncrementBytes);
    }

    void incrementWindow(int streamId, int byteCount) throws IOException {
        writeFrame(
                Http2FrameTypes.WINDOW_UPDATE,
                0,
                streamId,
                ByteBuffer.allocate(4).putInt(byteCount).array());
    }

    static ModelInferRequest.Builder createRequest(String model, byte[] element) {
        return ModelInferRequest.newBuilder()
                .setModelName(model)
                .addInputs(ModelInferRequest.InferInputTensor.newBuilder()
                        .setName("input")
                        .setDatatype("BYTES")
                        .addShape(1))
                .addRawInputContents(
                        ByteString.copyFrom(Tensor.createBytes("input", element).getData()));
    }

    static byte[] frameMessage(int flag, byte[] message) {
        return ByteBuffer.allocate(5 + message.length)
                .put((byte) flag)
                .putInt(message.length)
                .put(message)
                .array();
    }

    void writeFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(9 + payload.length)
                        .putInt(payload.length << 8 | type)
                        .put((byte) flags)
                        .putInt(streamId)
                        .put(payload)
                        .array());
    }

    int startStream(String method, String... fields) throws IOException {
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("localhost")
                .path(method.startsWith("/") ? method : GrpcMethod.SERVICE_PATH + method)
                .add("content-type", "application/grpc");
        for (int index = 0; index < fields.length; index += 2) {
            headers.set(fields[index], fields[index + 1]);
        }
        int streamId = nextStreamId;
        nextStreamId += 2;
        ByteBuf block = Unpooled.buffer();
        try {
            encoder.encodeHeaders(streamId, headers, block);
        } catch (Http2Exception e) {
            throw new IOException(e);
        }
        writeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, ByteBufUtil.getBytes(block));
        return streamId;
    }

    void writeData(int streamId, byte[] data, int frameBytes, boolean endOfStream) throws IOException {
        int index = 0;
        do {
            int endIndex = Math.min(data.length, index + frameBytes);
            writeFrame(
                    Http2FrameTypes.DATA,
                    endOfStream && endIndex == data.length ? Http2Flags.END_STREAM : 0,
                    streamId,
                    Arrays.copyOfRange(data, index, endIndex));
            index = endIndex;
        } while (index < data.length);
    }

    int sendBody(String method, byte[] body, String... fields) throws IOException {
        int streamId = startStream(method, fields);
        writeData(streamId, body, 16384, true);
        return streamId;
    }

    int sendInference(MessageLite.Builder request, String... fields) throws IOException {
        return sendBody("ModelInfer", frameMessage(0, request.build().toByteArray()), fields);
    }

    Response callMethod(String method, MessageLite.Builder request, String... fields) throws IOException {
        return readResponse(sendBody(method, frameMessage(0, request.build().toByteArray()), fields));
    }

    Response readResponse(int streamId) throws IOException {
        while (!endedStreams.remove(streamId)) {
            readFrame();
        }
        return responses.remove(streamId);
    }

    /** Reads frames until the response on {@code streamId} has {@code byteCount} bytes of data, and returns those. */
    byte[] readData(int streamId, int byteCount) throws IOException {
        while (!responses.containsKey(streamId)
                || responses.get(streamId).data().size() < byteCount) {
            readFrame();
        }
        return responses.get(streamId).data().toByteArray();
    }

    void readFrame() throws IOException {
        int lengthAndType = input.readInt();
        int flags = input.readByte();
        int frameStreamId = input.readInt();
        byte[] payload = input.readNBytes(lengthAndType >>> 8);
        byte type = (byte) lengthAndType;
        Response response = responses.computeIfAbsent(
                frameStreamId, id -> new Response(new HashMap<>(), new ByteArrayOutputStream()));
        if (type == Http2FrameTypes.DATA) {
            response.data().writeBytes(payload);
            receivedDataBytes += payload.length;
        } else if (type == Http2FrameTypes.HEADERS) {
            try {
                decoder.decodeHeaders(frameStreamId, Unpooled.wrappedBuffer(payload))
                        .forEach(field -> response.trailers()
                                .put(field.getKey().toString(), field.getValue().toString()));
            } catch (Http2Exception e) {
                throw new IOException(e);
            }
        }
        if (type <= Http2FrameTypes.HEADERS && (flags & Http2Flags.END_STREAM) != 0) {
            endedStreams.add(frameStreamId);
        }
        for (int index = 0; type == Http2FrameTypes.SETTINGS && index < payload.length; index += 6) {
            firstWindowBytes =
                    payload[index + 1] == 4 ? ByteBuffer.wrap(payload).getInt(index + 2) : firstWindowBytes;
        }
        goAwayReceived |= type == Http2FrameTypes.GO_AWAY;
        if (type == Http2FrameTypes.WINDOW_UPDATE) {
            grantedBytes.merge(frameStreamId, (long) ByteBuffer.wrap(payload).getInt(), Long::sum);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
