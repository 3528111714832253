package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.worker.process.AvailableMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads on a worker whose cgroup or machine has little memory left. */
class LoadMemoryTest {
    @TempDir
    Path directory;

    private WorkerFixture worker;

    @BeforeEach
    void startWorker() {
        worker = new WorkerFixture(directory, 2);
    }

    @AfterEach
    void stopWorker() {
        worker.close();
    }

    /** The load may take 96 MiB for the process, {@code memory}, and twice the artifact. */
    private ModelPolicy.Builder createModel(String name, int weightMib, long memoryMib) throws IOException {
        Path file = OnnxModels.writeTable(directory.resolve(name), weightMib << 20);
        ModelPolicy.Builder model = WorkerFixture.createModel(name, file)
                .setRuntime("onnx")
                .setPriority(Priority.BULK)
                .setMemoryBytes(memoryMib << 20);
        model.getApprovedBuilder(0).setSizeBytes(Files.size(file));
        return model;
    }

    @Test
    void loadWaitsUntilItsPeakFitsAndCriticalOnesGoFirst() throws IOException {
        worker.availableBytes = 300 << 20;
        worker.imageStalled = true;
        worker.startLoad(createModel("stalled", 0, 64));
        waitUntil("the first process", () -> worker.listProcesses().size() == 1);
        worker.imageStalled = false;

        worker.startLoad(createModel("bulk", 0, 64));
        worker.runOnLoop(processes -> processes.checkProcesses(0));
        worker.loadModel(worker.createModel("critical", "{\"compute_ms\": 1}").setPriority(Priority.CRITICAL));

        assertThat(worker.listProcesses()).hasSize(2);
        worker.evictModel("stalled");
        waitUntil("the second load", () -> worker.isReady("bulk"));
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void criticalLoadThatDoesNotFitCancelsALoadOfALowerPriority() throws IOException {
        worker.availableBytes = 300 << 20;
        worker.imageStalled = true;
        worker.startLoad(createModel("stalled", 0, 64));
        waitUntil("the first process", () -> worker.listProcesses().size() == 1);
        worker.imageStalled = false;

        worker.startLoad(createModel("critical", 0, 64).setPriority(Priority.CRITICAL));

        assertThat(worker.waitForFailure())
                .returns("stalled", ReplicaFailure::getModel)
                .returns(ReplicaFailure.Kind.REJECTED, ReplicaFailure::getKind);
        waitUntil("the critical load", () -> worker.isReady("critical"));
    }

    @Test
    void smallArtifactReservesNoMemoryForLockedFiles() throws IOException {
        worker.availableBytes = 1600 << 20;
        worker.imageStalled = true;
        worker.startLoad(createModel("stalled", 0, 1024));
        waitUntil("the first process", () -> worker.listProcesses().size() == 1);
        worker.imageStalled = false;

        worker.loadModel(createModel("second", 0, 256));

        assertThat(worker.failures).isEmpty();
    }

    @Test
    void loadIsLimitedToWhatTheOtherReplicasLeave() throws IOException {
        worker.loadModel(createModel("idle", 0, 1024));
        worker.availableBytes = 1100 << 20;

        // It fits its own limits, but not with the copy of its artifact.
        worker.startLoad(createModel("large", 100, 64));

        assertThat(worker.waitForFailure())
                .returns(ReplicaFailure.Kind.REJECTED, ReplicaFailure::getKind)
                .matches(failure ->
                        failure.getMessage().contains("the 160 MiB that the worker's cgroup or machine has left"));
        worker.availableBytes = 1600 << 20;
        worker.loadModel(createModel("equal", 100, 64));
        assertThat(worker.isReady("idle")).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0::/pod/worker        | pod        | memory.max            | memory.current        | inactive_file       | 500
            0::/                  | .          | memory.max            | memory.current        | active_file         | 500
            4:memory:/host/worker | memory     | memory.limit_in_bytes | memory.usage_in_bytes | total_inactive_file | 500
            0::/other             | pod        | memory.max            | memory.current        | inactive_file       | 2048
            """)
    void availableMemoryIsTheLeastOfTheMachineAndItsCgroups(
            String membership,
            String cgroupName,
            String limitFile,
            String usageFile,
            String cacheKey,
            long expectedBytes)
            throws IOException {
        Path root = directory.resolve("root");
        Files.writeString(
                Files.createDirectories(root.resolve("proc/self")).resolve("cgroup"), "2:cpu:/\n" + membership + "\n");
        Files.writeString(root.resolve("proc/meminfo"), "MemTotal:  8 kB\nMemAvailable:  2 kB\n");
        Files.writeString(
                Files.createDirectories(root.resolve("sys/fs/cgroup/pod/worker"))
                        .resolve("memory.max"),
                "max\n");
        Path cgroup = Files.createDirectories(root.resolve("sys/fs/cgroup").resolve(cgroupName));
        Files.writeString(cgroup.resolve(limitFile), "1000\n");
        Files.writeString(cgroup.resolve(usageFile), "800\n");
        Files.writeString(cgroup.resolve("memory.stat"), "anon 400\nshmem 100\n" + cacheKey + " 300\n");

        assertThat(new AvailableMemory(root).getAsLong()).isEqualTo(expectedBytes);
    }
}
