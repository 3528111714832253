package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.testing.ExpectedFailure;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shipped HAProxy configuration, without TLS and health checks, in front of a socket that stands for a failing gateway. */
class HaproxyTest {
    /** HAProxy could repeat a request of this size, and must not. */
    private static final String BODY = "x".repeat(100);

    private static final String HTTP1_REQUEST = "POST /v2/models/model/infer HTTP/1.1\r\nHost: pool\r\nContent-Length: "
            + BODY.length() + "\r\n\r\n" + BODY;

    /** Scales every limit on connections, so that the tests need few file descriptors. */
    private static final int CONNECTION_LIMIT_DIVISOR = 128;

    @TempDir
    Path directory;

    @AutoClose
    private ServerSocket gateway;

    private final List<Process> processes = new ArrayList<>();
    private final List<Socket> sockets = new ArrayList<>();
    private int http1Port;

    @BeforeEach
    void openGatewayPort() throws IOException {
        gateway = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        gateway.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        assumeTrue(CommandResult.runCommand(List.of("env", "haproxy", "-v")).exitStatus() == 0);
    }

    /** Returns a port that no other process gets during the test, and on which HAProxy may listen. */
    private int reservePort() throws IOException {
        Socket reservation = new Socket();
        sockets.add(reservation);
        reservation.setReuseAddress(true);
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return reservation.getLocalPort();
    }

    private void startHaproxy(String serverTimeout) throws IOException {
        String address = "127.0.0.1:" + gateway.getLocalPort();
        http1Port = reservePort();
        String scaled = Pattern.compile("(?<=maxconn | gt )\\d+")
                .matcher(Files.readString(TestCluster.CHECKOUT.resolve("deploy/haproxy/haproxy.cfg")))
                .replaceAll(limit -> Integer.toString(Integer.parseInt(limit.group()) / CONNECTION_LIMIT_DIVISOR));
        Files.writeString(
                directory.resolve("haproxy.cfg"),
                scaled.replaceAll("bind :(800[01]).*", "bind unix@" + directory + "/$1 proto h2")
                        .replaceFirst("listen rest\\b.*\n", "$0    bind 127.0.0.1:" + http1Port + "\n")
                        .replaceAll("g\\d:8000.*", address + " no-ssl no-check pool-purge-delay 10m")
                        .replaceAll("g\\d:8001.*", address + " no-ssl no-check proto h2")
                        .replace("127.0.0.1:18000", "127.0.0.1:" + reservePort())
                        .replaceAll("verify required ca-file \\S+", "verify none")
                        // With these two, a request always finds the idle connection of the previous one.
                        .replace("global\n", "global\n    nbthread 1\n")
                        .replace("balance roundrobin", "balance first")
                        .replace("timeout connect 500ms", "timeout connect 10m")
                        .replace("timeout server 15s", "timeout server " + serverTimeout));
        startProcess();
    }

    /** A later process tells the earlier ones to stop, which is how HAProxy reloads. */
    private void startProcess() throws IOException {
        List<String> command = new ArrayList<>(List.of("haproxy", "-db", "-f", directory + "/haproxy.cfg", "-sf"));
        processes.forEach(earlier -> command.add(Long.toString(earlier.pid())));
        processes.add(new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("log").toFile()))
                .start());
        TestCluster.waitUntil(
                "HAProxy's sockets",
                () -> Files.exists(directory.resolve("8000")) && Files.exists(directory.resolve("8001")));
    }

    @AfterEach
    void stopHaproxy() throws IOException {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    /** Returns the headers and the body of the reply. */
    private String sendRequest(String socketName, String contentType) {
        return sendRequest(socketName, contentType, "", BODY);
    }

    /** An empty {@code grpcTimeout} omits that header. */
    private String sendRequest(String socketName, String contentType, String grpcTimeout, String body) {
        return sendRequest(socketName, "/v2/models/model/infer", contentType, grpcTimeout, body);
    }

    private String sendRequest(String socketName, String path, String contentType, String grpcTimeout, String body) {
        return CommandResult.runCommand(List.of(
                        "curl",
                        "--silent",
                        "--max-time",
                        "30",
                        "--include",
                        "--noproxy",
                        "*",
                        "--http2-prior-knowledge",
                        "--unix-socket",
                        directory.resolve(socketName).toString(),
                        "--header",
                        "content-type: " + contentType,
                        "--header",
                        "grpc-timeout:" + grpcTimeout,
                        "--data",
                        body,
                        "http://localhost" + path))
                .output();
    }

    @Test
    void restRequestAtAKilledGatewayGetsAFallback() throws IOException {
        startHaproxy("10m");
        var reply = CompletableFuture.supplyAsync(
                () -> sendRequest("8000", "application/json"), Thread::startVirtualThread);
        try (Socket connection = gateway.accept()) {
            readRequest(connection);
        }
        gateway.close();
        assertThat(reply.join()).startsWith("HTTP/2 504").contains("modelpool-outcome: fallback", "\"DEADLINE: ");
    }

    @ParameterizedTest(name = "reset {0}")
    @ValueSource(booleans = {false, true})
    void restRequestOnAReusedConnectionThatFailsGetsAFallbackAndIsNotRepeated(boolean reset) throws IOException {
        startHaproxy("10m");
        Socket client = connectClient();
        client.getOutputStream().write(HTTP1_REQUEST.repeat(2).getBytes(US_ASCII));
        try (Socket connection = gateway.accept()) {
            connection.setSoTimeout(gateway.getSoTimeout());
            answerRequest(connection, 200);
            readRequest(connection);
            connection.setSoLinger(reset, 0);
        }
        answerRequests(429);
        assertThat(exchangeText(client, "")).startsWith("HTTP/1.1 200");
        assertThat(exchangeText(client, "")).startsWith("HTTP/1.1 504").contains("modelpool-outcome: fallback");
    }

    private static void readRequest(Socket connection) throws IOException {
        readThrough(connection, BODY);
    }

    private static String readThrough(Socket connection, String suffix) throws IOException {
        DataInputStream input = new DataInputStream(connection.getInputStream());
        StringBuilder text = new StringBuilder();
        while (text.indexOf(suffix) < 0) {
            text.append((char) input.readUnsignedByte());
        }
        return text.toString();
    }

    private static void answerRequest(Socket connection, int status) throws IOException {
        readRequest(connection);
        connection
                .getOutputStream()
                .write(("HTTP/1.1 " + status + " \r\nContent-Length: 0\r\n\r\n").getBytes(US_ASCII));
    }

    /** Answers every request on every later connection with {@code status}. */
    private void answerRequests(int status) {
        Thread.startVirtualThread(() -> {
            try (Socket connection = gateway.accept()) {
                answerRequests(status);
                while (true) {
                    answerRequest(connection, status);
                }
            } catch (IOException expected) {
                // HAProxy has closed the connection, or the test has closed the port.
            }
        });
    }

    @Test
    void restRequestAtAPausedGatewayGetsAFallback() throws IOException {
        startHaproxy("500ms");
        assertThat(sendRequest("8000", "application/json"))
                .startsWith("HTTP/2 504")
                .contains("modelpool-outcome: fallback");
    }

    @Test
    void grpcCallAtAPausedGatewayGetsAFallback() throws IOException {
        startHaproxy("500ms");
        var reply = CompletableFuture.supplyAsync(
                () -> sendRequest("8001", "application/grpc"), Thread::startVirtualThread);
        try (Socket connection = gateway.accept()) {
            sendSettings(connection);
            assertThat(reply.join()).startsWith("HTTP/2 200").contains("modelpool-outcome: fallback", "grpc-status: 4");
        }
    }

    @Test
    void silentStreamOutlastsTheTimeoutOfARequest() throws IOException {
        startHaproxy("500ms");
        var streamReply = CompletableFuture.supplyAsync(
                () -> sendRequest(
                        "8001", "/inference.GRPCInferenceService/ModelStreamInfer", "application/grpc", "", BODY),
                Thread::startVirtualThread);
        try (Socket stream = gateway.accept()) {
            sendSettings(stream);
            readRequest(stream);
            var laterReply = CompletableFuture.supplyAsync(
                    () -> sendRequest("8001", "application/grpc"), Thread::startVirtualThread);
            try (Socket later = gateway.accept()) {
                sendSettings(later);
                assertThat(laterReply.join()).contains("modelpool-outcome: fallback");
            }
            // Status 200 ends stream 1.
            stream.getOutputStream().write(new byte[] {0, 0, 1, Http2FrameTypes.HEADERS, 5, 0, 0, 0, 1, (byte) 0x88});
            assertThat(streamReply.join()).startsWith("HTTP/2 200").doesNotContain("fallback");
        }
    }

    private static void sendSettings(Socket connection) throws IOException {
        connection.getOutputStream().write(new byte[] {0, 0, 0, Http2FrameTypes.SETTINGS, 0, 0, 0, 0, 0});
    }

    @ParameterizedTest(name = "grpc-timeout {0}, timeout server {1}")
    @CsvSource({"1S, 10m", "200m, 10m", "200000u, 10m", "99999999n, 10m", "99999999H, 500ms", "-1S, 500ms"})
    void restRequestAtAPausedGatewayGetsAFallbackAtTheShorterTimeout(String grpcTimeout, String serverTimeout)
            throws IOException {
        startHaproxy(serverTimeout);
        assertThat(sendRequest("8000", "application/json", grpcTimeout, BODY))
                .startsWith("HTTP/2 504")
                .contains("modelpool-outcome: fallback");
    }

    @Test
    void grpcCallAtAPausedGatewayGetsAFallbackAtItsTimeout() throws IOException {
        startHaproxy("10m");
        var reply = CompletableFuture.supplyAsync(
                () -> sendRequest("8001", "application/grpc", "200m", BODY), Thread::startVirtualThread);
        try (Socket connection = gateway.accept()) {
            sendSettings(connection);
            assertThat(reply.join()).startsWith("HTTP/2 200").contains("modelpool-outcome: fallback", "grpc-status: 4");
        }
    }

    @ParameterizedTest(name = "grpc-timeout {0}")
    @ValueSource(strings = {"", "1H", "1M", "60S", "60000m", "60000000u", "99999999H", "1.5S"})
    void resultWithinTheTimeoutIsNotCutOff(String grpcTimeout) throws IOException, InterruptedException {
        startHaproxy("2h");
        var reply = CompletableFuture.supplyAsync(
                () -> sendRequest("8000", "application/json", grpcTimeout, BODY), Thread::startVirtualThread);
        try (Socket connection = gateway.accept()) {
            Thread.sleep(300);
            answerRequest(connection, 200);
            assertThat(reply.join()).startsWith("HTTP/2 200");
        }
    }

    @Test
    @ExpectedFailure(journal = "no-reply-from-dead-process.md", message = "the fallback for a timeout of 1 ms")
    void restRequestAtAPausedGatewayGetsAFallbackAtItsTimeoutParameter() throws IOException {
        startHaproxy("10m");
        String body = "{\"parameters\":{\"timeout\":1000},\"inputs\":[]}";
        var reply = CompletableFuture.supplyAsync(
                () -> sendRequest("8000", "application/json", "", body), Thread::startVirtualThread);
        try (Socket connection = gateway.accept()) {
            readThrough(connection, body);
            assertThat(reply.completeOnTimeout("", 3, SECONDS).join())
                    .as("the fallback for a timeout of 1 ms")
                    .contains("modelpool-outcome: fallback");
        }
    }

    @Test
    @ExpectedFailure(journal = "no-reply-from-dead-process.md", message = "the reply to the gRPC call")
    void grpcCallAtAKilledGatewayGetsAFallback() throws IOException {
        startHaproxy("10m");
        var reply = CompletableFuture.supplyAsync(
                () -> sendRequest("8001", "application/grpc"), Thread::startVirtualThread);
        try (Socket connection = gateway.accept()) {
            sendSettings(connection);
            readRequest(connection);
        }
        gateway.close();
        assertThat(reply.join()).as("the reply to the gRPC call").contains("modelpool-outcome: fallback");
    }

    private Socket connectClient() {
        TestCluster.waitUntil("HAProxy's port", () -> {
            try {
                return sockets.add(new Socket(InetAddress.getLoopbackAddress(), http1Port));
            } catch (IOException refused) {
                return false;
            }
        });
        return sockets.getLast();
    }

    /** Returns the head of the reply. */
    private static String exchangeText(Socket client, String text) throws IOException {
        client.setSoTimeout(30_000);
        client.getOutputStream().write(text.getBytes(US_ASCII));
        return readThrough(client, "\r\n\r\n");
    }

    @Test
    void servesAsManyClientsAsAGatewayAndClosesTheNextAtOnce() throws IOException {
        startHaproxy("10m");
        answerRequests(200);
        for (int count = 0; count < 8192 / CONNECTION_LIMIT_DIVISOR; count++) {
            assertThat(exchangeText(connectClient(), HTTP1_REQUEST)).startsWith("HTTP/1.1 200");
        }
        assertThatThrownBy(() -> {
                    try (Socket client = new Socket(InetAddress.getLoopbackAddress(), http1Port)) {
                        exchangeText(client, HTTP1_REQUEST);
                    }
                })
                .isInstanceOfAny(EOFException.class, SocketException.class);
    }

    @Test
    void requestThatSpansAReloadGetsItsResult() throws IOException {
        startHaproxy("10m");
        answerRequests(200);
        Socket client = connectClient();
        // The first byte of the second request keeps the stopping process from closing the connection as idle.
        assertThat(exchangeText(client, HTTP1_REQUEST + HTTP1_REQUEST.charAt(0)))
                .startsWith("HTTP/1.1 200");
        startProcess();
        TestCluster.waitUntil(
                "the first process to close its ports",
                () -> contentOf(directory.resolve("log").toFile()).contains("Proxy rest-gateways stopped"));
        assertThat(exchangeText(client, HTTP1_REQUEST.substring(1))).startsWith("HTTP/1.1 200");
        assertThat(contentOf(directory.resolve("log").toFile()))
                .as("an interval in which no process listens on the local port")
                .doesNotContainIgnoringCase("paus");
    }
}
