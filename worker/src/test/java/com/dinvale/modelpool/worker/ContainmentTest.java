package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.readStatusField;
import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Progress;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Preemption, cancellation and memory limits with real model processes. */
class ContainmentTest {
    private static final Tensor INPUT = Tensor.createBytes("input", new byte[] {1});

    @TempDir
    Path directory;

    private WorkerFixture worker;

    @BeforeEach
    void startWorker() {
        worker = new WorkerFixture(directory, 2);
    }

    @AfterEach
    void stopWorker() {
        assertThat(worker.failures).isEmpty();
        worker.close();
    }

    /** Returns the new process. */
    private ProcessHandle loadModel(String name, Priority priority, String compute, int computeMillis)
            throws IOException {
        List<ProcessHandle> earlier = worker.listProcesses();
        String header = "{\"compute_ms\": %d, \"compute\": \"%s\"}".formatted(computeMillis, compute);
        worker.loadModel(worker.createModel(name, header).setPriority(priority));
        return worker.listProcesses().stream()
                .filter(process -> !earlier.contains(process))
                .findAny()
                .orElseThrow();
    }

    private void loadSquareModel(long memoryBytes) throws IOException {
        worker.loadModel(WorkerFixture.createModel("square", OnnxModels.writeSquare(directory.resolve("square")))
                .setRuntime("onnx")
                .setPriority(Priority.STANDARD)
                .setMemoryBytes(memoryBytes)
                .setDeadlineNanos(1));
    }

    private static Tensor createShape(long size) {
        ByteBuffer data = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
        return new Tensor(
                "shape",
                DataType.INT64,
                new long[] {2},
                data.putLong(size).putLong(size).flip());
    }

    private static List<String> listRequestThreadCpus(ProcessHandle process) {
        return Stream.of(new File("/proc/" + process.pid() + "/task").listFiles())
                .map(File::toPath)
                .filter(thread -> readStatusField(thread, "Name").startsWith("slot-"))
                .map(thread -> readStatusField(thread, "Cpus_allowed_list"))
                .toList();
    }

    private Progress probeAttempt(String name, long attemptId) {
        return worker.sendProbe(name, attemptId)
                .join()
                .message()
                .getProbeReply()
                .getProgress();
    }

    @ParameterizedTest
    @ValueSource(strings = {"burn", "wait"})
    void preemptedRequestsMakeNoProgressAndThenFinish(String compute) throws IOException {
        loadModel("bulk", Priority.BULK, compute, 600);
        loadModel("standard", Priority.STANDARD, "wait", 900);

        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        worker.runOnLoop(_ -> Stream.of("bulk", "bulk", "standard", "standard")
                .forEach(name -> replies.add(worker.sendRequest(name, INPUT))));

        assertThat(worker.sendProbe("bulk").join().message().getProbeReply().getHealthy())
                .isTrue();
        assertThat(replies.subList(0, 2)).allSatisfy(reply -> {
            Completed completed = reply.join().message().getCompleted();
            reply.join().requireOutput();
            assertThat(completed.getPreemptedNanos()).isGreaterThanOrEqualTo(800_000_000);
            assertThat(completed.getCpuNanos()).isGreaterThanOrEqualTo(600_000_000);
            assertThat(completed.getServiceNanos()).isGreaterThan(300_000_000);
        });
    }

    @Test
    void partlyPreemptedProcessGetsOneCpuForEachSlotThatItHolds() throws IOException {
        ProcessHandle bulk = loadModel("bulk", Priority.BULK, "burn", 1000);
        loadModel("standard", Priority.STANDARD, "wait", 1000);
        List<String> before = listRequestThreadCpus(bulk);

        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        List<String> during = worker.sendAndRead(
                () -> Stream.of("bulk", "bulk", "standard")
                        .forEach(name -> replies.add(worker.sendRequest(name, INPUT))),
                () -> {
                    assertThat(worker.countBusySlots()).isEqualTo(2);
                    return listRequestThreadCpus(bulk);
                });

        assertThat(during.stream().distinct()).singleElement().asString().matches("\\d+");
        assertThat(replies).allSatisfy(reply -> reply.join().requireOutput());
        worker.runOnLoop(_ -> assertThat(listRequestThreadCpus(bulk)).containsAnyElementsOf(before));
    }

    @ParameterizedTest
    @ValueSource(strings = {"burn", "wait"})
    void probeReportsProgressAndCancellationEndsTheRequestOnItsOwnThread(String compute) throws IOException {
        ProcessHandle process = loadModel("model", Priority.STANDARD, compute, 1500);
        CompletableFuture<Reply> reply = worker.sendRequest("model", INPUT);
        long attemptId = worker.getLastMessageId();
        waitUntil("progress", () -> probeAttempt("model", attemptId).getCpuNanos() > 20_000_000);
        Progress progress = probeAttempt("model", attemptId);
        assertThat(progress.getCpuNanos()).isLessThanOrEqualTo(progress.getRunNanos());

        worker.sendCancel(attemptId);

        assertThat(reply.join().message().getRefused().getCause()).isEqualTo(Refused.Cause.CANCELLED);
        waitUntil("a free slot", () -> worker.countBusySlots() == 0);
        Duration cpuTime = process.info().totalCpuDuration().orElseThrow();
        worker.sendRequest("model", INPUT).join().requireOutput();
        assertThat(process.info().totalCpuDuration().orElseThrow().minus(cpuTime))
                .isLessThan(Duration.ofMillis(2200));
    }

    @Test
    void operatorThatCannotBeStoppedLosesItsSlotAndItsRetriesFailAtOnce() throws IOException {
        loadSquareModel(1 << 30);
        ProcessHandle process = worker.listProcesses().getFirst();
        Path procDirectory = Path.of("/proc/" + process.pid());
        loadModel("other", Priority.STANDARD, "wait", 2000);
        long idleKib = Long.parseLong(readStatusField(procDirectory, "RssAnon"));
        // The multiplication takes 10 s or more. Its input has 382 MiB, and an earlier cancellation would end the
        // request.
        Tensor poison = createShape(10_000);
        CompletableFuture<Reply> cancelled = worker.sendRequest("square", poison);
        waitUntil(
                "the multiplication to begin",
                () -> Long.parseLong(readStatusField(procDirectory, "RssAnon")) > idleKib + (400 << 10));

        worker.cancelLastRequest();

        assertThat(cancelled.join().message().getRefused().getCause()).isEqualTo(Refused.Cause.CANCELLED);
        assertThat(listRequestThreadCpus(process)).hasSize(3);
        List<CompletableFuture<Reply>> others =
                List.of(worker.sendRequest("other", INPUT), worker.sendRequest("other", INPUT));
        waitUntil(
                "the detached request to stop while no slot is idle",
                () -> readStatusField(procDirectory, "State").equals("T"));
        others.forEach(CompletableFuture::join);
        worker.evictModel("other");
        waitUntil("the other process to exit", () -> worker.listProcesses().size() == 1);

        for (int count = 0; count < 10; count++) {
            assertThat(worker.sendRequest("square", poison)
                            .join()
                            .message()
                            .getCompleted()
                            .getErrorMessage())
                    .contains("same inputs");
        }
        assertThat(Stream.generate(() -> worker.sendRequest("square", createShape(100)))
                        .limit(4)
                        .toList())
                .allSatisfy(reply -> reply.join().requireOutput());
        assertThat(worker.listProcesses()).containsExactly(process);
    }

    @Test
    void requestBeyondTheMemoryLimitFailsAndItsProcessLivesOn() throws IOException {
        loadSquareModel(16 << 20);
        ProcessHandle process = worker.listProcesses().getFirst();

        Completed completed =
                worker.sendRequest("square", createShape(6000)).join().message().getCompleted();

        assertThat(completed.getStatus()).isEqualTo(Completed.Status.MODEL_FAILED);
        assertThat(completed.getErrorMessage()).isEqualTo("the request needs more than the model's memory of 16MiB");
        assertThat(Long.parseLong(readStatusField(Path.of("/proc/" + process.pid()), "VmHWM")))
                .isLessThan(200 << 10);
        worker.sendRequest("square", createShape(1000)).join().requireOutput();
    }

    @Test
    void kernelKillsBulkModelsFirstAndCriticalOnesLast() throws IOException {
        List<ProcessHandle> processes = List.of(
                loadModel("critical", Priority.CRITICAL, "wait", 1),
                loadModel("standard", Priority.STANDARD, "wait", 1),
                loadModel("bulk", Priority.BULK, "wait", 1));

        int workerScore = readOomScore(ProcessHandle.current());
        assertThat(readOomScore(processes.get(0))).isEqualTo(workerScore);
        assertThat(readOomScore(processes.get(1))).isEqualTo(Math.max(workerScore, 750));
        assertThat(readOomScore(processes.get(2))).isEqualTo(1000);
    }

    private static int readOomScore(ProcessHandle process) throws IOException {
        return Integer.parseInt(Files.readString(Path.of("/proc/" + process.pid() + "/oom_score_adj"))
                .strip());
    }

    private CompletableFuture<Reply> sendRowLoop(long rowCount) {
        ByteBuffer count =
                ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(0, rowCount);
        return worker.sendRequest("loop", new Tensor("count", DataType.INT64, new long[0], count), createShape(32));
    }

    @Test
    void requestThatExceedsTheMemoryInSmallAllocationsFailsAlone() throws IOException {
        worker.loadModel(WorkerFixture.createModel("loop", OnnxModels.writeRowLoop(directory.resolve("loop")))
                .setRuntime("onnx")
                .setMemoryBytes(32 << 20));

        for (int count = 0; count < 20; count++) {
            CompletableFuture<Reply> excessive = sendRowLoop(1 << 18);
            while (!excessive.isDone()) {
                assertThat(sendRowLoop(10).join().message().getCompleted().getStatus())
                        .isNotEqualTo(Completed.Status.INVALID_INPUT);
            }

            assertThat(excessive.join().message().getCompleted().getErrorMessage())
                    .isEqualTo("the request needs more than the model's memory of 32MiB");
            sendRowLoop(10).join().requireOutput();
        }
    }

    @Test
    void largeResultEndsItsSequenceBeforeTheNextNeedsMemory() throws IOException {
        worker.loadModel(WorkerFixture.createModel("zeros", OnnxModels.writeZeros(directory.resolve("zeros")))
                .setRuntime("onnx")
                .setMemoryBytes(64 << 20));
        ByteBuffer elementCount = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        Tensor shape = new Tensor("shape", DataType.INT64, new long[] {1}, elementCount.putLong(0, 8 << 20));

        var outcomes = worker.runBatch(Collections.nCopies(8, shape), () -> {});

        // The timeout may split the sequence during its first request.
        assertThat(outcomes).containsKey(0).hasSizeLessThanOrEqualTo(2);
        assertThat(outcomes.values()).allMatch(outcome -> outcome.status() == Completed.Status.OK);
        outcomes.values().forEach(outcome -> outcome.output().release());
    }

    @Test
    void outputWhoseShapeExceedsTheHeapIsRefused() throws IOException {
        worker.loadModel(WorkerFixture.createModel("zeros", OnnxModels.writeZeros(directory.resolve("zeros")))
                .setRuntime("onnx")
                .setMemoryBytes(512 << 20));
        int rank = 5_000_000;
        Tensor shape = new Tensor("shape", DataType.INT64, new long[] {rank}, ByteBuffer.allocate(rank * Long.BYTES));

        assertThat(worker.sendRequest("zeros", shape)
                        .join()
                        .message()
                        .getCompleted()
                        .getErrorMessage())
                .contains("has 5000000 dimensions; the limit is 32");
    }

    private CompletableFuture<Reply> sendTextCopies(long size) {
        return worker.sendRequest(
                "copies", Tensor.createBytes("text", "x".repeat(20).getBytes(UTF_8)), createShape(size));
    }

    private long readStatusBytes(String fieldName) {
        return ProcessTree.parseBytes(
                ProcessTree.readFile(worker.listProcesses().getFirst().pid(), "status"), fieldName);
    }

    @Test
    void operatorsThatExhaustTheMemoryFailOnlyTheirRequestsWhileTheMonitorIsStarved() throws IOException {
        worker.loadModel(WorkerFixture.createModel("copies", OnnxModels.writeTextCopies(directory.resolve("copies")))
                .setRuntime("onnx")
                .setMemoryBytes(32 << 20));

        long pid = worker.listProcesses().getFirst().pid();
        // The crash needs an allocation of the JVM at the moment at which an operator has reached a limit that both
        // share.
        assertThat(ProcessTree.readFile(pid, "limits")).containsPattern("Max data size +unlimited");
        BitSet oneCpu = new BitSet();
        oneCpu.set(Linux.getAffinity().nextSetBit(0));
        for (int threadId : ProcessTree.listThreads(pid)) {
            Linux.setAffinity(threadId, oneCpu);
            if (ProcessTree.readFile(threadId, "comm").startsWith("memory-monitor")) {
                assertThat(ThreadScheduling.setScheduling(threadId, /* idle= */ true, 0, 0))
                        .isTrue();
            }
        }

        for (int count = 0; count < 10; count++) {
            // It has a tensor of 69 MiB, and then allocates as much again in strings.
            CompletableFuture<Reply> excessive = sendTextCopies(1500);
            while (!excessive.isDone()) {
                assertThat(sendTextCopies(100).join().message().getCompleted().getCrashed())
                        .isFalse();
            }

            assertThat(excessive.join().message().getCompleted().getErrorMessage())
                    .isEqualTo("the request needs more than the model's memory of 32MiB");
            sendTextCopies(100).join().requireOutput();
        }
    }

    @Test
    void operatorIsStoppedLongBeforeItsEnd() throws IOException {
        worker.loadModel(WorkerFixture.createModel("copies", OnnxModels.writeTextCopies(directory.resolve("copies")))
                .setRuntime("onnx")
                .setMemoryBytes(32 << 20));

        // The strings would take 3.8 GiB.
        Reply reply = worker.sendRequest(
                        "copies", Tensor.createBytes("text", "x".repeat(4096).getBytes(UTF_8)), createShape(1000))
                .join();

        assertThat(reply.message().getCompleted().getErrorMessage())
                .isEqualTo("the request needs more than the model's memory of 32MiB");
        assertThat(readStatusBytes("VmHWM")).isLessThan(512 << 20);
        assertThat(readStatusBytes("RssAnon")).isLessThan(64 << 20);
    }

    @Test
    void freedTensorsDoNotCountTowardsTheMemoryLimit() throws IOException {
        loadSquareModel(16 << 20);

        // Two requests of the largest size together have tensors of 61 MiB, within a limit of 80.
        for (int size = 100; size <= 2000; size += 100) {
            assertThat(List.of(
                            worker.sendRequest("square", createShape(size)),
                            worker.sendRequest("square", createShape(2000 - size / 2))))
                    .allSatisfy(reply -> reply.join().requireOutput());
        }
        worker.sendRequest("square", createShape(3000)).join().requireOutput();
    }

    @Test
    void requestThatIsStoppedInItsLastOperatorReleasesItsOutputs() throws IOException {
        worker.loadModel(WorkerFixture.createModel("square", OnnxModels.writeWholeSquare(directory.resolve("square")))
                .setRuntime("onnx")
                .setMemoryBytes(96 << 20));
        long idleBytes = readStatusBytes("RssAnon");

        // Its two matrices take 122 MiB of a limit of 160, and those of the second request 48.
        CompletableFuture<Reply> stopped = worker.sendRequest("square", createShape(4000));
        waitUntil("the multiplication to begin", () -> readStatusBytes("RssAnon") > idleBytes + (70 << 20));
        worker.sendRequest("square", createShape(2500)).join();

        assertThat(stopped.join().message().getCompleted().getErrorMessage())
                .isEqualTo("the request needs more than the model's memory of 96MiB");
        Reply repeated = worker.sendRequest("square", createShape(4000)).join();
        repeated.requireOutput();
    }

    @Test
    void allowanceForInputsEndsWithThem() throws IOException {
        loadSquareModel(16 << 20);

        Reply reply = worker.sendRequest("square", Tensor.createBytes("unknown", new byte[60 << 20]))
                .join();

        assertThat(reply.message().getCompleted().getStatus()).isEqualTo(Completed.Status.INVALID_INPUT);
        // On the same thread, this request follows the release of that input.
        assertThat(worker.sendRequest("square", createShape(4000))
                        .join()
                        .message()
                        .getCompleted()
                        .getErrorMessage())
                .isEqualTo("the request needs more than the model's memory of 16MiB");
    }

    private long countPageFaults() throws IOException {
        String stat = Files.readString(
                Path.of("/proc/" + worker.listProcesses().getFirst().pid() + "/stat"));
        return Long.parseLong(stat.split(" ", -1)[9]);
    }

    @Test
    void largeTensorsReuseThePagesOfEarlierRequests() throws IOException {
        loadSquareModel(128 << 20);
        long minFaultCount = Long.MAX_VALUE;

        for (int count = 0; count < 20; count++) {
            long initialFaultCount = countPageFaults();
            worker.sendRequest("square", createShape(1000)).join().requireOutput();
            minFaultCount = Math.min(minFaultCount, countPageFaults() - initialFaultCount);
        }

        assertThat(minFaultCount).as("page faults per request").isLessThan(200);
    }

    @Test
    void requestGetsTheMemoryOfACancelledOneWhileNoSlotIsIdle() throws IOException {
        worker.close();
        worker = new WorkerFixture(directory, 1);
        // One request takes 200 MB, so two do not fit.
        loadSquareModel(192 << 20);
        Path process = Path.of("/proc/" + worker.listProcesses().getFirst().pid());
        var _ = worker.sendRequest("square", createShape(5000));

        waitUntil("the multiplication to begin", () -> Long.parseLong(readStatusField(process, "RssAnon")) > 170 << 10);
        worker.cancelLastRequest();

        Reply reply = worker.sendRequest("square", createShape(5001)).join();

        reply.requireOutput();
    }
}
