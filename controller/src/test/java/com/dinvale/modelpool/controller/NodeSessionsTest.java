package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.testing.TestPorts.reservePort;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.Standby;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import io.netty.buffer.ByteBuf;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** One controller in this process, and nodes that only follow the policy over real sockets. */
class NodeSessionsTest {
    private static final int SESSION_COUNT = Integer.getInteger("modelpool.workers", 4000);
    private static final int MODEL_COUNT = Integer.getInteger("modelpool.models", 100);
    private static final String HOST = "127.0.0.1";

    private final List<NodeLoop> loops = IntStream.range(0, 4)
            .mapToObj(index -> new NodeLoop("workers-" + index))
            .toList();
    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    private ControllerNode controller;
    private final int httpPort = reservePort();
    private final int linkPort = reservePort();
    private int dialCount;
    private int modelCount = MODEL_COUNT;
    private boolean standbyFirst;
    private boolean supportedRelease = true;
    private String workerAddress = HOST + ":1";
    private NodeRole role = NodeRole.GATEWAY;
    /** The revision that a peer gives each gateway right after its hello. */
    private volatile long relayedRevision;

    @BeforeEach
    void startController(@TempDir Path directory) throws Exception {
        int raftPort = reservePort();
        SecretFiles.writeSecret(directory.resolve("token"), "secret");
        controller = new ControllerNode(new ControllerSettings(
                new NodeSettings("only", directory.resolve("data"), HOST, HOST, httpPort, Security.LOOPBACK),
                linkPort,
                raftPort,
                Map.of("only", new Address(HOST, raftPort)),
                directory.resolve("token"),
                Map.of(),
                digests -> digests.stream()
                        .collect(Collectors.toMap(
                                digest -> digest,
                                digest -> ApprovedArtifact.newBuilder()
                                        .setDigest(digest)
                                        .setSizeBytes(1 << 20)
                                        .build())),
                null));
        sendRequest("POST", "/v1/bootstrap", "");
        applyPool(1);
    }

    @AfterEach
    void stopController() {
        controller.drainAndStop();
        loops.forEach(NodeLoop::close);
        http.close();
    }

    @Test
    void gatewaysGetOneSnapshotAndThenDifferences() throws Exception {
        long revision = applyPool(1);
        long startNanos = System.nanoTime();
        List<Node> nodes = new ArrayList<>();
        for (int index = 0; index < SESSION_COUNT; index++) {
            nodes.add(new Node("node-" + index, 1, "", 0));
        }
        waitUntil(() -> nodes.stream().allMatch(node -> node.revision == revision));
        System.out.println("snapshot on " + SESSION_COUNT + " new sessions after "
                + (System.nanoTime() - startNanos) / 1_000_000 + " ms");

        for (int rate = 2; rate <= 4; rate++) {
            startNanos = System.nanoTime();
            long nextRevision = applyPool(rate);
            waitUntil(() -> nodes.stream().allMatch(node -> node.revision == nextRevision));
            System.out.println("difference on " + SESSION_COUNT + " sessions after "
                    + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
        }
        assertThat(nodes).allMatch(node -> node.snapshotCount == 1 && node.lastModelCount == 1 && !node.closed);
        waitUntil(() -> nodes.stream().allMatch(node -> node.heartbeatCount > 0));
    }

    @Test
    void thousandsOfWorkersGetOnlyExcerpts() throws Exception {
        role = NodeRole.WORKER;
        long startNanos = System.nanoTime();
        List<Node> nodes = IntStream.range(0, SESSION_COUNT)
                .mapToObj(index -> new Node("node-" + index, 1, "", 0))
                .toList();
        for (int rate = 1; rate <= 4; rate++) {
            long revision = applyPool(rate);
            waitUntil(() -> nodes.stream().allMatch(node -> node.revision == revision));
            System.out.println("excerpt on " + SESSION_COUNT + " sessions after "
                    + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
            startNanos = System.nanoTime();
        }

        assertThat(nodes).allMatch(node -> node.snapshotCount == 0 && node.lastModelCount == 1 && !node.closed);
    }

    @Test
    void changeOfManyModelsTravelsAsAPayloadThatNoLaterOneOvertakes() throws Exception {
        Node node = new Node("node", 1, "", 0);
        modelCount = 2000;
        applyPool(1);
        long lastRevision = applyPool(2);

        waitUntil(() -> node.revision == lastRevision);

        assertThat(node.payloadCount).isPositive();
        assertThat(node.ignoredCount).isZero();
    }

    @Test
    void differenceThatDoesNotFitIsSentAgain() throws Exception {
        long firstRevision = applyPool(1);
        relayedRevision = applyPool(2);
        long lastRevision = applyPool(3);
        Node node = new Node("node", 1, "", firstRevision);
        waitUntil(() -> node.revision == lastRevision);
        assertThat(node.snapshotCount).isZero();
    }

    @Test
    void refusesNodesOfAnotherClusterOrALaterEpoch() throws Exception {
        Node foreign = new Node("foreign", 1, "other", 1);
        Node ahead = new Node("ahead", 1, "", 3L << 40);
        waitUntil(() -> foreign.closed && ahead.closed);
        assertThat(foreign.refusal).contains("belongs to cluster other");
        assertThat(foreign.snapshotCount).isZero();
        assertThat(ahead.refusal).contains("--epoch 4");
    }

    @Test
    void refusesAWorkerWhoseAddressNoGatewayCouldDial() throws Exception {
        role = NodeRole.WORKER;
        workerAddress = "[]:1";

        Node worker = new Node("blank", 1, "", 0);

        waitUntil(() -> worker.closed || worker.revision > 0);
        assertThat(worker.refusal).contains("[]:1", "--advertise-host");
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKER", "GATEWAY"})
    void refusesANodeOfAnUnsupportedRelease(NodeRole nodeRole) throws Exception {
        role = nodeRole;
        supportedRelease = false;

        Node node = new Node("old", 1, "", 0);

        waitUntil(() -> node.closed || node.revision > 0);
        assertThat(node.refusal).contains("a release before 0.4.0");
    }

    @Test
    void standbyLinkGetsAHeartbeatAndBecomesASession() throws Exception {
        standbyFirst = true;
        Node node = new Node("node", 1, "", 0);

        waitUntil(() -> node.revision > 0 || node.closed);

        assertThat(node.closed).isFalse();
        assertThat(node.heartbeatCount).isPositive();
    }

    @Test
    void newSessionOfTheSameProcessReplacesTheOldOne() throws Exception {
        Node first = new Node("node", 1, "", 0);
        waitUntil(() -> first.revision > 0);
        Node second = new Node("node", 1, "", 0);
        waitUntil(() -> second.revision > 0 && first.closed);
        assertThat(second.closed).isFalse();
    }

    /** Gives the first model {@code rate}, and returns the revision. */
    private long applyPool(int rate) throws Exception {
        String models = IntStream.range(0, modelCount)
                .mapToObj(index ->
                        "{\"name\":\"model-%d\",\"approved_digests\":[\"sha256:%064x\"],\"quota\":{\"rate\":%d}}"
                                .formatted(index, index, index == 0 ? rate : 1))
                .collect(Collectors.joining(","));
        return JsonMapper.shared()
                .readTree(sendRequest("PUT", "/v1/pool", "{\"models\":[" + models + "]}"))
                .path("revision")
                .asLong();
    }

    private String sendRequest(String method, String path, String body) throws Exception {
        HttpResponse<String> response = http.send(
                HttpRequest.newBuilder(URI.create("http://" + HOST + ":" + httpPort + path))
                        .version(HttpClient.Version.HTTP_1_1)
                        .header("Authorization", "Bearer secret")
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return response.body();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - startNanos).as("nanoseconds waited").isLessThan(90_000_000_000L);
            Thread.sleep(5);
        }
    }

    /** Follows revisions by the rule of {@link PolicySnapshot#applyUpdate}, without keeping the policy. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the node's loop writes the counters.
    private final class Node implements LinkListener<ControllerMessage, NodeMessage> {
        private final NodeLoop loop = loops.get(dialCount++ % loops.size());
        private final NodeHello hello;
        private volatile long revision;
        private volatile int snapshotCount;
        private volatile int lastModelCount;
        private volatile int heartbeatCount;
        private volatile int payloadCount;
        private volatile int ignoredCount;

        private boolean opened;
        private volatile boolean closed;
        private volatile String refusal = "";

        Node(String id, long incarnation, String clusterId, long revision) {
            this.revision = revision;
            NodeHello.Builder builder = NodeHello.newBuilder()
                    .setNodeId(id)
                    .setIncarnation(incarnation)
                    .setClusterId(clusterId);
            hello = (role == NodeRole.WORKER
                            ? builder.setWorker(WorkerSpec.newBuilder()
                                    .setLinkAddress(workerAddress)
                                    .setDistinguishesVersions(supportedRelease))
                            : builder.setGateway(GatewaySpec.newBuilder()
                                    .setReadsSplitUpdates(true)
                                    .setPoolSchemaVersion(supportedRelease ? ModelSchema.MIN_VERSION : 0)))
                    .build();
            dialController();
        }

        private void dialController() {
            LinkProtocol.createControl()
                    .dial(new Transport(loop, Security.LOOPBACK), new Address(HOST, linkPort), this);
        }

        @Override
        public void onOpened(Link<NodeMessage> link) {
            opened = true;
            if (standbyFirst) {
                link.send(NodeMessage.newBuilder()
                        .setStandby(Standby.getDefaultInstance())
                        .build());
            }
            link.send(NodeMessage.newBuilder()
                    .setHello(hello)
                    .setPolicyRevision(revision)
                    .build());
            if (hello.hasWorker()) {
                link.send(NodeMessage.newBuilder()
                        .setWorkerReport(WorkerReport.newBuilder()
                                .addReplicas(ReplicaStatus.newBuilder()
                                        .setModel("model-0")
                                        .setDigest("sha256:%064x".formatted(0))))
                        .build());
            }
            revision = Math.max(revision, relayedRevision);
            loop.scheduleRepeating(
                    250_000_000,
                    () -> link.send(
                            NodeMessage.newBuilder().setPolicyRevision(revision).build()));
        }

        @Override
        public void onMessage(ControllerMessage message, ByteBuf payload) {
            PolicyUpdate update = message.getPolicyUpdate();
            if (message.hasPolicyUpdate() && (update.getBaseRevision() == 0 || update.getBaseRevision() == revision)) {
                snapshotCount += update.getBaseRevision() == 0 ? 1 : 0;
                lastModelCount = update.getPolicy().getModelsCount();
                payloadCount += payload.isReadable() ? 1 : 0;
                revision = update.getPolicy().getRevision();
            } else if (message.hasPolicyUpdate()) {
                ignoredCount++;
            } else if (message.hasPolicyExcerpt()) {
                applyExcerpt(message.getPolicyExcerpt());
            } else if (message.getAssignment().hasPolicyExcerpt()) {
                applyExcerpt(message.getAssignment().getPolicyExcerpt());
            } else if (message.hasRedirect()) {
                refusal = message.getRedirect().getErrorMessage();
            } else if (message.getBodyCase() == ControllerMessage.BodyCase.BODY_NOT_SET) {
                heartbeatCount++;
            }
        }

        /** The leader sends no separate excerpt of a revision that an assignment has carried. */
        private void applyExcerpt(PolicyExcerpt excerpt) {
            lastModelCount = excerpt.getPolicy().getModelsCount();
            revision = excerpt.getPolicy().getRevision();
        }

        @Override
        public void onClosed(String cause) {
            if (opened) {
                closed = true;
            } else if (!loop.getEventLoop().isShuttingDown()) {
                // Like a real node: a connection attempt can time out when thousands start at once.
                dialController();
            }
        }
    }
}
