import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.LatencyHistogram;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.FenceProbe;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.LinkedWorker;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.SourceRequest;
import com.dinvale.modelpool.api.proto.TrackerRequest;
import com.dinvale.modelpool.api.proto.TransferScheme;
import com.dinvale.modelpool.api.proto.Welcome;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.residency.ReplicaHost;
import com.dinvale.modelpool.core.residency.WorkerCore;
import com.dinvale.modelpool.core.slots.Payloads;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.LeaderLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Loads real controllers with the TLS links of many workers and gateways. A worker is a production {@link WorkerCore}
 * whose loads and fetches are timers; a gateway renews its lease, reports Poisson demand, and lists the workers of its
 * own process as linked. No request is served.
 *
 * <p>Arguments: a directory with the credentials in worker/ and gateway/; the controllers' link addresses; a file with
 * one "model requests-per-second service-milliseconds" per line, which is read again when it is replaced; a prefix for the ids; the numbers of workers and of
 * gateways. A process has one handshake thread, so give it at most 500 workers. Four times a second it prints the Unix
 * time in milliseconds, the connected workers, the totals of lost sessions, replica changes and fetches, the lowest
 * revision of a worker, and the pinned replicas. Standard error gets "load", that time and the model for each elastic
 * replica that a worker is told to load.
 */
public final class SyntheticNodes {
    private static final long MILLISECOND = 1_000_000;
    private static final long REPORT_NANOS = 50 * MILLISECOND;
    private static final AtomicInteger CONNECTED_COUNT = new AtomicInteger();
    private static final AtomicInteger LOST_SESSION_COUNT = new AtomicInteger();
    private static final AtomicInteger CHANGE_COUNT = new AtomicInteger();
    private static final AtomicInteger FETCH_COUNT = new AtomicInteger();

    /** Confined to the workers' loop. */
    private static final List<Worker> WORKERS = new ArrayList<>();

    private static volatile List<Traffic> traffic = List.of();

    private record Traffic(String model, double rate, double serviceMillis) {}

    private SyntheticNodes() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        NodeLoop loop = new NodeLoop("nodes");
        Transport workerTransport = new Transport(loop, new Security(Path.of(arguments[0], "worker"), false));
        // A gateway whose reports waited for the workers would hide a surge.
        NodeLoop gatewayLoop = new NodeLoop("gateways");
        Transport gatewayTransport = new Transport(gatewayLoop, new Security(Path.of(arguments[0], "gateway"), false));
        List<Address> controllers =
                Stream.of(arguments[1].split(",")).map(Address::parseAddress).toList();
        Thread.ofPlatform().daemon().start(() -> watchTraffic(Path.of(arguments[2])));
        String prefix = arguments[3];
        for (int index = 0; index < Integer.parseInt(arguments[4]); index++) {
            String id = prefix + "-worker-" + index;
            loop.execute(() -> WORKERS.add(new Worker(id, workerTransport, controllers)));
            // Spreads the heartbeats, as those of separate processes are.
            Thread.sleep(5);
        }
        for (int index = 0; index < Integer.parseInt(arguments[5]); index++) {
            String id = prefix + "-gateway-" + index;
            gatewayLoop.execute(() -> new Gateway(id, loop, gatewayTransport, controllers));
        }
        while (true) {
            Thread.sleep(250 - System.currentTimeMillis() % 250);
            System.out.println(loop.callAndWait(SyntheticNodes::formatCounters));
        }
    }

    private static void watchTraffic(Path file) {
        try {
            Object readKey = null;
            while (true) {
                Object key = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
                if (!key.equals(readKey)) {
                    readKey = key;
                    traffic = Files.readAllLines(file).stream()
                            .map(line -> line.split(" "))
                            .map(fields -> new Traffic(fields[0], Double.parseDouble(fields[1]), Double.parseDouble(fields[2])))
                            .toList();
                }
                Thread.sleep(10);
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("cannot read " + file, e);
        }
    }

    private static String formatCounters() {
        long minRevision = WORKERS.stream().mapToLong(Worker::getPolicyRevision).min().orElse(0);
        long pinnedCount = WORKERS.stream()
                .flatMap(worker -> worker.core.listReplicas().stream())
                .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                .count();
        return "%d %s %s %s %s %d %d"
                .formatted(System.currentTimeMillis(), CONNECTED_COUNT, LOST_SESSION_COUNT, CHANGE_COUNT, FETCH_COUNT, minRevision, pinnedCount);
    }

    /** Returns a loopback address, so that nothing is dialled or resolved on another machine. */
    private static String createHost(String id) {
        int hash = id.hashCode();
        return "127.%d.%d.%d".formatted(hash >> 16 & 255, hash >> 8 & 255, hash & 255);
    }

    private static final class Worker implements LeaderLink.Listener, ReplicaHost<String>, Payloads<String> {
        private final NodeLoop loop;
        private final NodeHello hello;
        private final WorkerCore<String> core;
        private final LeaderLink link;
        private final Set<String> cachedDigests = new HashSet<>();

        Worker(String id, Transport transport, List<Address> controllers) {
            loop = transport.getLoop();
            WorkerSpec spec = WorkerSpec.newBuilder()
                    .setLinkAddress(createHost(id) + ":1")
                    .setArtifactAddress(createHost(id) + ":2")
                    .setSlotCount(2)
                    .setMemoryBytes(3L << 30)
                    .setMaxModels(3)
                    // Four times the memory, at the scale of the artifacts of write_pool.py.
                    .setCacheBytes(192 << 10)
                    .setMachineId(id)
                    .setDistinguishesVersions(true)
                    .setReadsExcerptDifferences(true)
                    .setMachineCpuCount(2)
                    .build();
            hello = NodeHello.newBuilder()
                    .setNodeId(id)
                    .setIncarnation(ThreadLocalRandom.current().nextLong())
                    .setWorker(spec)
                    .build();
            link = new LeaderLink(transport, controllers, this);
            core = new WorkerCore<>(id, spec, loop, this, this, this::sendReport);
        }

        LinkedWorker describeReplicas() {
            LinkedWorker.Builder linked = LinkedWorker.newBuilder()
                    .setWorkerId(hello.getNodeId())
                    .setSlotCount(hello.getWorker().getSlotCount());
            core.listReplicas().forEach(replica -> linked.addReplicasBuilder()
                    .setModel(replica.getModel())
                    .setPinned(replica.getReplicaClass() == ReplicaClass.PINNED)
                    .setReservedSlots(replica.getExclusiveSlots() + replica.getReservedShare()));
            return linked.build();
        }

        private boolean sendReport(WorkerReport report) {
            return link.send(NodeMessage.newBuilder().setWorkerReport(report));
        }

        private void sendTrackerRequest(TrackerRequest.Builder request) {
            link.send(NodeMessage.newBuilder().setTracker(request));
        }

        @Override
        public NodeMessage.Builder createHeartbeat() {
            // As often as a real worker, which reports every 2 s.
            ThreadLocalRandom random = ThreadLocalRandom.current();
            return random.nextInt(8) == 0 ? NodeMessage.newBuilder().setBusySlots(random.nextFloat(2)) : NodeMessage.newBuilder();
        }

        @Override
        public NodeHello createHello() {
            return hello;
        }

        @Override
        public long getPolicyRevision() {
            return core.getPolicy().getRevision();
        }

        @Override
        public void onWelcome(Welcome welcome) {
            CONNECTED_COUNT.incrementAndGet();
            core.onLeaderWelcome();
            sendTrackerRequest(TrackerRequest.newBuilder().addAllCachedDigests(cachedDigests));
        }

        @Override
        public void onLeaderLost() {
            CONNECTED_COUNT.decrementAndGet();
            LOST_SESSION_COUNT.incrementAndGet();
        }

        @Override
        public void onLeaderMessage(ControllerMessage message) {
            if (message.hasPolicyExcerpt()) {
                core.applyPolicyExcerpt(message.getPolicyExcerpt());
            } else if (message.hasAssignment()) {
                CHANGE_COUNT.addAndGet(message.getAssignment().getReplicasCount()
                        + message.getAssignment().getEvictionsCount());
                core.applyAssignment(message.getAssignment());
            }
        }

        private void fetchArtifact(String digest, boolean prefetch, Runnable onFetched) {
            if (cachedDigests.contains(digest)) {
                loop.execute(onFetched);
                return;
            }
            sendTrackerRequest(TrackerRequest.newBuilder()
                    .addFetches(SourceRequest.newBuilder()
                            .setDigest(digest)
                            .setScheme(TransferScheme.CHAIN)
                            .setPrefetch(prefetch)));
            loop.schedule(200 * MILLISECOND, () -> {
                FETCH_COUNT.incrementAndGet();
                cachedDigests.add(digest);
                sendTrackerRequest(TrackerRequest.newBuilder().addCachedDigests(digest));
                onFetched.run();
            });
        }

        @Override
        public void prefetchArtifact(ModelPolicy model, ApprovedArtifact artifact) {
            fetchArtifact(artifact.getDigest(), true, () -> {});
        }

        @Override
        public Instance<String> createInstance(
                ModelPolicy model, ApprovedArtifact artifact, ReplicaClass replicaClass, Events events) {
            if (replicaClass == ReplicaClass.ELASTIC) {
                System.err.println("load " + System.currentTimeMillis() + " " + model.getName());
            }
            return new Instance<>() {
                @Override
                public void startProcess() {
                    fetchArtifact(artifact.getDigest(), false, () -> {
                        events.onLoading();
                        loop.schedule(
                                3000 * MILLISECOND,
                                () -> events.onReady(ModelSignature.getDefaultInstance(), 20 * MILLISECOND));
                    });
                }

                @Override
                public void stopProcess() {
                    loop.schedule(20 * MILLISECOND, events::onExited);
                }

                @Override
                public Execution execute(BitSet slotIndexes, List<String> inputs, Completion<String> completion) {
                    throw new UnsupportedOperationException("a synthetic worker has no dispatch link");
                }

                @Override
                public void probe(Runnable onReply) {
                    loop.execute(onReply);
                }
            };
        }

        @Override
        public int getByteCount(String payload) {
            return payload.length();
        }

        @Override
        public void release(String payload) {}
    }

    private static final class Gateway implements LeaderLink.Listener {
        private final NodeHello hello;
        private final LeaderLink link;
        private final NodeLoop loop;
        private final NodeLoop workerLoop;
        private long reportNanos = System.nanoTime();
        private PolicySnapshot policy = PolicySnapshot.NONE;
        private FenceProbe lastProbe = FenceProbe.getDefaultInstance();

        Gateway(String id, NodeLoop workerLoop, Transport transport, List<Address> controllers) {
            this.workerLoop = workerLoop;
            loop = transport.getLoop();
            hello = NodeHello.newBuilder()
                    .setNodeId(id)
                    .setIncarnation(ThreadLocalRandom.current().nextLong())
                    .setGateway(GatewaySpec.newBuilder()
                            .setLinkAddress(createHost(id) + ":1")
                            .setPoolSchemaVersion(ModelSchema.VERSION))
                    .build();
            link = new LeaderLink(transport, controllers, this);
            transport.getLoop().scheduleRepeating(REPORT_NANOS, this::reportDemand);
            transport.getLoop().scheduleRepeating(500 * MILLISECOND, this::renewLease);
        }

        private void renewLease() {
            link.send(NodeMessage.newBuilder()
                    .setLease(LeaseRequestMessage.newBuilder()
                            .setIncarnation(hello.getIncarnation())
                            .setLinkAddress(hello.getGateway().getLinkAddress())
                            .setAppliedRevision(policy.getRevision())
                            .setProbe(lastProbe)
                            .setRenewalNanos(System.nanoTime())));
        }

        private void reportDemand() {
            long intervalNanos = System.nanoTime() - reportNanos;
            reportNanos += intervalNanos;
            DemandReport.Builder report = DemandReport.newBuilder().setIntervalNanos(intervalNanos);
            for (Traffic entry : traffic) {
                int count = drawPoisson(entry.rate() * intervalNanos / 1e9);
                if (count > 0) {
                    long serviceNanos = (long) (entry.serviceMillis() * MILLISECOND);
                    LatencyHistogram latencies = new LatencyHistogram();
                    for (int index = 0; index < count; index++) {
                        latencies.addLatency(serviceNanos + (long) (ThreadLocalRandom.current().nextExponential() * serviceNanos / 4));
                    }
                    ModelDemand.Builder demand = report.addModelsBuilder()
                            .setModel(entry.model())
                            .setOfferedCount(count)
                            .setServiceNanos(serviceNanos);
                    latencies.forEachEntry(demand::addLatencyCounts);
                }
            }
            link.send(NodeMessage.newBuilder().setDemandReport(report));
        }

        private static int drawPoisson(double mean) {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            int count = 0;
            for (double sum = random.nextExponential(); sum < mean; sum += random.nextExponential()) {
                count++;
            }
            return count;
        }

        @Override
        public NodeHello createHello() {
            return hello;
        }

        @Override
        public long getPolicyRevision() {
            return policy.getRevision();
        }

        @Override
        public void onWelcome(Welcome welcome) {
            renewLease();
        }

        @Override
        public void onLeaderMessage(ControllerMessage message) {
            if (message.hasPolicyUpdate()) {
                policy = policy.applyUpdate(message.getPolicyUpdate());
            } else if (message.getLease().hasProbe()) {
                lastProbe = message.getLease().getProbe();
            } else if (message.getModelRoutings().getLinkedWorkersRequested()) {
                workerLoop.execute(() -> {
                    DemandReport.Builder report = DemandReport.newBuilder();
                    WORKERS.forEach(worker -> report.addLinkedWorkers(worker.describeReplicas()));
                    loop.execute(() -> link.send(NodeMessage.newBuilder().setDemandReport(report)));
                });
            }
        }
    }
}
