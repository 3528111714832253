package com.dinvale.modelpool.cli.cluster;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.controller.ControllerNode;
import com.dinvale.modelpool.controller.ControllerSettings;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.launcher.NodeCommands;
import com.dinvale.modelpool.launcher.NodeLocation;
import com.dinvale.modelpool.launcher.PortReservation;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs the everyday admin commands in one recorded process, against a controller with TLS in this process. */
final class ClientTraining {
    private static final String HOST = "127.0.0.1";
    private static final String POOL = """
            models:
              - name: training
                approved_digests: [sha256:%s]
                memory: 1MiB
                deadline: 180ms
                quota: {rate: 10, burst: 2.5}
            """.formatted("0".repeat(64));
    private static final List<String> COMMANDS = List.of(
            "bootstrap",
            "apply -f POOL",
            "diff -f POOL",
            "get",
            "set quota training --rate 20",
            "status",
            "status --json",
            "describe training",
            "events",
            "history",
            "members",
            "workers list",
            "rollout status training");

    private ClientTraining() {}

    static void recordRun(Installation installation, Path directory) throws IOException {
        Path poolFile = Files.writeString(directory.resolve("pool.yaml"), POOL);
        Path script = Files.write(
                directory.resolve("commands"),
                COMMANDS.stream()
                        .map(command -> command.replace(' ', '\t').replace("POOL", poolFile.toString()) + "\t--dir="
                                + directory)
                        .toList());
        try (PortReservation ports = new PortReservation(Set.of())) {
            NodeLocation location =
                    new NodeLocation("controller", NodeRole.CONTROLLER, HOST, ports.reservePorts(), null);
            NodeCommands files = new NodeCommands(
                    installation,
                    ClusterSpec.createSmall(1, 1, 1).withNetwork(false, true),
                    directory,
                    List.of(location, new NodeLocation("store", NodeRole.STORE, HOST, ports.reservePorts(), null)));
            files.createManifest(false, null).writeTo(directory);
            SecretFiles.writeSecret(files.getTokenFile(), SecretFiles.generateToken());
            new CertificateAuthority(files.getTlsDirectory())
                    .issueCertificate(NodeRole.CONTROLLER, List.of(HOST), Duration.ofDays(1), directory);
            ControllerNode controller = startController(location, directory, files.getTokenFile());
            try {
                Path log = directory.resolve("commands.log");
                if (installation
                                .startCommand(log, "replay", script.toString())
                                .onExit()
                                .join()
                                .exitValue()
                        != 0) {
                    throw new OperationFailedException("the training run of the client commands failed; see " + log);
                }
            } finally {
                controller.drainAndStop();
            }
        }
    }

    /** The controller has no store, and takes every digest for that of a one-byte artifact. */
    private static ControllerNode startController(NodeLocation location, Path directory, Path tokenFile) {
        return new ControllerNode(new ControllerSettings(
                new NodeSettings(
                        location.id(),
                        directory.resolve("data"),
                        HOST,
                        HOST,
                        location.httpPort(),
                        new Security(directory, false)),
                location.getLinkAddress().port(),
                location.getRoleAddress().port(),
                Map.of(location.id(), location.getRoleAddress()),
                tokenFile,
                Map.of(),
                digests -> digests.stream()
                        .collect(Collectors.toMap(
                                digest -> digest,
                                digest -> ApprovedArtifact.newBuilder()
                                        .setDigest(digest)
                                        .setSizeBytes(1)
                                        .build())),
                null));
    }
}
