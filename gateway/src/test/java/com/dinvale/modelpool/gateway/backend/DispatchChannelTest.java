package com.dinvale.modelpool.gateway.backend;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.api.proto.ResultCredit;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.transport.*;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class DispatchChannelTest {
    private static final byte[] SMALL = {1, 2, 3};
    private static final byte[] LARGE = new byte[3_000_001];
    private static final PolicySnapshot POLICY = new PolicySnapshot(Policy.newBuilder()
            .addModels(ModelPolicy.newBuilder().setName("critical").setPriority(Priority.CRITICAL))
            .addModels(ModelPolicy.newBuilder().setName("bulk").setPriority(Priority.BULK))
            .build());

    static {
        new Random(1).nextBytes(LARGE);
    }

    /** A message as the worker got it. */
    private record Received(GatewayMessage message, ByteBuf payload, Link<WorkerMessage> link) {}

    private final NodeLoop gatewayLoop = new NodeLoop("gateway");
    private final NodeLoop workerLoop = new NodeLoop("worker");
    private final IoLoops gatewayIo = IoLoops.startLoops(gatewayLoop, 1, 1);
    private final IoLoops workerIo = IoLoops.startLoops(workerLoop, 1, 1);
    private final CallLoops callLoops = new CallLoops(gatewayLoop, 2);
    private final BlockingQueue<Link<WorkerMessage>> acceptedLinks = new LinkedBlockingQueue<>();
    private final BlockingQueue<Received> requests = new LinkedBlockingQueue<>();
    private final BlockingQueue<byte[]> results = new LinkedBlockingQueue<>();
    private final BlockingQueue<Long> lostAttemptIds = new LinkedBlockingQueue<>();
    private final BlockingQueue<GatewayMessage> mainLinkCancels = new LinkedBlockingQueue<>();
    private final CompletableFuture<DispatchChannel> channel = new CompletableFuture<>();
    private final CompletableFuture<String> mainLinkClosed = new CompletableFuture<>();
    private Link<WorkerMessage> workerMainLink;

    @Parameter
    boolean tls;

    @TempDir
    Path directory;

    @BeforeEach
    void connect() throws Exception {
        Transport worker = new Transport(workerLoop, createSecurity(NodeRole.WORKER), workerIo);
        int port = DispatchChannel.PROTOCOL
                .listen(worker, new Address("127.0.0.1", 0), FakeWorker::new)
                .getPort();
        Address address = new Address("127.0.0.1", port);
        Transport gateway = new Transport(gatewayLoop, createSecurity(NodeRole.GATEWAY), gatewayIo);
        DispatchChannel.PROTOCOL.dial(gateway, address, new LinkListener<>() {
            @Override
            public void onOpened(Link<GatewayMessage> link) {
                channel.complete(new DispatchChannel(
                        new DispatchChannel.Context(gateway, () -> POLICY, () -> callLoops),
                        address,
                        link,
                        (message, payload) -> results.add(ByteBufUtil.getBytes(payload)),
                        lostAttemptIds::add));
            }

            @Override
            public void onMessage(WorkerMessage message, ByteBuf payload) {
                channel.join().inspectMessage(message);
                results.add(ByteBufUtil.getBytes(payload));
            }

            @Override
            public void onClosed(String cause) {
                mainLinkClosed.complete(cause);
            }
        });
        workerMainLink = acceptedLinks.take();
        channel.get();
    }

    @AfterEach
    void stopLoops() {
        callLoops.close();
        gatewayIo.close();
        workerIo.close();
        gatewayLoop.close();
        workerLoop.close();
    }

    @Test
    void cancelFollowsItsLargeDispatchAndTheResultReturnsInFull() throws Exception {
        gatewayLoop.execute(() -> {
            channel.join().send(createDispatch(1, "bulk"), Unpooled.wrappedBuffer(LARGE));
            channel.join()
                    .send(GatewayMessage.newBuilder()
                            .setCancel(Cancel.newBuilder().setAttemptId(1))
                            .build());
        });
        Received dispatch = requests.take();
        assertThat(ByteBufUtil.getBytes(dispatch.payload())).isEqualTo(LARGE);
        assertThat(requests.take().message().getCancel().getAttemptId()).isEqualTo(1);
        sendResult(dispatch, LARGE);
        assertThat(results.take()).isEqualTo(LARGE);
    }

    @Test
    void cancelFreesAnInputThatWaitsBehindAnother() throws Exception {
        sendDispatch(1, "bulk", LARGE);
        requests.take();
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        blockBulkLoop(gatewayIo, unblocked);
        sendDispatch(2, "bulk", LARGE);
        sendDispatch(3, "bulk", LARGE);
        gatewayLoop.execute(() -> {
            channel.join()
                    .send(GatewayMessage.newBuilder()
                            .setCancel(Cancel.newBuilder().setAttemptId(3))
                            .build());
            // The cancel reaches the bulk loop at the end of this iteration, which a scheduled task follows.
            gatewayLoop.schedule(0, () -> unblocked.complete(null));
        });
        assertThat(requests.take().payload().readableBytes()).isEqualTo(LARGE.length);
        Received cancelled = requests.take();
        assertThat(cancelled.message().getDispatch().getAttemptId()).isEqualTo(3);
        assertThat(cancelled.message().getDispatch().getDeadlineNanos()).isNegative();
        assertThat(cancelled.payload().readableBytes()).isZero();
        assertThat(requests.take().message().hasCancel()).isTrue();
    }

    @Test
    void blockedBulkLoopsDelayNeitherCriticalNorSmallAttempts() throws Exception {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        blockBulkLoop(gatewayIo, unblocked);
        blockBulkLoop(workerIo, unblocked);
        sendDispatch(1, "bulk", LARGE);
        sendDispatch(2, "bulk", SMALL);
        assertThat(requests.take().link()).isSameAs(workerMainLink);
        sendDispatch(3, "critical", LARGE);
        Received critical = requests.take();
        assertThat(critical.link().getPayloadPriority()).isEqualTo(Priority.CRITICAL);
        sendResult(critical, LARGE);
        assertThat(results.take()).isEqualTo(LARGE);

        unblocked.complete(null);
        assertThat(requests.take().message().getDispatch())
                .isEqualTo(createDispatch(1, "bulk").getDispatch());
    }

    @Test
    void creditForALargeResultUsesThePayloadLinkAndNamesTheChannel() throws Exception {
        sendDispatch(1, "bulk", SMALL);
        long channelId = requests.take().message().getChannelId();
        gatewayLoop.execute(() -> channel.join()
                .send(GatewayMessage.newBuilder()
                        .setResultCredit(
                                ResultCredit.newBuilder().setAttemptId(1).setModel("bulk"))
                        .build()));
        Received credit = requests.take();
        assertThat(credit.link().getPayloadPriority()).isEqualTo(Priority.BULK);
        assertThat(credit.message().getChannelId()).isNotZero().isEqualTo(channelId);
        credit.link().close();
        assertThat(lostAttemptIds.take()).isEqualTo(1);
    }

    @Test
    void saturatedGatewayMovesOnlyOtherThanCriticalAttemptsToACallLink() throws Exception {
        workerMainLink.send(WorkerMessage.newBuilder()
                .setReplicaTable(ReplicaTable.newBuilder().setReadsParameters(true))
                .build());
        results.take();
        callLoops.recordUtilization(0.95, 0);
        callLoops.recordUtilization(0.95, 0);
        long attemptId = 0;
        Received bulk;
        do {
            sendDispatch(++attemptId, "bulk", SMALL);
            bulk = requests.take();
        } while (bulk.link().equals(workerMainLink));
        assertThat(attemptId)
                .as("the first attempt does not wait for the handshake")
                .isGreaterThan(1);
        assertThat(bulk.message().getChannelId()).isNotZero();
        sendResult(bulk, SMALL);
        assertThat(results.take()).isEqualTo(SMALL);

        sendDispatch(++attemptId, "critical", SMALL);
        assertThat(requests.take().link()).isSameAs(workerMainLink);

        sendDispatch(++attemptId, "bulk", SMALL);
        requests.take().link().close();
        assertThat(lostAttemptIds.take()).isEqualTo(attemptId);
        sendDispatch(++attemptId, "bulk", SMALL);
        assertThat(requests.take().link()).isSameAs(workerMainLink);
    }

    @Test
    void criticalReplicaGetsItsLinkBeforeAnyRequest() throws Exception {
        workerMainLink.send(WorkerMessage.newBuilder()
                .setReplicaTable(ReplicaTable.newBuilder()
                        .addReplicas(ReplicaStatus.newBuilder().setModel("critical")))
                .build());
        assertThat(acceptedLinks.take().getPayloadPriority()).isEqualTo(Priority.CRITICAL);
    }

    @Test
    void closedPayloadLinkLosesOnlyItsOwnAttempts() throws Exception {
        sendDispatch(1, "critical", LARGE);
        Received critical = requests.take();
        sendDispatch(2, "bulk", LARGE);

        requests.take().link().close();

        assertThat(lostAttemptIds.take()).isEqualTo(2);
        sendResult(critical, LARGE);
        assertThat(results.take()).isEqualTo(LARGE);
        sendDispatch(3, "bulk", LARGE);
        assertThat(requests.take().payload().readableBytes()).isEqualTo(LARGE.length);
        assertThat(lostAttemptIds).isEmpty();
        assertThat(mainLinkClosed).isNotDone();
    }

    @Test
    void probeAndCancelOfALargeAttemptOvertakePayloadsAndNameItsChannel() throws Exception {
        sendDispatch(1, "bulk", LARGE);
        long channelId = requests.take().message().getChannelId();
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        blockBulkLoop(gatewayIo, unblocked);

        gatewayLoop.execute(() -> {
            channel.join()
                    .send(GatewayMessage.newBuilder()
                            .setProbe(Probe.newBuilder().setAttemptId(1))
                            .build());
            channel.join()
                    .send(GatewayMessage.newBuilder()
                            .setCancel(Cancel.newBuilder().setAttemptId(1))
                            .build());
        });
        List<GatewayMessage> received = List.of(requests.take().message(), mainLinkCancels.take());
        unblocked.complete(null);

        assertThat(channelId).isNotZero();
        assertThat(received).extracting(GatewayMessage::getChannelId).containsOnly(channelId);
        assertThat(gatewayLoop.callAndWait(() -> channel.join().getTransferredBytes(1)))
                .isGreaterThan(LARGE.length);
    }

    @Test
    void workerOfThePreviousReleaseGetsNoRecordsAndNoProgramRequestWithParameters() throws Exception {
        byte[] inputs = new byte[Integer.BYTES];
        byte[] id = ParameterRecords.encodeRequestId("id");
        byte[] parameters = ParameterRecords.encodeRefusal("any record but the id");
        sendBatch(1, "process", inputs, id);
        sendBatch(2, "onnx", inputs, parameters, id);
        sendBatch(3, "process", inputs, parameters, id);

        assertThat(ByteBufUtil.getBytes(requests.take().payload())).isEqualTo(inputs);
        assertThat(ByteBufUtil.getBytes(requests.take().payload())).isEqualTo(inputs);
        assertThat(lostAttemptIds.take()).isEqualTo(3);

        workerMainLink.send(WorkerMessage.newBuilder()
                .setReplicaTable(ReplicaTable.newBuilder().setReadsParameters(true))
                .build());
        results.take();
        sendBatch(4, "process", inputs, parameters, id);
        assertThat(requests.take().payload()).isEqualTo(Unpooled.wrappedBuffer(inputs, parameters, id));
    }

    /** Returns once the loop has ended its earlier tasks, which would also write the messages that are sent meanwhile. */
    private static void blockBulkLoop(IoLoops loops, CompletableFuture<Void> unblocked) {
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        loops.getBulkLoops().getFirst().execute(() -> {
            blocked.complete(null);
            unblocked.join();
        });
        blocked.join();
    }

    private void sendBatch(long attemptId, String runtime, byte[]... parts) {
        GatewayMessage.Builder message = createDispatch(attemptId, "bulk").toBuilder();
        message.getDispatchBuilder().setRuntime(runtime);
        gatewayLoop.execute(() -> channel.join().send(message.build(), Unpooled.wrappedBuffer(parts)));
    }

    private Security createSecurity(NodeRole role) {
        if (!tls) {
            return Security.LOOPBACK;
        }
        Path output = directory.resolve(role.getLabel());
        new CertificateAuthority(directory.resolve("authority"))
                .issueCertificate(role, List.of("localhost"), Duration.ofDays(1), output);
        return new Security(output, false);
    }

    private void sendDispatch(long attemptId, String model, byte[] input) {
        gatewayLoop.execute(() -> channel.join().send(createDispatch(attemptId, model), Unpooled.wrappedBuffer(input)));
    }

    private static void sendResult(Received request, byte[] output) {
        long attemptId = request.message().getDispatch().getAttemptId();
        request.link()
                .send(
                        WorkerMessage.newBuilder()
                                .setCompleted(Completed.newBuilder().setAttemptId(attemptId))
                                .build(),
                        Unpooled.wrappedBuffer(output));
    }

    private static GatewayMessage createDispatch(long attemptId, String model) {
        return GatewayMessage.newBuilder()
                .setDispatch(Dispatch.newBuilder().setAttemptId(attemptId).setModel(model))
                .build();
    }

    private final class FakeWorker implements LinkListener<GatewayMessage, WorkerMessage> {
        private Link<WorkerMessage> link;

        @Override
        public void onOpened(Link<WorkerMessage> opened) {
            link = opened;
            acceptedLinks.add(opened);
        }

        @Override
        public void onMessage(GatewayMessage message, ByteBuf payload) {
            if (message.hasCancel() && link.getPayloadPriority() == null) {
                mainLinkCancels.add(message);
            } else if (workerLoop.getEventLoop().inEventLoop()) {
                requests.add(new Received(message, Unpooled.copiedBuffer(payload), link));
            }
        }

        @Override
        public void onClosed(String cause) {}
    }
}
