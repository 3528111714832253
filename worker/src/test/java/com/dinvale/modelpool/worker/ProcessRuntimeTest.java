package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.SecretFiles;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs and archives. Needs {@code python3}. */
class ProcessRuntimeTest extends ProgramFixture {
    @Test
    void failsOnlyTheRequestWhoseJsonTextExceedsTheHeap() throws IOException {
        loadProgram("");
        ProcessHandle supervisor = worker.listProcesses().getFirst();

        assertThat(sendCommand("head -c 14000000 /dev/zero | tr '\\0' x")
                        .join()
                        .message()
                        .getCompleted()
                        .getErrorMessage())
                .contains("a JSON value has more than 2097152 bytes");

        assertThat(runCommand("head -c 2097152 /dev/zero | tr '\\0' x")).hasSize(2 << 20);
        assertThat(worker.listProcesses()).containsExactly(supervisor);
    }

    @Test
    void passesEveryDatatypeThroughAProgramThatOnlySpeaksJson() throws IOException {
        List<DataType> types = Stream.of(DataType.values())
                .filter(type -> type != DataType.BF16)
                .toList();
        loadProgram(types.stream().map(type -> ", \"" + type + "\"").collect(Collectors.joining()));
        List<Tensor> inputs = types.stream()
                .map(type -> {
                    if (type == DataType.BYTES) {
                        return Tensor.createBytes("BYTES", "re\u00e7u \"\uD83E\uDDFE\"\n".getBytes(UTF_8));
                    }
                    byte[] data = new byte[6 * type.getElementBytes()];
                    Arrays.fill(data, type.getElementBytes(), data.length, (byte) (type == DataType.BOOL ? 1 : 0xc1));
                    return new Tensor(type.name(), type, new long[] {2, 3}, ByteBuffer.wrap(data));
                })
                .toList();

        for (int count = 0; count < 3; count++) {
            assertThat(worker.sendRequest("model", inputs.toArray(Tensor[]::new))
                            .join()
                            .outputs())
                    .zipSatisfy(inputs, (output, input) -> {
                        assertThat(output.getDataType()).isEqualTo(input.getDataType());
                        assertThat(output.getShape()).isEqualTo(input.getShape());
                        assertThat(output.getData()).isEqualTo(input.getData());
                    });
        }
    }

    @Test
    void reportsTheProgramsErrorsAndGivesItsChildrenTheModelsLimits() throws IOException {
        loadProgram("");

        assertThat(Stream.of("printf wrong; exit 2", "printf broken; exit 1")
                        .map(command -> sendCommand(command).join().message().getCompleted()))
                .satisfiesExactly(
                        invalid -> assertThat(invalid.getStatus() + " " + invalid.getErrorMessage())
                                .isEqualTo("INVALID_INPUT the model rejects the inputs: wrong"),
                        failed -> assertThat(failed.getStatus() + " " + failed.getErrorMessage())
                                .startsWith("MODEL_FAILED")
                                .endsWith("status 500: broken"));
        assertThat(runCommand("cat data/weights /proc/self/oom_score_adj; touch $TMPDIR/x"))
                .isEqualTo("approved1000\n");
        assertThat(worker.failures).isEmpty();
        assertThat(sendCommand("python3 -c 'bytearray(1 << 30)'").join().outputs())
                .isEmpty();
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.MEMORY_EXCEEDED);
    }

    @Test
    void programCannotReadTheWorkersSecrets() throws IOException {
        worker.close();
        Path key = Files.writeString(
                Files.createDirectory(directory.resolve("tls")).resolve("key"), "secret");
        String option = SecretFiles.formatJavaOption(List.of(Files.createSymbolicLink(directory.resolve("link"), key)));
        worker = new WorkerFixture(directory, 1, CpuIsolation.Mode.NICE, List.of(option), null);
        Path certificate = Files.writeString(directory.resolve("tls/certificate"), "public");
        loadProgram("");
        assumeTrue(runCommand("cat /proc/self/status").contains("NoNewPrivs:\t1"), "the kernel lacks Landlock");

        assertThat(List.of(
                        key,
                        directory.resolve("link"),
                        "/proc/" + ProcessHandle.current().pid() + "/mem",
                        "/proc/" + ProcessHandle.current().pid() + "/environ"))
                .allSatisfy(file -> assertThat(runCommand("cat " + file + " 2>&1 >/dev/null; true"))
                        .endsWith("Permission denied\n"));
        assertThat(runCommand("ln " + key + " $HOME/key; cat $HOME/key; printf end"))
                .isEqualTo("end");
        assertThat(runCommand("cd $HOME; mkdir a; cp " + certificate + " a/b; ln a/b c; cat c"))
                .isEqualTo("public");

        Files.move(Files.writeString(directory.resolve("tls/next"), "rotated"), key, StandardCopyOption.ATOMIC_MOVE);
        assertThat(runCommand("cat " + key + " 2>&1; true")).endsWith("Permission denied\n");
    }

    /** Occupies the slot with requests of a higher priority, until the program has been seen stopped. */
    private void preemptUntilTreeStops() throws IOException {
        worker.loadModel(worker.createModel("standard", "{\"compute_ms\": 500, \"compute\": \"wait\"}"));
        waitUntil("the tree to stop", () -> {
            CompletableFuture<Reply> reply = worker.sendRequest("standard", Tensor.createBytes("input", new byte[1]));
            waitUntil("the stop or the reply", () -> reply.isDone() || isTreeStopped());
            boolean stopped = isTreeStopped();
            reply.join().requireOutput();
            return stopped;
        });
    }

    @Test
    void preemptionStopsTheWholeTreeAndEvictionKillsItsOrphans() throws IOException {
        loadProgram("");
        runCommand("(setsid sleep 1001 >/dev/null 2>&1 &)");
        Path trigger = directory.resolve("trigger");
        new ProcessBuilder("mkfifo", trigger.toString()).start().onExit().join();
        CompletableFuture<Reply> preempted = sendCommand("cat " + trigger);
        // A process that waits in vfork for a stopped child is not shown as stopped.
        waitForDescendants(trigger.toString());

        preemptUntilTreeStops();
        Files.writeString(trigger, "resumed");

        preempted.join().requireOutput();
        List<ProcessHandle> processes = listProgramProcesses();
        worker.evictModel("model");
        waitUntil("the memory to be released", () -> worker.getReservedBytes() == 1 << 20);
        assertThat(processes).hasSize(2).noneMatch(ProcessHandle::isAlive);
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void programThatIgnoresACancellationLosesItsSlotAndKeepsServing() throws IOException {
        loadProgram("");
        CompletableFuture<Reply> reply = sendCommand("sleep 1002");
        waitForDescendants("1002");

        worker.cancelLastRequest();

        assertThat(reply.join().message().getRefused().getCause()).isEqualTo(Refused.Cause.CANCELLED);
        assertThat(worker.lastInput.refCnt()).isZero();
        preemptUntilTreeStops();
        assertThat(runCommand("printf served")).isEqualTo("served");
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void expiredRequestReleasesItsInputAndItsSlot() throws IOException {
        loadProgram("");
        Tensor input = Tensor.createBytes("BYTES", "sleep 1005".getBytes(UTF_8));

        Reply reply = worker.sendRequest("model", Duration.ofMillis(500), input).join();

        assertThat(reply.message().getRefused().getCause()).isEqualTo(Refused.Cause.EXPIRED);
        assertThat(worker.lastInput.refCnt()).isZero();
        assertThat(runCommand("printf served")).isEqualTo("served");
    }

    @Test
    void replicaSurvivesMoreThanEightCancelledRequestsThatEndLate() throws IOException, InterruptedException {
        loadProgram("");
        Path marker = Files.createFile(directory.resolve("marker"));

        for (int index = 0; index < 9; index++) {
            startCommand("while [ -e %s ]; do sleep 0.1; done; : %d".formatted(marker, index));
            worker.sendCancel(worker.getLastMessageId());
        }
        // Three checks of the watchdog.
        Thread.sleep(1500);
        Files.delete(marker);

        assertThat(worker.failures).isEmpty();
        assertThat(runCommand("printf served")).isEqualTo("served");
    }

    @Test
    void programThatIgnoresMoreThanEightCancellationsIsKilled() throws IOException {
        loadProgram("");

        for (int index = 0; index < 9; index++) {
            startCommand("sleep " + (2000 + index) + "; true");
            worker.sendCancel(worker.getLastMessageId());
        }

        ReplicaFailure failure = worker.waitForFailure();
        assertThat(failure.getKind()).isEqualTo(ReplicaFailure.Kind.HUNG);
        assertThat(failure.getMessage()).contains("does not end 9 cancelled requests");
    }

    @Test
    void spinningRequestIsKilledOnlyOnceItGetsCpuTime() throws Exception {
        loadProgram("");

        try (CpuStarvation _ = new CpuStarvation()) {
            for (int index = 0; index < 9; index++) {
                Path marker = directory.resolve("started-" + index);
                CompletableFuture<Reply> reply =
                        sendCommand("touch " + marker + "; " + (index < 8 ? "sleep 2000" : CpuStarvation.SPIN_COMMAND));
                waitUntil("the request to start", () -> Files.exists(marker));
                worker.sendCancel(worker.getLastMessageId());
                reply.join();
            }
            // Longer than overdueTimeoutNanos.
            Thread.sleep(13_000);
            assertThat(worker.failures).isEmpty();
        }

        CpuStarvation.raisePriority(listProgramProcesses());

        assertThat(worker.waitForFailure().getMessage()).contains("does not end 9 cancelled requests");
    }

    @Test
    void spinningLoadIsKilledOnlyOnceItGetsCpuTime() throws Exception {
        Duration loadTimeout = Duration.ofSeconds(4);
        worker.close();
        worker = new WorkerFixture(directory, 1, loadTimeout);

        try (CpuStarvation _ = new CpuStarvation()) {
            worker.startLoad(createModel(
                    "modelpool.json",
                    "{\"protocol_version\": 1, \"command\": [\"sh\", \"-c\", \"%s\"]}"
                            .formatted(CpuStarvation.SPIN_COMMAND)));
            Thread.sleep(loadTimeout.plusSeconds(3));
            assertThat(worker.failures).isEmpty();
        }

        CpuStarvation.raisePriority(listProgramProcesses());

        assertThat(worker.waitForFailure().getMessage()).contains("--load-timeout of 4 s");
    }

    @Test
    void treeThatTogetherExceedsTheMemoryIsKilled() throws IOException {
        loadProgram("");
        String command = "python3 -c 'import time; data = b\"x\" * (50 << 20); time.sleep(100)' &";

        Completed completed =
                sendCommand(command.repeat(4) + "wait").join().message().getCompleted();

        assertThat(completed.getCrashed()).isTrue();
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.MEMORY_EXCEEDED);
    }

    @Test
    void treeDiesWithItsModelProcess() throws IOException {
        loadProgram("");
        sendCommand("sleep 1003");
        List<ProcessHandle> processes = waitForDescendants("1003");
        // The watchdog lists the tree before it reports the first peak.
        waitUntil("a peak", () -> worker.getPeakMemoryBytes("model") > 0);
        long endNanos = System.nanoTime() + 1_500_000_000;
        waitUntil("three ticks of the watchdog", () -> System.nanoTime() - endNanos > 0);

        worker.listProcesses().getFirst().destroyForcibly();

        waitUntil("the tree to exit", () -> processes.stream().allMatch(ProcessRuntimeTest::isGone));
    }

    @ParameterizedTest
    @ValueSource(strings = {"printf changed >data/weights", "rm data/weights", "touch json.py", "mv data other"})
    void changedFileGivesNoResult(String change) throws IOException {
        loadProgram("");

        Reply reply = sendCommand("chmod -R u+w .; " + change + "; true").join();

        assertThat(reply.message().getCompleted().getStatus()).isEqualTo(Completed.Status.MODEL_FAILED);
        assertThat(worker.waitForFailure().getMessage()).contains("unpacked artifact was changed");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "../../escaped|x|lies outside its directory",
                "a/../../escaped|x|lies outside its directory",
                "/escaped|x|lies outside its directory",
                "./file|x|collides with another",
                "file/child|x|collides with another",
                "other|x|other); expected a ZIP or tar.gz archive with a modelpool.json",
                "modelpool.json|[]|is malformed",
                "modelpool.json|{\"protocol_version\": 2}|has protocol_version 2; expected 1",
                "modelpool.json|{\"protocol_version\": 1, \"cmd\": []}|unknown key 'cmd'",
                "modelpool.json|{\"protocol_version\": 1, \"command\": [\"./file\"]}|the program exited with status 7"
            })
    void reportsWhatIsWrongWithAnArchive(String name, String content, String cause) throws IOException {
        worker.startLoad(createModel("file", "#!/bin/sh\nexit 7\n", name, content));

        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.LOAD_FAILED);
        assertThat(worker.waitForFailure().getMessage()).contains(cause);
        assertThat(List.of(directory.resolve("run/escaped"), Path.of("/escaped")))
                .noneMatch(Files::exists);
    }

    @Test
    void refusesAnArchiveThatUnpacksToMoreThanFourTimesTheMemory() throws IOException {
        worker.startLoad(createModel("zeros", "0".repeat(5 << 20)).setMemoryBytes(1 << 20));

        assertThat(worker.waitForFailure().getMessage()).contains("unpacks to 5242880 bytes; the limit is 4194304");
    }

    @Test
    void onnxModelReadsItsWeightsFromItsArchive() throws IOException {
        Path graph = OnnxModels.writeScale(directory.resolve("graph"), "weights.bin");
        // Little-endian, these four bytes are a float.
        worker.loadModel(createModel("model.onnx", graph, "weights.bin", "abcd").setRuntime("onnx"));
        ByteBuffer one = ByteBuffer.wrap(new byte[] {0, 0, (byte) 0x80, 0x3f});

        Reply reply = worker.sendRequest("model", new Tensor("x", DataType.FP32, new long[] {1}, one))
                .join();

        assertThat(UTF_8.decode(reply.requireOutput().getData()).toString()).isEqualTo("abcd");
    }
}
