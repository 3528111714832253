package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
    private static final String LAST_REQUEST = "GET /v2/health/live HTTP/1.1\r\nConnection: close\r\n\r\n";

    private final NodeLoop loop = new NodeLoop("test");
    private final int port = HttpServer.listen(
                    new Transport(loop, Security.LOOPBACK),
                    new Address("127.0.0.1", 0),
                    10,
                    new NodeEndpoints(
                            Security.LOOPBACK,
                            () -> false,
                            registry -> Gauge.builder("example.size", () -> 7).register(registry)))
            .getPort();

    @AfterEach
    void stopLoop() {
        loop.close();
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        assertThat(exchange("GET /metrics HTTP/1.1\r\n\r\nGET /health HTTP/1.1\r\n\r\nGET /a\"b HTTP/1.1\r\n\r\n"
                        + LAST_REQUEST))
                .containsSubsequence(
                        "200 OK", "example_size 7", "503", "\"ready\":false", "404", "/a\\\"b", "{\"live\":true}");
    }

    @Test
    void oversizedBodyIsRefusedAndTheConnectionStaysUsable() throws IOException {
        assertThat(exchange("PUT /x HTTP/1.1\r\nContent-Length: 11\r\n\r\n01234567890"
                        + "PUT /x HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nc\r\n012345678901\r\n0\r\n\r\n"
                        + LAST_REQUEST))
                .containsSubsequence(
                        "413", "at least 11 bytes; the limit is 10", "413", "at least 12 bytes", "{\"live\":true}");
    }

    @Test
    void malformedRequestGets400() throws IOException {
        assertThat(exchange("not http\r\n\r\n")).contains("400", "malformed HTTP request");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "GET /hea", "PUT /x HTTP/1.1\r\nContent-Length: 5\r\n\r\n", "GET /health HTTP/1.1\r\n\r\n"})
    void idleConnectionsYieldToANewOne(String sentText) throws IOException {
        List<Socket> idleSockets = new ArrayList<>();
        try {
            while (idleSockets.size() < HttpServer.MAX_CONNECTIONS + 10) {
                idleSockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
                idleSockets.getLast().getOutputStream().write(sentText.getBytes(UTF_8));
            }

            assertThat(exchange(LAST_REQUEST)).contains("{\"live\":true}");
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    @Test
    void requestKeepsItsArrivalTimeWhileTheServerDoesNotRead() throws Exception {
        CompletableFuture<Long> arrival = new CompletableFuture<>();
        int callPort = HttpServer.listen(
                        new Transport(loop, Security.LOOPBACK), new Address("127.0.0.1", 0), 10, call -> {
                            arrival.complete(call.arrivalNanos());
                            return new CompletableFuture<>();
                        })
                .getPort();
        CompletableFuture<Boolean> paused = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        loop.execute(() -> {
            paused.complete(true);
            resumed.join();
        });
        paused.join();
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), callPort)) {
            socket.getOutputStream().write("PUT /x HTTP/1.1\r\nContent-Length: 1\r\n\r\n0".getBytes(UTF_8));
            Thread.sleep(500);
            long resumeNanos = System.nanoTime();
            resumed.complete(true);

            assertThat(arrival.get() - resumeNanos).isNegative();
        } finally {
            resumed.complete(true);
        }
    }

    private String exchange(String requests) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(requests.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
