package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Redirect;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's or gateway's link to the leading controller. It finds the leader, sends heartbeats, and looks again when the
 * leader is silent. Confined to the transport's event loop.
 *
 * <p>A slow dial stays open while other controllers are tried, and the first welcome wins. Dialing a busy leader again
 * would repeat the handshake, at the end of its queue (journal/bugs/handshakes-stall-new-leader.md). The search
 * uses the {@link StandbyLinks} where it can.
 */
public final class LeaderLink implements AutoCloseable {
    public static final long HEARTBEAT_NANOS = 250_000_000;

    /** The leader must send a message at least this often. */
    public static final long LEADER_HEARTBEAT_NANOS = 500_000_000;

    /** The next controller is tried after this time. */
    private static final long WELCOME_TIMEOUT_NANOS = 2 * LEADER_HEARTBEAT_NANOS;

    /** A link without an answer to its hello is closed after this time. The transport bounds the steps before that. */
    private static final long HELLO_TIMEOUT_NANOS = 10_000_000_000L;

    private static final long SILENCE_TIMEOUT_NANOS = 3 * LEADER_HEARTBEAT_NANOS + HEARTBEAT_NANOS;
    /** An election has ended by then. Until then, a search dials no other name of a controller to which it has a link. */
    private static final long ELECTION_NANOS = 2 * SILENCE_TIMEOUT_NANOS;

    private static final long REDIRECT_DELAY_NANOS = 20_000_000;

    /** The leader gives a worker up 100 ms after its link has closed, so the first dial is sooner. */
    private static final long MAX_RECONNECT_DELAY_NANOS = 70_000_000;

    /** If that dial fails, every node is looking for a new leader, so the dials are spread (journal/fault-stalls.md). */
    private static final long MIN_RETRY_NANOS = 50_000_000;

    private static final long MAX_RETRY_NANOS = 500_000_000;

    /**
     * A controller with too many handshakes closes further connections, and thousands of nodes that retry at once leave it
     * no time for any. So each failed handshake doubles the spread, at most this often. An absent controller doubles
     * nothing, so that a new leader is still found at once (journal/release-0.3.0.md).
     */
    private static final int MAX_BACKOFF_EXPONENT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(LeaderLink.class);

    /** The node's side of the link. */
    public interface Listener {
        NodeHello createHello();

        long getPolicyRevision();

        /** Returns a message without a body. */
        default NodeMessage.Builder createHeartbeat() {
            return NodeMessage.newBuilder();
        }

        /** Returns the policy that a forced restore may recover. Only a gateway has one. */
        default Policy getFullPolicy() {
            return Policy.getDefaultInstance();
        }

        /** Stores {@code request} if it may, and then runs {@code callback} on the event loop. Only a gateway is asked. */
        default void storePromise(EpochPromise request, Runnable callback) {
            callback.run();
        }

        /** Returns false if a stored promise forbids a session with the sender of {@code welcome}. */
        default boolean acceptsLeader(Welcome welcome) {
            return true;
        }

        /** A session has begun. The leader knows only the hello, so the node sends its whole state. */
        void onWelcome(Welcome welcome);

        /** Receives every message with a body, other than a welcome, a redirect or a request for a policy or promise. */
        void onLeaderMessage(ControllerMessage message);

        /** As {@link #onLeaderMessage}, for a message with a payload, which is valid only during the call. */
        default void onLeaderPayload(ControllerMessage message, ByteBuf payload) {
            onLeaderMessage(message);
        }

        default void onLeaderLost() {}

        /** A leader has lost changes, and this node's policy lacks them too. */
        default void onPolicyOutdated() {}

        /** As many dials in succession as there are controllers have opened no link. */
        default void onControllersUnreachable() {}
    }

    private final Transport transport;
    private final List<Address> configuredControllers;
    private final Listener listener;
    private final StandbyLinks standbyLinks;
    private final PauseAwareClock clock;
    private final Scheduler.Timer ticker;
    /** The sessions that have not ended. A welcomed one is the only one. */
    private final Map<Address, Session> sessionsByAddress = new HashMap<>();

    /** The welcomed session, or the one whose timeout starts the next dial; null while {@link #dialTimer} runs. */
    private @Nullable Session session;

    private Scheduler.Timer dialTimer = () -> {};
    /** The configured controllers, and the members that the last leader named. */
    private List<Address> controllers;

    private int controllerIndex;
    private String lastRefusal = "";
    /** Dials in succession that opened no link. */
    private int failedDialCount;

    private int backoffExponent;
    private long electionEndNanos;
    private boolean closed;

    public LeaderLink(Transport transport, List<Address> controllers, Listener listener) {
        this(transport, controllers, listener, StandbyLinks.PERIOD_NANOS);
    }

    LeaderLink(Transport transport, List<Address> controllers, Listener listener, long standbyPeriodNanos) {
        this.transport = transport;
        standbyLinks = new StandbyLinks(transport, standbyPeriodNanos, sessionsByAddress::containsKey);
        configuredControllers = List.copyOf(controllers);
        this.controllers = configuredControllers;
        this.listener = listener;
        controllerIndex = ThreadLocalRandom.current().nextInt(controllers.size());
        clock = new PauseAwareClock(transport.getLoop()::getNanos, HEARTBEAT_NANOS);
        electionEndNanos = clock.getNanos();
        ticker = transport.getLoop().scheduleRepeating(HEARTBEAT_NANOS, this::onTick);
        dialController(null);
    }

    public boolean isConnected() {
        return session != null && session.welcomed;
    }

    /** Adds the node's policy revision and sends {@code message}; without a leader, drops it and returns false. */
    public boolean send(NodeMessage.Builder message) {
        if (session == null || !session.welcomed || session.link == null) {
            return false;
        }
        session.link.send(
                message.setPolicyRevision(listener.getPolicyRevision()).build());
        return true;
    }

    /** Ends the session with the leader, unless the listener still accepts it. */
    public void checkLeader() {
        if (session != null && session.welcomed && !listener.acceptsLeader(session.welcome)) {
            session.endSession(null, "a later epoch has been promised");
        }
    }

    @Override
    public void close() {
        closed = true;
        ticker.cancel();
        standbyLinks.close();
        List.copyOf(sessionsByAddress.values()).forEach(open -> open.endSession(null, "this node is stopping"));
    }

    private void dialController(@Nullable Address leader) {
        if (closed) {
            return;
        }
        Address address = leader != null ? leader : selectNextController();
        Session slow = sessionsByAddress.get(address);
        if (slow != null) {
            session = slow;
            // If another controller names it as the leader, the wait doubles, so that few handshakes go to followers.
            long silenceNanos = slow.getSilenceNanos();
            slow.timeoutNanos = silenceNanos + Math.max(WELCOME_TIMEOUT_NANOS, leader == null ? 0 : silenceNanos);
        } else {
            Session dialed = new Session(address);
            session = dialed;
            sessionsByAddress.put(address, dialed);
            dialed.connection = standbyLinks.takeLink(address, dialed);
        }
    }

    private Address selectNextController() {
        boolean skipDials =
                clock.getNanos() - electionEndNanos < 0 && controllers.stream().anyMatch(standbyLinks::hasOpenLink);
        do {
            controllerIndex = (controllerIndex + 1) % controllers.size();
        } while (skipDials && !standbyLinks.hasOpenLink(controllers.get(controllerIndex)));
        return controllers.get(controllerIndex);
    }

    private void recordMembers(List<String> addresses) {
        if (!addresses.isEmpty()) {
            controllers = Stream.concat(
                            configuredControllers.stream(), addresses.stream().map(Address::parseAddress))
                    .distinct()
                    .toList();
        }
    }

    private void onTick() {
        List.copyOf(sessionsByAddress.values()).forEach(Session::checkSilence);
        send(listener.createHeartbeat());
    }

    private final class Session implements LinkListener<ControllerMessage, NodeMessage> {
        private final Address address;

        /** A standby link may have died unnoticed, and a new one is quicker than TCP's retransmission backoff. */
        private boolean unconfirmed;

        private StandbyLinks.@Nullable Connection connection;
        private @Nullable Link<NodeMessage> link;
        private boolean welcomed;
        private Welcome welcome = Welcome.getDefaultInstance();
        private boolean handshakeFailed;
        private boolean linkKept;
        private boolean ended;
        private long helloRevision;
        private long heardNanos = clock.getNanos();
        private long timeoutNanos = WELCOME_TIMEOUT_NANOS;

        Session(Address address) {
            this.address = address;
            unconfirmed = standbyLinks.hasOpenLink(address);
        }

        long getSilenceNanos() {
            return clock.getNanos() - heardNanos;
        }

        void checkSilence() {
            if (link != null
                    && getSilenceNanos() > (welcomed || unconfirmed ? SILENCE_TIMEOUT_NANOS : HELLO_TIMEOUT_NANOS)) {
                endSession(null, "the controller is silent");
            } else if (!welcomed && getSilenceNanos() > timeoutNanos) {
                scheduleNextDial(null, "the controller is silent");
            } else if (link != null && unconfirmed && getSilenceNanos() > HEARTBEAT_NANOS) {
                link.send(StandbyLinks.HEARTBEAT);
            }
        }

        private void endOtherSessions() {
            session = this;
            dialTimer.cancel();
            List.copyOf(sessionsByAddress.values()).stream()
                    .filter(other -> !other.equals(this))
                    .forEach(other -> other.endSession(null, "another controller leads"));
        }

        @Override
        public void onOpened(Link<NodeMessage> opened) {
            if (ended) {
                opened.close();
                return;
            }
            link = opened;
            failedDialCount = 0;
            heardNanos = clock.getNanos();
            sendHello();
        }

        private void sendHello() {
            if (link != null && !ended) {
                helloRevision = listener.getPolicyRevision();
                link.send(NodeMessage.newBuilder()
                        .setHello(listener.createHello())
                        .setPolicyRevision(helloRevision)
                        .build());
            }
        }

        private void beginSession() {
            if (!listener.acceptsLeader(welcome)) {
                endSession(null, "a later epoch has been promised");
                return;
            }
            endOtherSessions();
            welcomed = true;
            failedDialCount = 0;
            backoffExponent = 0;
            recordMembers(welcome.getControllerAddressesList());
            standbyLinks.setFollowers(welcome.getControllerAddressesList().stream()
                    .filter(member ->
                            !welcome.getLeaderAddress().isEmpty() && !member.equals(welcome.getLeaderAddress()))
                    .map(Address::parseAddress)
                    .toList());
            LOG.info("connected to leader {} in term {}", welcome.getLeaderId(), welcome.getTerm());
            listener.onWelcome(welcome);
        }

        @Override
        public void onMessage(ControllerMessage message, ByteBuf payload) {
            if (ended) {
                // Such as the policy that follows a refused welcome.
                return;
            }
            heardNanos = clock.getNanos();
            unconfirmed = false;
            switch (message.getBodyCase()) {
                case WELCOME -> {
                    welcome = message.getWelcome();
                    beginSession();
                }
                case PROMISE_REQUEST -> listener.storePromise(message.getPromiseRequest(), this::sendHello);
                case REDIRECT -> followRedirect(message.getRedirect());
                case POLICY_REQUEST -> sendPolicy();
                case BODY_NOT_SET -> {}
                default -> {
                    if (payload.isReadable()) {
                        listener.onLeaderPayload(message, payload);
                    } else {
                        listener.onLeaderMessage(message);
                    }
                }
            }
        }

        private void sendPolicy() {
            if (link != null) {
                link.send(NodeMessage.newBuilder()
                        .setPolicy(listener.getFullPolicy())
                        .build());
            }
        }

        private void followRedirect(Redirect redirect) {
            if (!redirect.getErrorMessage().isEmpty()
                    && !redirect.getErrorMessage().equals(lastRefusal)) {
                lastRefusal = redirect.getErrorMessage();
                LOG.error("the controller refuses this node: {}", lastRefusal);
            }
            if (redirect.getPolicyOutdated() && listener.getPolicyRevision() == helloRevision) {
                listener.onPolicyOutdated();
            }
            if (welcomed) {
                recordMembers(redirect.getControllerAddressesList());
            }
            String leader = redirect.getLeaderAddress();
            linkKept = redirect.getLinkKept();
            endSession(leader.isEmpty() ? null : Address.parseAddress(leader), "redirected");
        }

        @Override
        public void onHandshakeFailed() {
            handshakeFailed = true;
        }

        @Override
        public void onClosed(String cause) {
            endSession(welcomed ? address : null, cause);
        }

        void endSession(@Nullable Address leader, String cause) {
            if (ended) {
                return;
            }
            ended = true;
            sessionsByAddress.remove(address);
            if (linkKept && connection != null) {
                connection.releaseLink();
            } else if (link != null) {
                link.close();
            }
            scheduleNextDial(leader, cause);
            if (welcomed) {
                electionEndNanos = clock.getNanos() + ELECTION_NANOS;
                LOG.warn("lost the leader: {}", cause);
                listener.onLeaderLost();
            }
        }

        /** Does nothing if the search has already moved on. */
        private void scheduleNextDial(@Nullable Address leader, String cause) {
            if (!equals(session)) {
                return;
            }
            session = null;
            if (link == null && !closed && ++failedDialCount == controllers.size()) {
                LOG.warn(
                        "none of the controllers {} accepts a link ({}: {}); --controllers needs their link ports"
                                + " (default 8101), not their HTTP ports",
                        controllers,
                        address,
                        cause);
                listener.onControllersUnreachable();
            }
            dialTimer = transport.getLoop().schedule(drawDelayNanos(leader != null), () -> dialController(leader));
        }

        private long drawDelayNanos(boolean knowsLeader) {
            if (welcomed) {
                return ThreadLocalRandom.current().nextLong(MAX_RECONNECT_DELAY_NANOS);
            }
            if (handshakeFailed) {
                backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
                return ThreadLocalRandom.current().nextLong(MIN_RETRY_NANOS, MAX_RETRY_NANOS << backoffExponent);
            }
            return knowsLeader
                    ? REDIRECT_DELAY_NANOS
                    : ThreadLocalRandom.current().nextLong(MIN_RETRY_NANOS, MAX_RETRY_NANOS);
        }
    }
}
