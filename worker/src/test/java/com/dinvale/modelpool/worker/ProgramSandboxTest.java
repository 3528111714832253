package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.runtime.ProtectedFiles;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf("com.dinvale.modelpool.runtime.Landlock#canDenySignals")
class ProgramSandboxTest extends ProgramFixture {
    @BeforeEach
    void loadRestrictedProgram() throws IOException {
        worker.close();
        worker = new WorkerFixture(
                directory,
                1,
                CpuIsolation.Mode.NICE,
                List.of(ProtectedFiles.formatJavaOption(List.of(directory))),
                null);
        Files.writeString(directory.resolve("file"), "original");
        loadProgram("");
    }

    private String runInDataDirectory(String command) {
        return runCommand("cd " + directory + "; (" + command + ") 2>&1; true");
    }

    @Test
    void programCannotWriteTheWorkersFiles() {
        assertThat(List.of(
                        "touch outside",
                        "mkdir run/2",
                        "echo >>file",
                        "rm file",
                        "mv file $HOME",
                        "python3 -c 'import os; os.truncate(\"file\", 0)'"))
                .allSatisfy(command -> assertThat(runInDataDirectory(command)).contains("Permission denied"));
        runInDataDirectory("ln file $HOME/link && echo >$HOME/link");

        assertThat(directory.resolve("outside")).doesNotExist();
        assertThat(directory.resolve("file")).hasContent("original");
        assertThat(runCommand("cd $TMPDIR && mkdir a && printf own >a/b && mv a/b c && echo >/dev/null"
                        + " && echo >/dev/stderr && python3 -c 'import multiprocessing as m; m.Lock()' && cat c"))
                .isEqualTo("own");
    }

    @Test
    void programSignalsOnlyItsOwnProcesses() {
        assertThat(runInDataDirectory("kill -0 " + ProcessHandle.current().pid()))
                .contains("not permitted");
        assertThat(runCommand("sleep 100 & kill -KILL $!; wait $!; printf $?")).isEqualTo("137");
    }

    @Test
    @ExpectedFailure(journal = "bug-no-sandbox.md", message = "the permissions of a worker's file")
    void programCannotChangeThePermissionsOfTheWorkersFiles() throws IOException {
        runInDataDirectory("chmod 0 file");

        assertThat(Files.getPosixFilePermissions(directory.resolve("file")))
                .as("the permissions of a worker's file")
                .isNotEmpty();
    }
}
