package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
    private final Set<String> contactedNames = ConcurrentHashMap.newKeySet();

    @Test
    void pushToAnHttpsEndpointUsesHttpsProxy(@TempDir Path directory) throws IOException {
        try (ServerSocket proxy = startListener("proxy");
                ServerSocket endpoint = startListener("endpoint")) {
            CommandResult.runCommand(List.of(
                    "env",
                    "-uHTTP_PROXY",
                    "-uhttp_proxy",
                    "-uhttps_proxy",
                    "-uNO_PROXY",
                    "-uno_proxy",
                    "HTTPS_PROXY=http://127.0.0.1:" + proxy.getLocalPort(),
                    "AWS_ACCESS_KEY_ID=mock",
                    "AWS_SECRET_ACCESS_KEY=mock",
                    TestCluster.INSTALLATION.getExecutable().toString(),
                    "push",
                    "--store=s3://bucket/prefix",
                    "--s3-region=us-east-1",
                    "--s3-endpoint=https://127.0.0.1:" + endpoint.getLocalPort(),
                    Files.writeString(directory.resolve("artifact"), "content").toString()));
        }

        assertThat(contactedNames).as("contacted %s", contactedNames).containsExactly("proxy");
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
