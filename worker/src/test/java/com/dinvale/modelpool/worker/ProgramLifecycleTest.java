package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.SecretFiles;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgramLifecycleTest extends ProgramFixture {
    @Test
    void cancelledRequestEndsOnAnIdleSlot() throws IOException {
        loadProgram("");
        Path marker = Files.createFile(directory.resolve("marker"));
        String command = "while [ -e %1$s ]; do sleep 0.1; done; touch %1$s".formatted(marker);
        worker.sendRequest("model", Duration.ofMillis(500), Tensor.createBytes("BYTES", command.getBytes(UTF_8)))
                .join();
        waitUntil("the slot to be free", () -> worker.countBusySlots() == 0);
        worker.sendProbe("model").join();

        Files.delete(marker);

        waitUntil("the cancelled request to end", () -> Files.exists(marker));
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void childrenOfAProgramEndOnSigtermAndAreOutsideTheWorkersGroup() throws IOException {
        loadProgram("");

        assertThat(runCommand("sh -c 'kill $$; exit 0'; printf $?")).isEqualTo("143");
        assertThat(runCommand("cut -d' ' -f5 /proc/self/stat").strip())
                .isEqualTo(Long.toString(worker.listProcesses().getFirst().pid()));
    }

    @Test
    void programGetsAnAllowanceForItsInputs() throws IOException {
        loadProgram("");
        long initialKibibytes = Long.parseLong(runCommand("ulimit -d").strip());

        sendCommand(" ".repeat(1 << 20)).join();

        assertThat(Long.parseLong(runCommand("ulimit -d").strip())).isGreaterThanOrEqualTo(initialKibibytes + 4096);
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
}
