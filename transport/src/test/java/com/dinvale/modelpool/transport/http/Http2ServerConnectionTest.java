package com.dinvale.modelpool.transport.http;

import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.END_STREAM;
import static io.netty.handler.codec.http2.Http2Flags.PADDED;
import static io.netty.handler.codec.http2.Http2FrameTypes.CONTINUATION;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.http2.Http2Endpoint;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The frames of a server that echoes each body. The test chooses where the server's reads end. */
@Timeout(60)
class Http2ServerConnectionTest {
    private static final int MAX_STREAM_COUNT = 8;

    private final NodeLoop loop = new NodeLoop("test");
    private final AtomicInteger streamCount = new AtomicInteger();
    private final AtomicInteger listenerCount = new AtomicInteger();
    private final BlockingQueue<EchoService> services = new LinkedBlockingQueue<>();
    private final int port = new Transport(loop, Security.LOOPBACK)
            .listen(
                    new Address("127.0.0.1", 0),
                    TlsCredentials.Usage.GRPC_SERVER,
                    1000,
                    channel -> services.add(new EchoService(channel)))
            .getPort();
    private final ByteBuf frames = Unpooled.buffer();
    private DefaultHttp2HeadersEncoder encoder;
    private DefaultHttp2HeadersDecoder decoder;
    private Socket socket;
    private EchoService service;

    private record Frame(int type, int flags, int streamId, ByteBuf payload, Http2Headers headers) {
        boolean endsStream() {
            return type <= HEADERS && (flags & END_STREAM) != 0;
        }
    }

    private final class EchoService implements HttpService {
        final AtomicInteger startCount = new AtomicInteger();
        final AtomicInteger taskCount = new AtomicInteger();
        final Channel channel;
        final Http2ServerConnection connection;
        final Map<String, Http2Headers> replyHeaders = new HashMap<>();
        final CompletableFuture<Void> blocked = new CompletableFuture<>();

        EchoService(Channel channel) {
            this.channel = channel;
            connection = new Http2ServerConnection(
                    channel, this, new Http2Endpoint.Settings(MAX_STREAM_COUNT, 65_535, 1024, true), streamCount);
            connection.install();
        }

        @Override
        public void startRequest(ServerExchange exchange, HttpHead head) {
            ByteBuf body = Unpooled.buffer();
            startCount.incrementAndGet();
            listenerCount.incrementAndGet();
            exchange.setListener(new RequestListener() {
                @Override
                public void readBody(ByteBuf data, boolean last) {
                    body.writeBytes(data);
                    if (last) {
                        String value = head.toHttp2Headers().get("echo", "").toString();
                        exchange.writeReply(
                                replyHeaders.computeIfAbsent(
                                        value,
                                        _ -> new DefaultHttp2Headers(false)
                                                .status("200")
                                                .add("echo", value)),
                                body,
                                null);
                    }
                }

                @Override
                public void close() {
                    listenerCount.decrementAndGet();
                }
            });
            String path = head.getTarget().toString();
            if (!path.equals("/")) {
                exchange.allowBody(path.equals("/critical"));
            }
        }

        @Override
        public void refuseMalformed(ServerExchange exchange, int status, Failure failure) {
            throw new AssertionError("only HTTP/1.1 calls this");
        }

        @Override
        public void setBlocked(boolean isBlocked) {
            HttpChannels.setReading(channel, !isBlocked);
            if (isBlocked) {
                blocked.complete(null);
            }
        }

        @Override
        public void execute(Runnable task) {
            taskCount.incrementAndGet();
            loop.execute(task);
        }
    }

    @BeforeEach
    void connect() throws IOException, InterruptedException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        service = services.take();
        encoder = new DefaultHttp2HeadersEncoder();
        decoder = new DefaultHttp2HeadersDecoder(true);
        frames.clear().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        addFrame(SETTINGS, 0, 0, new byte[0]);
    }

    private void disconnect() throws IOException {
        socket.close();
        service.channel.closeFuture().syncUninterruptibly();
        loop.callAndWait(() -> {
            // A connection that closes just before it moves to another thread gets both calls.
            service.channel.pipeline().fireChannelInactive();
            service.connection.closeRequests();
            return true;
        });
        assertThat(listenerCount).hasValue(0);
        assertThat(streamCount).hasValue(0);
    }

    @AfterEach
    void checkNothingLeaks() throws IOException {
        try (loop) {
            disconnect();
        }
    }

    private void addFrame(int type, int flags, int streamId, byte[] payload) {
        frames.writeMedium(payload.length)
                .writeByte(type)
                .writeByte(flags)
                .writeInt(streamId)
                .writeBytes(payload);
    }

    private void addWindowUpdate(int streamId, int incrementBytes) {
        addFrame(WINDOW_UPDATE, 0, streamId, Unpooled.copyInt(incrementBytes).array());
    }

    private byte[] encodeHeaders(String path, String... fields) throws Http2Exception {
        Http2Headers headers = new DefaultHttp2Headers(false).method("POST").path(path);
        for (int index = 0; index < fields.length; index += 2) {
            headers.add(fields[index], fields[index + 1]);
        }
        ByteBuf block = Unpooled.buffer();
        encoder.encodeHeaders(1, headers, block);
        return ByteBufUtil.getBytes(block);
    }

    private void addRequest(int streamId, byte[] body, String... fields) throws Http2Exception {
        addFrame(HEADERS, END_HEADERS, streamId, encodeHeaders("/", fields));
        for (int index = 0; index < body.length; index += 16_384) {
            int endIndex = Math.min(body.length, index + 16_384);
            addFrame(
                    DATA,
                    endIndex == body.length ? END_STREAM : 0,
                    streamId,
                    Arrays.copyOfRange(body, index, endIndex));
        }
    }

    /** Passes the frames to the server in reads of at most {@code maxReadBytes}. */
    private void sendFrames(int maxReadBytes) {
        Random random = new Random(maxReadBytes);
        loop.callAndWait(() -> {
            while (frames.isReadable() && service.channel.isOpen()) {
                int readBytes = Math.min(frames.readableBytes(), 1 + random.nextInt(maxReadBytes));
                service.channel.pipeline().fireChannelRead(frames.readBytes(readBytes));
            }
            return service.channel.pipeline().fireChannelReadComplete();
        });
    }

    private List<Frame> readFramesUntil(Predicate<Frame> isLast) throws IOException, Http2Exception {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        List<Frame> received = new ArrayList<>();
        do {
            int lengthAndType = input.readInt();
            int flags = input.readByte();
            int streamId = input.readInt();
            ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> 8));
            Http2Headers headers = (byte) lengthAndType == HEADERS ? decoder.decodeHeaders(streamId, payload) : null;
            received.add(new Frame((byte) lengthAndType, flags, streamId, payload, headers));
        } while (!isLast.test(received.getLast()));
        return received;
    }

    /** Returns the frames that the server writes for all input so far. */
    private List<Frame> exchangeFrames() throws IOException, Http2Exception {
        sendFrames(1 << 20);
        addFrame(PING, 0, 0, new byte[8]);
        sendFrames(1 << 20);
        return readFramesUntil(frame -> frame.type() == PING);
    }

    private static byte[] joinData(List<Frame> received, int streamId) {
        ByteBuf data = Unpooled.buffer();
        received.stream()
                .filter(frame -> frame.type() == DATA && frame.streamId() == streamId)
                .forEach(frame -> data.writeBytes(frame.payload().duplicate()));
        return ByteBufUtil.getBytes(data);
    }

    private static byte[] addPadding(byte[] content, int paddingBytes) {
        return ByteBufUtil.getBytes(
                Unpooled.buffer().writeByte(paddingBytes).writeBytes(content).writeZero(paddingBytes));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100, 3000, 1 << 20})
    void readsPaddedAndContinuedFramesSplitAnywhere(int maxReadBytes) throws Exception {
        Random random = new Random(maxReadBytes);
        addWindowUpdate(0, 1 << 30);
        for (int streamId = 1; streamId < 60; streamId += 2) {
            byte[] body = new byte[random.nextInt(1 << random.nextInt(15))];
            random.nextBytes(body);
            byte[] block = encodeHeaders("/", "echo", "value-" + streamId % 7, "content-length", "" + body.length);
            int blockIndex = random.nextInt(block.length);
            byte[] priorityAndStart =
                    ByteBufUtil.getBytes(Unpooled.buffer().writeZero(5).writeBytes(block, 0, blockIndex));
            addFrame(
                    HEADERS, PADDED | Http2Flags.PRIORITY, streamId, addPadding(priorityAndStart, random.nextInt(256)));
            addFrame(CONTINUATION, END_HEADERS, streamId, Arrays.copyOfRange(block, blockIndex, block.length));
            int bodyIndex = random.nextInt(Math.min(body.length, 16_000) + 1);
            addFrame(DATA, PADDED, streamId, addPadding(Arrays.copyOf(body, bodyIndex), random.nextInt(256)));
            addFrame(/* an unknown type */ 0xee, 0xff, streamId, new byte[random.nextInt(20)]);
            addFrame(DATA, END_STREAM, streamId, Arrays.copyOfRange(body, bodyIndex, body.length));
            sendFrames(maxReadBytes);

            List<Frame> received = readFramesUntil(Frame::endsStream);
            assertThat(joinData(received, streamId)).isEqualTo(body);
            assertThat(received)
                    .filteredOn(frame -> frame.type() == HEADERS)
                    .extracting(frame -> frame.headers().get("echo").toString())
                    .containsExactly("value-" + streamId % 7);
        }
    }

    /** Stream 1 is open. Each row has the frame's header without its length, its payload, and the expected error. */
    @ParameterizedTest
    @CsvSource({
        "00 00 00000000, 00, PROTOCOL_ERROR", // DATA without a stream
        "00 00 00000003, 00, PROTOCOL_ERROR", // DATA on an idle stream
        "00 08 00000001, 0200, PROTOCOL_ERROR", // Padding beyond the frame
        "00 08 00000001, '', PROTOCOL_ERROR", // No pad length
        "01 04 00000002, 83, PROTOCOL_ERROR", // An even stream id
        "01 24 00000003, 0000, PROTOCOL_ERROR", // A truncated priority
        "01 04 00000003, ff7f, COMPRESSION_ERROR", // An index beyond the header table
        "01 04 00000003, 80, COMPRESSION_ERROR", // Index 0
        "01 04 00000003, 3fe21f, COMPRESSION_ERROR", // A header table above 4,096 bytes
        "01 04 00000003, 0481ff, COMPRESSION_ERROR", // Huffman padding of 8 bits
        "02 00 00000001, 00, FRAME_SIZE_ERROR",
        "03 00 00000005, 00000008, PROTOCOL_ERROR", // RST_STREAM on an idle stream
        "03 00 00000001, 000008, FRAME_SIZE_ERROR",
        "04 00 00000001, '', PROTOCOL_ERROR", // SETTINGS on a stream
        "04 01 00000000, 000400000001, FRAME_SIZE_ERROR", // An acknowledgement with a payload
        "04 00 00000000, 000480000000, FLOW_CONTROL_ERROR", // A window of 2^31
        "04 00 00000000, 000500000001, PROTOCOL_ERROR", // A frame size of 1
        "05 04 00000001, 00000002, PROTOCOL_ERROR", // PUSH_PROMISE
        "06 00 00000000, 00, FRAME_SIZE_ERROR",
        "08 00 00000000, 00000000, PROTOCOL_ERROR", // An increment of 0
        "08 00 00000000, 7fffffff, FLOW_CONTROL_ERROR",
        "09 04 00000001, 83, PROTOCOL_ERROR" // CONTINUATION without HEADERS
    })
    void invalidFrameEndsTheConnection(String header, String payload, Http2Error expectedError) throws Exception {
        addFrame(HEADERS, END_HEADERS, 1, encodeHeaders("/"));
        frames.writeMedium(payload.length() / 2).writeBytes(HexFormat.of().parseHex(header.replace(" ", "") + payload));
        assertConnectionError(expectedError);
    }

    private String assertConnectionError(Http2Error expectedError) throws Exception {
        sendFrames(1 << 20);
        ByteBuf payload =
                readFramesUntil(frame -> frame.type() == GO_AWAY).getLast().payload();
        assertThat(Http2Error.valueOf(payload.getInt(4))).isEqualTo(expectedError);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        return payload.toString(UTF_8);
    }

    @Test
    void refusesHttp1() throws Exception {
        frames.clear().writeCharSequence("GET / HTTP/1.1\r\n\r\n", UTF_8);
        assertThat(assertConnectionError(Http2Error.PROTOCOL_ERROR)).contains("HTTP/1.1");
    }

    @Test
    void refusesALargeFrameBeforeItsPayload() throws Exception {
        frames.writeMedium(16_385).writeByte(DATA).writeByte(0).writeInt(1);
        assertConnectionError(Http2Error.FRAME_SIZE_ERROR);
    }

    @Test
    void refusesAnEndlessHeaderBlock() throws Exception {
        addFrame(HEADERS, 0, 1, new byte[1000]);
        for (int count = 0; count < 16; count++) {
            addFrame(CONTINUATION, 0, 1, new byte[16_384]);
        }
        assertThat(assertConnectionError(Http2Error.PROTOCOL_ERROR)).contains("exceeds 262144 bytes");
    }

    @ParameterizedTest
    @ValueSource(ints = {12_000, 200_000})
    void oversizedHeaderBlockEndsOnlyItsStream(int valueBytes) throws Exception {
        // More than the process has permits for, so each block must return its own.
        for (int streamId = 1; streamId < 160; streamId += 4) {
            byte[] block = encodeHeaders("/", "cookie", "~".repeat(valueBytes), "echo", "value-" + streamId);
            for (int index = 0; index < block.length; index += 16_384) {
                int endIndex = Math.min(block.length, index + 16_384);
                addFrame(
                        index == 0 ? HEADERS : CONTINUATION,
                        (index == 0 ? END_STREAM : 0) | (endIndex == block.length ? END_HEADERS : 0),
                        streamId,
                        Arrays.copyOfRange(block, index, endIndex));
            }
            addRequest(streamId + 2, new byte[1], "echo", "value-" + streamId);
            assertThat(exchangeFrames())
                    .filteredOn(frame -> frame.type() == HEADERS)
                    .extracting(frame -> frame.headers().status() + " "
                            + frame.headers()
                                    .get("modelpool-reason", frame.headers().get("echo", "")))
                    .containsExactly("431 TOO_LARGE", "200 value-" + streamId);
        }
    }

    @Test
    void closedConnectionLeavesNoTimerForItsRefusedStreams() throws Exception {
        for (int streamId = 1; streamId < 2 * MAX_STREAM_COUNT; streamId += 2) {
            addFrame(HEADERS, END_HEADERS, streamId, encodeHeaders("/", "echo", "a".repeat(1024)));
        }
        CompletableFuture<Integer> taskCount = new CompletableFuture<>();
        loop.execute(() -> {
            sendFrames(1 << 20);
            service.connection.closeRequests();
            // A loop runs its timers in order, so this one follows those of the resets.
            loop.getEventLoop().schedule(() -> taskCount.complete(service.taskCount.get()), 200, TimeUnit.MILLISECONDS);
        });
        assertThat(taskCount.join()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"content-length, 2", "content-length, 4", "content-length, three", "Upper, a", ":unknown, a"})
    void invalidRequestEndsOnlyItsStream(String name, String value) throws Exception {
        addRequest(1, new byte[3], name, value, "echo", "indexed");
        addRequest(3, new byte[3], "echo", "indexed");
        List<Frame> received = exchangeFrames();
        assertThat(received)
                .filteredOn(frame -> frame.streamId() == 1)
                .extracting(Frame::type)
                .containsExactly((int) RST_STREAM);
        assertThat(joinData(received, 3)).hasSize(3);
    }

    @Test
    void largeHeadersGet431() throws Exception {
        addRequest(1, new byte[3], "echo", "a".repeat(1024));
        assertThat(exchangeFrames())
                .filteredOn(frame -> frame.streamId() == 1)
                .extracting(frame -> frame.headers().status().toString())
                .containsExactly("431");
    }

    @Test
    void trailersOfARefusedRequestStartNoCall() throws Exception {
        addFrame(HEADERS, END_HEADERS, 1, encodeHeaders("/", "echo", "a".repeat(1024)));
        addFrame(HEADERS, END_HEADERS | END_STREAM, 1, encodeHeaders("/"));
        exchangeFrames();
        assertThat(service.startCount).hasValue(0);
    }

    @Test
    void streamBeyondTheLimitIsRefused() throws Exception {
        for (int index = 0; index <= MAX_STREAM_COUNT; index++) {
            addFrame(HEADERS, END_HEADERS, 1 + 2 * index, encodeHeaders("/"));
        }
        assertThat(exchangeFrames())
                .filteredOn(frame -> frame.type() == RST_STREAM)
                .extracting(frame -> frame.streamId() + " "
                        + Http2Error.valueOf(frame.payload().getInt(0)))
                .containsExactly((1 + 2 * MAX_STREAM_COUNT) + " REFUSED_STREAM");
        assertThat(streamCount).hasValue(MAX_STREAM_COUNT);
    }

    @Test
    void replyFollowsAChangeOfTheInitialWindow() throws Exception {
        addFrame(SETTINGS, 0, 0, HexFormat.of().parseHex("000400000064"));
        addRequest(1, new byte[1000]);
        assertThat(joinData(exchangeFrames(), 1)).hasSize(100);

        // The window falls to -100.
        addFrame(SETTINGS, 0, 0, HexFormat.of().parseHex("000400000000"));
        addWindowUpdate(1, 150);
        assertThat(joinData(exchangeFrames(), 1)).hasSize(50);

        addFrame(SETTINGS, 0, 0, HexFormat.of().parseHex("000400010000"));
        assertThat(joinData(exchangeFrames(), 1)).hasSize(850);
    }

    @Test
    void repliesFollowTheSizeOfTheClientsHeaderTable() throws Exception {
        addRequest(1, new byte[1], "echo", "repeated");
        addRequest(3, new byte[1], "echo", "repeated");
        exchangeFrames();
        decoder.maxHeaderTableSize(0);
        addFrame(SETTINGS, 0, 0, HexFormat.of().parseHex("000100000000"));
        addRequest(5, new byte[1], "echo", "repeated");
        addRequest(7, new byte[1], "echo", "repeated");
        assertThat(exchangeFrames())
                .filteredOn(frame -> frame.type() == HEADERS)
                .extracting(frame -> frame.headers().get("echo").toString())
                .containsExactly("repeated", "repeated");
    }

    /** A small set of fields repeats blocks, and a larger one changes what their indexes mean. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 100})
    void repeatedHeaderBlocksFollowTheHeaderTable(int valueCount) throws Exception {
        Random random = new Random(valueCount);
        int valueIndex = 0;
        for (int streamId = 1; streamId < 2000; streamId += 2) {
            valueIndex = random.nextInt(3) == 0 ? random.nextInt(valueCount) : valueIndex;
            String value = "value-" + valueIndex + "x".repeat(valueIndex % 3 * 100);
            addRequest(streamId, new byte[1], "echo", value);
            sendFrames(1 << 20);
            assertThat(readFramesUntil(Frame::endsStream))
                    .filteredOn(frame -> frame.type() == HEADERS)
                    .extracting(frame -> frame.headers().get("echo").toString())
                    .containsExactly(value);
        }
    }

    @Test
    void largeRepliesTakeTurnsAndASmallOneOvertakesThem() throws Exception {
        addWindowUpdate(0, 1 << 30);
        addRequest(1, new byte[40_000]);
        addRequest(3, new byte[40_000]);
        addRequest(5, new byte[100]);
        assertThat(exchangeFrames())
                .filteredOn(frame -> frame.type() == DATA)
                .extracting(Frame::streamId)
                .containsExactly(5, 1, 3, 1, 3, 1, 3);
    }

    private List<String> readGrants() throws Exception {
        return exchangeFrames().stream()
                .filter(frame -> frame.type() == WINDOW_UPDATE && frame.streamId() != 0)
                .map(frame ->
                        frame.streamId() + ": " + Math.round(frame.payload().getInt(0) / (double) (1 << 20)) + " MiB")
                .toList();
    }

    @Test
    void criticalUploadGetsItsWholeWindowAndTheOthersShareOne() throws Exception {
        addFrame(HEADERS, END_HEADERS, 1, encodeHeaders("/"));
        for (int count = 0; count < 3; count++) {
            addFrame(DATA, 0, 1, new byte[16_384]);
        }
        addFrame(HEADERS, END_HEADERS, 3, encodeHeaders("/bulk", "content-length", "65535"));
        assertThat(readGrants()).isEmpty();

        addFrame(HEADERS, END_HEADERS, 5, encodeHeaders("/critical"));
        addFrame(HEADERS, END_HEADERS, 7, encodeHeaders("/bulk"));
        addFrame(HEADERS, END_HEADERS, 9, encodeHeaders("/bulk"));
        assertThat(readGrants()).containsExactly("5: 64 MiB", "7: 2 MiB", "9: 1 MiB");

        addFrame(DATA, END_STREAM, 7, new byte[0]);
        addFrame(RST_STREAM, 0, 9, new byte[4]);
        addFrame(HEADERS, END_HEADERS, 11, encodeHeaders("/bulk"));
        assertThat(readGrants()).containsExactly("11: 2 MiB");
    }

    @Test
    void uploadThatALargerFirstWindowCoveredGetsItsOwnWhenThatShrinks() throws Exception {
        loop.execute(() -> service.connection.setFirstWindow(256 << 10));
        addFrame(HEADERS, END_HEADERS, 1, encodeHeaders("/bulk", "content-length", "200000"));
        assertThat(readGrants()).isEmpty();

        loop.execute(() -> service.connection.setFirstWindow(65_535));
        assertThat(readGrants()).containsExactly("1: 2 MiB");
    }

    @Test
    void clientThatReadsNoAcknowledgementsIsNotRead() {
        while (!service.blocked.isDone()) {
            for (int count = 0; count < 1000; count++) {
                addFrame(PING, 0, 0, new byte[8]);
            }
            sendFrames(1 << 20);
            frames.clear();
        }
        assertThat(service.channel.bytesBeforeWritable()).isBetween(128L << 10, 160L << 10);
    }

    @Test
    void mutatedInputLeavesNoStreamOpen() throws Exception {
        Random random = new Random(11);
        for (int iteration = 0; iteration < 500; iteration++) {
            addRequest(1, new byte[20], "echo", "first");
            addWindowUpdate(1, 10);
            addRequest(3, new byte[1], "content-length", "1");
            addFrame(RST_STREAM, 0, 3, new byte[4]);
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                frames.setByte(24 + random.nextInt(frames.writerIndex() - 24), random.nextInt(1 << random.nextInt(9)));
            }
            sendFrames(1 + random.nextInt(200));
            disconnect();
            connect();
        }
    }
}
