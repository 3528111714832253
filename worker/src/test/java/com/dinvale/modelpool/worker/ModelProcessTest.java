package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.readStatusField;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.core.slots.RequestOutcome;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProcessTree;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModelProcessTest {
    private static final String HEADER = "{\"compute_ms\": 1, \"load_ms\": 0, \"compute\": \"wait\", \"key\": \"k\"}";
    private static final Tensor INPUT = Tensor.createBytes("input", new byte[] {1, 2, 3});

    @TempDir
    Path temporaryDirectory;

    private WorkerFixture worker;

    @BeforeEach
    void startWorker() throws IOException {
        // The path is too long for a Unix socket address.
        worker = new WorkerFixture(Files.createDirectory(temporaryDirectory.resolve("a b" + "d".repeat(120))), 2);
    }

    @AfterEach
    void stopWorker() {
        worker.close();
    }

    private static void sendSignal(String signal, ProcessHandle process) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    private Completed runRequest(String model, Tensor... inputs) {
        return worker.sendRequest(model, inputs).join().message().getCompleted();
    }

    @ParameterizedTest
    @CsvSource({"'', ''", "'\uFEFF', '\r'"})
    void answersWithTheHashOfHeaderAndInputAtEverySize(String prefix, String suffix) throws IOException {
        String header = prefix + HEADER + suffix;
        worker.loadModel(worker.createModel("model", header));
        for (int byteCount : new int[] {0, 1, 16_340, 16_360, 16_384, 70_000, 8 << 20, 5}) {
            byte[] input = new byte[byteCount];
            new SplittableRandom(byteCount).nextBytes(input);
            MessageDigest expected = Digests.createSha256();
            expected.update(header.getBytes(UTF_8));

            Tensor output = worker.sendRequest("model", Tensor.createBytes("input", input))
                    .join()
                    .requireOutput();

            assertThat(output.getName()).isEqualTo("output");
            assertThat(UTF_8.decode(output.getData().position(4)).toString())
                    .isEqualTo(HexFormat.of().formatHex(expected.digest(input)));
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 10", "300, 10", "3, 300000"})
    void eachRequestOfABatchHasItsOwnOutcome(int requestCount, int inputBytes) throws IOException {
        worker.loadModel(worker.createModel("model", HEADER));
        List<Tensor> inputs = IntStream.range(0, requestCount)
                .mapToObj(index -> Tensor.createBytes(index == 1 ? "other" : "input", new byte[inputBytes + index]))
                .toList();

        List<RequestOutcome<ByteBuf>> outcomes = new ArrayList<>(Collections.nCopies(requestCount, null));

        // What a split gives up is sent again, as a gateway would.
        while (outcomes.contains(null)) {
            List<Integer> indexes = IntStream.range(0, requestCount)
                    .filter(index -> outcomes.get(index) == null)
                    .boxed()
                    .toList();
            worker.runBatch(indexes.stream().map(inputs::get).toList(), () -> {})
                    .forEach((position, outcome) -> outcomes.set(indexes.get(position), outcome));
        }

        assertThat(outcomes.get(1).status()).isEqualTo(Completed.Status.INVALID_INPUT);
        for (int index = 0; index < requestCount; index += index == 0 ? 2 : 1) {
            MessageDigest expected = Digests.createSha256();
            expected.update(HEADER.getBytes(UTF_8));
            ByteBuf output = outcomes.get(index).output();
            assertThat(output.toString(UTF_8))
                    .endsWith(HexFormat.of().formatHex(expected.digest(new byte[inputBytes + index])));
            output.release();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, true", "2, false"})
    void onlyShortQueuedRequestsShareAHandOver(int computeMillis, boolean expectedSharing) throws IOException {
        String header = "{\"compute_ms\": " + computeMillis + ", \"compute\": \"wait\"}";
        worker.loadModel(worker.createModel("model", header));
        int maxBatchSize = 0;

        for (int round = 0; round < (expectedSharing ? 1000 : 10) && maxBatchSize < 2; round++) {
            List<CompletableFuture<WorkerFixture.Reply>> replies = new ArrayList<>();
            worker.runOnLoop(_ -> IntStream.range(0, 6)
                    .forEach(index ->
                            replies.add(worker.sendRequest("model", Tensor.createBytes("input", new byte[index])))));
            for (int index = 0; index < replies.size(); index++) {
                WorkerFixture.Reply reply = replies.get(index).join();
                MessageDigest expected = Digests.createSha256();
                expected.update(header.getBytes(UTF_8));
                assertThat(UTF_8.decode(reply.requireOutput().getData()).toString())
                        .endsWith(HexFormat.of().formatHex(expected.digest(new byte[index])));
                maxBatchSize =
                        Math.max(maxBatchSize, reply.message().getCompleted().getBatchSize());
            }
        }

        assertThat(maxBatchSize > 1).isEqualTo(expectedSharing);
    }

    @Test
    void takesAtLeastItsLoadTimeAndBurnsItsComputeTime() throws IOException {
        long startNanos = System.nanoTime();
        worker.loadModel(
                worker.createModel("model", "{\"compute_ms\": 200, \"load_ms\": 1500, \"compute\": \"burn\"}"));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1500));
        ProcessHandle process = worker.listProcesses().getFirst();
        Duration before = process.info().totalCpuDuration().orElseThrow();

        assertThat(runRequest("model", INPUT).getServiceNanos()).isGreaterThan(200_000_000);
        // The kernel reports user and system time in ticks of 10 ms each.
        assertThat(process.info().totalCpuDuration().orElseThrow().minus(before).toMillis())
                .isGreaterThanOrEqualTo(180);
    }

    @ParameterizedTest
    @CsvSource({"burn", "wait"})
    void serviceTimeWithoutTheWaitForACpuIsTheModelsOwnCost(String compute) throws Exception {
        worker.loadModel(worker.createModel("model", "{\"compute_ms\": 200, \"compute\": \"" + compute + "\"}"));
        runRequest("model", INPUT);
        BitSet cpus = new BitSet();
        cpus.set(CpuStarvation.CPU);
        long pid = worker.listProcesses().getFirst().pid();
        Runnable bindThreads =
                () -> ProcessTree.listThreads(pid).forEach(threadId -> Linux.setAffinity(threadId, cpus));

        Completed completed;
        try (CpuStarvation _ = new CpuStarvation()) {
            bindThreads.run();
            var reply = worker.sendRequest("model", INPUT);
            while (!reply.isDone()) {
                // The worker may bind the thread too.
                bindThreads.run();
                Thread.sleep(5);
            }
            completed = reply.join().message().getCompleted();
        }

        assertThat(completed.getServiceNanos() - completed.getCpuWaitNanos()).isBetween(199_000_000L, 230_000_000L);
        if (compute.equals("burn")) {
            assertThat(completed.getCpuWaitNanos()).isGreaterThan(50_000_000);
        }
    }

    @Test
    void keepsItsMemoryResidentAndInheritsNoEnvironment() throws IOException {
        worker.loadModel(worker.createModel("model", HEADER).setMemoryBytes(200 << 20));
        Path process = Path.of("/proc/" + worker.listProcesses().getFirst().pid());

        assertThat(Long.parseLong(readStatusField(process, "RssAnon"))).isGreaterThan(199 << 10);
        assertThat(Files.readString(process.resolve("environ")).split("\0"))
                .containsExactlyInAnyOrder("LC_ALL=C.UTF-8", "MALLOC_ARENA_MAX=1", "ORT_DISABLE_TELEMETRY=1");
    }

    @Test
    void rejectsWrongInputsWithTheCauseAndKeepsServing() throws IOException {
        worker.loadModel(worker.createModel("model", HEADER));
        Tensor numeric = new Tensor("input", DataType.INT8, new long[] {1}, ByteBuffer.allocate(1));

        assertThat(List.of(
                        runRequest("model"),
                        runRequest("model", INPUT, INPUT),
                        runRequest("model", numeric),
                        runRequest("model", Tensor.createBytes("other", new byte[0]))))
                .allMatch(completed -> completed.getStatus() == Completed.Status.INVALID_INPUT)
                .extracting(Completed::getErrorMessage)
                .containsExactly(
                        "input 'input' is missing",
                        "input 'input' is given twice",
                        "input 'input' has datatype INT8 and shape [1]; expected BYTES and [1]",
                        "the model has no input 'other'; its inputs are [input]");
        worker.sendRequest("model", INPUT).join().requireOutput();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "weights|is a text file; expected a first line of JSON",
                "{\"load_ms\": 1}|has no compute_ms",
                "{\"compute_ms\": -1}|compute_ms is '-1'",
                "{\"compute_ms\": 1, \"compute\": \"spin\"}|compute is 'spin'"
            })
    void reportsAMalformedArtifactAndReleasesItsMemory(String header, String cause) throws IOException {
        worker.startLoad(worker.createModel("model", header));

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.LOAD_FAILED);
        assertThat(worker.waitForFailure().getMessage()).contains(cause);
        WorkerFixture.waitUntil("the memory to be released", () -> worker.getReservedBytes() == 0);
        assertThat(worker.listProcesses()).isEmpty();
    }

    @Test
    void reportsAnUnknownRuntime() throws IOException {
        worker.startLoad(worker.createModel("model", HEADER).setRuntime("torch"));

        assertThat(worker.waitForFailure().getMessage()).contains("runtime 'torch'");
        WorkerFixture.waitUntil("the memory to be released", () -> worker.getReservedBytes() == 0);
    }

    @Test
    void replicaWhoseImageChangedDuringTheLoadNeverServes() throws IOException {
        worker.imageChanged = true;
        worker.startLoad(worker.createModel("model", HEADER));

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.FETCH_FAILED);
        assertThat(worker.isReady("model")).isFalse();
    }

    @Test
    void stopsOnlyTheReplicaThatExceedsItsMemory() throws IOException {
        worker.loadModel(worker.createModel("neighbour", HEADER));
        ModelPolicy.Builder large = worker.createModel("large", HEADER);
        try (RandomAccessFile artifact = new RandomAccessFile(large.getActiveDigest(), "rw")) {
            artifact.setLength(128 << 20);
        }
        worker.startLoad(large);

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.MEMORY_EXCEEDED);
        assertThat(worker.failures).extracting(ReplicaFailure::getModel).containsExactly("large");
        worker.sendRequest("neighbour", INPUT).join().requireOutput();
    }

    @Test
    void failsTheRunningRequestsOfACrashedProcess() throws IOException {
        worker.loadModel(worker.createModel("model", "{\"compute_ms\": 2500, \"compute\": \"wait\"}"));
        ProcessHandle process = worker.listProcesses().getFirst();
        List<CompletableFuture<WorkerFixture.Reply>> replies = new ArrayList<>();
        worker.sendAndRead(
                () -> IntStream.range(0, 6).forEach(_ -> replies.add(worker.sendRequest("model", INPUT))),
                process::destroyForcibly);

        assertThat(replies)
                .filteredOn(reply -> reply.join().message().getCompleted().getStatus() == Completed.Status.MODEL_FAILED)
                .hasSize(2);
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.CRASHED);
        assertThat(worker.sendRequest("model", INPUT)
                        .join()
                        .message()
                        .getRefused()
                        .getCause())
                .isEqualTo(Refused.Cause.NOT_READY);
    }

    @Test
    void killsAStoppedProcessWhoseProbeNeverPasses() throws Exception {
        worker.loadModel(worker.createModel("model", HEADER));
        assertThat(worker.sendProbe("model").join().message().getProbeReply().getHealthy())
                .isTrue();
        ProcessHandle process = worker.listProcesses().getFirst();
        sendSignal("STOP", process);
        WorkerFixture.waitUntil(
                "the signal's delivery",
                () -> readStatusField(Path.of("/proc/" + process.pid()), "State")
                        .equals("T"));
        CompletableFuture<WorkerFixture.Reply> probe = worker.sendProbe("model");

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.HUNG);
        WorkerFixture.waitUntil("the process to exit", () -> !process.isAlive());
        assertThat(probe.isDone() && probe.join().message().getProbeReply().getHealthy())
                .isFalse();
    }

    @Test
    void keepsAProcessThatOnlyLacksACpu() throws IOException {
        worker.loadModel(worker.createModel("model", "{\"compute_ms\": 100}").setDeadlineNanos(1));
        BitSet cpu = new BitSet();
        cpu.set(Linux.getAffinity().length() - 1);
        for (String threadId : Path.of(
                        "/proc/" + worker.listProcesses().getFirst().pid() + "/task")
                .toFile()
                .list()) {
            Linux.setAffinity(Integer.parseInt(threadId), cpu);
            ThreadScheduling.setScheduling(Integer.parseInt(threadId), false, 19, 0);
        }
        // At nice 19 beside a spinning thread, the request needs about 7 s; the hang timeout is 2 s.
        long endNanos = System.nanoTime() + 4_000_000_000L;
        CompletableFuture.runAsync(
                        () -> {
                            Linux.setAffinity(0, cpu);
                            worker.sendRequest("model", INPUT);
                            while (System.nanoTime() - endNanos < 0) {
                                Thread.onSpinWait();
                            }
                        },
                        task -> Thread.ofPlatform().start(task))
                .join();

        assertThat(worker.failures).isEmpty();
        assertThat(worker.isReady("model")).isTrue();
        worker.listProcesses().forEach(ProcessHandle::destroyForcibly);
    }

    @Test
    void survivesSigtermAndFinishesItsRequestsWhenEvicted() throws Exception {
        worker.loadModel(worker.createModel("model", "{\"compute_ms\": 300, \"compute\": \"wait\"}"));
        sendSignal("TERM", worker.listProcesses().getFirst());
        var replies = Stream.generate(() -> worker.sendRequest("model", INPUT))
                .limit(4)
                .toList();
        worker.evictModel("model");

        assertThat(replies).allSatisfy(reply -> reply.join().requireOutput());
        WorkerFixture.waitUntil("the memory to be released", () -> worker.getReservedBytes() == 0);
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void keepsOtherModelsOffTheCpuOfAnExclusiveSlot() throws IOException {
        int[] cpus = Linux.getAffinity().stream().toArray();
        assumeTrue(cpus.length > 1, "needs two CPUs");
        worker.close();
        worker = new WorkerFixture(temporaryDirectory, cpus.length);
        worker.loadModel(worker.createModel("standard", HEADER));
        Path standard = Path.of("/proc/" + worker.listProcesses().getFirst().pid());
        worker.loadModel(worker.createModel("critical", HEADER).setPriority(Priority.CRITICAL));
        Path critical = worker.listProcesses().stream()
                .map(process -> Path.of("/proc/" + process.pid()))
                .filter(path -> !path.equals(standard))
                .findFirst()
                .orElseThrow();

        String exclusiveCpu = Integer.toString(cpus[0]);
        WorkerFixture.waitUntil(
                "only the critical model's first slot to use CPU " + exclusiveCpu,
                () -> listThreadsOnCpu(critical, exclusiveCpu).equals(List.of("slot-0")));
        // The scheduler gives this thread no request while the slot is exclusive.
        WorkerFixture.waitUntil(
                "only the standard model's first slot to use CPU " + exclusiveCpu,
                () -> listThreadsOnCpu(standard, exclusiveCpu).equals(List.of("slot-0")));
        assertThat(readNice(standard)).isGreaterThan(readNice(critical));
    }

    @Test
    void raisesAReadyCriticalModelAboveOtherProcessesWherePermitted() throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "needs CAP_SYS_NICE");
        worker.loadModel(worker.createModel("critical", HEADER).setPriority(Priority.CRITICAL));
        Path critical = Path.of("/proc/" + worker.listProcesses().getFirst().pid());

        WorkerFixture.waitUntil("a negative nice value", () -> readNice(critical) < 0);
    }

    private static List<String> listThreadsOnCpu(Path procDirectory, String lowestCpu) {
        return Stream.of(procDirectory.resolve("task").toFile().listFiles())
                .filter(thread ->
                        readStatusField(thread.toPath(), "Cpus_allowed_list").matches(lowestCpu + "([,-].*)?"))
                .map(thread -> readStatusField(thread.toPath(), "Name"))
                .toList();
    }

    private static int readNice(Path procDirectory) {
        try {
            return Integer.parseInt(
                    Files.readString(procDirectory.resolve("stat")).split(" ", -1)[18]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void failedLoadOfAChangedImageDoesNotBlameTheArtifact() throws IOException {
        worker.imageChanged = true;

        worker.startLoad(worker.createModel("model", "truncated"));

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.FETCH_FAILED);
    }

    @Test
    void loadFailsIfTheArtifactCacheMakesNoProgress() throws IOException {
        worker.close();
        worker = new WorkerFixture(temporaryDirectory, 1, Duration.ofSeconds(1));
        worker.imageStalled = true;

        worker.startLoad(worker.createModel("model", HEADER));

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.FETCH_FAILED);
    }
}
