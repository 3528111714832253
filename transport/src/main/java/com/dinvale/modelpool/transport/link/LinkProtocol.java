package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.channel.Channel;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * A kind of link: the messages in each direction and the roles at each end.
 *
 * @param code identifies the protocol in the preamble, so that a wrong port gives a clear error
 * @param <C> messages from the side that dials
 * @param <S> messages from the side that listens
 */
public record LinkProtocol<C extends MessageLite, S extends MessageLite>(
        int code, Parser<C> clientParser, Parser<S> serverParser, Set<NodeRole> clientRoles, NodeRole serverRole) {
    static final int DISPATCH_CODE = 2;

    private static final int MAX_LINKS = 16_384;

    public static LinkProtocol<NodeMessage, ControllerMessage> createControl() {
        return new LinkProtocol<>(
                1,
                NodeMessage.parser(),
                ControllerMessage.parser(),
                Set.of(NodeRole.WORKER, NodeRole.GATEWAY),
                NodeRole.CONTROLLER);
    }

    public static LinkProtocol<GatewayMessage, WorkerMessage> createDispatch() {
        return new LinkProtocol<>(
                DISPATCH_CODE,
                GatewayMessage.parser(),
                WorkerMessage.parser(),
                Set.of(NodeRole.GATEWAY),
                NodeRole.WORKER);
    }

    /** Accepts links on {@code address}, each with a new listener. */
    public Transport.Listener listen(Transport transport, Address address, Supplier<LinkListener<C, S>> listeners) {
        return transport.listen(
                address,
                TlsCredentials.Usage.NODE_SERVER,
                MAX_LINKS,
                channel -> channel.pipeline()
                        .addLast(new LinkHandler<>(transport, code, clientParser, clientRoles, listeners.get())));
    }

    /** Dials once. {@code listener} gets exactly one {@code onClosed}, also if the link never opens. */
    public void dial(Transport transport, Address address, LinkListener<S, C> listener) {
        connectHandler(
                transport,
                address,
                transport.getLoop(),
                createDialHandler(transport, listener),
                listener::onHandshakeFailed);
    }

    /**
     * Dials a payload link: its connection runs on {@code loop}, and at the peer on an I/O loop of {@code priority}, while
     * both listeners stay on their transport's loop.
     */
    public void dialPayloadLink(
            Transport transport, Address address, Priority priority, NodeLoop loop, LinkListener<S, C> listener) {
        LinkHandler<S, C> handler = createDialHandler(transport, listener);
        handler.assignPayloadLoop(priority, loop);
        connectHandler(transport, address, loop, handler, () -> {});
    }

    private LinkHandler<S, C> createDialHandler(Transport transport, LinkListener<S, C> listener) {
        return new LinkHandler<>(transport, code, serverParser, Set.of(serverRole), listener);
    }

    private void connectHandler(
            Transport transport,
            Address address,
            NodeLoop loop,
            LinkHandler<S, C> handler,
            Runnable onHandshakeFailed) {
        transport
                .connect(address, loop, channel -> channel.pipeline().addLast(handler))
                .whenComplete((Channel channel, Throwable cause) -> {
                    if (cause instanceof SSLException) {
                        onHandshakeFailed.run();
                    }
                    if (cause != null) {
                        handler.reportClosed("cannot connect to " + address + ": " + cause.getMessage());
                    }
                });
    }
}
