package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramResourcesTest extends ProgramFixture {
    /** Gives an allowance of 7,812 KiB. */
    private static final String LARGE_PADDING = " ".repeat(2_000_000);

    /** The program runs {@code prologue} first. Its allocator returns large blocks, and its thread stacks are small. */
    private void loadWithPrologue(String prologue) throws IOException {
        worker.loadModel(createModel(
                        "modelpool.json",
                        """
                {"protocol_version": 1, "command": ["python3", "program.py"],
                 "environment": {"MALLOC_MMAP_THRESHOLD_": "65536"}}""",
                        "program.py",
                        "import json, os, threading, time\nthreading.stack_size(1 << 18)\n" + prologue + "\n"
                                + Files.readString(Path.of("src/test/python/program.py")))
                .setPriority(Priority.CRITICAL));
    }

    private long readLimitKibibytes(String padding) {
        return Long.parseLong(runCommand(padding + "ulimit -d").strip());
    }

    /** Returns what remains of the allowance for one large input. */
    private long waitForReducedAllowanceKibibytes() {
        long initialKibibytes = readLimitKibibytes("");
        long raisedKibibytes = readLimitKibibytes(LARGE_PADDING);
        waitUntil("the limit to fall", () -> readLimitKibibytes("") < raisedKibibytes);
        return readLimitKibibytes("") - initialKibibytes;
    }

    @Test
    void allowanceForInputsEndsWithThem() throws IOException {
        loadWithPrologue("");

        assertThat(waitForReducedAllowanceKibibytes()).isLessThan(3 << 10);
    }

    @Test
    void allowanceStillCoversWhatTheProgramHasRetained() throws IOException {
        loadWithPrologue("""
                retained, parse_json = [], json.loads
                json.loads = lambda body: (len(body) > 1 << 20 and retained.append(body * 2), parse_json(body))[1]""");

        assertThat(waitForReducedAllowanceKibibytes()).isGreaterThanOrEqualTo(2 * LARGE_PADDING.length() / 1024);
    }

    @Test
    void memoryInUnmappedFilesCountsTowardsTheLimit() throws IOException {
        loadProgram("");

        Completed completed = sendCommand("""
                python3 -c 'import ctypes, os, time
                os.posix_fallocate(ctypes.CDLL(None).memfd_create(b"file", 0), 0, 160 << 20)
                time.sleep(20)'""").join().message().getCompleted();

        assertThat(completed.getStatus()).as("status beyond the memory limit").isEqualTo(Completed.Status.MODEL_FAILED);
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.MEMORY_EXCEEDED);
    }

    @Test
    @ExpectedFailure(journal = "memory-not-strict.md", message = "status beyond the memory limit")
    void memoryInClosedFilesCountsTowardsTheLimit() throws IOException {
        loadProgram("");

        Completed completed = sendCommand("""
                python3 -c 'import ctypes, os, time
                libc = ctypes.CDLL(None)
                for _ in range(16):
                    descriptor = libc.memfd_create(b"file", 0)
                    os.posix_fallocate(descriptor, 0, 10 << 20)
                    libc.mmap(None, 1, 1, 1, descriptor, 0)
                    os.close(descriptor)
                time.sleep(2)'""").join().message().getCompleted();

        assertThat(completed.getStatus()).as("status beyond the memory limit").isEqualTo(Completed.Status.MODEL_FAILED);
    }

    @Test
    void peakCountsPagesThatForkedProcessesShareOnce() throws IOException {
        loadWithPrologue("""
                weights = b"x" * (48 << 20)
                for _ in range(3):
                    if os.fork() == 0:
                        time.sleep(1000)""");

        waitUntil("a peak with the weights", () -> worker.getPeakMemoryBytes("model") > 48 << 20);
        long endNanos = System.nanoTime() + 1_500_000_000;
        waitUntil("three ticks of the watchdog", () -> System.nanoTime() - endNanos > 0);

        assertThat(worker.getPeakMemoryBytes("model")).isLessThan(96 << 20);
    }

    @ParameterizedTest
    @CsvSource({"0, 32, 32", "48, 0, 48"})
    void peakCoversTheMemoryThatTheArtifactRequires(long artifactMib, int fileMib, long expectedMib)
            throws IOException {
        String table = "0".repeat(fileMib << 20);
        ModelPolicy.Builder model = createModel(
                "modelpool.json",
                "{\"protocol_version\": 1, \"command\": [\"python3\", \"program.py\"]}",
                "program.py",
                Path.of("src/test/python/program.py"),
                "data/weights",
                "approved",
                "a",
                table,
                "b",
                table,
                "c",
                table,
                "d",
                table);
        model.getApprovedBuilder(0).setSizeBytes(artifactMib << 20);
        worker.loadModel(model);

        waitUntil("a peak", () -> worker.getPeakMemoryBytes("model") > 0);

        assertThat(worker.getPeakMemoryBytes("model")).isGreaterThanOrEqualTo(expectedMib << 20);
    }

    @Test
    void busyBackgroundProcessIsStoppedBetweenRequests() throws IOException {
        loadWithPrologue("""
                if os.fork() == 0:
                    while True:
                        pass""");

        waitForTreeToStop();

        assertThat(runCommand("printf served")).isEqualTo("served");
        waitForTreeToStop();
        assertThat(worker.failures).isEmpty();
    }
}
