package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.runtime.ModelMain;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.SecretFiles;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProgramLifecycleTest extends ProgramFixture {
    @Test
    void cancelledRequestEndsOnAnIdleSlot() throws IOException {
        loadProgram("");
        Path marker = Files.createFile(directory.resolve("marker"));
        startCommand("while [ -e %1$s ]; do sleep 0.1; done; touch %1$s".formatted(marker));
        worker.cancelLastRequest();
        worker.sendProbe("model").join();

        Files.delete(marker);

        waitUntil("the cancelled request to end", () -> Files.exists(marker));
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void programRunsUnderASpareProcess() throws IOException {
        ProcessHandle spare = worker.startSpare(createModel());

        loadProgram("");

        assertThat(runCommand("cut -d' ' -f5 /proc/self/stat").strip()).isEqualTo(Long.toString(spare.pid()));
    }

    @Test
    void childrenOfAProgramEndOnSigtermAndAreOutsideTheWorkersGroup() throws IOException {
        loadProgram("");

        assertThat(runCommand("sh -c 'kill $$; exit 0'; printf $?")).isEqualTo("143");
        assertThat(runCommand("cut -d' ' -f5 /proc/self/stat").strip())
                .isEqualTo(Long.toString(worker.listProcesses().getFirst().pid()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            python3 -m absent_module | exited with status 1: its output ends with: | No module named absent_module
            absent-interpreter       | exited with status 127: its output ends with: | absent-interpreter
            ./start.sh               | the script ./start.sh | CRLF line endings
            """)
    void failedLoadNamesItsCause(String command, String expectedFailure, String expectedCause) throws IOException {
        worker.startLoad(
                createModel("modelpool.json", createManifest(command), "start.sh", "#!/bin/sh\r\nsleep 9\r\n"));

        assertThat(worker.waitForFailure().getMessage()).contains(expectedFailure, expectedCause);
    }

    private static String createManifest(String command) {
        return "{\"protocol_version\": 1, \"command\": [\"%s\"]}".formatted(command.replace(" ", "\", \""));
    }

    @Test
    void loadTimeoutSaysThatNothingListensOnTheSocket() throws IOException {
        worker.close();
        worker = new WorkerFixture(directory, 1, Duration.ofSeconds(3));

        worker.startLoad(createModel(
                "modelpool.json", createManifest("./start.sh"), "start.sh", "#!/bin/sh\necho port 8080; sleep 600\n"));

        assertThat(worker.waitForFailure().getMessage())
                .endsWith("does not listen on the Unix socket in $MODELPOOL_SOCKET; its output ends with: port 8080");
    }

    @Test
    void failureNamesTheFileThatTheProgramHasAddedButNoLongerQuotesItsOutput() throws IOException {
        loadProgram("");

        sendCommand("echo payload >&2; chmod u+w data; touch data/cache").join();

        assertThat(worker.waitForFailure().getMessage())
                .contains("'top/data/cache'")
                .doesNotContain("payload");
    }

    @Test
    void childrenForEndedConnectionsAreNoLostProcesses() throws Exception {
        // The child of each connection outlives its response.
        String source = Files.readString(Path.of("src/test/python/program.py"))
                .replace("socketserver.ThreadingUnixStreamServer", "Server")
                .replace("class Handler", """
                        class Server(socketserver.ForkingMixIn, socketserver.UnixStreamServer):
                            def finish_request(self, *arguments):
                                super().finish_request(*arguments)
                                if not os.path.exists(os.path.expanduser("~/unready")):
                                    __import__("time").sleep(0.3)

                        class Handler""");
        worker.loadModel(createModel("modelpool.json", createManifest("python3 program.py"), "program.py", source));
        for (int count = 0; count < 5; count++) {
            assertThat(runCommand("sleep 0.1; printf served")).isEqualTo("served");
        }

        sendCommand("touch ~/unready; exit 1").join();
        Thread.sleep(Duration.ofSeconds(6));

        assertThat(worker.failures).isEmpty();
        assertThat(runCommand("printf served")).isEqualTo("served");
    }

    @Test
    void programIsNotStartedIfASecretCannotBeHidden() throws IOException {
        worker.close();
        Path key = Files.writeString(directory.resolve("key"), "secret");
        Files.createLink(directory.resolve("link"), key);
        worker = new WorkerFixture(
                directory, 1, CpuIsolation.Mode.NICE, List.of(SecretFiles.formatJavaOption(List.of(key))), null);

        assertThatThrownBy(() -> loadProgram("")).hasMessageContaining("the program is not started");
    }

    private Completed.Status sendRawResponse(String format) {
        return sendCommand("printf '" + format + "'; exit 3")
                .orTimeout(20, TimeUnit.SECONDS)
                .join()
                .message()
                .getCompleted()
                .getStatus();
    }

    /** {@code printf} turns {@code textFormat} into six characters. */
    private static String formatResponse(String textFormat) {
        String body = "{\"outputs\":[{\"name\":\"BYTES\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"123456\"]}]}";
        return "HTTP/1.1 200 OK\\nContent-Length: " + body.length() + "\\n\\n" + body.replace("123456", textFormat);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\134udce9", "caf\\303\\251.x"})
    void outputTextThatIsNotUnicodeIsNoResult(String textFormat) throws IOException {
        loadProgram("");

        assertThat(sendRawResponse(formatResponse(textFormat))).isEqualTo(Completed.Status.MODEL_FAILED);
    }

    @Test
    void interimResponseIsSkippedAndOneWithoutContentEndsAtOnce() throws IOException {
        loadProgram("");

        assertThat(sendRawResponse("HTTP/1.1 103 Early Hints\\n\\n" + formatResponse("result")))
                .isEqualTo(Completed.Status.OK);
        assertThat(sendRawResponse("HTTP/1.1 204 No Content\\n\\n")).isEqualTo(Completed.Status.MODEL_FAILED);
    }

    @Test
    void surplusResponseIsNotTheNextRequestsResult() throws IOException {
        loadProgram("");

        sendRawResponse(formatResponse("first.") + formatResponse("second"));

        assertThat(runCommand("printf own")).isEqualTo("own");
    }

    @ParameterizedTest
    @CsvSource({"FP16, 70000.00", "FP32, 1.000e39"})
    void outputBeyondTheRangeOfItsDatatypeIsNoResult(String datatype, String number) throws IOException {
        loadProgram("");
        // The program declares another datatype for the output BYTES.
        String response = formatResponse("123456")
                .replace("\"name\":\"BYTES\"", "\"name\":\"other\"")
                .replace("\"123456\"", number)
                .replace("\"datatype\":\"BYTES\"", "\"datatype\": \"" + datatype + "\"");

        assertThat(sendRawResponse(response)).isEqualTo(Completed.Status.MODEL_FAILED);
        assertThat(sendRawResponse(response.replace(number, "7000.000"))).isEqualTo(Completed.Status.OK);
    }

    /** The response is valid for the datatype FP64, so only the conversion to the declared one can fail. */
    @ParameterizedTest
    @CsvSource({"FP16, 7e4, 7e3", "FP32, 1e39, 1e38", "INT8, 128, 127", "UINT64, -1, 1e19", "INT32, 0.5, 5"})
    void outputBeyondTheRangeOfItsDeclaredDatatypeIsNoResult(String datatype, double invalid, double valid)
            throws IOException {
        worker.loadModel(createModel(
                "modelpool.json",
                "{\"protocol_version\": 1, \"command\": [\"python3\", \"program.py\"]}",
                "program.py",
                Files.readString(Path.of("src/test/python/program.py"))
                        .replace(
                                "\"outputs\": TENSORS", "\"outputs\": [dict(name='y', datatype='" + datatype + "')]")));
        String body = "{\"outputs\":[{\"name\":\"y\",\"datatype\":\"FP64\",\"shape\":[1],\"data\":[%10s]}]}";
        String response =
                "HTTP/1.1 200 OK\\nContent-Length: " + body.formatted("").length() + "\\n\\n" + body;

        assertThat(sendRawResponse(response.formatted(invalid))).isEqualTo(Completed.Status.MODEL_FAILED);
        assertThat(sendRawResponse(response.formatted(valid))).isEqualTo(Completed.Status.OK);
    }

    @Test
    void programCanBindASocketInTmpdirBelowALongDataDirectory() throws IOException {
        loadProgram("");

        assertThat(runCommand("python3 -c 'import socket, sys; socket.socket(socket.AF_UNIX).bind(sys.argv[1])'"
                        + " $TMPDIR/pymp-12345678-listener-12345678 && ls $HOME"))
                .contains("listener");
    }

    /** The worker's socket stays open, so the process is as unaware of its death as while it unpacks an archive. */
    @Test
    void supervisorWithoutAProgramDiesWithItsWorker(@TempDir Path runDirectory) throws IOException {
        try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            listener.bind(UnixDomainSocketAddress.of(runDirectory.resolve(ModelProtocol.SOCKET_NAME)));
            Process parent = new ProcessBuilder(
                            "sh",
                            "-c",
                            "\"$@\" process 1 1 $$ & wait",
                            "sh",
                            System.getProperty("java.home") + "/bin/java",
                            "-cp",
                            System.getProperty("java.class.path"),
                            ModelMain.class.getName())
                    .directory(runDirectory.toFile())
                    .start();
            try (SocketChannel _ = listener.accept()) {
                ProcessHandle supervisor = parent.children().findFirst().orElseThrow();

                parent.destroyForcibly();

                waitUntil("the supervisor to exit", () -> isGone(supervisor));
            }
        }
    }

    @Test
    void commandMayContainAnEqualsSignAndReplaceThePath() throws IOException {
        worker.loadModel(createModel(
                "modelpool.json",
                """
                {"protocol_version": 1, "command": ["./version=3/run"], "environment": {"PATH": "/nonexistent"}}""",
                "version=3/run",
                "#!/bin/sh\nexport PATH='" + System.getenv("PATH") + "'\nexec python3 program.py\n",
                "program.py",
                Path.of("src/test/python/program.py")));

        assertThat(runCommand("printf started")).isEqualTo("started");
    }

    @Test
    void programWhoseServerHasDiedIsReplaced() throws IOException {
        worker.loadModel(createModel(
                "modelpool.json",
                "{\"protocol_version\": 1, \"command\": [\"sh\", \"-c\", \"python3 program.py; sleep 1000\"]}",
                "program.py",
                Path.of("src/test/python/program.py")));

        assertThat(sendCommand("kill -KILL $PPID").join().outputs()).isEmpty();

        assertThat(worker.waitForFailure().getMessage()).contains("no longer ready");
    }

    @Test
    void unreadyProgramWhoseChildHasDiedIsReplaced() throws IOException {
        worker.loadModel(createModel(
                "modelpool.json",
                "{\"protocol_version\": 1, \"command\": [\"sh\", \"start.sh\"]}",
                "start.sh",
                "sleep 1000 & export CHILD_PID=$!; exec python3 program.py",
                "program.py",
                Path.of("src/test/python/program.py")));

        assertThat(sendCommand("kill -KILL $CHILD_PID; touch ~/unready; exit 1")
                        .join()
                        .outputs())
                .isEmpty();

        assertThat(worker.waitForFailure().getMessage()).contains("no longer ready");
    }

    @Test
    void programOutlastsAnOutageOfItsDependency() throws IOException, InterruptedException {
        loadProgram("");
        String pid = runCommand("printf $PPID");

        assertThat(sendCommand("touch ~/unready; exit 1").join().outputs()).isEmpty();
        Thread.sleep(5000);

        assertThat(runCommand("rm ~/unready; printf $PPID")).isEqualTo(pid);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cp", "cp -a"})
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void programOfRootCanWriteToItsCopyOfAnArchiveFile(String copyCommand) throws IOException {
        assumeFalse(Files.getFileStore(directory).type().equals("tmpfs"), "tmpfs needs leases");
        loadProgram("");

        assertThat(runCommand(copyCommand + " data/weights $TMPDIR/copy; echo >>$TMPDIR/copy; printf $?"))
                .as("exit status of the write to the copy")
                .isEqualTo("0");
    }
}
