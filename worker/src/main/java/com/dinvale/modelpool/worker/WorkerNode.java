package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.artifact.transfer.WorkerArtifacts;
import com.dinvale.modelpool.core.residency.WorkerCore;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProtectedFiles;
import com.dinvale.modelpool.runtime.SecretFiles;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.HttpServer;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import com.dinvale.modelpool.transport.link.LeaderLink;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import com.dinvale.modelpool.worker.process.EnvironmentCache;
import com.dinvale.modelpool.worker.process.ModelCommand;
import com.dinvale.modelpool.worker.process.ModelProcesses;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The worker role: a {@link WorkerCore} wired to the leader, the gateways, the artifact cache and model processes. */
public final class WorkerNode implements RunningNode {
    private static final long DRAIN_TICK_NANOS = 20_000_000;

    /** Without a leader nothing can replace a replica, so a terminating worker waits only for an election. */
    private static final long LEADERLESS_DRAIN_NANOS = 5_000_000_000L;

    /** After the drain timeout, the time for attempts in hand to finish. */
    private static final long FINISH_TIMEOUT_NANOS = 15_000_000_000L;

    private static final int MAX_HTTP_BODY_BYTES = 1024;
    private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);

    private final NodeLoop loop;
    /** Carries the large payloads of models that are not critical. */
    private final NodeLoop bulkLoop = new NodeLoop("bulk-io");

    private final GatewayReadiness gatewayReadiness;
    private final NodeSettings node;
    private final WorkerSettings settings;
    private final long incarnation = ThreadLocalRandom.current().nextLong();
    private final int cpuCount = Runtime.getRuntime().availableProcessors();
    private final WorkerSpec spec;
    private final WorkerArtifacts artifacts;
    private final ModelProcesses processes;
    private final WorkerCore<ByteBuf> core;
    private final WorkerMetrics metrics;
    private boolean metersBound;
    private final VersionStore versionStore;
    private final LeaderLink leader;
    private boolean terminating;
    private boolean protectedWorker;

    /** Returns once the worker listens on all of its ports. */
    public static WorkerNode start(NodeSettings node, WorkerSettings settings) {
        DispatchWarmUp.runAttempts();
        NodeLoop loop = new NodeLoop("worker");
        try {
            return loop.callAndWait(() -> new WorkerNode(loop, node, settings));
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    private WorkerNode(NodeLoop loop, NodeSettings node, WorkerSettings settings) {
        this.loop = loop;
        this.node = node;
        this.settings = settings;
        gatewayReadiness = new GatewayReadiness(loop.getNanos());
        Transport transport = new Transport(loop, node.security(), new IoLoops(List.of(loop), List.of(bulkLoop)));
        // The ports come first: a second worker with the same options must fail before it touches the first one's
        // files.
        Transport.Listener links = LinkProtocol.createDispatch()
                .listen(transport, node.getListenAddress(settings.linkPort()), this::createGatewaySession);
        Transport.Listener http = HttpServer.listen(
                transport,
                node.getListenAddress(node.httpPort()),
                MAX_HTTP_BODY_BYTES,
                new NodeEndpoints(node.security(), this::isReady, this::bindMeters));

        CpuIsolation isolation = new CpuIsolation(
                settings.isolation(), settings.slotCount(), node.id().hashCode());

        isolation.registerJvmThreads();
        bulkLoop.execute(isolation::registerLoaderThread);
        if (node.security().getCredentials() != null) {
            Transport.runOnHandshakeThread(isolation::registerHandshakeThread);
        }
        artifacts = new WorkerArtifacts(
                node,
                settings.transfer(),
                loop,
                request -> sendToLeader(NodeMessage.newBuilder().setTracker(request)),
                isolation::registerLoaderThread);
        ModelCommand command = new ModelCommand(
                node.dataDirectory().resolve("run"),
                settings.slotCount(),
                listModelJavaOptions(),
                findCacheDirectory());
        processes = new ModelProcesses(loop, command, isolation, settings.loadTimeout());
        processes.shareMemory(artifacts);
        spec = WorkerSpec.newBuilder()
                .setLinkAddress(node.getAdvertisedAddress(links.getPort()).toString())
                .setArtifactAddress(artifacts.getAdvertisedAddress().toString())
                .setHttpAddress(node.getAdvertisedAddress(http.getPort()).toString())
                .setZone(settings.zone())
                .putAllLabels(settings.labels())
                .setSlotCount(settings.slotCount())
                .setMemoryBytes(settings.memoryBytes())
                .setMachineId(MachineId.readMachineId())
                .setMachineCpuCount(Runtime.getRuntime().availableProcessors())
                .setCacheBytes(
                        settings.transfer().cacheEnabled() ? settings.transfer().cacheBytes() : 0)
                .setMaxArtifactBytes(
                        settings.transfer().cacheBytes() < settings.memoryBytes()
                                ? settings.transfer().cacheBytes()
                                : 0)
                .setDistinguishesVersions(true)
                .setReadsExcerptDifferences(true)
                .setAllowsProcessRuntime(settings.allowsProcessRuntime())
                .setAllowsPythonRuntime(settings.allowsProcessRuntime())
                .setMaxModels(settings.maxModels())
                .setMaxSharedReplicas(ModelCommand.MAX_SHARED_REPLICAS)
                .build();
        LeaderSession session = new LeaderSession();
        core = new WorkerCore<>(
                node.id(),
                spec,
                loop,
                new ProcessHost(
                        artifacts,
                        processes,
                        isolation,
                        new EnvironmentCache(loop, node.dataDirectory().resolve("environments")),
                        spec.getMaxArtifactBytes() > 0),
                GatewaySession.PAYLOADS,
                session);
        core.getEndpoint()
                .getCpuPressure()
                .setMeter(new KernelCpuMeter(Path.of("/"), Linux::getAffinity, System::nanoTime));
        processes.setServiceClock(core.getEndpoint()::getTotalServiceNanos);
        metrics = new WorkerMetrics(loop, spec, core, processes::hasSpares);
        versionStore = new VersionStore(node.dataDirectory().resolve("policy"));
        leader = new LeaderLink(transport, settings.controllers(), session);
        isolation.registerLoopThread();
        if (ReserveGuard.isNeeded(cpuCount, settings.slotCount())) {
            loop.scheduleRepeating(ReserveGuard.UPDATE_PERIOD_NANOS, this::limitTransfers);
        }
        LOG.info(
                "worker has {} slots and {} bytes for up to {} models, and listens on {}",
                spec.getSlotCount(),
                spec.getMemoryBytes(),
                spec.getMaxModels(),
                spec.getLinkAddress());
    }

    private List<String> listModelJavaOptions() {
        TlsCredentials credentials = node.security().getCredentials();
        List<Path> secretFiles = Stream.of(
                        credentials == null ? null : credentials.getDirectory().resolve(TlsCredentials.KEY_FILE),
                        settings.transfer().store().s3CredentialsFile(),
                        System.getenv("AWS_SECRET_ACCESS_KEY") == null
                                ? null
                                : Path.of("/proc/" + ProcessHandle.current().pid() + "/environ"))
                .filter(Objects::nonNull)
                .toList();
        List<Path> protectedPaths = new ArrayList<>(secretFiles);
        protectedPaths.add(node.dataDirectory());
        if (credentials != null) {
            protectedPaths.add(credentials.getDirectory());
        }
        Stream.of("modelpool.home", "modelpool.cache", "java.home")
                .map(System::getProperty)
                .filter(Objects::nonNull)
                .forEach(directory -> protectedPaths.add(Path.of(directory)));
        return Stream.concat(
                        Stream.of(
                                SecretFiles.formatJavaOption(secretFiles),
                                ProtectedFiles.formatJavaOption(protectedPaths)),
                        settings.modelJavaOptions().stream())
                .toList();
    }

    private static @Nullable Path findCacheDirectory() {
        String directory = System.getProperty("modelpool.cache");
        return directory == null ? null : Path.of(directory);
    }

    private void limitTransfers() {
        ReserveGuard guard = ReserveGuard.evaluate(
                cpuCount,
                settings.slotCount(),
                core.getSlots().countReadyExclusiveSlots(),
                core.getSlots().sumReadyShares(),
                core.getSlots().countBusySlots());
        artifacts.setSpareCpus(guard.spareCpus(), guard.idleCpus());
        if (guard.protectedWorker() != protectedWorker) {
            protectedWorker = guard.protectedWorker();
            artifacts.setProtected(protectedWorker);
        }
    }

    private GatewaySession createGatewaySession() {
        return new GatewaySession(core.getEndpoint(), gatewayReadiness);
    }

    private void bindMeters(MeterRegistry registry) {
        if (!metersBound) {
            metersBound = true;
            metrics.bindTo(registry);
            artifacts.bindTo(registry);
        }
    }

    private boolean isReady() {
        return !terminating
                && core.getPolicy().getRevision() > 0
                && gatewayReadiness.isReachable(core.getPolicy().getGatewayCount(), loop.getNanos());
    }

    private boolean sendToLeader(NodeMessage.Builder message) {
        return leader.send(message);
    }

    /** Keeps serving until the leader has moved every replica, or until the drain timeout. */
    @Override
    public void drainAndStop() {
        CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
        loop.execute(() -> {
            LOG.info("terminating; {} replicas remain", core.listReplicas().size());
            terminating = true;
            core.startTermination();
            long nowNanos = loop.getNanos();
            checkDrain(drained, nowNanos + settings.drainTimeout().toNanos(), nowNanos);
        });
        drained.join();
        artifacts.close();
        bulkLoop.close();
        loop.close();
    }

    private void checkDrain(CompletableFuture<@Nullable Void> drained, long deadlineNanos, long leaderSeenNanos) {
        long nowNanos = loop.getNanos();
        if (core.isEmpty() || nowNanos - deadlineNanos > FINISH_TIMEOUT_NANOS) {
            LOG.info("stopping with {} replicas", core.listReplicas().size());
            processes.close();
            leader.close();
            versionStore.close();
            drained.complete(null);
            return;
        }
        if (nowNanos - deadlineNanos >= 0 || nowNanos - leaderSeenNanos > LEADERLESS_DRAIN_NANOS) {
            core.drainReplicas();
        }
        long seenNanos = leader.isConnected() ? nowNanos : leaderSeenNanos;
        loop.schedule(DRAIN_TICK_NANOS, () -> checkDrain(drained, deadlineNanos, seenNanos));
    }

    private final class LeaderSession implements LeaderLink.Listener, WorkerCore.LeaderOutput {
        private final BusySlotsMeter busySlots = new BusySlotsMeter(loop.getNanos());

        @Override
        public NodeMessage.Builder createHeartbeat() {
            return busySlots.createHeartbeat(loop.getNanos(), core.getEndpoint().getTotalServiceNanos());
        }

        @Override
        public NodeHello createHello() {
            return NodeHello.newBuilder()
                    .setNodeId(node.id())
                    .setIncarnation(incarnation)
                    .setClusterId(core.getPolicy().getSettings().getClusterId())
                    .setPolicyVersion(
                            getPolicyRevision() == 0
                                    ? versionStore.getInitialVersion()
                                    : PolicyLineage.getVersion(core.getPolicy().getSettings()))
                    .setWorker(spec)
                    .build();
        }

        @Override
        public long getPolicyRevision() {
            return core.getPolicy().getRevision();
        }

        @Override
        public void onWelcome(Welcome welcome) {
            artifacts.onLeaderSession();
            core.onLeaderWelcome();
        }

        @Override
        public void onLeaderMessage(ControllerMessage message) {
            switch (message.getBodyCase()) {
                case POLICY_EXCERPT -> core.applyPolicyExcerpt(message.getPolicyExcerpt());
                case ASSIGNMENT -> {
                    processes.setMachineWorkerCount(message.getAssignment().getMachineWorkerCount());
                    core.applyAssignment(message.getAssignment());
                }
                case LOG_REQUEST ->
                    sendToLeader(NodeMessage.newBuilder()
                            .setLogReply(processes.getLogs().answerRequest(message.getLogRequest())));
                case TRACKER -> artifacts.onTrackerReply(message.getTracker());
                default -> {}
            }
        }

        @Override
        public void onLeaderLost() {
            core.onLeaderLost();
            artifacts.onLeaderLost();
        }

        @Override
        public boolean sendReport(WorkerReport report) {
            return sendToLeader(NodeMessage.newBuilder().setWorkerReport(report));
        }

        @Override
        public void onPolicyApplied() {
            versionStore.storeVersion(PolicyLineage.getVersion(core.getPolicy().getSettings()));
            sendToLeader(NodeMessage.newBuilder());
        }

        @Override
        public void onFailure(ReplicaFailure failure) {
            metrics.countFailure(failure.getKind());
            LOG.warn(
                    "replica of {} at {} failed: {}: {}",
                    failure.getModel(),
                    failure.getDigest(),
                    failure.getKind(),
                    failure.getMessage());
        }
    }
}
