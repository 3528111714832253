package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandshakeQueueTest {
    private final List<Socket> sockets = new ArrayList<>();
    private FrontendFixture fixture;
    private SSLContext clientContext;

    @BeforeEach
    void startFrontend(@TempDir Path directory) {
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        authority.issueCertificate(
                NodeRole.GATEWAY, List.of("127.0.0.1"), Duration.ofDays(1), directory.resolve("tls"));
        clientContext = TrustedAuthorities.createClientContext(authority.getCertificateFile());
        fixture = new FrontendFixture(KeyMode.OPTIONAL, new Security(directory.resolve("tls"), false), Duration.ZERO);
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        fixture.waitUntil("no connection", () -> fixture.state.restConnectionCount.get() == 0);
        fixture.close();
    }

    private Socket sendClientHello() throws IOException {
        SSLEngine engine = clientContext.createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), hello);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.frontend.getHttpPort());
        sockets.add(socket);
        socket.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
        socket.getOutputStream().write(hello.array(), 0, hello.position());
        return socket;
    }

    private Socket connectTls() throws IOException {
        Socket socket = clientContext.getSocketFactory().createSocket("127.0.0.1", fixture.frontend.getHttpPort());
        sockets.add(socket);
        socket.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
        return socket;
    }

    private CompletableFuture<Void> blockHandshakeLoop() {
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        fixture.frontend.handshakeQueues.getFirst().loop.execute(() -> {
            blocked.complete(null);
            resumed.join();
        });
        blocked.join();
        return resumed;
    }

    @Test
    void connectionsAbandonedDuringAStallCostNoHandshake() throws IOException {
        CompletableFuture<Void> resumed = blockHandshakeLoop();
        for (int count = 0; count < 50; count++) {
            sendClientHello().close();
        }
        Socket waiting = sendClientHello();
        resumed.complete(null);

        assertThat(waiting.getInputStream().read()).isNotNegative();
        fixture.waitUntil("50 abandoned handshakes", () -> fixture.state.abandonedHandshakeCount.sum() == 50);
        assertThat(fixture.state.handshakeCount.sum()).isEqualTo(1);
    }

    @Test
    void newestConnectionGoesFirst() throws IOException {
        CompletableFuture<Void> resumed = blockHandshakeLoop();
        Socket oldest = sendClientHello();
        for (int count = 0; count < 20; count++) {
            sendClientHello();
        }
        resumed.complete(null);

        assertThat(oldest.getInputStream().read()).isNotNegative();
        assertThat(fixture.state.handshakeCount.sum()).isEqualTo(21);
    }

    @Test
    void requestsDoNotWaitForTheHandshakeLoop() throws IOException {
        Socket socket = connectTls();
        socket.getOutputStream()
                .write(RestProtocolTest.formatRequest("echo", RestProtocolTest.BODY, "")
                        .getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
        fixture.waitUntil("the move", () -> fixture.state.routingLoop.connections.size() == 1);
        CompletableFuture<Void> resumed = blockHandshakeLoop();
        try {
            String body = RestProtocolTest.createBody("x".repeat(300_000));
            socket.getOutputStream()
                    .write(RestProtocolTest.formatRequest("critical", body, "Connection: close\r\n")
                            .getBytes(UTF_8));
            assertThat(socket.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .contains("HTTP/1.1 200")
                    .endsWith("x\"]}]}");
        } finally {
            resumed.complete(null);
        }
    }
}
