package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A worker with one slot, and a program that runs its input as a shell command. Needs {@code python3}. */
abstract class ProgramFixture {
    @TempDir
    Path directory;

    WorkerFixture worker;

    @BeforeEach
    void startWorker() throws IOException {
        // The path is too long for a Unix socket address.
        directory = Files.createDirectory(directory.resolve("d".repeat(120)));
        worker = new WorkerFixture(directory, 1);
    }

    @AfterEach
    void stopWorker() {
        worker.close();
        waitUntil("the unpacked files to be deleted", () -> !Files.exists(directory.resolve("run/1")));
    }

    /** {@code files} alternates between names and contents. */
    ModelPolicy.Builder createModel(Object... files) throws IOException {
        Path archive = directory.resolve("model.zip");
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive))) {
            for (int index = 0; index < files.length; index += 2) {
                zip.putNextEntry(new ZipEntry((String) files[index]));
                zip.write(
                        files[index + 1] instanceof Path file
                                ? Files.readAllBytes(file)
                                : ((String) files[index + 1]).getBytes(UTF_8));
            }
        }
        return WorkerFixture.createModel("model", archive)
                .setRuntime("process")
                .setPriority(Priority.BULK)
                .setMemoryBytes(64 << 20);
    }

    /** The archive is as Windows tools write it: with a top directory, backslashes and a byte order mark. */
    void loadProgram(String arguments) throws IOException {
        worker.loadModel(createModel(
                "top\\modelpool.json",
                "\uFEFF{\"protocol_version\": 1, \"command\": [\"python3\", \"program.py\"%s]}".formatted(arguments),
                "top\\program.py",
                Path.of("src/test/python/program.py"),
                "top\\data\\weights",
                "approved"));
    }

    CompletableFuture<Reply> sendCommand(String command) {
        return worker.sendRequest("model", Tensor.createBytes("BYTES", command.getBytes(UTF_8)));
    }

    String runCommand(String command) {
        return UTF_8.decode(
                        sendCommand(command).join().requireOutput().getData().position(Integer.BYTES))
                .toString();
    }

    /** Returns once the program runs {@code command}, so that a cancellation does not overtake it. */
    CompletableFuture<Reply> startCommand(String command) {
        CompletableFuture<Reply> reply = sendCommand(command);
        waitForDescendants(command);
        return reply;
    }

    List<ProcessHandle> waitForDescendants(String argument) {
        waitUntil(
                "a process with argument " + argument,
                () -> listProgramProcesses().stream()
                        .anyMatch(process -> process.info()
                                .arguments()
                                .map(List::of)
                                .orElse(List.of())
                                .contains(argument)));
        return listProgramProcesses();
    }

    static boolean isGone(ProcessHandle process) {
        return !process.isAlive()
                || ProcessTree.readFile(process.pid(), "status").contains("State:\tZ");
    }

    List<ProcessHandle> listProgramProcesses() {
        return worker.listProcesses().stream()
                .flatMap(ProcessHandle::descendants)
                .toList();
    }

    boolean isTreeStopped() {
        return listProgramProcesses().stream()
                .allMatch(process -> ProcessTree.isStopped(ProcessTree.readFile(process.pid(), "status")));
    }

    void waitForTreeToStop() {
        waitUntil("the tree to stop", this::isTreeStopped);
    }
}
