package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.transport.NodeLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChildProcessTest {
    @Test
    @Timeout(120)
    void disconnectionNamesTheExitStatusWhileTheLauncherIsStalled(@TempDir Path directory) throws Exception {
        BlockingQueue<Runnable> launcherTasks = new LinkedBlockingQueue<>();
        try (NodeLoop loop = new NodeLoop("worker");
                ProcessLog log = new ProcessLog()) {
            ProcessContext context = new ProcessContext(
                    loop,
                    launcherTasks::add,
                    new ModelCommand(directory, 1, List.of("-XX:+UnknownOption"), null),
                    new CpuIsolation(CpuIsolation.Mode.NONE, 1, 0),
                    log,
                    new ModelLogs(),
                    new LoadReservations(() -> Long.MAX_VALUE),
                    Duration.ofMinutes(1),
                    () -> {});
            ChildProcess child = new ChildProcess(context, new ProcessKind("synthetic", false), 1);
            loop.execute(() -> child.startSpare(() -> {}, (_, _, _) -> {}));
            launcherTasks.take().run();
            // The priority of the process, and then its exit.
            launcherTasks.take();
            launcherTasks.take();
            CompletableFuture<String> reported = new CompletableFuture<>();

            loop.execute(() -> child.reportDisconnection((_, _, message) -> reported.complete(message)));

            assertThat(reported.get()).isEqualTo("the model process exited with status 1");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'', 0",
        "7 (java) S 1 0, 0",
        "7 (a) T b) Z 1 768, 3",
        "7 (java) R 1 139, 139",
        "7 (java) Z 1 9, 137",
        "7 (java) T 1 19, 0"
    })
    void exitStatusIsTheLastFieldUnlessTheProcessIsStopped(String stat, int expectedStatus) {
        assertThat(ChildProcess.parseExitStatus(stat)).isEqualTo(expectedStatus);
    }
}
