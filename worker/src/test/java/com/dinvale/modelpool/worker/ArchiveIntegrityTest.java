package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.dinvale.modelpool.worker.WorkerFixture.Reply;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveIntegrityTest extends ProgramFixture {
    private static final String READ_COMMAND =
            "head -c 8 table | tee $HOME/read; until [ -e $HOME/resume ]; do sleep 0.01; done";

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void fileThatIsChangedThroughAHardLinkGivesNoResult(boolean readEarlier, boolean mapped) throws IOException {
        loadProgram("");
        if (readEarlier) {
            assertThat(runCommand("cat data/weights")).isEqualTo("approved");
        }
        Path link = Files.createLink(directory.resolve("link"), directory.resolve("run/1/files/top/data/weights"));
        Files.setPosixFilePermissions(link, PosixFilePermissions.fromString("rw-------"));

        try (FileChannel channel = FileChannel.open(link, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            if (mapped) {
                channel.map(FileChannel.MapMode.READ_WRITE, 0, 8).put(UTF_8.encode("modified"));
            } else {
                channel.write(UTF_8.encode("modified"));
            }

            assertThat(sendCommand("cat data/weights").join().outputs()).isEmpty();
        }
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.CRASHED);
    }

    @Test
    void pagesOfAFileInUseAreNotReadFromTheDiskAgain() throws IOException {
        loadProgram("");

        runCommand("cat data/weights");

        assertThat(readLockedBytes()).isPositive();
    }

    /** SQLite opens a database for writing if it may, and else for reading. */
    @Test
    void programThatTriesToOpenAFileForWritingKeepsServing() throws IOException {
        loadProgram("");

        for (int count = 0; count < 2; count++) {
            assertThat(runCommand("cat <>data/weights || cat data/weights")).isEqualTo("approved");
        }
    }

    @Test
    void readsThatOverflowTheEventQueueAreNoChange() throws IOException {
        loadProgram("");

        runCommand("python3 -c '[open(name).close() for name in [\"data/weights\", \"program.py\"] * 10000]'");

        assertThat(runCommand("cat data/weights")).isEqualTo("approved");
    }

    /** The file {@code table} exceeds the model's memory, so its pages are not locked. */
    private ModelPolicy.Builder createModelWithTable(String loadCommand) throws IOException {
        return createModel(
                        "modelpool.json",
                        "{\"protocol_version\": 1, \"command\": [\"sh\", \"-c\", \"%s; exec python3 program.py\"]}"
                                .formatted(loadCommand),
                        "program.py",
                        Path.of("src/test/python/program.py"),
                        "data/weights",
                        "approved",
                        "table",
                        "approved" + "0".repeat(2 << 20))
                .setMemoryBytes(1 << 20);
    }

    private static boolean runScript(String script) throws IOException {
        return new ProcessBuilder("sh", "-ec", script)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start()
                        .onExit()
                        .join()
                        .exitValue()
                == 0;
    }

    /** Changes the bytes on the disk, and makes the kernel evict the pages of {@code table}. */
    private void replaceDiskBytes(String previous, String next) throws IOException {
        assertThat(runScript("python3 src/test/python/corrupt_disk.py %s %d table %s %s"
                        .formatted(
                                directory.resolve("image"),
                                worker.listProcesses().getFirst().pid(),
                                previous,
                                next)))
                .isTrue();
    }

    /** Replaces the worker with one whose files are on a disk image. */
    private void mountImage() throws IOException {
        Path mountPoint = Files.createDirectory(directory.resolve("disk"));
        assumeTrue(
                runScript("truncate -s 32m %1$s; mkfs.ext4 -q %1$s; mount -o loop %1$s %2$s"
                        .formatted(directory.resolve("image"), mountPoint)),
                "mounting an image needs root");
        worker.close();
        worker = new WorkerFixture(mountPoint, 1);
    }

    @AfterEach
    void unmountImage() throws IOException {
        runScript("umount --lazy --quiet " + directory.resolve("disk") + " 2>/dev/null");
    }

    static boolean canMountImages() throws IOException {
        return runScript("command -v mkfs.ext4; test -w $(losetup --find || echo /nonexistent); unshare --mount true");
    }

    /** Lets {@link #READ_COMMAND} end once it has read the wrong bytes. */
    private void resumeAfterWrongRead(boolean restoresBytes) throws IOException {
        Path home = directory.resolve("disk/run/1/home");
        waitUntil("the read", () -> home.resolve("read").toFile().length() == 8);
        assertThat(home.resolve("read")).hasContent("modified");
        if (restoresBytes) {
            replaceDiskBytes("modified", "approved");
        }
        Files.createFile(home.resolve("resume"));
    }

    private static List<String> listTexts(CompletableFuture<Reply> reply) {
        return reply.join().outputs().stream()
                .map(output ->
                        UTF_8.decode(output.getData().position(Integer.BYTES)).toString())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledIf("canMountImages")
    void diskThatReturnsOtherBytesForAnUnlockedPageGivesNoWrongResult(boolean transientFault) throws IOException {
        mountImage();
        worker.loadModel(createModelWithTable("true"));
        assertThat(runCommand("head -c 8 table")).isEqualTo("approved");

        replaceDiskBytes("approved", "modified");
        CompletableFuture<Reply> reply = sendCommand(READ_COMMAND);
        resumeAfterWrongRead(transientFault);

        assertThat(listTexts(reply)).isEqualTo(transientFault ? List.of("approved") : List.of());
    }

    @Test
    @EnabledIf("canMountImages")
    void diskThatReturnsOtherBytesOnceDuringTheLoadGivesNoWrongResult() throws IOException {
        mountImage();
        Path trigger = directory.resolve("disk/run/1/home/trigger");
        worker.startLoad(createModelWithTable("mkfifo $HOME/trigger; cat $HOME/trigger; " + READ_COMMAND));
        waitUntil("the program to start", () -> Files.exists(trigger));

        replaceDiskBytes("approved", "modified");
        Files.writeString(trigger, "");
        resumeAfterWrongRead(true);
        waitUntil("the load to end", () -> worker.isReady("model") || !worker.failures.isEmpty());

        assertThat(listTexts(sendCommand("cat $HOME/read")))
                .as("bytes that the load has read")
                .doesNotContain("modified");
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.FETCH_FAILED);
    }

    private Path mountTmpfs() throws IOException {
        Path mountPoint = Files.createDirectory(directory.resolve("disk"));
        assumeTrue(runScript("mount -t tmpfs -o size=32m tmpfs " + mountPoint), "mounting a tmpfs needs root");
        worker.close();
        worker = new WorkerFixture(mountPoint, 1);
        return mountPoint;
    }

    @Test
    @EnabledIf("canMountImages")
    @ExpectedFailure(journal = "copied-file-read-only.md", message = "write to the copy")
    void programOfRootCanWriteToItsCopyOnTmpfs() throws IOException {
        mountTmpfs();
        loadProgram("");

        assertThat(runCommand("cp data/weights $TMPDIR/copy; echo >>$TMPDIR/copy; printf $?"))
                .as("exit status of the write to the copy")
                .isEqualTo("0");
    }

    @Test
    @EnabledIf("canMountImages")
    void leasesDetectAMappedWriteOnTmpfs() throws IOException {
        Path mountPoint = mountTmpfs();
        loadProgram("");
        assertThat(runCommand("cat <>data/weights || cat data/weights")).isEqualTo("approved");

        Path file = mountPoint.resolve("run/1/files/top/data/weights");
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            channel.map(FileChannel.MapMode.READ_WRITE, 0, 8).load().put(UTF_8.encode("modified"));

            assertThat(sendCommand("cat data/weights").join().outputs()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledIf("canMountImages")
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void requestWithAnEvictionInEveryRunNeedsTwoEqualResults(boolean equalResults) throws IOException {
        mountImage();
        worker.loadModel(createModelWithTable("exec 3<table; mkfifo $HOME/start $HOME/result"));
        Path home = directory.resolve("disk/run/1/home");

        CompletableFuture<Reply> reply = sendCommand("cat $HOME/start $HOME/result");
        for (int runIndex = 0; runIndex < 3; runIndex++) {
            Files.writeString(home.resolve("start"), "");
            replaceDiskBytes("approved", "modified");
            replaceDiskBytes("modified", "approved");
            Files.writeString(home.resolve("result"), equalResults ? "result" : "result " + runIndex);
        }

        assertThat(listTexts(reply)).isEqualTo(equalResults ? List.of("result") : List.of());
    }

    private long readLockedBytes() {
        return ProcessTree.parseBytes(
                ProcessTree.readFile(worker.listProcesses().getFirst().pid(), "status"), "VmLck");
    }

    private String readMappings() {
        return ProcessTree.readFile(worker.listProcesses().getFirst().pid(), "maps");
    }

    @Test
    void scanOfTheDirectoriesCausesNoVerification() throws IOException {
        worker.loadModel(createModelWithTable("true"));
        File files = directory.resolve("run/1/files").toFile();

        // The kernel's queue holds 16,384 events. The pause leaves a busy machine time to read them.
        for (int count = 0; count < 100; count++) {
            for (int index = 0; index < 100; index++) {
                assertThat(new File(files, "data").list()).hasSize(1);
            }
            LockSupport.parkNanos(20_000_000);
        }

        assertThat(runCommand("printf served")).isEqualTo("served");
        assertThat(readLockedBytes()).isZero();
    }

    @Test
    @EnabledIf("canMountImages")
    void fileStaysPinnedAndCheckedAfterAPause() throws IOException, InterruptedException {
        mountImage();
        worker.loadModel(createModelWithTable("true"));
        runCommand("head -c 1 table");

        // Two periods deactivate the pin.
        Thread.sleep(11_000);

        assertThat(readMappings()).contains("files/table");
        replaceDiskBytes("approved", "modified");
        assertThat(listTexts(sendCommand("head -c 8 table"))).isEmpty();
    }

    private void loadProgramWithEmptyFiles(Stream<String> names) throws IOException {
        Stream<Object> program = Stream.of(
                "modelpool.json",
                "{\"protocol_version\": 1, \"command\": [\"python3\", \"program.py\"]}",
                "program.py",
                Path.of("src/test/python/program.py"));
        worker.loadModel(createModel(Stream.concat(program, names.flatMap(name -> Stream.of(name, "")))
                .toArray()));
    }

    /** A listing of this many directories overflows the queue by itself. */
    @Test
    void verificationAfterAnOverflowEnds() throws IOException {
        loadProgramWithEmptyFiles(IntStream.range(0, 9000).mapToObj(index -> "lib/" + index + "/file"));

        assertThat(runCommand("for i in 1 2 3 4; do grep -r text lib & done; wait; printf served"))
                .isEqualTo("served");
    }

    @Test
    @ExpectedFailure(journal = "directory-scan-stalls-replica.md", message = "bytes of files in use")
    void readByAnUnrelatedProcessCausesNoVerification() throws IOException {
        worker.loadModel(createModelWithTable("true"));

        assertThat(directory.resolve("run/1/files/data/weights")).hasContent("approved");
        runCommand("true");

        assertThat(readLockedBytes()).as("bytes of files in use").isZero();
    }

    @Test
    void fullDiskDoesNotBlameTheArchive(@TempDir Path disk) throws IOException, InterruptedException {
        assumeTrue(
                new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk.toString())
                                .start()
                                .waitFor()
                        == 0,
                "mounting a small file system needs root");
        try (WorkerFixture fullWorker = new WorkerFixture(disk, 1)) {
            fullWorker.startLoad(createModel("zeros", "0".repeat(2 << 20)));

            assertThat(fullWorker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.FETCH_FAILED);
        } finally {
            new ProcessBuilder("umount", "--lazy", disk.toString()).start().waitFor();
        }
    }
}
