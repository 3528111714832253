package com.dinvale.modelpool.artifact.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimedInputStreamTest {
    @Test
    void bodyThatStopsHalfwayEndsInAnError() throws Exception {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(200, 2);
                    exchange.getResponseBody().write(1);
                    exchange.getResponseBody().flush();
                });
        server.start();
        try (HttpClient client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            InputStream body = client.send(
                            HttpRequest.newBuilder(URI.create("http://127.0.0.1:"
                                            + server.getAddress().getPort()))
                                    .build(),
                            HttpResponse.BodyHandlers.ofInputStream())
                    .body();

            assertThatThrownBy(new TimedInputStream(body, Duration.ofSeconds(1))::readAllBytes)
                    .hasMessage("the store sent nothing for 1 s");
        } finally {
            server.stop(0);
        }
    }
}
