package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Times a critical model that burns 30 ms, alone and then while a bulk model saturates a shared slot and 2 GiB artifacts
 * are hashed and loaded without a break. Run it on two CPUs, with {@code taskset}.
 *
 * <p>Arguments: an empty directory, the directory of the ahead-of-time cache, the isolation mode and the slot count. With
 * three slots on two CPUs, no slot is bound to a CPU, which leaves only the priorities.
 */
public final class CpuIsolationBenchmark {
    private static final Tensor INPUT = Tensor.createBytes("input", new byte[2048]);
    private static final long ARTIFACT_BYTES = 2L << 30;

    private final WorkerFixture worker;
    private final Path artifact;
    private final List<Long> loadMillis = new CopyOnWriteArrayList<>();
    private final AtomicInteger bulkCount = new AtomicInteger();
    private volatile boolean finished;

    private CpuIsolationBenchmark(WorkerFixture worker, Path artifact) {
        this.worker = worker;
        this.artifact = artifact;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        Path artifact = Files.writeString(directory.resolve("large"), "{\"compute_ms\": 1}\n");
        try (RandomAccessFile file = new RandomAccessFile(artifact.toFile(), "rw")) {
            file.setLength(ARTIFACT_BYTES);
        }
        try (WorkerFixture worker = new WorkerFixture(
                directory,
                Integer.parseInt(arguments[3]),
                CpuIsolation.Mode.valueOf(arguments[2]),
                List.of(),
                Path.of(arguments[1]))) {
            new CpuIsolationBenchmark(worker, artifact).runPhases();
        }
    }

    private void runPhases() throws Exception {
        worker.loadModel(worker.createModel("critical", "{\"compute_ms\": 30}").setPriority(Priority.CRITICAL));
        worker.loadModel(worker.createModel("bulk", "{\"compute_ms\": 100}").setPriority(Priority.BULK));
        hashArtifact();
        measureCritical(20);
        System.out.print("alone " + measureCritical(100));
        Thread loader = Thread.ofPlatform().start(this::repeatLoads);
        long startNanos = System.nanoTime();
        sendBulkRequest();
        System.out.print("; busy " + measureCritical(400));
        finished = true;
        System.out.printf("; bulk %.1f/s", bulkCount.get() * 1e9 / (System.nanoTime() - startNanos));
        loader.join();
        System.out.println("; hash and load ms " + loadMillis);
    }

    private void sendBulkRequest() {
        CompletableFuture<WorkerFixture.Reply> reply = worker.sendRequest("bulk", INPUT);
        reply.thenRun(() -> {
            bulkCount.incrementAndGet();
            if (!finished) {
                sendBulkRequest();
            }
        });
    }

    private void repeatLoads() {
        worker.isolation.registerLoaderThread();
        for (int index = 0; !finished; index++) {
            long startNanos = System.nanoTime();
            hashArtifact();
            worker.loadModel(
                    WorkerFixture.createModel("large-" + index, artifact).setMemoryBytes(ARTIFACT_BYTES));
            if (!finished) {
                loadMillis.add((System.nanoTime() - startNanos) / 1_000_000);
            }
            worker.evictModel("large-" + index);
        }
    }

    private void hashArtifact() {
        MessageDigest sha256 = Digests.createSha256();
        ByteBuffer chunk = ByteBuffer.allocateDirect(256 << 10);
        try (FileChannel file = FileChannel.open(artifact)) {
            while (file.read(chunk.clear()) > 0) {
                sha256.update(chunk.flip());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Times each request from its submission to the worker's loop until that loop has its reply. */
    private String measureCritical(int requestCount) {
        List<Long> nanos = new ArrayList<>();
        for (int index = 0; index < requestCount; index++) {
            LockSupport.parkNanos(10_000_000);
            long startNanos = System.nanoTime();
            nanos.add(worker.sendRequest("critical", INPUT).join().message().getClockNanos() - startNanos);
        }
        nanos.sort(null);
        return "p50 %.1f p99 %.1f ms"
                .formatted(nanos.get(requestCount / 2) / 1e6, nanos.get(requestCount * 99 / 100 - 1) / 1e6);
    }
}
