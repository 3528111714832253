package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.PeerReply;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import com.dinvale.modelpool.transport.link.PersistentLink;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls between controllers, on the Raft port. They have an event loop of their own, so that a busy planner delays no
 * Raft heartbeat. Thread-safe; futures complete on that loop.
 */
public final class PeerNetwork implements AutoCloseable {
    private static final LinkProtocol<PeerRequest, PeerReply> PROTOCOL = new LinkProtocol<>(
            7, PeerRequest.parser(), PeerReply.parser(), Set.of(NodeRole.CONTROLLER), NodeRole.CONTROLLER);

    private final NodeLoop loop = new NodeLoop("peers");
    private final Transport transport;
    private final Map<String, Peer> peers = new HashMap<>();
    private final Set<String> connectedIds = ConcurrentHashMap.newKeySet();
    private volatile Runnable disconnectListener = () -> {};
    private volatile PeerRequest caller = PeerRequest.getDefaultInstance();
    private long nextCallId;

    /** The request was not sent, so it has had no effect. */
    public static final class NotSentException extends OperationFailedException {
        public NotSentException(String message) {
            super(message);
        }
    }

    public PeerNetwork(Security security) {
        transport = new Transport(loop, security);
    }

    /** {@code handler} runs on the loop and must not block. */
    public void listen(Address address, Function<PeerRequest, CompletableFuture<ByteString>> handler) {
        PROTOCOL.listen(transport, address, () -> new Caller(handler));
    }

    /** Names this process in every later call. */
    void setCaller(String id, long incarnation) {
        caller = PeerRequest.newBuilder()
                .setCallerId(id)
                .setCallerIncarnation(incarnation)
                .build();
    }

    public List<String> listConnectedIds() {
        return List.copyOf(connectedIds);
    }

    boolean isConnected(String peerId) {
        return connectedIds.contains(peerId);
    }

    /** {@code listener} runs on the loop whenever a link to another controller closes. */
    void setDisconnectListener(Runnable listener) {
        disconnectListener = listener;
    }

    /** Keeps links to exactly these controllers. */
    void setPeers(Map<String, Address> addresses) {
        loop.execute(() -> {
            for (String id : List.copyOf(peers.keySet())) {
                Peer peer = peers.get(id);
                if (peer != null && !peer.address.equals(addresses.get(id))) {
                    peers.remove(id);
                    peer.connection.close();
                }
            }
            addresses.forEach((id, address) -> peers.computeIfAbsent(id, _ -> new Peer(id, address)));
        });
    }

    public CompletableFuture<ByteString> sendCall(String peerId, PeerRequest.Builder request, Duration timeout) {
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        loop.execute(() -> {
            Peer peer = peers.get(peerId);
            if (peer == null || peer.link == null || peer.pendingCalls.size() >= RAFT.maxPendingCalls()) {
                reply.completeExceptionally(new NotSentException("controller " + peerId + " is unreachable"));
                return;
            }
            long callId = ++nextCallId;
            peer.pendingCalls.put(callId, reply);
            Scheduler.Timer timer = loop.schedule(timeout.toNanos(), () -> peer.expireCall(callId));
            reply.whenComplete((_, _) -> timer.cancel());
            peer.link.send(request.mergeFrom(caller).setCallId(callId).build());
        });
        return reply;
    }

    /** Sends a request without a body to a member of {@code group}, and waits for the reply. */
    ByteString callMember(String peerId, PeerRequest.Kind kind, RaftGroupSpec group) {
        return Futures.awaitResult(sendCall(
                peerId, PeerRequest.newBuilder().setKind(kind).setGroupId(group.getGroupId()), RAFT.callTimeout()));
    }

    @Override
    public void close() {
        loop.close();
    }

    private final class Peer implements LinkListener<PeerReply, PeerRequest> {
        private final String id;
        private final Address address;
        private final Map<Long, CompletableFuture<ByteString>> pendingCalls = new HashMap<>();
        private final PersistentLink<PeerRequest, PeerReply> connection;
        private @Nullable Link<PeerRequest> link;
        private long lastReplyNanos;

        Peer(String id, Address address) {
            this.id = id;
            this.address = address;
            connection = new PersistentLink<>(transport, PROTOCOL, address, this);
        }

        void expireCall(long callId) {
            CompletableFuture<ByteString> reply = pendingCalls.remove(callId);
            if (reply != null) {
                reply.completeExceptionally(
                        new OperationFailedException("controller " + id + " did not answer in time"));
            }
            if (link != null
                    && loop.getNanos() - lastReplyNanos > RAFT.redialSilence().toNanos()) {
                link.close();
            }
        }

        @Override
        public void onOpened(Link<PeerRequest> opened) {
            link = opened;
            connectedIds.add(id);
            lastReplyNanos = loop.getNanos();
        }

        @Override
        public void onMessage(PeerReply message, ByteBuf payload) {
            lastReplyNanos = loop.getNanos();
            CompletableFuture<ByteString> reply = pendingCalls.remove(message.getCallId());
            if (reply != null && message.hasErrorMessage()) {
                reply.completeExceptionally(
                        new OperationFailedException("controller " + id + ": " + message.getErrorMessage()));
            } else if (reply != null) {
                reply.complete(message.getBody());
            }
        }

        @Override
        public void onClosed(String cause) {
            link = null;
            connectedIds.remove(id);
            disconnectListener.run();
            List<CompletableFuture<ByteString>> replies = List.copyOf(pendingCalls.values());
            pendingCalls.clear();
            replies.forEach(reply -> reply.completeExceptionally(
                    new OperationFailedException("the link to controller " + id + " closed: " + cause)));
        }
    }

    private final class Caller implements LinkListener<PeerRequest, PeerReply> {
        private final Function<PeerRequest, CompletableFuture<ByteString>> handler;
        private @Nullable Link<PeerReply> link;

        Caller(Function<PeerRequest, CompletableFuture<ByteString>> handler) {
            this.handler = handler;
        }

        @Override
        public void onOpened(Link<PeerReply> opened) {
            link = opened;
        }

        @Override
        public void onMessage(PeerRequest request, ByteBuf payload) {
            PeerReply.Builder reply = PeerReply.newBuilder().setCallId(request.getCallId());
            CompletableFuture.completedFuture(request)
                    .thenCompose(handler)
                    .whenCompleteAsync(
                            (body, failure) -> {
                                if (link != null) {
                                    link.send((failure == null
                                                    ? reply.setBody(body)
                                                    : reply.setErrorMessage(
                                                            String.valueOf(Futures.unwrapFailure(failure)
                                                                    .getMessage())))
                                            .build());
                                }
                            },
                            loop);
        }

        @Override
        public void onClosed(String cause) {
            link = null;
        }
    }
}
