package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.proxy.ProxyNode;
import com.dinvale.modelpool.proxy.ProxySettings;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.Security;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** One set of tests of a connection's edges, for a gateway and for the proxy, with and without TLS. */
@ParameterizedClass(name = "proxied {0}, TLS {1}")
@CsvSource({"false, false", "false, true", "true, false", "true, true"})
class ConnectionEdgesTest {
    private static final String BODY = "{\"parameters\":{\"binary_data_output\":true},\"inputs\":[]}";

    /** Read before the tests, because loading {@link TestCluster} may run a build that outlasts a socket's timeout. */
    private static final Duration DRAIN_TIMEOUT = TestCluster.TIMEOUT;

    private final boolean proxied;
    private final boolean tls;
    private InProcessGateway gateway;
    private ProxyNode proxy;
    private SSLContext clientContext;
    private CompletableFuture<Void> stopped;
    private Socket tcpSocket;
    private Socket socket;
    private DataInputStream input;

    private record Frame(int type, int flags, int payloadBytes) {
        boolean endsStream() {
            return type <= Http2FrameTypes.HEADERS && (flags & Http2Flags.END_STREAM) != 0;
        }
    }

    ConnectionEdgesTest(boolean proxied, boolean tls) {
        this.proxied = proxied;
        this.tls = tls;
    }

    @BeforeEach
    void startServers(@TempDir Path directory) {
        Security security = Security.LOOPBACK;
        if (tls) {
            CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
            authority.issueCertificate(
                    NodeRole.GATEWAY, List.of("127.0.0.1"), Duration.ofDays(1), directory.resolve("tls"));
            clientContext = TrustedAuthorities.createClientContext(authority.getCertificateFile());
            security = new Security(directory.resolve("tls"), false);
        }
        gateway = new InProcessGateway(proxied ? Security.LOOPBACK : security);
        if (proxied) {
            Address anyPort = new Address("127.0.0.1", 0);
            proxy = ProxyNode.start(new ProxySettings(
                    anyPort,
                    anyPort,
                    security,
                    false,
                    List.of(new Address("127.0.0.1", gateway.frontend.getGrpcPort())),
                    "",
                    null,
                    false,
                    1,
                    256 << 20,
                    DRAIN_TIMEOUT,
                    Duration.ZERO));
        }
    }

    @AfterEach
    void stopServers() throws IOException {
        tcpSocket.close();
        if (stopped == null && proxied) {
            proxy.drainAndStop();
        } else if (stopped != null) {
            stopped.join();
        }
        gateway.close();
    }

    private void startDrain() {
        stopped = CompletableFuture.runAsync(
                proxied
                        ? proxy::drainAndStop
                        : () -> {
                            gateway.frontend.drain(DRAIN_TIMEOUT, () -> {});
                            gateway.frontend.close();
                        },
                Thread::startVirtualThread);
    }

    private void connect(int port) throws IOException {
        tcpSocket = new Socket();
        tcpSocket.setReceiveBufferSize(64 << 10);
        tcpSocket.setSoTimeout(20_000);
        tcpSocket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket = tls ? clientContext.getSocketFactory().createSocket(tcpSocket, "127.0.0.1", port, true) : tcpSocket;
        input = new DataInputStream(socket.getInputStream());
    }

    private void sendHttp1(String text) throws IOException {
        if (socket == null) {
            connect(proxied ? proxy.getHttpPort() : gateway.frontend.getHttpPort());
        }
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    private static String formatRequest(String model, String headers) {
        return "POST /v2/models/" + model + "/infer HTTP/1.1\r\n" + headers + "Content-Length: " + BODY.length()
                + "\r\n\r\n" + BODY;
    }

    /** Reads one whole reply, and returns its head in lower case. */
    private String readReply() throws IOException {
        StringBuilder text = new StringBuilder();
        while (text.indexOf("\r\n\r\n") < 0) {
            text.append((char) input.readUnsignedByte());
        }
        String head = text.toString().toLowerCase(Locale.ROOT);
        input.readFully(new byte[Integer.parseInt(head.replaceFirst("(?s).*\ncontent-length: (\\d+).*", "$1"))]);
        return head;
    }

    private void writeFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(9 + payload.length)
                        .putInt(payload.length << 8 | type)
                        .put((byte) flags)
                        .putInt(streamId)
                        .put(payload)
                        .array());
    }

    private Frame readFrame() throws IOException {
        int lengthAndType = input.readInt();
        int flags = input.readByte();
        input.skipNBytes(Integer.BYTES);
        return new Frame(lengthAndType & 0xff, flags, input.readNBytes(lengthAndType >>> 8).length);
    }

    /** Opens an HTTP/2 connection with large windows, and sends the headers of stream 1. Returns when it sent those. */
    private long startStream(String model, int bodyBytes) throws IOException, Http2Exception {
        connect(proxied ? proxy.getGrpcPort() : gateway.frontend.getGrpcPort());
        socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        writeFrame(
                Http2FrameTypes.SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6).putShort((short) 4).putInt(1 << 30).array());
        writeFrame(
                Http2FrameTypes.WINDOW_UPDATE,
                0,
                0,
                ByteBuffer.allocate(4).putInt(1 << 30).array());
        ByteBuf block = Unpooled.buffer();
        new DefaultHttp2HeadersEncoder()
                .encodeHeaders(
                        1,
                        new DefaultHttp2Headers()
                                .method("POST")
                                .scheme("http")
                                .authority("localhost")
                                .path("/v2/models/" + model + "/infer")
                                .setInt("content-length", bodyBytes),
                        block);
        long startNanos = System.nanoTime();
        writeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, 1, ByteBufUtil.getBytes(block));
        return startNanos;
    }

    @Test
    void answersEveryPipelinedRequest() throws IOException {
        sendHttp1(formatRequest("echo", "").repeat(200));
        for (int count = 0; count < 200; count++) {
            assertThat(readReply()).startsWith("http/1.1 200");
        }
    }

    @Test
    void sendsLargeResultsInFullAfterAHalfClose() throws IOException {
        sendHttp1(formatRequest("large", "").repeat(2));
        tcpSocket.shutdownOutput();
        assertThat(List.of(readReply(), readReply())).allMatch(head -> head.startsWith("http/1.1 200"));
    }

    @Test
    void closedConnectionCancelsItsRequest() throws IOException {
        sendHttp1(formatRequest("echo", ""));
        readReply();
        sendHttp1(formatRequest("hold", ""));
        TestCluster.waitUntil("the request", () -> gateway.heldCount.get() > 0);
        tcpSocket.close();
        TestCluster.waitUntil("its cancellation", () -> gateway.heldCount.get() == 0);
    }

    @Test
    void invalidReplyHasItsOwnStatusAndNoFallback() throws IOException {
        sendHttp1(formatRequest("echo", ""));
        readReply();
        sendHttp1(formatRequest("echo", "Cookie: " + "x".repeat(9000) + "\r\n"));
        assertThat(readReply())
                .startsWith("http/1.1 431")
                .contains("modelpool-outcome: invalid")
                .doesNotContain("modelpool-fallback");
    }

    @Test
    void idleConnectionIsClosedWithoutAnUnrequestedReply() throws IOException {
        sendHttp1(formatRequest("echo", ""));
        readReply();
        startDrain();
        assertThat(input.readAllBytes()).asString(US_ASCII).isEmpty();
    }

    @Test
    void idleConnectionHasAReplyForARequestDuringTheDrain() throws IOException {
        sendHttp1(formatRequest("echo", ""));
        readReply();
        startDrain();
        stopped.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        sendHttp1(formatRequest("echo", ""));
        assertThat(readReply()).contains("connection: close");
    }

    @Test
    @ExpectedFailure(journal = "unrequested-reply.md", message = "the reply to a request that crosses the close")
    void requestThatCrossesTheCloseOfAnIdleConnectionHasAReply() throws IOException {
        sendHttp1(formatRequest("echo", ""));
        readReply();
        startDrain();
        stopped.join();
        assertThatCode(() -> {
                    sendHttp1(formatRequest("echo", ""));
                    readReply();
                })
                .as("the reply to a request that crosses the close")
                .doesNotThrowAnyException();
    }

    @Test
    void clientThatDropsStreamsGetsGoAwayOnlyAfterItsReply() throws Exception {
        startStream("echo", BODY.length());
        // Python's h2 restates the defaults of the header table size and the frame size.
        writeFrame(Http2FrameTypes.SETTINGS, 0, 0, HexFormat.of().parseHex("000100001000" + "000500004000"));
        writeFrame(Http2FrameTypes.PING, 0, 0, new byte[8]);
        readFrameTypesUntil(frame -> frame.type() == Http2FrameTypes.PING);
        startDrain();
        stopped.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
        writeFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1, BODY.getBytes(US_ASCII));
        assertThat(readFrameTypesUntil(Frame::endsStream)).doesNotContain((int) Http2FrameTypes.GO_AWAY);
        assertThat(readFrame().type()).isEqualTo(Http2FrameTypes.GO_AWAY);
    }

    private List<Integer> readFrameTypesUntil(Predicate<Frame> isLast) throws IOException {
        List<Integer> types = new ArrayList<>();
        for (Frame frame = readFrame(); !isLast.test(frame); frame = readFrame()) {
            types.add(frame.type());
        }
        return types;
    }

    @Test
    void drainDeliversAResultThatIsStillInTransit() throws Exception {
        startStream("large", BODY.length());
        writeFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1, BODY.getBytes(US_ASCII));
        // The rest fits the server's send buffer, so its call has ended.
        for (int byteCount = 0; byteCount < InProcessGateway.LARGE_BYTES - (512 << 10); ) {
            byteCount += readFrame().payloadBytes();
        }
        startDrain();
        stopped.copy().completeOnTimeout(null, 4, TimeUnit.SECONDS).join();
        do {
            writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, new byte[] {0, 0, 0, 1});
        } while (!readFrame().endsStream());
        assertThat(readFrame().type()).isEqualTo(Http2FrameTypes.GO_AWAY);
    }

    @Test
    void earlyRefusalIsNotResetAtOnce() throws Exception {
        long startNanos = startStream("echo", 100 << 20);
        boolean refused = false;
        for (Frame frame = readFrame(); frame.type() != Http2FrameTypes.RST_STREAM; frame = readFrame()) {
            refused |= frame.endsStream();
        }
        assertThat(refused).isTrue();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
    }
}
