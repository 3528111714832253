package com.dinvale.modelpool.transport.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Redirect;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A {@link LeaderLink} among three controllers that keep standby links. */
@Timeout(60)
class StandbyLinksTest implements LeaderLink.Listener {

    /** A stall of the loop for one period ends a standby link, whose heartbeat then looks unanswered. */
    private static final long PERIOD_NANOS = 2_500_000_000L;

    private final NodeLoop loop = new NodeLoop("test");
    private final Transport transport = new Transport(loop, Security.LOOPBACK);
    private final List<Controller> controllers =
            Stream.generate(Controller::new).limit(3).toList();
    private final BlockingQueue<String> leaderAddresses = new LinkedBlockingQueue<>();
    private volatile Controller leader = controllers.getFirst();
    private volatile boolean acceptsStandbyLinks = true;
    private volatile boolean ignoresHellos;
    private final Semaphore ignoredHellos = new Semaphore(0);

    @AfterEach
    void stopLoop() {
        loop.close();
    }

    @Test
    void failoverWithRedirectsOpensNoLink() throws InterruptedException {
        connectNode("localhost");
        Controller second = controllers.get(1);
        Controller third = controllers.get(2);
        second.heartbeats.acquire();
        third.heartbeats.acquire();
        List<Integer> linkCounts = loop.callAndWait(() -> List.of(second.links.size(), third.links.size()));
        third.redirects.drainPermits();

        loop.execute(leader::stopController);
        third.redirects.acquire();
        leader = third;

        assertThat(leaderAddresses.take()).isEqualTo(third.getAddress());
        assertThat(loop.callAndWait(() -> List.of(second.links.size(), third.links.size())))
                .isEqualTo(linkCounts);
    }

    @Test
    void followerWhoseLinkASearchHoldsIsNotDialedAgain() throws InterruptedException {
        connectNode("127.0.0.1");
        List<Controller> followers = controllers.subList(1, 3);
        for (Controller follower : followers) {
            follower.heartbeats.acquire();
        }
        Supplier<List<Integer>> countLinks =
                () -> followers.stream().map(follower -> follower.links.size()).toList();
        List<Integer> linkCounts = loop.callAndWait(countLinks);

        ignoresHellos = true;
        loop.execute(leader::stopController);
        ignoredHellos.acquire();
        // Timers run in order, so the periodic maintenance precedes this one.
        CompletableFuture<List<Integer>> laterCounts = new CompletableFuture<>();
        loop.schedule(3 * PERIOD_NANOS / 2, () -> laterCounts.complete(countLinks.get()));

        assertThat(laterCounts.join()).isEqualTo(linkCounts);
    }

    @Test
    void standbyLinkWithoutAnAnswerIsReplaced() throws InterruptedException {
        connectNode("127.0.0.1");
        Controller follower = controllers.get(1);
        follower.heartbeats.acquire();

        loop.execute(() -> follower.silentLinks.addAll(follower.links));
        loop.callAndWait(follower.heartbeats::drainPermits);

        assertThat(follower.heartbeats.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void newLeaderIsDialedIfItsStandbyLinkHasDiedUnnoticed() throws InterruptedException {
        connectNode("127.0.0.1");
        Controller next = controllers.get(1);
        next.heartbeats.acquire();

        loop.execute(() -> {
            next.silentLinks.addAll(next.links);
            leader.stopController();
            leader = next;
        });

        assertThat(leaderAddresses.poll(8, TimeUnit.SECONDS)).isEqualTo(next.getAddress());
    }

    @Test
    void controllersOfAnEarlierReleaseGetNoStandbyLink() throws InterruptedException {
        acceptsStandbyLinks = false;
        connectNode("127.0.0.1");

        assertThat(controllers.get(1).heartbeats.tryAcquire(2 * PERIOD_NANOS, TimeUnit.NANOSECONDS))
                .isFalse();
    }

    /** {@code host} is the node's configured name of the controllers. */
    private void connectNode(String host) throws InterruptedException {
        List<Address> addresses = controllers.stream()
                .map(controller -> new Address(host, controller.listener.getPort()))
                .toList();
        loop.callAndWait(() -> new LeaderLink(transport, addresses, this, PERIOD_NANOS));
        leaderAddresses.take();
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
        leaderAddresses.add(welcome.getLeaderAddress());
    }

    @Override
    public void onLeaderMessage(ControllerMessage message) {}

    private final class Controller {
        final List<Link<ControllerMessage>> links = new ArrayList<>();
        final List<Link<ControllerMessage>> silentLinks = new ArrayList<>();
        final Semaphore heartbeats = new Semaphore(0);
        final Semaphore redirects = new Semaphore(0);
        final Transport.Listener listener =
                LinkProtocol.createControl().listen(transport, new Address("127.0.0.1", 0), AcceptedLink::new);
        private final String address = "127.0.0.1:" + listener.getPort();

        String getAddress() {
            return address;
        }

        void stopController() {
            listener.close();
            links.forEach(Link::close);
        }

        private ControllerMessage createReply(NodeMessage message) {
            ControllerMessage.Builder reply = ControllerMessage.newBuilder();
            if (message.hasStandby()) {
                heartbeats.release();
            } else if (message.hasHello() && ignoresHellos) {
                ignoredHellos.release();
            } else if (message.hasHello() && equals(leader)) {
                reply.getWelcomeBuilder()
                        .setLeaderAddress(acceptsStandbyLinks ? address : "")
                        .addAllControllerAddresses(
                                controllers.stream().map(Controller::getAddress).toList());
            } else if (message.hasHello()) {
                reply.setRedirect(
                        Redirect.newBuilder().setLeaderAddress(leader.address).setLinkKept(acceptsStandbyLinks));
                redirects.release();
            }
            return reply.build();
        }

        private final class AcceptedLink implements LinkListener<NodeMessage, ControllerMessage> {
            private Link<ControllerMessage> link;

            @Override
            public void onOpened(Link<ControllerMessage> opened) {
                link = opened;
                links.add(opened);
            }

            @Override
            public void onMessage(NodeMessage message, ByteBuf payload) {
                if (!silentLinks.contains(link)) {
                    link.send(createReply(message));
                }
            }

            @Override
            public void onClosed(String cause) {}
        }
    }
}
