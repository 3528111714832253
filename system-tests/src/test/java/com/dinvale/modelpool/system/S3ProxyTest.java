package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3ProxyTest {
    private static final String CHALLENGE = """
            HTTP/1.1 407 Proxy Authentication Required\r
            Proxy-Authenticate: Basic realm="proxy"\r
            Connection: close\r
            Content-Length: 0\r
            \r
            """;

    private final Set<String> contactedNames = ConcurrentHashMap.newKeySet();

    private static List<String> createPushCommand(String proxyUrl, String endpointUrl, Path file) {
        return List.of(
                "env",
                "-uHTTP_PROXY",
                "-uhttp_proxy",
                "-uhttps_proxy",
                "-uNO_PROXY",
                "-uno_proxy",
                "HTTPS_PROXY=" + proxyUrl,
                "AWS_ACCESS_KEY_ID=mock",
                "AWS_SECRET_ACCESS_KEY=mock",
                TestCluster.INSTALLATION.getExecutable().toString(),
                "push",
                "--store=s3://bucket/prefix",
                "--s3-region=us-east-1",
                "--s3-endpoint=" + endpointUrl,
                file.toString());
    }

    @Test
    void pushToAnHttpsEndpointUsesHttpsProxy(@TempDir Path directory) throws IOException {
        try (ServerSocket proxy = startListener("proxy");
                ServerSocket endpoint = startListener("endpoint")) {
            CommandResult.runCommand(createPushCommand(
                    "http://127.0.0.1:" + proxy.getLocalPort(),
                    "https://127.0.0.1:" + endpoint.getLocalPort(),
                    Files.writeString(directory.resolve("artifact"), "content")));
        }

        assertThat(contactedNames).as("contacted %s", contactedNames).containsExactly("proxy");
    }

    @Test
    void pushAnswersTheChallengeOfAProxyWithItsPassword(@TempDir Path directory) throws IOException {
        Set<String> headerLines = ConcurrentHashMap.newKeySet();
        try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                ServerSocket endpoint = startListener("endpoint")) {
            Thread.startVirtualThread(() -> {
                while (!proxy.isClosed()) {
                    try (Socket client = proxy.accept()) {
                        new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1))
                                .lines()
                                .takeWhile(line -> !line.isEmpty())
                                .forEach(headerLines::add);
                        client.getOutputStream().write(CHALLENGE.getBytes(ISO_8859_1));
                    } catch (IOException e) {
                        // The listener is closed.
                    }
                }
            });
            CommandResult.runCommand(createPushCommand(
                    "http://u:p@127.0.0.1:" + proxy.getLocalPort(),
                    "https://127.0.0.1:" + endpoint.getLocalPort(),
                    Files.writeString(directory.resolve("artifact"), "content")));
        }

        assertThat(headerLines).contains("Proxy-Authorization: Basic dTpw");
    }

    private ServerSocket startListener(String name) throws IOException {
        ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> {
            while (!listener.isClosed()) {
                try (Socket _ = listener.accept()) {
                    contactedNames.add(name);
                } catch (IOException e) {
                    // The listener is closed.
                }
            }
        });
        return listener;
    }
}
