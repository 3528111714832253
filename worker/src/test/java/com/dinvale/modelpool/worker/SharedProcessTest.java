package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.readCpuNanos;
import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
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
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas with {@code isolation: shared}, in real processes. */
class SharedProcessTest {
    private static final int MINFLT_INDEX = 9;
    private static final long PAGE_BYTES = 4096;
    private static final Tensor INPUT = Tensor.createBytes("input", new byte[] {'x'});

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
        assertThat(worker.failures).isEmpty();
    }

    private static String createHeader(String name, String compute, int computeMillis) {
        return "{\"compute_ms\": %d, \"compute\": \"%s\", \"key\": \"%s\"}".formatted(computeMillis, compute, name);
    }

    private ModelPolicy.Builder createSynthetic(String name, String compute, int computeMillis) throws IOException {
        return worker.createModel(name, createHeader(name, compute, computeMillis))
                .setIsolation(Isolation.ISOLATION_SHARED);
    }

    private static ModelPolicy.Builder createOnnx(Path artifact) {
        return WorkerFixture.createModel(artifact.getFileName().toString(), artifact)
                .setRuntime("onnx")
                .setIsolation(Isolation.ISOLATION_SHARED);
    }

    private static Tensor createIntegers(String name, long[] shape, long... values) {
        ByteBuffer data = ByteBuffer.allocate(values.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        data.asLongBuffer().put(values);
        return new Tensor(name, DataType.INT64, shape, data);
    }

    private static Tensor createShape(long size) {
        return createIntegers("shape", new long[] {2}, size, size);
    }

    private void checkAnswer(String name) {
        byte[] hash = Digests.createSha256().digest((createHeader(name, "wait", 0) + "x").getBytes(US_ASCII));
        ByteBuffer output =
                worker.sendRequest(name, INPUT).join().requireOutput().getData();
        assertThat(US_ASCII.decode(output.position(Integer.BYTES)).toString())
                .isEqualTo(HexFormat.of().formatHex(hash));
    }

    private static int countEntries(ProcessHandle process, String name) {
        return new File("/proc/" + process.pid() + "/" + name).list().length;
    }

    private static long readAnonymousBytes(ProcessHandle process) {
        return ProcessTree.parseBytes(ProcessTree.readFile(process.pid(), "status"), "RssAnon");
    }

    @Test
    void modelsOfOnePriorityShareAProcessAndItsThreads() throws IOException {
        worker.loadModel(createSynthetic("first", "wait", 0));
        ProcessHandle process = worker.listProcesses().getFirst();
        int threadCount = countEntries(process, "task");
        int descriptorCount = countEntries(process, "fd");
        for (int index = 0; index < 100; index++) {
            worker.startLoad(createSynthetic("model" + index, "wait", 0));
        }
        for (int index = 0; index < 100; index++) {
            String name = "model" + index;
            waitUntil(name, () -> worker.isReady(name));
            checkAnswer(name);
        }
        assertThat(worker.listProcesses()).containsExactly(process);
        assertThat(countEntries(process, "task")).isLessThan(threadCount + 10);
        assertThat(countEntries(process, "fd")).isLessThan(descriptorCount + 10);

        worker.loadModel(createSynthetic("bulk", "wait", 0).setPriority(Priority.BULK));
        assertThat(worker.listProcesses()).hasSize(2);
        checkAnswer("bulk");
    }

    @Test
    void sharedProcessTakesTheSpareAndNeedsNoFurtherOne() throws IOException {
        ModelPolicy.Builder model = createOnnx(OnnxModels.writeSquare(directory.resolve("square")));
        ProcessHandle spare = worker.startSpare(model);
        worker.loadModel(model);
        worker.runOnLoop(processes -> processes.keepSpare(model.build()));

        worker.sendRequest("square", createShape(10)).join().requireOutput();
        assertThat(worker.listProcesses()).containsExactly(spare);
        assertThat(worker.hasSpares()).isFalse();
    }

    @Test
    void evictionFreesTheMemoryAndAFailedLoadHarmsNoOtherModel() throws IOException {
        worker.loadModel(createSynthetic("small", "wait", 0));
        ProcessHandle process = worker.listProcesses().getFirst();
        worker.loadModel(createSynthetic("large", "wait", 0).setMemoryBytes(128 << 20));
        assertThat(readAnonymousBytes(process)).isGreaterThan(128 << 20);
        worker.evictModel("large");
        waitUntil("the memory to be free", () -> readAnonymousBytes(process) < 96 << 20);

        worker.startLoad(worker.createModel("broken", "{}").setIsolation(Isolation.ISOLATION_SHARED));
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.LOAD_FAILED);
        assertThat(worker.failures.removeFirst().getMessage()).contains("compute_ms");
        checkAnswer("small");
        assertThat(worker.listProcesses()).containsExactly(process);
    }

    @Test
    void crashQuarantinesOnlyTheModelsThatWereExecuting() throws IOException {
        List<String> names = List.of("first", "second", "idle");
        for (String name : names) {
            worker.loadModel(createSynthetic(name, "wait", 0));
        }
        ProcessHandle process = worker.listProcesses().getFirst();
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        worker.runOnLoop(_ -> {
            Linux.sendSignal(process.pid(), Linux.SIGSTOP);
            waitUntil(
                    "the process to stop",
                    () -> ProcessTree.listThreads(process.pid()).stream()
                            .allMatch(id -> ProcessTree.isStopped(ProcessTree.readFile(id, "status"))));
            replies.add(worker.sendRequest("first", INPUT));
            replies.add(worker.sendRequest("second", INPUT));
        });
        worker.runOnLoop(_ -> process.destroyForcibly());

        assertThat(replies)
                .extracting(reply -> reply.join().message().getRefused().getCause())
                .containsOnly(Refused.Cause.NOT_READY);
        waitUntil("the replicas to load again", () -> names.stream().allMatch(worker::isReady));
        names.forEach(this::checkAnswer);
        assertThat(names).filteredOn(worker::isShared).containsExactly("idle");
        assertThat(worker.listProcesses()).hasSize(3);
    }

    @Test
    void requestBeyondItsModelsMemoryFailsAlone() throws IOException {
        worker.loadModel(createOnnx(OnnxModels.writeSquare(directory.resolve("small"))));
        worker.loadModel(
                createOnnx(OnnxModels.writeRowLoop(directory.resolve("rows"))).setMemoryDerived(true));
        worker.loadModel(createOnnx(OnnxModels.writeTextCopies(directory.resolve("texts"))));
        ProcessHandle process = worker.listProcesses().getFirst();
        assertThat(ProcessTree.readFile(process.pid(), "status")).containsPattern("THP_enabled:\\s+0");
        Tensor text = Tensor.createBytes("text", "x".repeat(10_000).getBytes(US_ASCII));

        List<CompletableFuture<Reply>> excessive = List.of(
                worker.sendRequest("small", createShape(5000)),
                worker.sendRequest("texts", text, createIntegers("shape", new long[] {1}, 200_000)));
        // Twice 48 MB, which only the allowance of a derived memory permits.
        Reply large = worker.sendRequest("rows", createIntegers("count", new long[0], 12), createShape(1000))
                .join();

        large.requireOutput();
        waitUntil("the report of the peak", () -> worker.getPeakMemoryBytes("rows") > 90_000_000);
        assertThat(excessive).allSatisfy(reply -> {
            Completed completed = reply.join().message().getCompleted();
            assertThat(completed.getStatus()).isEqualTo(Completed.Status.MODEL_FAILED);
            assertThat(completed.getErrorMessage()).isEqualTo("the request needs more than the model's memory of 1MiB");
        });
        worker.sendRequest("small", createShape(100)).join().requireOutput();
        assertThat(worker.listProcesses()).containsExactly(process);
    }

    @Test
    void requestsRunOneAtATimeIfTheFreeMemoryFitsOnlyOne() throws IOException {
        worker.availableBytes = 600 << 20;
        worker.loadModel(
                createOnnx(OnnxModels.writeSquare(directory.resolve("square"))).setMemoryDerived(true));
        assertThat(worker.isShared("square")).isTrue();

        CompletableFuture<Reply> slow = worker.sendRequest("square", createShape(1500));
        Reply quick = worker.sendRequest("square", createShape(10)).join();

        assertThat(slow).isDone();
        assertThat(List.of(slow.join(), quick))
                .allMatch(reply -> reply.outputs().size() == 1);
    }

    @Test
    void archiveAndOversizedSessionGetProcessesOfTheirOwn() throws IOException {
        Path archive = directory.resolve("archive");
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive))) {
            zip.putNextEntry(new ZipEntry("model.onnx"));
            Files.copy(OnnxModels.writeSquare(directory.resolve("square")), zip);
        }
        worker.loadModel(createOnnx(archive));
        worker.loadModel(createOnnx(OnnxModels.writeTable(directory.resolve("table"), 40 << 20)));

        assertThat(List.of("archive", "table")).noneMatch(worker::isShared);
        worker.sendRequest("archive", createShape(10)).join().requireOutput();
    }

    @Test
    void requestThatAModelOfTheSameProcessPreemptsUsesNoCpu() throws IOException {
        worker.close();
        worker = new WorkerFixture(directory, 1);
        worker.startLoad(createSynthetic("burning", "burn", 600));
        worker.loadModel(createSynthetic("waiting", "wait", 600));
        waitUntil("the other load", () -> worker.isReady("burning"));
        long pid = worker.listProcesses().getFirst().pid();

        waitUntil("a started request that does not compute", () -> {
            CompletableFuture<Reply> burning = worker.sendRequest("burning", INPUT);
            long attemptId = worker.getLastMessageId();
            CompletableFuture<Reply> waiting = worker.sendRequest("waiting", INPUT);
            boolean suspended = false;
            while (!burning.isDone() && !suspended) {
                long cpuNanos = probeCpuNanos(attemptId);
                suspended = cpuNanos > 0
                        && cpuNanos < 500_000_000
                        && !hasRunningRequestThread(pid)
                        && probeCpuNanos(attemptId) == cpuNanos;
            }
            assertThat(List.of(burning, waiting))
                    .allSatisfy(reply -> reply.join().requireOutput());
            return suspended;
        });
    }

    private long probeCpuNanos(long attemptId) {
        return worker.sendProbe("burning", attemptId)
                .join()
                .message()
                .getProbeReply()
                .getProgress()
                .getCpuNanos();
    }

    private static boolean hasRunningRequestThread(long pid) {
        return ProcessTree.listThreads(pid).stream()
                .anyMatch(id ->
                        ProcessTree.readFile(pid, "task/" + id + "/stat").matches("(?s)\\d+ \\(slot-\\d+\\) R .*"));
    }

    @Test
    void revokedModelsLongOperatorLeavesTheOthersTheirSlots() throws IOException {
        worker.loadModel(createOnnx(OnnxModels.writeSquare(directory.resolve("other"))));
        ModelPolicy.Builder model =
                createOnnx(OnnxModels.writeSquare(directory.resolve("revoked"))).setMemoryDerived(true);
        worker.loadModel(model);
        ProcessHandle process = worker.listProcesses().getFirst();
        List<CompletableFuture<Reply>> replies = List.of(
                worker.sendRequest("revoked", createShape(6000)), worker.sendRequest("revoked", createShape(6001)));
        // Each input of a multiplication has 138 MiB. A thread that has touched more is writing the product, for
        // seconds.
        waitUntil(
                "both multiplications to begin",
                () -> listThreadsAbove(process, 146 << 20).size() == 2);
        List<Integer> operatorThreadIds = listThreadsAbove(process, 146 << 20);

        worker.revokeLastModel();

        assertThat(replies)
                .extracting(reply -> reply.join().message().getRefused().getCause())
                .containsOnly(Refused.Cause.NOT_APPROVED);
        worker.sendRequest("other", createShape(10)).join().requireOutput();
        assertThat(worker.countBusySlots()).isZero();
        for (int threadId : operatorThreadIds) {
            long cpuNanos = readCpuNanos(process.pid(), threadId);
            waitUntil(
                    "the multiplication to continue after the other model's reply",
                    () -> readCpuNanos(process.pid(), threadId) > cpuNanos + 5_000_000);
        }
        assertThat(worker.listProcesses()).containsExactly(process);
    }

    /** Returns the request threads that have touched more than {@code byteCount} of new memory, in small pages. */
    private static List<Integer> listThreadsAbove(ProcessHandle process, long byteCount) {
        return ProcessTree.listThreads(process.pid()).stream()
                .filter(threadId -> {
                    String[] fields = ProcessTree.readFile(threadId, "task/" + threadId + "/stat")
                            .split(" ", -1);
                    return fields.length > MINFLT_INDEX
                            && fields[1].startsWith("(slot-")
                            && Long.parseLong(fields[MINFLT_INDEX]) * PAGE_BYTES > byteCount;
                })
                .toList();
    }
}
