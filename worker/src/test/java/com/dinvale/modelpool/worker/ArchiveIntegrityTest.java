package com.dinvale.modelpool.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.runtime.ProcessTree;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveIntegrityTest extends ProgramFixture {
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

        String status = ProcessTree.readFile(worker.listProcesses().getFirst().pid(), "status");
        assertThat(ProcessTree.parseBytes(status, "VmLck")).isPositive();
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

    @Test
    @ExpectedFailure(journal = "bug-unpacked-file-changed.md", message = "locked bytes of a file in use")
    void fileInUseThatExceedsTheModelsMemoryIsNotReadFromTheDiskAgain() throws IOException {
        worker.loadModel(createModel(
                        "modelpool.json",
                        "{\"protocol_version\": 1, \"command\": [\"python3\", \"program.py\"]}",
                        "program.py",
                        Path.of("src/test/python/program.py"),
                        "table",
                        "0".repeat(2 << 20))
                .setMemoryBytes(1 << 20));

        runCommand("head -c 1 table");

        String status = ProcessTree.readFile(worker.listProcesses().getFirst().pid(), "status");
        assertThat(ProcessTree.parseBytes(status, "VmLck"))
                .as("locked bytes of a file in use")
                .isGreaterThanOrEqualTo(2 << 20);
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
