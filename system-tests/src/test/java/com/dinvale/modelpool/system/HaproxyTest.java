package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped HAProxy configuration, without TLS and health checks, in front of a socket that stands for a failing gateway. */
class HaproxyTest {
    /** HAProxy could repeat a request of this size, and must not. */
    private static final int BODY_BYTES = 100;

    @TempDir
    Path directory;

    @AutoClose
    private ServerSocket gateway;

    private Process haproxy;

    @BeforeEach
    void openGatewayPort() throws IOException {
        gateway = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        gateway.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        assumeTrue(CommandResult.runCommand(List.of("env", "haproxy", "-v")).exitStatus() == 0);
    }

    private void startHaproxy(String serverTimeout) throws IOException {
        String address = "127.0.0.1:" + gateway.getLocalPort();
        int localPort;
        try (ServerSocket unused = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            localPort = unused.getLocalPort();
        }
        Path file = Files.writeString(
                directory.resolve("haproxy.cfg"),
                Files.readString(TestCluster.CHECKOUT.resolve("deploy/haproxy/haproxy.cfg"))
                        .replaceAll("bind :(800[01]).*", "bind unix@" + directory + "/$1 proto h2")
                        .replaceAll("g\\d:8000.*", address + " no-ssl no-check")
                        .replaceAll("g\\d:8001.*", address + " no-ssl no-check proto h2")
                        .replace("127.0.0.1:18000", "127.0.0.2:" + localPort)
                        .replaceAll("verify required ca-file \\S+", "verify none")
                        .replaceAll("maxconn.*", "")
                        .replace("global\n", "global\n    maxconn 100\n")
                        .replace("timeout connect 500ms", "timeout connect 10m")
                        .replace("timeout server 15s", "timeout server " + serverTimeout));
        haproxy = new ProcessBuilder("haproxy", "-db", "-f", file.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        TestCluster.waitUntil(
                "HAProxy's sockets",
                () -> Files.exists(directory.resolve("8000")) && Files.exists(directory.resolve("8001")));
    }

    @AfterEach
    void stopHaproxy() {
        if (haproxy != null) {
            haproxy.destroyForcibly().onExit().join();
        }
    }

    /** Returns the headers and the body of the reply. */
    private String sendRequest(String socketName, String contentType) {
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
                        "--data",
                        "x".repeat(BODY_BYTES),
                        "http://localhost/v2/models/model/infer"))
                .output();
    }

    @Test
    void restRequestAtAKilledGatewayGetsAFallback() throws IOException {
        startHaproxy("10m");
        var reply = CompletableFuture.supplyAsync(
                () -> sendRequest("8000", "application/json"), Thread::startVirtualThread);
        try (Socket connection = gateway.accept()) {
            connection.getInputStream().skipNBytes(BODY_BYTES);
        }
        gateway.close();
        assertThat(reply.join()).startsWith("HTTP/2 504").contains("modelpool-outcome: fallback", "\"DEADLINE: ");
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
            connection.getOutputStream().write(new byte[] {0, 0, 0, Http2FrameTypes.SETTINGS, 0, 0, 0, 0, 0});
            assertThat(reply.join()).startsWith("HTTP/2 200").contains("modelpool-outcome: fallback", "grpc-status: 4");
        }
    }
}
