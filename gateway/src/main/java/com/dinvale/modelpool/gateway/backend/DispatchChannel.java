package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ChildCredit;
import com.dinvale.modelpool.api.proto.ChildResult;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ResultCredit;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.core.routing.WorkerChannel;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import com.dinvale.modelpool.transport.link.PayloadChecksums;
import com.dinvale.modelpool.transport.link.PersistentLink;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The links to one worker. Small attempts use the main link, on the routing loop. A large input, or the credit for a
 * large result, uses the payload link of its model's priority, whose bytes an I/O loop encrypts and copies. The result
 * returns on that link. Probes use the main link, where no large payload delays them. A {@code Cancel} does too, and is
 * repeated behind its {@code Dispatch}, which it may have overtaken.
 *
 * <p>While the {@link CallLoops} are active, small attempts of models that are not critical use a call link on one of
 * them. It is dialled then, so only saturated gateways add a link to the workers that they use. Confined to the routing loop.
 * journal/node-links.md has the measurements.
 */
final class DispatchChannel implements WorkerChannel<ByteBuf> {
    /** Encrypting this much takes about as long as handing it to another thread. */
    static final int MAX_INLINE_BYTES = 32 << 10;

    /** Longer than any deadline. */
    private static final long EXPIRY_NANOS = TimeUnit.DAYS.toNanos(365);

    static final LinkProtocol<GatewayMessage, WorkerMessage> PROTOCOL = LinkProtocol.createDispatch();
    private static final Logger LOG = LoggerFactory.getLogger(DispatchChannel.class);

    /** What the channels of one gateway share. */
    record Context(Transport transport, Supplier<PolicySnapshot> policy, Supplier<@Nullable CallLoops> callLoops) {}

    private final Context context;
    private final Address address;
    private final Link<GatewayMessage> mainLink;
    private final BiConsumer<WorkerMessage, ByteBuf> receiver;
    private final LongConsumer lossListener;
    private final long channelId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

    /** The attempts that use a payload link. Netty's map of long keys takes linear time to remove one of many consecutive ids. */
    private final Map<Long, PayloadAttempt> payloadAttempts = new HashMap<>();

    private final Map<Priority, PayloadLink> payloadLinks = new EnumMap<>(Priority.class);
    private @Nullable PayloadLink callLink;
    private boolean mainLinkIdentified;
    private boolean workerReadsParameters;
    private boolean parameterLossLogged;

    /** {@code receiver} gets the replies that arrive on payload links, and {@code lossListener} the attempts that are lost with one. */
    DispatchChannel(
            Context context,
            Address address,
            Link<GatewayMessage> mainLink,
            BiConsumer<WorkerMessage, ByteBuf> receiver,
            LongConsumer lossListener) {
        this.context = context;
        this.address = address;
        this.mainLink = mainLink;
        this.receiver = receiver;
        this.lossListener = lossListener;
    }

    @Override
    public void send(GatewayMessage message) {
        if (message.hasResultCredit()) {
            ResultCredit credit = message.getResultCredit();
            sendOnPayloadLink(credit.getAttemptId(), credit.getModel(), message, Unpooled.EMPTY_BUFFER);
            return;
        }
        if (message.hasChildCredit()) {
            ChildCredit credit = message.getChildCredit();
            sendOnPayloadLink(credit.getAttemptId(), credit.getModel(), message, Unpooled.EMPTY_BUFFER);
            return;
        }
        if (message.hasChildResult()) {
            send(message, Unpooled.EMPTY_BUFFER);
            return;
        }
        PayloadAttempt attempt = payloadAttempts.get(
                message.hasCancel()
                        ? message.getCancel().getAttemptId()
                        : message.getProbe().getAttemptId());
        mainLink.send(attempt == null ? message : addChannelId(message));
        if (attempt != null && message.hasCancel()) {
            attempt.link().cancelAttempt(attempt.firstMessage(), addChannelId(message));
        }
    }

    private void sendOnPayloadLink(long attemptId, String model, GatewayMessage message, ByteBuf payload) {
        PayloadAttempt attempt = payloadAttempts.get(attemptId);
        // A large result must not delay the small ones on a call link.
        PayloadLink link = attempt == null || attempt.link().equals(callLink)
                ? getPayloadLink(findPriority(model))
                : attempt.link();
        GatewayMessage identified = addChannelId(message);
        payloadAttempts.put(attemptId, new PayloadAttempt(link, identified));
        link.sendMessage(identified, payload);
    }

    private GatewayMessage addChannelId(GatewayMessage message) {
        return message.toBuilder().setChannelId(channelId).build();
    }

    @Override
    public long getTransferredBytes(long attemptId) {
        PayloadAttempt attempt = payloadAttempts.isEmpty() ? null : payloadAttempts.get(attemptId);
        Link<GatewayMessage> link = attempt == null ? mainLink : attempt.link().link;
        return link == null ? 0 : link.getFragmentBytes();
    }

    @Override
    public void send(GatewayMessage message, ByteBuf payload) {
        if (message.hasChildResult()) {
            ChildResult result = message.getChildResult();
            if (payload.readableBytes() > MAX_INLINE_BYTES) {
                sendOnPayloadLink(result.getAttemptId(), result.getModel(), message, payload.retainedDuplicate());
            } else {
                mainLink.send(addChannelId(message), payload.retain());
            }
            return;
        }
        if (workerReadsParameters) {
            sendDispatch(message, payload);
            return;
        }
        Dispatch dispatch = message.getDispatch();
        TensorBatch.Layout layout = PayloadChecksums.findLayout(payload);
        if (layout.parametersIndex() < layout.requestIdIndex()
                && dispatch.getRuntime().equals("process")) {
            // The program would answer with its defaults. After the loss, the call tries another replica.
            if (!parameterLossLogged) {
                parameterLossLogged = true;
                LOG.warn("the worker at {} gets no request with parameters for a program; upgrade it", address);
            }
            context.transport().getLoop().execute(() -> lossListener.accept(dispatch.getAttemptId()));
        } else {
            sendDispatch(message, payload.slice(payload.readerIndex(), layout.parametersIndex()));
        }
    }

    private void sendDispatch(GatewayMessage message, ByteBuf payload) {
        Dispatch dispatch = message.getDispatch();
        if (payload.readableBytes() > MAX_INLINE_BYTES) {
            sendOnPayloadLink(dispatch.getAttemptId(), dispatch.getModel(), message, payload.retainedDuplicate());
            return;
        }
        PayloadLink link = selectCallLink(dispatch);
        if (link == null) {
            mainLink.send(mainLinkIdentified ? message : addChannelId(message), payload.retain());
            mainLinkIdentified = true;
        } else {
            payloadAttempts.put(dispatch.getAttemptId(), new PayloadAttempt(link, message));
            link.sendMessage(link.identified ? message : addChannelId(message), payload.retain());
            link.identified = true;
        }
    }

    /** Returns null for the main link, which also serves until the call link is open. */
    private @Nullable PayloadLink selectCallLink(Dispatch dispatch) {
        CallLoops loops = context.callLoops().get();
        // A worker of release 0.4.0 needs the channel's id in every message.
        if (loops == null
                || !loops.isSpread(channelId)
                || !workerReadsParameters
                || findPriority(dispatch.getModel()) == Priority.CRITICAL) {
            return null;
        }
        if (callLink == null) {
            // This priority keeps the link on the worker's main loop.
            callLink = new PayloadLink(Priority.CRITICAL);
            PROTOCOL.dialPayloadLink(
                    context.transport(), address, Priority.CRITICAL, loops.selectLoop(false), callLink);
        }
        return callLink.link == null || callLink.closed ? null : callLink;
    }

    /** Must see each message of the main link before the router does. */
    void inspectMessage(WorkerMessage message) {
        if (!payloadAttempts.isEmpty()) {
            payloadAttempts.remove(findEndedAttempt(message));
        }
        if (message.hasReplicaTable()) {
            workerReadsParameters = message.getReplicaTable().getReadsParameters();
            for (ReplicaStatus replica : message.getReplicaTable().getReplicasList()) {
                // No critical request waits for a handshake. The other links are dialled by their first request.
                if (findPriority(replica.getModel()) == Priority.CRITICAL) {
                    getPayloadLink(Priority.CRITICAL);
                }
            }
        }
    }

    /** Returns the id of the attempt whose last reply {@code message} is, or 0, which no attempt has. */
    private static long findEndedAttempt(WorkerMessage message) {
        return message.hasRefused()
                ? message.getRefused().getAttemptId()
                : message.getCompleted().getAttemptId();
    }

    private Priority findPriority(String modelName) {
        ModelPolicy model = context.policy().get().findModel(modelName);
        return model == null ? Priority.BULK : model.getPriority();
    }

    private PayloadLink getPayloadLink(Priority priority) {
        PayloadLink link = payloadLinks.get(priority);
        if (link == null) {
            link = new PayloadLink(priority);
            payloadLinks.put(priority, link);
            PROTOCOL.dialPayloadLink(
                    context.transport(),
                    address,
                    priority,
                    context.transport().getIoLoops().selectLoop(priority),
                    link);
        }
        return link;
    }

    @Override
    public void close() {
        LOG.warn("the worker at {} did not answer a probe; dialing again", address);
        mainLink.close();
    }

    /** The main link has closed. */
    void closePayloadLinks() {
        payloadLinks.values().forEach(PayloadLink::close);
        payloadLinks.clear();
        if (callLink != null) {
            callLink.close();
        }
    }

    private record PayloadAttempt(PayloadLink link, GatewayMessage firstMessage) {}

    private record QueuedMessage(GatewayMessage message, ByteBuf payload) {}

    private final class PayloadLink implements LinkListener<WorkerMessage, GatewayMessage> {
        private final Priority priority;
        /** The messages that wait for the link to open. */
        private final List<QueuedMessage> queuedMessages = new ArrayList<>();

        private @Nullable Link<GatewayMessage> link;
        private boolean identified;
        private boolean closed;

        PayloadLink(Priority priority) {
            this.priority = priority;
        }

        void sendMessage(GatewayMessage message, ByteBuf payload) {
            if (link != null) {
                link.send(message, payload);
            } else {
                queuedMessages.add(new QueuedMessage(message, payload));
            }
        }

        /**
         * An input that still waits for the link is freed, because the gateway's buffer budget no longer counts it. Its
         * dispatch goes without it, long expired, so that the worker sends the refusal that ends the attempt.
         */
        void cancelAttempt(GatewayMessage dispatch, GatewayMessage cancel) {
            if (link != null && dispatch.hasDispatch()) {
                GatewayMessage.Builder expired = dispatch.toBuilder();
                expired.getDispatchBuilder()
                        .setDeadlineNanos(dispatch.getDispatch().getDeadlineNanos() - EXPIRY_NANOS);
                link.replaceUnsent(dispatch, expired.build());
            }
            sendMessage(cancel, Unpooled.EMPTY_BUFFER);
        }

        void close() {
            closed = true;
            queuedMessages.forEach(queued -> queued.payload().release());
            queuedMessages.clear();
            if (link != null) {
                link.close();
            }
        }

        @Override
        public void onOpened(Link<GatewayMessage> opened) {
            link = opened;
            if (closed) {
                opened.close();
            }
            queuedMessages.forEach(queued -> opened.send(queued.message(), queued.payload()));
            queuedMessages.clear();
        }

        @Override
        public void onMessage(WorkerMessage message, ByteBuf payload) {
            // Tables count only on the main link, where they cannot overtake each other.
            if (!message.hasReplicaTable()) {
                payloadAttempts.remove(findEndedAttempt(message));
                receiver.accept(message, payload);
            }
        }

        /** Only this link's attempts are lost. The next one dials it again. */
        @Override
        public void onClosed(String cause) {
            List<Long> lostIds = closed
                    ? List.of()
                    : payloadAttempts.entrySet().stream()
                            .filter(entry -> entry.getValue().link().equals(this))
                            .map(Map.Entry::getKey)
                            .toList();
            lostIds.forEach(payloadAttempts::remove);
            close();
            payloadLinks.remove(priority, this);
            if (equals(callLink)) {
                // Each dispatch would otherwise dial at once.
                context.transport().getLoop().schedule(PersistentLink.DEFAULT_MAX_BACKOFF_NANOS, () -> callLink = null);
            }
            if (!lostIds.isEmpty()) {
                LOG.info("the {} payload link to {} closed: {}", priority, address, cause);
                lostIds.forEach(lossListener::accept);
            }
        }
    }
}
