package com.dinvale.modelpool.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import org.junit.jupiter.api.Test;

class SocketDiagnosticsTest {
    @Test
    void connectionIsPendingOnlyUntilItIsAccepted() throws IOException {
        try (SocketDiagnostics diagnostics = new SocketDiagnostics();
                ServerSocketChannel listener = ServerSocketChannel.open();
                Selector selector = Selector.open();
                Socket client = new Socket()) {
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
            client.connect(listener.getLocalAddress());
            selector.select();
            assertThat(diagnostics.hasPendingConnection(client.getPort())).isTrue();
            try (var _ = listener.accept()) {
                assertThat(diagnostics.hasPendingConnection(client.getPort())).isFalse();
            }
        }
    }
}
