package com.dinvale.modelpool.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.Cancel;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LinkTest {
    private final NodeLoop loop = new NodeLoop("test");
    private final Recorder<GatewayMessage, WorkerMessage> server = new Recorder<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopLoop() {
        loop.close();
    }

    @Test
    void smallMessageOvertakesLargeOneAndBothArriveInFull() throws Exception {
        Link<GatewayMessage> link =
                dial(Security.LOOPBACK, listen(Security.LOOPBACK)).opened.get();
        byte[] large = new byte[5_000_001];
        new Random(1).nextBytes(large);
        loop.execute(() -> {
            link.send(createMessage(1), Unpooled.wrappedBuffer(large));
            link.send(createMessage(2), Unpooled.wrappedBuffer(new byte[] {7}));
        });
        assertThat(server.received.take()).containsExactly(createMessage(2), new byte[] {7});
        assertThat(server.received.take()).containsExactly(createMessage(1), large);
    }

    @Test
    void tlsSendsManySlicesOfOneBodyWithLinearWorkAndReleasesThem() throws Exception {
        Link<GatewayMessage> link = dial(
                        issue("authority", NodeRole.GATEWAY, "client"),
                        listen(issue("authority", NodeRole.WORKER, "server")))
                .opened
                .get();
        int sliceCount = 1000;
        int sliceBytes = 2001;
        byte[] expected = new byte[sliceCount * sliceBytes];
        new Random(1).nextBytes(expected);
        AtomicInteger traversalCount = new AtomicInteger();
        CompositeByteBuf body = new CompositeByteBuf(ByteBufAllocator.DEFAULT, true, Integer.MAX_VALUE) {
            @Override
            public int nioBufferCount() {
                traversalCount.incrementAndGet();
                return super.nioBufferCount();
            }
        };
        body.writeBytes(expected);
        CompositeByteBuf payload = ByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE);
        while (body.isReadable()) {
            payload.addComponent(true, body.readRetainedSlice(sliceBytes));
        }
        body.release();
        loop.execute(() -> link.send(createMessage(1), payload));
        assertThat(server.received.take()).containsExactly(createMessage(1), expected);
        assertThat(traversalCount).hasValueLessThan(3 * sliceCount);
        assertThat(loop.callAndWait(body::refCnt)).isZero();
    }

    @Test
    void peerThatDoesNotReadLosesItsLink() throws Exception {
        var client = dial(Security.LOOPBACK, listen(Security.LOOPBACK));
        Link<GatewayMessage> link = client.opened.get();
        server.opened.get().getChannel().config().setAutoRead(false);
        byte[] payload = new byte[Link.FRAGMENT_BYTES];
        loop.execute(() -> {
            for (int index = 0; index < 4000; index++) {
                link.send(createMessage(index), Unpooled.wrappedBuffer(payload));
            }
        });
        assertThat(client.closed.get()).isEqualTo("connection closed");
    }

    @Test
    void wrongPortNamesBothProtocols() throws Exception {
        Recorder<ControllerMessage, NodeMessage> client = new Recorder<>();
        LinkProtocol.createControl().dial(new Transport(loop, Security.LOOPBACK), listen(Security.LOOPBACK), client);
        assertThat(client.closed.get()).contains("speaks protocol 2", "expected protocol 1");
        assertThat(client.opened).isNotDone();
    }

    @Test
    void portInUseNamesTheAddress() {
        Address address = listen(Security.LOOPBACK);
        assertThatThrownBy(() -> LinkProtocol.createDispatch()
                        .listen(new Transport(loop, Security.LOOPBACK), address, () -> server))
                .isInstanceOf(OperationFailedException.class)
                .hasMessageContainingAll(address.toString(), "in use");
    }

    @Test
    void plaintextOffLoopbackIsRefused() {
        assertThatThrownBy(() -> LinkProtocol.createDispatch()
                        .listen(new Transport(loop, Security.LOOPBACK), new Address("0.0.0.0", 0), () -> server))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("--tls-dir");
    }

    @Test
    void tlsAcceptsOnlyTheExpectedRoleFromTheSameAuthority() throws Exception {
        Address address = listen(issue("authority", NodeRole.WORKER, "server"));
        for (Security untrusted : List.of(
                Security.LOOPBACK,
                issue("authority", NodeRole.MONITOR, "monitor"),
                issue("other", NodeRole.GATEWAY, "foreign"))) {
            dial(untrusted, address).closed.get();
            assertThat(server.opened).isNotDone();
        }
        Link<GatewayMessage> link = dial(issue("authority", NodeRole.GATEWAY, "client"), address)
                .opened
                .get();
        loop.execute(() -> link.send(createMessage(3)));
        assertThat(server.received.take()).containsExactly(createMessage(3), new byte[0]);
    }

    @Test
    void untrustedCertificateIsNamedAsTheCause() throws Exception {
        Address address = listen(issue("authority", NodeRole.WORKER, "server"));
        assertThat(dial(issue("other", NodeRole.GATEWAY, "client"), address)
                        .closed
                        .get())
                .containsPattern("(?i)certification path|signature|trust anchor");
    }

    @Test
    void replacedCredentialsApplyToNewLinks() throws Exception {
        Address address = listen(issue("old", NodeRole.WORKER, "server"));
        Security client = issue("new", NodeRole.GATEWAY, "client");
        var before = dial(client, address);
        before.closed.get();
        assertThat(before.opened).isNotDone();
        issue("new", NodeRole.WORKER, "server");
        dialUntilOpened(client, address);
        assertThat(server.opened.get()).isNotNull();
    }

    @Test
    @ExpectedFailure(journal = "leaked-node-key.md", message = "the link of the untrusted certificate is closed")
    void removalOfAnAuthorityClosesTheLinksOfItsCertificates() throws Exception {
        Security worker = issue("old", NodeRole.WORKER, "server");
        Address address = listen(worker);
        Security leaked = issue("old", NodeRole.GATEWAY, "client");
        Link<GatewayMessage> link = dial(leaked, address).opened.get();
        Channel accepted = server.opened.get().getChannel();
        issue("new", NodeRole.WORKER, "server");
        worker.getCredentials().reloadChangedFiles();
        var later = dial(leaked, address);
        later.closed.get();
        assertThat(later.opened).isNotDone();

        loop.execute(() -> link.send(createMessage(1)));
        assertThat(accepted.closeFuture().await(2, TimeUnit.SECONDS))
                .as("the link of the untrusted certificate is closed")
                .isTrue();
    }

    @Test
    void certificateWithoutItsKeyDoesNotReplaceTheCredentials() throws Exception {
        Security worker = issue("authority", NodeRole.WORKER, "server");
        Address address = listen(worker);
        Security client = issue("authority", NodeRole.GATEWAY, "client");
        issue("authority", NodeRole.WORKER, "next");
        Files.copy(
                directory.resolve("next/tls.crt"),
                directory.resolve("server/tls.crt"),
                StandardCopyOption.REPLACE_EXISTING);
        worker.getCredentials().reloadChangedFiles();
        assertThat(dial(client, address).opened.get(30, TimeUnit.SECONDS)).isNotNull();
        assertThatThrownBy(() -> new Security(directory.resolve("server"), false))
                .hasMessageContaining("tls.key is not the key of tls.crt");
    }

    @Test
    void silentConnectionsAreBoundedAndDoNotLockOutAHandshake() throws Exception {
        Address address = listen(issue("authority", NodeRole.WORKER, "server"));
        Security client = issue("authority", NodeRole.GATEWAY, "client");
        List<Socket> silent = new ArrayList<>();
        try {
            for (int index = 0; index < 300; index++) {
                silent.add(new Socket(address.host(), address.port()));
            }
            dialUntilOpened(client, address);
            assertThat(silent).filteredOn(LinkTest::isOpen).hasSizeBetween(1, 255);
            assertThat(server.opened.get()).isNotNull();
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void handshakeFinishesWhileTheLoopIsBlocked() throws Exception {
        Security worker = issue("authority", NodeRole.WORKER, "server");
        Security client = issue("authority", NodeRole.GATEWAY, "client");
        try (NodeLoop clientLoop = new NodeLoop("client")) {
            CompletableFuture<Void> unblocked = new CompletableFuture<>();
            clientLoop.execute(unblocked::join);
            CompletableFuture<Channel> accepted = new CompletableFuture<>();
            int port = new Transport(loop, worker)
                    .listen(new Address("localhost", 0), TlsCredentials.Usage.NODE_SERVER, 1, accepted::complete)
                    .getPort();
            new Transport(clientLoop, client).connect(new Address("localhost", port), channel -> {});
            assertThat(TlsCredentials.findPeerRole(accepted.get())).isEqualTo(NodeRole.GATEWAY);
            unblocked.complete(null);
        }
    }

    private static boolean isOpen(Socket socket) {
        try {
            socket.setSoTimeout(1);
            return socket.getInputStream().read() >= 0;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    private void dialUntilOpened(Security security, Address address) throws Exception {
        Recorder<WorkerMessage, GatewayMessage> client;
        do {
            Thread.sleep(20);
            client = dial(security, address);
            CompletableFuture.anyOf(client.opened, client.closed).get();
        } while (!client.opened.isDone());
    }

    private Security issue(String authority, NodeRole role, String name) {
        new CertificateAuthority(directory.resolve(authority))
                .issueCertificate(role, List.of("localhost"), Duration.ofDays(1), directory.resolve(name));
        return new Security(directory.resolve(name), false);
    }

    private Address listen(Security security) {
        return new Address(
                "localhost",
                LinkProtocol.createDispatch()
                        .listen(new Transport(loop, security), new Address("localhost", 0), () -> server)
                        .getPort());
    }

    private Recorder<WorkerMessage, GatewayMessage> dial(Security security, Address address) {
        Recorder<WorkerMessage, GatewayMessage> client = new Recorder<>();
        LinkProtocol.createDispatch().dial(new Transport(loop, security), address, client);
        return client;
    }

    static GatewayMessage createMessage(long id) {
        return GatewayMessage.newBuilder()
                .setCancel(Cancel.newBuilder().setAttemptId(id))
                .build();
    }

    static final class Recorder<R extends MessageLite, S extends MessageLite> implements LinkListener<R, S> {
        final CompletableFuture<Link<S>> opened = new CompletableFuture<>();
        final CompletableFuture<String> closed = new CompletableFuture<>();
        final BlockingQueue<List<Object>> received = new LinkedBlockingQueue<>();

        @Override
        public void onOpened(Link<S> link) {
            opened.complete(link);
        }

        @Override
        public void onMessage(R message, ByteBuf payload) {
            received.add(List.of(message, ByteBufUtil.getBytes(payload)));
        }

        @Override
        public void onClosed(String cause) {
            closed.complete(cause);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backlogOfLargeMessagesClosesOnlyALinkWithoutProgress(boolean peerReads) throws Exception {
        var client = dial(Security.LOOPBACK, listen(Security.LOOPBACK));
        Link<GatewayMessage> link = client.opened.get();
        if (!peerReads) {
            // The decoder would ask for more, because it passes nothing down the pipeline.
            server.opened.get().getChannel().config().setAutoRead(false);
            server.opened.get().getChannel().pipeline().remove(LinkHandler.class);
        }
        byte[] payload = new byte[1 << 20];

        assertThat(loop.callAndWait(() -> {
                    for (int index = 0; index < 200; index++) {
                        link.send(createMessage(index), Unpooled.wrappedBuffer(payload));
                    }
                    return link.isBackedUp();
                }))
                .isTrue();

        if (peerReads) {
            for (int index = 0; index < 200; index++) {
                assertThat(server.received.poll(10, TimeUnit.SECONDS)).isNotNull();
            }
        } else {
            assertThat(client.closed.get()).isEqualTo("connection closed");
        }
    }
}
