package com.dinvale.modelpool.artifact;

import static com.dinvale.modelpool.testing.TestPorts.reservePort;

import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.artifact.client.ArtifactStores;
import com.dinvale.modelpool.artifact.store.StoreNode;
import com.dinvale.modelpool.artifact.store.StoreSettings;
import com.dinvale.modelpool.artifact.transfer.WorkerArtifacts;
import com.dinvale.modelpool.core.transfer.Tracker;
import com.dinvale.modelpool.transport.*;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.*;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A store, a tracker and workers' artifact services in one process, on real sockets and files. */
public final class TransferFleet implements AutoCloseable {
    static final String TOKEN = "test-token";

    final NodeLoop loop = new NodeLoop("fleet");
    final List<Worker> workers = new CopyOnWriteArrayList<>();
    final Path directory;
    final ArtifactStore client;
    StoreLocation location;
    private final long storeBytesPerSecond;
    private final int storePort = reservePort();
    private StoreNode store;
    private Tracker tracker;

    TransferFleet(Path directory, long storeBytesPerSecond) {
        this.directory = directory;
        this.storeBytesPerSecond = storeBytesPerSecond;
        SecretFiles.writeSecret(directory.resolve("token"), TOKEN);
        startStore();
        location = StoreLocation.parseLocation("http://127.0.0.1:" + storePort);
        client = ArtifactStores.open(location, Security.LOOPBACK, TOKEN);
        startLeader();
    }

    NodeSettings createNode(String id, int port, Security security) {
        return new NodeSettings(id, directory.resolve(id), "127.0.0.1", "127.0.0.1", port, security);
    }

    void stopStore() {
        if (store != null) {
            store.drainAndStop();
            store = null;
        }
    }

    void startStore() {
        store = new StoreNode(
                createNode("store", storePort, Security.LOOPBACK),
                StoreSettings.createSingle(directory.resolve("token"), storeBytesPerSecond));
    }

    void stopLeader() {
        runOnLoop(() -> {
            tracker = null;
            workers.forEach(worker -> worker.artifacts.onLeaderLost());
        });
    }

    void startLeader() {
        runOnLoop(() -> {
            tracker = new Tracker(loop, new SplittableRandom(1));
            workers.stream().filter(worker -> !worker.stopped).forEach(Worker::joinLeader);
        });
    }

    void runOnLoop(Runnable task) {
        loop.callAndWait(() -> {
            task.run();
            return true;
        });
    }

    void waitForHolders(ApprovedArtifact artifact, int count) {
        waitUntil(() -> loop.callAndWait(() -> workers.stream()
                        .filter(worker -> !worker.stopped && worker.reportedDigests.contains(artifact.getDigest()))
                        .count()
                == count));
    }

    public static void waitUntil(BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                throw new AssertionError("the condition did not hold within 60 s");
            }
            LockSupport.parkNanos(2_000_000);
        }
    }

    Path writeFile(long sizeBytes, long seed) throws IOException {
        Path file = directory.resolve("input-" + seed);
        SplittableRandom random = new SplittableRandom(seed);
        byte[] block = new byte[1 << 20];
        try (var output = Files.newOutputStream(file)) {
            for (long remaining = sizeBytes; remaining > 0; remaining -= block.length) {
                random.nextBytes(block);
                output.write(block, 0, (int) Math.min(remaining, block.length));
            }
        }
        return file;
    }

    ApprovedArtifact pushArtifact(long sizeBytes, long seed) throws IOException {
        return client.pushFile(writeFile(sizeBytes, seed));
    }

    Path getStoredFile(ApprovedArtifact artifact) {
        return directory.resolve("store/v1/sha256").resolve(artifact.getDigest().substring(7));
    }

    static String readLink(Path link) {
        try {
            return Files.readSymbolicLink(link).toString();
        } catch (IOException e) {
            return "";
        }
    }

    /** Overwrites 8 bytes at every multiple of {@code stride}. */
    static void corruptFile(Path file, long stride) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (long offset = 0; offset + 8 <= channel.size(); offset += stride) {
                channel.write(ByteBuffer.allocate(8), offset);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    TransferSettings createSettings(TransferScheme scheme, long bytesPerSecond, long cacheBytes) {
        return new TransferSettings(location, 0, bytesPerSecond, scheme, cacheBytes, true, true, true);
    }

    Worker addWorker(TransferScheme scheme, long bytesPerSecond) {
        return addWorker(
                "worker-" + workers.size(), createSettings(scheme, bytesPerSecond, Long.MAX_VALUE), Security.LOOPBACK);
    }

    Worker addWorkerInZone(String zone, TransferScheme scheme) {
        String id = "worker-" + workers.size();
        return addWorker(
                new NodeSettings(id, directory.resolve(id), "127.0.0.1", "127.0.0.1", 0, Security.LOOPBACK, zone),
                createSettings(scheme, 0, Long.MAX_VALUE));
    }

    Worker addWorker(String id, TransferSettings settings, Security security) {
        return addWorker(createNode(id, 0, security), settings);
    }

    Worker addWorker(NodeSettings node, TransferSettings settings) {
        Worker worker = new Worker(node, settings);
        runOnLoop(() -> {
            workers.add(worker);
            worker.joinLeader();
        });
        return worker;
    }

    double sumCounters(String name, String... tags) {
        return workers.stream()
                .mapToDouble(worker -> worker.readCounter(name, tags))
                .sum();
    }

    @Override
    public void close() {
        workers.parallelStream().forEach(Worker::stop);
        client.close();
        stopStore();
        loop.close();
    }

    final class Worker {
        private final NodeSettings node;
        private final WorkerArtifacts artifacts;
        private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
        private final CompletableFuture<Executor> transferLoop = new CompletableFuture<>();
        private final CompletableFuture<Void> resumed = new CompletableFuture<>();
        /** What the current tracker knows to be cached. Confined to the fleet's loop. */
        private final Set<String> reportedDigests = new HashSet<>();

        private volatile long silentFromNanos = Long.MAX_VALUE;
        private volatile boolean stopped;
        /** 0 for the port on which the worker listens. */
        private int advertisedPort;

        Worker(NodeSettings node, TransferSettings settings) {
            this.node = node;
            artifacts = new WorkerArtifacts(
                    node,
                    settings,
                    loop,
                    request -> {
                        if (tracker != null && !stopped) {
                            tracker.onRequest(node.id(), request);
                            request.getFetchesList().forEach(fetch -> reportedDigests.remove(fetch.getDigest()));
                            request.getDroppedDigestsList().forEach(reportedDigests::remove);
                            reportedDigests.addAll(request.getCachedDigestsList());
                        }
                    },
                    () -> transferLoop.complete(ThreadExecutorMap.currentExecutor()));
            artifacts.bindTo(meters);
        }

        private void joinLeader() {
            reportedDigests.clear();
            if (tracker != null) {
                tracker.addWorker(
                        node.id(),
                        advertisedPort == 0
                                ? artifacts.getAdvertisedAddress().toString()
                                : "127.0.0.1:" + advertisedPort,
                        node.zone(),
                        () -> System.nanoTime() < silentFromNanos,
                        artifacts::onTrackerReply);
                artifacts.onLeaderSession();
            }
        }

        /** Has other workers reach this one through {@code port}. */
        void advertisePort(int port) {
            runOnLoop(() -> {
                advertisedPort = port;
                joinLeader();
            });
        }

        int getPort() {
            return artifacts.getAdvertisedAddress().port();
        }

        ArtifactLease acquire(ApprovedArtifact artifact, Priority priority) {
            return loop.callAndWait(() -> artifacts.acquire(artifact, priority));
        }

        void setProtected() {
            runOnLoop(() -> artifacts.setProtected(true));
        }

        void setSpareCpus(double cpuCount) {
            artifacts.setSpareCpus(cpuCount, cpuCount);
        }

        void repairStore(ApprovedArtifact artifact) {
            String grant = client.requestGrant(TOKEN, StoreGrant.Access.WRITE).orElseThrow();
            runOnLoop(() -> artifacts.onTrackerReply(TrackerReply.newBuilder()
                    .setUpload(StoreUpload.newBuilder().setArtifact(artifact).setGrant(grant))
                    .build()));
        }

        void setUnreservedBytes(long byteCount) {
            CompletableFuture<Boolean> released = new CompletableFuture<>();
            runOnLoop(() -> artifacts.setUnreservedBytes(byteCount, () -> released.complete(true)));
            released.join();
        }

        long getResidentImageBytes() {
            return artifacts.getResidentImageBytes();
        }

        void prefetch(ApprovedArtifact artifact) {
            runOnLoop(() -> artifacts.prefetchArtifact(artifact));
        }

        /** Acquires the artifact and waits for its image, as a replica does. */
        ArtifactLease load(ApprovedArtifact artifact) {
            ArtifactLease lease = acquire(artifact, Priority.STANDARD);
            loadImage(lease);
            return lease;
        }

        VerifiedImage loadImage(ArtifactLease lease) {
            return loop.callAndWait(() -> lease.loadImage(() -> {}))
                    .orTimeout(60, TimeUnit.SECONDS)
                    .join();
        }

        void release(ArtifactLease lease) {
            runOnLoop(lease::release);
        }

        /** Returns the file of a running fetch, which may have no name. */
        Optional<Path> findPartialFile() {
            String directory = node.dataDirectory().resolve("artifacts/v1") + "/";
            return Stream.of(new File("/proc/self/fd").listFiles())
                    .map(File::toPath)
                    .filter(link -> readLink(link).matches(Pattern.quote(directory) + "(#.*|.*\\.partial)"))
                    .findFirst();
        }

        Path getCachedFile(ApprovedArtifact artifact, String suffix) {
            return node.dataDirectory()
                    .resolve("artifacts/v1")
                    .resolve(artifact.getDigest().substring(7) + suffix);
        }

        double readCounter(String name, String... tags) {
            return meters.get("modelpool.worker.artifact." + name).tags(tags).functionCounters().stream()
                    .mapToDouble(FunctionCounter::count)
                    .sum();
        }

        /** Freezes the transfer loop until {@link #stop}. The tracker notices as late as a leader would. */
        void pause() {
            silentFromNanos = System.nanoTime() + 600_000_000;
            transferLoop.join().execute(resumed::join);
        }

        void stop() {
            if (!stopped) {
                stopped = true;
                runOnLoop(() -> {
                    if (tracker != null) {
                        tracker.removeWorker(node.id());
                    }
                });
                resumed.complete(null);
                artifacts.close();
            }
        }
    }
}
