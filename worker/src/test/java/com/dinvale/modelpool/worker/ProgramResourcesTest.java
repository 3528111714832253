package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramResourcesTest extends ProgramFixture {
    /** With the runtime's headroom, the limit of {@link #createModel} is 128 MiB. */
    private static final String TOUCH_COMMAND = "python3 -c 'import time; data = b\"x\" * (%d << 20); time.sleep(%d)'";

    /** The program runs {@code prologue} first. Its allocator returns large blocks. */
    private void loadWithPrologue(String prologue) throws IOException {
        worker.loadModel(createModel(
                        "modelpool.json",
                        """
                {"protocol_version": 1, "command": ["python3", "program.py"],
                 "environment": {"MALLOC_MMAP_THRESHOLD_": "65536"}}""",
                        "program.py",
                        "import json, os, threading, time\n" + prologue + "\n"
                                + Files.readString(Path.of("src/test/python/program.py")))
                .setPriority(Priority.CRITICAL));
    }

    private void assertMemoryExceeded(String command) {
        assertThat(sendCommand(command).join().message().getCompleted().getStatus())
                .isEqualTo(Completed.Status.MODEL_FAILED);
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.MEMORY_EXCEEDED);
    }

    @Test
    void threadStacksAndOtherUntouchedMappingsDoNotCount() throws IOException {
        loadWithPrologue("""
                import mmap
                buffer = mmap.mmap(-1, 1 << 30, flags=mmap.MAP_PRIVATE)
                buffer[:32 << 20] = b"x" * (32 << 20)
                for _ in range(64):
                    threading.Thread(target=time.sleep, args=(1000,)).start()""");

        assertThat(runCommand("printf served")).isEqualTo("served");
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void javaProgramCollectsItsGarbageWithinTheDefaultMemory() throws IOException {
        worker.loadModel(createModel(
                        "modelpool.json", "{\"protocol_version\": 1, \"command\": [\"python3\", \"program.py\"]}",
                        "program.py", Path.of("src/test/python/program.py"),
                        "Garbage.java", """
                        void main() {
                            byte[][] blocks = new byte[500][];
                            for (int count = 0; count < 30_000; count++) {
                                blocks[count % blocks.length] = new byte[100_000];
                            }
                            IO.print("served");
                        }""")
                .setMemoryBytes(256 << 20));

        assertThat(runCommand(System.getProperty("java.home") + "/bin/java Garbage.java"))
                .isEqualTo("served");
    }

    @Test
    void programIsKilledLongBeforeItHasTouchedAllItsPages() throws IOException {
        loadProgram("");

        assertMemoryExceeded(TOUCH_COMMAND.formatted(4096, 0));

        Matcher message = Pattern.compile(
                        "the program needs more than the model's memory of 64MiB: it had (\\d+) MiB resident")
                .matcher(worker.waitForFailure().getMessage());
        assertThat(message.matches()).as("%s", worker.failures).isTrue();
        assertThat(Integer.parseInt(message.group(1))).isBetween(128, 1024);
    }

    @Test
    void backgroundProcessIsLimitedBetweenRequests() throws IOException {
        loadProgram("");

        runCommand("mkfifo ~/start; (cat ~/start; " + TOUCH_COMMAND.formatted(200, 100) + ") >/dev/null &");
        Files.writeString(directory.resolve("run/1/home/start"), "");

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.MEMORY_EXCEEDED);
    }

    /** Waits until the program's monitor has slept several times. */
    private void waitForMonitorTicks() {
        int threadId = ProcessTree.listThreads(worker.listProcesses().getFirst().pid()).stream()
                .filter(id -> ProcessTree.readFile(id, "comm").equals("program-monitor\n"))
                .findAny()
                .orElseThrow();
        long initialCount = countSleeps(threadId);
        waitUntil("ticks of the program's monitor", () -> countSleeps(threadId) >= initialCount + 4);
    }

    private static long countSleeps(int threadId) {
        return Long.parseLong(ProcessTree.readFile(threadId, "status")
                .replaceFirst("(?s).*\nvoluntary_ctxt_switches:\t(\\d+).*", "$1"));
    }

    /** The program has about 110 MiB. It ignores every element but the first, and 20 MiB of those give an allowance of 80. */
    private void sendLargeInput(String prologue, String command) throws IOException {
        loadWithPrologue("weights = b'x' * (100 << 20)\n" + prologue);
        int elementCount = 21;
        ByteBuffer data = ByteBuffer.allocate(elementCount << 20).order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < elementCount; index++) {
            byte[] element = (index == 0 ? command : " ".repeat(1_000_000)).getBytes(UTF_8);
            data.putInt(element.length).put(element);
        }
        Tensor input = new Tensor("BYTES", DataType.BYTES, new long[] {elementCount}, data.flip());
        assertThat(worker.sendRequest("model", input)
                        .join()
                        .message()
                        .getCompleted()
                        .getStatus())
                .isEqualTo(Completed.Status.INVALID_INPUT);
    }

    @Test
    void allowanceForInputsEndsWithThem() throws IOException {
        sendLargeInput("", TOUCH_COMMAND.formatted(40, 1) + "; exit 2");
        // The first sample after the request still counts its inputs, and only a program that has run is sampled.
        for (int count = 0; count < 2; count++) {
            runCommand("true");
            waitForMonitorTicks();
        }

        assertMemoryExceeded(TOUCH_COMMAND.formatted(40, 20));
    }

    @Test
    void allowanceStillCoversWhatTheProgramHasRetained() throws IOException {
        sendLargeInput("""
                retained, parse_json = [], json.loads
                json.loads = lambda body: (retained.append(body), parse_json(body), retained.append(body + b" "))[1]""", "exit 2");

        assertThat(runCommand("sleep 1; printf served")).isEqualTo("served");
        assertThat(worker.failures).isEmpty();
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
    void memoryInClosedFilesCountsTowardsTheLimit() throws IOException {
        assumeTrue(
                Stream.of(new File("/proc/self/map_files").listFiles()).anyMatch(File::exists),
                "needs CAP_CHECKPOINT_RESTORE");
        loadProgram("");

        Completed completed = sendCommand("""
                python3 -c 'import ctypes, os, time
                libc = ctypes.CDLL(None)
                for _ in range(16):
                    descriptor = libc.memfd_create(b"file", 0)
                    os.posix_fallocate(descriptor, 0, 10 << 20)
                    libc.mmap(None, 1, 1, 1, descriptor, 0)
                    os.close(descriptor)
                time.sleep(20)'""").join().message().getCompleted();

        assertThat(completed.getStatus()).as("status beyond the memory limit").isEqualTo(Completed.Status.MODEL_FAILED);
    }

    @Test
    @ExpectedFailure(journal = "memory-not-strict.md", message = "status beyond the memory limit")
    void memoryInFilesThatNoProcessHoldsCountsTowardsTheLimit() throws IOException {
        loadProgram("");

        Completed completed = sendCommand("""
                python3 -c 'import os, tempfile, time
                with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
                    for index in range(16):
                        with open(f"{directory}/{index}", "w") as file:
                            os.posix_fallocate(file.fileno(), 0, 10 << 20)
                    time.sleep(1.5)'""").join().message().getCompleted();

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

    private static Tensor createCommand(String command) {
        return Tensor.createBytes("BYTES", command.getBytes(UTF_8));
    }

    @Test
    void slowRequestOfASequenceContinuesAloneAndNoneRunsTwice() throws IOException {
        loadProgram("");
        Path splitFile = directory.resolve("run/1/home/split");
        String slowCommand = "echo slow >> ~/log; until [ -e ~/split ]; do sleep 0.01; done";

        var outcomes = worker.runBatch(
                List.of(createCommand(slowCommand), createCommand("echo next >> ~/log")),
                () -> assertThatNoException().isThrownBy(() -> Files.createFile(splitFile)));

        assertThat(outcomes).containsOnlyKeys(0);
        assertThat(outcomes.get(0).status()).isEqualTo(Completed.Status.OK);
        assertThat(runCommand("cat ~/log")).isEqualTo("slow\n");
    }

    @Test
    void waitOfAProgramsThreadIsNoCostOfTheModel() throws IOException {
        loadProgram("");
        // It sets its affinity in a loop, because the model process sets it too. It outlives the measured request,
        // because
        // a request gets the shares of the last sample, and that lacks the threads that have exited.
        String spinCommand = "python3 -c 'import os; print(os.getpid(), flush=True); os.close(1)\nwhile True:"
                + " os.sched_setaffinity(0, [" + CpuStarvation.CPU + "])' &";
        String spinnerPid = runCommand(spinCommand).strip();

        Completed starved;
        try (CpuStarvation _ = new CpuStarvation()) {
            starved = sendCommand("sleep 1").join().message().getCompleted();
        }
        runCommand("kill -KILL " + spinnerPid);
        // Only a program that has run is sampled. After one sleep, the last sample could be that of its start.
        Completed blocked = sendCommand("sleep 0.33; sleep 0.33; sleep 0.33")
                .join()
                .message()
                .getCompleted();

        assertThat(starved.getCpuWaitNanos()).isGreaterThan(starved.getServiceNanos() / 3);
        assertThat(blocked.getServiceNanos() - blocked.getCpuWaitNanos()).isGreaterThan(700_000_000);
    }

    @Test
    void programHasTheCpusOfTheSlotsThatItHolds() throws IOException {
        int cpuCount = Linux.getAffinity().cardinality();
        assumeTrue(cpuCount > 2);
        worker.close();
        worker = new WorkerFixture(directory, cpuCount);
        loadProgram("");
        long pid = Long.parseLong(runCommand("printf $PPID"));

        var first = startCommand("until [ -e ~/first ]; do sleep 0.01; done");
        var second = startCommand("until [ -e ~/second ]; do sleep 0.01; done");
        waitUntil("two CPUs for two requests", () -> countMaxThreadCpus(pid) == 2);

        Files.createFile(directory.resolve("run/1/home/first"));
        first.join().requireOutput();
        waitUntil("one CPU for one request", () -> countMaxThreadCpus(pid) == 1);

        Files.createFile(directory.resolve("run/1/home/second"));
        second.join().requireOutput();
    }

    private static int countMaxThreadCpus(long pid) {
        return ProcessTree.listThreads(pid).stream()
                .map(threadId -> WorkerFixture.readStatusField(Path.of("/proc/" + threadId), "Cpus_allowed"))
                .mapToInt(mask -> new BigInteger("0" + mask.replace(",", ""), 16).bitCount())
                .max()
                .orElseThrow();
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
