package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.PeerReply;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Under TLS, each of a controller's three listeners refuses a caller without the right credentials. */
class ControllerTlsTest {
    private static final LinkProtocol<PeerRequest, PeerReply> PEER_PROTOCOL = new LinkProtocol<>(
            7, PeerRequest.parser(), PeerReply.parser(), Set.of(NodeRole.CONTROLLER), NodeRole.CONTROLLER);

    @TempDir
    Path directory;

    @Test
    void listenersRefuseCallersWithoutCredentials() throws IOException {
        try (ControllerFixture fixture = new ControllerFixture(
                directory, ClusterSpec.createSmall(1, 1, 3).withNetwork(false, true))) {
            fixture.writeValue(5);
            fixture.assertValueEverywhere(5);
            ClusterManifest manifest = fixture.cluster.getCluster().getManifest();
            ClusterNode node = fixture.cluster.getProcesses().getNode(fixture.findLeader());
            Address raft = findAddress(node, "--raft-port");
            Address link = findAddress(node, "--link-port");

            try (AdminClient unauthenticated =
                    new AdminClient(List.of(node.parseHttpAddress()), "wrong", manifest.findAuthorityFile())) {
                for (String path : List.of("/v1/pool", "/v1/members", "/v1/snapshot", "/metrics")) {
                    assertThat(unauthenticated.sendRequest("GET", path, null).status())
                            .as(path)
                            .isEqualTo(401);
                }
            }
            for (Address address : List.of(raft, link)) {
                assertThat(readWithoutCertificate(address, manifest.findAuthorityFile()))
                        .isEqualTo(-1);
            }

            PeerRequest status = PeerRequest.newBuilder().setCallId(1).build();
            assertThat(exchangeMessage(PEER_PROTOCOL, raft, createSecurity("controller"), status))
                    .isPresent();
            assertThat(exchangeMessage(PEER_PROTOCOL, raft, createSecurity("worker"), status))
                    .isEmpty();
            assertThat(exchangeMessage(PEER_PROTOCOL, raft, Security.LOOPBACK, status))
                    .isEmpty();

            NodeMessage hello = NodeMessage.newBuilder()
                    .setHello(NodeHello.newBuilder()
                            .setNodeId("visitor")
                            .setGateway(GatewaySpec.newBuilder().setPoolSchemaVersion(ModelSchema.VERSION)))
                    .build();
            assertThat(exchangeMessage(LinkProtocol.createControl(), link, Security.LOOPBACK, hello))
                    .isEmpty();
            assertThat(exchangeMessage(LinkProtocol.createControl(), link, createSecurity("monitor"), hello))
                    .isEmpty();
            ControllerMessage reply = exchangeMessage(
                            LinkProtocol.createControl(), link, createSecurity("worker"), hello)
                    .orElseThrow();
            assertThat(reply.getRedirect().getErrorMessage()).contains("its certificate is for a worker");
        }
    }

    private Security createSecurity(String role) {
        return new Security(directory.resolve("tls").resolve(role), false);
    }

    private static Address findAddress(ClusterNode node, String option) {
        return new Address(
                node.parseHttpAddress().host(),
                Integer.parseInt(node.command().get(node.command().indexOf(option) + 1)));
    }

    /** Returns the first byte that the listener sends, or -1 if it ends the connection before. */
    private static int readWithoutCertificate(Address address, Path authorityFile) throws IOException {
        try (Socket socket = TrustedAuthorities.createClientContext(authorityFile)
                .getSocketFactory()
                .createSocket(address.host(), address.port())) {
            try {
                return socket.getInputStream().read();
            } catch (IOException e) {
                return -1;
            }
        }
    }

    /** Returns the first reply to {@code request}; empty if the link closes without one. */
    private static <C extends MessageLite, S extends MessageLite> Optional<S> exchangeMessage(
            LinkProtocol<C, S> protocol, Address address, Security security, C request) {
        CompletableFuture<Optional<S>> reply = new CompletableFuture<>();
        try (NodeLoop loop = new NodeLoop("visitor")) {
            protocol.dial(new Transport(loop, security), address, new LinkListener<>() {
                @Override
                public void onOpened(Link<C> link) {
                    link.send(request);
                }

                @Override
                public void onMessage(S message, ByteBuf payload) {
                    reply.complete(Optional.of(message));
                }

                @Override
                public void onClosed(String cause) {
                    reply.complete(Optional.empty());
                }
            });
            return reply.orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        }
    }
}
