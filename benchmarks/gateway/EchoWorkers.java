import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.LeaderLink;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Many workers in one process, which have no model processes and so cost far less than the gateway under test. Each
 * registers with the leader, ignores its assignments, and lists the models "served" and "critical" as ready. A result is
 * the request's input tensors, or no tensors if those exceed {@link #MAX_ECHO_BYTES}.
 *
 * <p>Arguments: a TLS directory or "plaintext", the controller's link address, the models' digest, the number of workers,
 * the slots of each, the number of threads, and the service time in microseconds.
 */
public final class EchoWorkers {
    private static final int MAX_ECHO_BYTES = 4096;
    private static final ByteBuf NO_TENSORS = Unpooled.unreleasableBuffer(Unpooled.directBuffer().writeZero(Integer.BYTES));

    private EchoWorkers() {}

    public static void main(String[] arguments) throws InterruptedException {
        Security security = arguments[0].equals("plaintext") ? Security.LOOPBACK : new Security(Path.of(arguments[0]), false);
        int slotCount = Integer.parseInt(arguments[4]);
        long serviceNanos = Long.parseLong(arguments[6]) * 1000;
        List<NodeLoop> loops = Stream.generate(() -> new NodeLoop("worker")).limit(Integer.parseInt(arguments[5])).toList();
        for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
            Transport transport = new Transport(loops.get(index % loops.size()), security);
            ReplicaTable.Builder table = ReplicaTable.newBuilder()
                    .setWorkerId("echo-" + index)
                    .setPolicyRevision(Long.MAX_VALUE)
                    .setSlotCount(slotCount)
                    .setStartNanos(System.nanoTime())
                    .setReadsParameters(true);
            for (String model : List.of("served", "critical")) {
                table.addReplicasBuilder()
                        .setModel(model)
                        .setDigest(arguments[2])
                        .setRuntime("synthetic")
                        .setMemoryBytes(64 << 20)
                        .setState(ReplicaState.READY)
                        .setServiceNanos(serviceNanos)
                        .setExclusiveSlots(model.equals("critical") ? slotCount / 2 : 0);
            }
            int port = LinkProtocol.createDispatch()
                    .listen(transport, new Address("127.0.0.1", 0), () -> new Session(transport.getLoop(), table.build(), serviceNanos))
                    .getPort();
            Registration registration = new Registration(NodeHello.newBuilder()
                    .setNodeId(table.getWorkerId())
                    .setIncarnation(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE))
                    .setWorker(WorkerSpec.newBuilder()
                            .setLinkAddress("127.0.0.1:" + port)
                            .setArtifactAddress("127.0.0.1:" + port)
                            .setSlotCount(slotCount)
                            .setMemoryBytes(1 << 30)
                            .setMaxModels(3)
                            .setDistinguishesVersions(true))
                    .build());
            transport.getLoop().execute(() -> new LeaderLink(transport, List.of(Address.parseAddress(arguments[1])), registration));
        }
        Thread.currentThread().join();
    }

    private record Registration(NodeHello createHello) implements LeaderLink.Listener {
        @Override
        public long getPolicyRevision() {
            return 0;
        }

        @Override
        public void onWelcome(Welcome welcome) {}

        @Override
        public void onLeaderMessage(ControllerMessage message) {}
    }

    private static final class Session implements LinkListener<GatewayMessage, WorkerMessage> {
        private final NodeLoop loop;
        private final ReplicaTable table;
        private final long serviceNanos;
        private @Nullable Link<WorkerMessage> link;

        Session(NodeLoop loop, ReplicaTable table, long serviceNanos) {
            this.loop = loop;
            this.table = table;
            this.serviceNanos = serviceNanos;
        }

        @Override
        public void onOpened(Link<WorkerMessage> opened) {
            link = opened;
            sendMessage(WorkerMessage.newBuilder().setReplicaTable(table), Unpooled.EMPTY_BUFFER);
        }

        @Override
        public void onMessage(GatewayMessage message, ByteBuf payload) {
            WorkerMessage.Builder reply = WorkerMessage.newBuilder();
            Dispatch dispatch = message.getDispatch();
            if (message.hasProbe()) {
                reply.getProbeReplyBuilder().setProbeId(message.getProbe().getProbeId()).setHealthy(true);
                sendMessage(reply, Unpooled.EMPTY_BUFFER);
            } else if (message.hasDispatch()) {
                if (dispatch.getMode() != DispatchMode.QUEUE) {
                    reply.getStartedBuilder().setAttemptId(dispatch.getAttemptId());
                    sendMessage(reply, Unpooled.EMPTY_BUFFER);
                }
                reply.getCompletedBuilder().setAttemptId(dispatch.getAttemptId()).setServiceNanos(Math.max(serviceNanos, 1000)).setCpuNanos(serviceNanos);
                ByteBuf outputs = payload.readableBytes() > MAX_ECHO_BYTES ? NO_TENSORS.duplicate() : payload.retainedSlice();
                if (serviceNanos == 0) {
                    sendMessage(reply, outputs);
                } else {
                    loop.schedule(serviceNanos, () -> sendMessage(reply, outputs));
                }
            }
        }

        private void sendMessage(WorkerMessage.Builder message, ByteBuf payload) {
            Objects.requireNonNull(link).send(message.setClockNanos(System.nanoTime()).build(), payload);
        }

        @Override
        public void onClosed(String cause) {}
    }
}
