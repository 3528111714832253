package com.dinvale.modelpool.transport.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class LeaderLinkTest implements LeaderLink.Listener {
    private final NodeLoop loop = new NodeLoop("test");
    private final List<Transport.Listener> listeners = new ArrayList<>();
    private final BlockingQueue<Integer> welcomingIndexes = new LinkedBlockingQueue<>();
    private Link<ControllerMessage> newestLink;

    @BeforeEach
    void startControllersAndNode() {
        Transport transport = new Transport(loop, Security.LOOPBACK);
        for (int index = 0; index < 3; index++) {
            long term = index;
            listeners.add(LinkProtocol.createControl()
                    .listen(transport, new Address("127.0.0.1", 0), () -> new WelcomingController(term)));
        }
        List<Address> addresses = listeners.stream()
                .map(listener -> new Address("127.0.0.1", listener.getPort()))
                .toList();
        loop.callAndWait(() -> new LeaderLink(transport, addresses, this));
    }

    @AfterEach
    void stopLoop() {
        loop.close();
    }

    @Test
    void dialsSameControllerAfterItsLinkCloses() throws InterruptedException {
        int leaderIndex = welcomingIndexes.take();
        loop.execute(() -> newestLink.close());
        assertThat(welcomingIndexes.take()).isEqualTo(leaderIndex);
    }

    @Test
    void dialsAnotherControllerIfLeaderHasStopped() throws InterruptedException {
        int leaderIndex = welcomingIndexes.take();
        loop.execute(() -> {
            listeners.get(leaderIndex).close();
            newestLink.close();
        });
        assertThat(welcomingIndexes.take()).isNotEqualTo(leaderIndex);
    }

    /** Without the backoff, 6 s have about 22 dials; with it, about 5. */
    @Test
    void backsOffFromAControllerThatClosesConnectionsBeforeTheHandshake(@TempDir Path directory)
            throws InterruptedException {
        new CertificateAuthority(directory.resolve("ca"))
                .issueCertificate(NodeRole.WORKER, List.of("localhost"), Duration.ofDays(1), directory.resolve("tls"));
        Semaphore dials = new Semaphore(0);
        Transport.Listener controller = new Transport(loop, Security.LOOPBACK)
                .listen(new Address("127.0.0.1", 0), TlsCredentials.Usage.NODE_SERVER, 100, channel -> {
                    dials.release();
                    channel.close();
                });
        Transport transport = new Transport(loop, new Security(directory.resolve("tls"), false));

        loop.callAndWait(
                () -> new LeaderLink(transport, List.of(new Address("127.0.0.1", controller.getPort())), this));

        dials.acquire();
        assertThat(dials.tryAcquire(13, 6, TimeUnit.SECONDS)).isFalse();
        dials.acquire();
    }

    @Test
    void connectsToAControllerWhoseHandshakesTakeLongerThanTheWelcomeTimeout(@TempDir Path directory)
            throws InterruptedException {
        welcomingIndexes.take();
        listeners.forEach(Transport.Listener::close);
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("ca"));
        for (NodeRole role : List.of(NodeRole.WORKER, NodeRole.CONTROLLER)) {
            authority.issueCertificate(role, List.of("localhost"), Duration.ofDays(1), directory.resolve(role.name()));
        }
        Transport.Listener controller = LinkProtocol.createControl()
                .listen(
                        new Transport(loop, new Security(directory.resolve("CONTROLLER"), false)),
                        new Address("127.0.0.1", 0),
                        () -> new WelcomingController(7));
        controller.channel().pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                loop.schedule(1_600_000_000, () -> context.fireChannelRead(accepted));
            }
        });

        Transport transport = new Transport(loop, new Security(directory.resolve("WORKER"), false));
        loop.callAndWait(
                () -> new LeaderLink(transport, List.of(new Address("127.0.0.1", controller.getPort())), this));

        assertThat(welcomingIndexes.poll(8, TimeUnit.SECONDS))
                .as("the term of the slow controller")
                .isEqualTo(7);
    }

    @Override
    public NodeHello createHello() {
        return NodeHello.getDefaultInstance();
    }

    @Override
    public long getPolicyRevision() {
        return 0;
    }

    @Override
    public void onWelcome(Welcome welcome) {
        welcomingIndexes.add((int) welcome.getTerm());
    }

    @Override
    public void onLeaderMessage(ControllerMessage message) {}

    /** Welcomes every node with {@code term}, and answers its heartbeats. */
    private final class WelcomingController implements LinkListener<NodeMessage, ControllerMessage> {
        private final long term;

        WelcomingController(long term) {
            this.term = term;
        }

        @Override
        public void onOpened(Link<ControllerMessage> link) {
            newestLink = link;
            link.send(ControllerMessage.newBuilder()
                    .setWelcome(Welcome.newBuilder().setTerm(term))
                    .build());
        }

        @Override
        public void onMessage(NodeMessage message, ByteBuf payload) {
            newestLink.send(ControllerMessage.getDefaultInstance());
        }

        @Override
        public void onClosed(String cause) {}
    }
}
