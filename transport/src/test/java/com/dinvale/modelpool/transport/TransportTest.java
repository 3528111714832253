package com.dinvale.modelpool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import io.netty.channel.Channel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransportTest {
    @Test
    void movedListenerAcceptsWhileItsLoopIsBlocked(@TempDir Path directory) {
        Path credentials = directory.resolve("controller");
        new CertificateAuthority(directory.resolve("authority"))
                .issueCertificate(NodeRole.CONTROLLER, List.of("localhost"), Duration.ofDays(1), credentials);
        Security security = new Security(credentials, false);
        try (NodeLoop serverLoop = new NodeLoop("server");
                NodeLoop clientLoop = new NodeLoop("client")) {
            Transport server = new Transport(serverLoop, security);
            Transport client = new Transport(clientLoop, security);
            Transport.Listener listener =
                    server.listen(new Address("127.0.0.1", 0), TlsCredentials.Usage.NODE_SERVER, 1, accepted -> {});
            server.moveToHandshakeLoop(listener);
            Address address = new Address("127.0.0.1", listener.getPort());

            Channel channel = serverLoop.callAndWait(
                    () -> client.connect(address, opened -> {}).join());

            assertThat(TlsCredentials.findPeerRole(channel)).isEqualTo(NodeRole.CONTROLLER);
        }
    }
}
