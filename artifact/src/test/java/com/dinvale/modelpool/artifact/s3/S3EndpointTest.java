package com.dinvale.modelpool.artifact.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.artifact.StoreLocation;
import com.dinvale.modelpool.transport.NodeLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3EndpointTest {
    private static final int TLS_HANDSHAKE_RECORD = 22;

    @ParameterizedTest
    @CsvSource({
        "'', true",
        "ple.test, true",
        "'other, .example.test', false",
        "EXAMPLE.test, false",
        "*.test, false",
        "s3.example.test, false",
        "*, false"
    })
    void noProxyExcludesHostsAndDomains(String exclusions, boolean expectedProxy) {
        StoreLocation location = StoreLocation.parseLocation("s3://bucket", "https://s3.example.test", "region", null);
        Map<String, String> environment = Map.of("HTTPS_PROXY", "proxy:3128", "no_proxy", exclusions);

        assertThat(S3Proxy.findConfiguration(location, environment)
                        .orElseThrow()
                        .host())
                .isEqualTo(expectedProxy ? "proxy" : null);
    }

    @Test
    void workerStartsTlsThroughATunnel(@TempDir Path directory) throws IOException {
        Path credentials = Files.writeString(
                Files.createTempFile(directory, "credentials", ""),
                "[default]\naws_access_key_id=a\naws_secret_access_key=b\n");
        StoreLocation location =
                StoreLocation.parseLocation("s3://bucket", "https://localhost:1", "region", credentials);
        try (NodeLoop loop = new NodeLoop("test");
                ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            S3Endpoint endpoint = new S3Endpoint(
                    location, loop, Map.of("https_proxy", "http://u:p@127.0.0.1:" + proxy.getLocalPort()));

            endpoint.connect(endpoint.getContentUrl("sha256:" + "a".repeat(64)), _ -> {})
                    .join();

            try (Socket tunnel = proxy.accept()) {
                BufferedReader input = new BufferedReader(new InputStreamReader(tunnel.getInputStream(), ISO_8859_1));
                assertThat(input.lines().takeWhile(line -> !line.isEmpty()).toList())
                        .contains("CONNECT localhost:1 HTTP/1.1", "proxy-authorization: Basic dTpw");
                tunnel.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(ISO_8859_1));
                assertThat(input.read()).isEqualTo(TLS_HANDSHAKE_RECORD);
            }
        }
    }
}
