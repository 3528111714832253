package com.dinvale.modelpool.transport.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
