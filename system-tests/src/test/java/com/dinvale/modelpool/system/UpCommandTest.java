package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.transport.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code up} in a directory that an earlier run has left in an unusual state. */
class UpCommandTest {
    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() {
        runCommand("down");
    }

    @Test
    void examplePoolIsAppliedAfterAnInterruptionAndNeverAgain() throws Exception {
        String up = "up --workers 1 --gateways 1 --controllers 1";
        Process first = new ProcessBuilder(createCommand(up)).start();
        TestCluster.waitUntil(
                "the bootstrap",
                () -> ClusterManifest.existsIn(directory)
                        && ClusterManifest.readFrom(directory).bootstrapped());
        first.destroyForcibly().waitFor();

        runCommand(up);
        runCommand("set quota receipt-triage --rate 777");
        runCommand("down");
        Files.delete(directory.resolve("cluster.json"));
        runCommand(up);

        assertThat(runCommand("get")).contains("rate: 777");
    }

    @Test
    void secondUpIsRefusedWhileTheFirstRuns() throws Exception {
        List<String> up = createCommand("up --empty --workers 1 --gateways 1 --controllers 1");
        Process first = new ProcessBuilder(up).start();
        TestCluster.waitUntil("the manifest", () -> ClusterManifest.existsIn(directory));
        CommandResult.runCommand(List.of("sh", "-c", "kill -STOP " + first.pid()))
                .requireSuccess();

        CommandResult second = CommandResult.runCommand(up);

        CommandResult.runCommand(List.of("sh", "-c", "kill -CONT " + first.pid()))
                .requireSuccess();
        assertThat(first.waitFor()).isZero();
        assertThat(second.toString()).contains("another 'modelpool up'");
    }

    @Test
    void restoredBackupOfAClusterWithOtherGatewaysStarts(@TempDir Path originalDirectory) {
        Path backup = originalDirectory.resolve("backup.json");
        try (ControllerFixture original = new ControllerFixture(originalDirectory, ClusterSpec.createSmall(1, 3, 1))) {
            original.writeValue(1);
            original.cluster.runCommand("snapshot", "save", backup.toString()).requireSuccess();
        }
        runCommand("up --empty --workers 1 --gateways 1 --controllers 1");
        runCommand("snapshot restore --force --accept-lost-revocations " + backup);

        assertThat(runCommand("up")).contains("is serving");

        assertThat(runCommand("gateways")).contains("gateway-0").doesNotContain("gateway-1", "gateway-2");
    }

    @Test
    void restartKeepsCertificatesOfAnotherAuthority(@TempDir Path authorityDirectory) throws IOException {
        runCommand("up --empty --tls --workers 1 --gateways 1 --controllers 1");
        Path otherKey = new CertificateAuthority(authorityDirectory)
                .getCertificateFile()
                .resolveSibling("ca.key");
        Files.copy(otherKey, directory.resolve("tls/ca.key"), StandardCopyOption.REPLACE_EXISTING);

        assertThat(runCommand("up")).contains("is serving");
    }

    @Test
    void restartDoesNotWaitForARemovedController() {
        runCommand("up --empty --workers 1 --gateways 1 --controllers 3");
        runCommand("members remove controller-2");

        assertThat(runCommand("up")).contains("is serving");
    }

    @Test
    void restartKeepsThePermissionToRunPrograms() {
        List<String> up = createCommand("up --empty --workers 1 --gateways 1 --controllers 1");
        up.addAll(0, List.of("env", "MODELPOOL_ALLOW_PROCESS_RUNTIME=true"));
        CommandResult.runCommand(up).requireSuccess();

        runCommand("up");
        assertThat(readWorkerCommand()).contains("--allow-process-runtime");

        runCommand("up --allow-process-runtime=false");
        assertThat(readWorkerCommand()).doesNotContain("--allow-process-runtime");
    }

    private List<String> readWorkerCommand() {
        return ClusterManifest.readFrom(directory)
                .selectNodes(NodeRole.WORKER)
                .getFirst()
                .command();
    }

    private String runCommand(String arguments) {
        return CommandResult.runCommand(createCommand(arguments)).requireSuccess();
    }

    private List<String> createCommand(String arguments) {
        List<String> command = new ArrayList<>(List.of(arguments.split(" ", -1)));
        command.addFirst(TestCluster.INSTALLATION.getExecutable().toString());
        command.addAll(List.of("--dir", directory.toString()));
        return command;
    }
}
