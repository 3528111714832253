package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.WorkerConnection;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.PersistentLink;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one link to every worker in the directory, and passes its events to the router. */
final class WorkerLinks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerLinks.class);
    private static final long FIRST_DIAL_TIMEOUT_NANOS = 1_000_000_000;

    /** With a tenth of the workers down, a gateway dials about 100 times per second, however many there are. */
    private static final long BACKOFF_NANOS_PER_WORKER = 1_250_000;

    private static final long BACKOFF_NANOS_PER_CLOSED_LINK = 25_000_000;

    /** A link that was only reset is open again by then. */
    private static final long UNREACHABLE_NANOS = 500_000_000;

    private final Transport transport;
    private final NodeLoop loop;
    private final Router<ByteBuf> router;
    private final DispatchChannel.Context channelContext;
    private final Map<String, WorkerLink> linksById = new HashMap<>();
    private @Nullable CallLoops callLoops;
    private long progressNanos;
    private boolean firstDialFinished;
    private int answeringCount;

    /** The last time at which a worker answered while more than half of them did not. */
    private long reconnectNanos;

    WorkerLinks(Transport transport, Router<ByteBuf> router) {
        loop = transport.getLoop();
        this.transport = transport;
        this.router = router;
        channelContext = new DispatchChannel.Context(transport, router::getPolicy, () -> callLoops);
        progressNanos = loop.getNanos();
        reconnectNanos = progressNanos;
    }

    /**
     * Whether a gateway that has just started knows the pool's replicas: every listed worker has answered, or none of the
     * others has for a second. Until then it would refuse requests that the pool can serve.
     */
    boolean hasFinishedFirstDial() {
        firstDialFinished = firstDialFinished
                || loop.getNanos() - progressNanos > FIRST_DIAL_TIMEOUT_NANOS
                || (!linksById.isEmpty() && router.countConnectedWorkers() >= linksById.size());
        return firstDialFinished;
    }

    /** Whether more than half of the workers have no link, or had none a moment ago and some still have none. */
    boolean isMissingWorkers() {
        return 2 * answeringCount < linksById.size()
                || (answeringCount < linksById.size() && loop.getNanos() - reconnectNanos < FIRST_DIAL_TIMEOUT_NANOS);
    }

    void setCallLoops(CallLoops callLoops) {
        this.callLoops = callLoops;
    }

    int getAnsweringCount() {
        return answeringCount;
    }

    List<String> listUnreachableWorkers() {
        long nowNanos = loop.getNanos();
        return linksById.values().stream()
                .filter(link -> !link.answering && nowNanos - link.lostNanos >= UNREACHABLE_NANOS)
                .map(link -> link.workerId)
                .toList();
    }

    void applyDirectory(WorkerDirectory changes) {
        if (linksById.isEmpty()) {
            progressNanos = loop.getNanos();
        }
        for (String workerId : changes.getRemovedWorkerIdsList()) {
            WorkerLink link = linksById.get(workerId);
            if (link != null) {
                link.markUnlisted();
            }
        }
        for (WorkerAddress worker : changes.getAddedList()) {
            WorkerLink known = linksById.get(worker.getWorkerId());
            // The worker has just reached the leader, so a link that is not open starts again without its backoff.
            if (known != null && known.connection != null && known.address.equals(worker.getLinkAddress())) {
                known.listed = true;
                if (known.incarnation != worker.getIncarnation()) {
                    known.incarnation = worker.getIncarnation();
                    known.connection.startLivenessCheck();
                }
            } else {
                if (known != null) {
                    known.dialer.close();
                }
                linksById.put(worker.getWorkerId(), new WorkerLink(worker));
            }
        }
    }

    /** A dial takes the loop about a millisecond, so the more links are closed, the later the first one starts. */
    private long limitBackoff(long backoffNanos) {
        return Math.clamp(
                backoffNanos,
                Math.min((linksById.size() - answeringCount) * BACKOFF_NANOS_PER_CLOSED_LINK, UNREACHABLE_NANOS / 2),
                Math.max(PersistentLink.DEFAULT_MAX_BACKOFF_NANOS, linksById.size() * BACKOFF_NANOS_PER_WORKER));
    }

    @Override
    public void close() {
        linksById.values().forEach(link -> link.dialer.close());
        linksById.clear();
    }

    private final class WorkerLink implements LinkListener<WorkerMessage, GatewayMessage> {
        private final String workerId;
        private final String address;
        private final PersistentLink<GatewayMessage, WorkerMessage> dialer;
        private @Nullable WorkerConnection<ByteBuf> connection;
        private @Nullable DispatchChannel channel;
        private long incarnation;
        private boolean listed = true;

        /** The worker has sent a message on the open link. */
        private boolean answering;

        /** Only a worker's first link is progress, because one that keeps closing would otherwise keep the gateway unready. */
        private boolean everOpened;

        /** Whether another worker answered on the last link. */
        private boolean misidentified;

        private long lostNanos = loop.getNanos();

        WorkerLink(WorkerAddress worker) {
            workerId = worker.getWorkerId();
            address = worker.getLinkAddress();
            incarnation = worker.getIncarnation();
            dialer = new PersistentLink<>(
                    transport,
                    DispatchChannel.PROTOCOL,
                    Address.parseAddress(address),
                    this,
                    nanos -> limitBackoff(misidentified ? Long.MAX_VALUE : nanos));
        }

        /** An open link stays: a worker that only the leader has lost still serves, and needs the policy relayed. */
        void markUnlisted() {
            listed = false;
            if (connection == null) {
                dialer.close();
                linksById.remove(workerId, this);
            }
        }

        @Override
        public void onOpened(Link<GatewayMessage> link) {
            if (!everOpened) {
                everOpened = true;
                progressNanos = loop.getNanos();
            }
            misidentified = false;
            channel = new DispatchChannel(
                    channelContext, Address.parseAddress(address), link, this::forwardMessage, this::forwardLoss);
            connection = router.connectWorker(workerId, channel);
        }

        @Override
        public void onMessage(WorkerMessage message, ByteBuf payload) {
            checkIdentity(message.getReplicaTable().getWorkerId());
            if (!answering) {
                reconnectNanos = 2 * answeringCount < linksById.size() ? loop.getNanos() : reconnectNanos;
                answering = true;
                answeringCount++;
            }
            if (channel != null) {
                channel.inspectMessage(message);
            }
            forwardMessage(message, payload);
        }

        /** A name that is not yet up to date can lead to the worker that has inherited its old address. */
        private void checkIdentity(String reportedId) {
            if (!reportedId.isEmpty() && !reportedId.equals(workerId)) {
                misidentified = true;
                throw new CorruptedFrameException(
                        "worker '" + reportedId + "' answers at " + address + "; expected '" + workerId + "'");
            }
        }

        private void forwardLoss(long attemptId) {
            if (connection != null) {
                connection.onAttemptLost(attemptId);
            }
        }

        private void forwardMessage(WorkerMessage message, ByteBuf payload) {
            if (connection != null) {
                loop.startEvent();
                try {
                    connection.onMessage(message, payload);
                } finally {
                    loop.endEvent();
                }
            }
        }

        @Override
        public void onClosed(String cause) {
            if (linksById.containsKey(workerId)) {
                LOG.info("link to {} at {} closed: {}", workerId, address, cause);
            }
            if (answering) {
                answering = false;
                answeringCount--;
                lostNanos = loop.getNanos();
            }
            if (channel != null) {
                channel.closePayloadLinks();
                channel = null;
            }
            WorkerConnection<ByteBuf> closed = connection;
            connection = null;
            if (closed != null) {
                closed.onClosed();
            }
            if (!listed) {
                markUnlisted();
            }
        }
    }
}
