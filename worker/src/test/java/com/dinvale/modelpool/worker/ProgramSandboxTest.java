package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.runtime.ProtectedFiles;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf("com.dinvale.modelpool.runtime.Landlock#canDenySignals")
class ProgramSandboxTest extends ProgramFixture {
    /** {@code temporaryDirectory} stands for {@code /tmp}. */
    private void loadRestrictedProgram(Path temporaryDirectory) throws IOException {
        worker.close();
        worker = new WorkerFixture(
                directory,
                1,
                CpuIsolation.Mode.NICE,
                List.of(
                        ProtectedFiles.formatJavaOption(List.of(directory, Path.of("/proc/self/environ"))),
                        "-Djava.io.tmpdir=" + temporaryDirectory),
                null);
        Files.writeString(directory.resolve("file"), "original");
        loadProgram("");
    }

    private void loadRestrictedProgram() throws IOException {
        loadRestrictedProgram(Files.createDirectory(directory.resolveSibling("tmp")));
    }

    private String runInDataDirectory(String command) {
        return runCommand("cd " + directory + "; (" + command + ") 2>&1; true");
    }

    @Test
    void programCannotWriteTheWorkersFiles() throws IOException {
        loadRestrictedProgram();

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
    void programSignalsOnlyItsOwnProcesses() throws IOException {
        loadRestrictedProgram();

        assertThat(runInDataDirectory("kill -0 " + ProcessHandle.current().pid()))
                .contains("not permitted");
        assertThat(runCommand("sleep 100 & kill -KILL $!; wait $!; printf $?")).isEqualTo("137");
    }

    @Test
    @ExpectedFailure(journal = "no-sandbox.md", message = "the permissions of a worker's file")
    void programCannotChangeThePermissionsOfTheWorkersFiles() throws IOException {
        loadRestrictedProgram();

        runInDataDirectory("chmod 0 file");

        assertThat(Files.getPosixFilePermissions(directory.resolve("file")))
                .as("the permissions of a worker's file")
                .isNotEmpty();
    }

    @Test
    void temporaryDirectoryStaysWritableIfItHoldsTheDataDirectory() throws IOException {
        loadRestrictedProgram(directory.resolve(".."));

        runInDataDirectory("touch ../created");

        assertThat(directory.resolveSibling("created")).exists();
    }

    @Test
    void programCanWriteItsOwnFilesInProc() throws IOException {
        loadRestrictedProgram();

        assertThat(runCommand("printf renamed >/proc/self/comm; cat /proc/$$/comm"))
                .isEqualTo("renamed\n");
    }
}
