package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Backs the controllers' state up, and restores it. */
@Command(
        name = "snapshot",
        description = "Save or restore a backup of the controllers' state.",
        subcommands = {SnapshotCommand.Save.class, SnapshotCommand.Restore.class})
public final class SnapshotCommand {
    @Command(
            name = "save",
            description = "Save the pool, its history and the hashes of tokens and keys. Artifacts are not included.")
    static final class Save extends AdminCommand {
        @Parameters(paramLabel = "FILE")
        Path file = Path.of("");

        @Override
        protected void runCommand(AdminClient client) {
            JsonNode backup = client.getJson("/v1/snapshot");
            SecretFiles.writeSecret(file, backup.toPrettyString() + "\n");
            long revision = backup.path("revision").asLong();
            printResult(
                    Map.of("revision", revision, "file", file.toString()),
                    "Saved revision " + revision + " to " + file + ".");
        }
    }

    @Command(
            name = "restore",
            description =
                    "Apply the models of a backup as an ordinary change; or with --force, restart controllers that have no quorum.")
    static final class Restore extends ChangeCommand {
        private static final long MAX_BACKUP_BYTES = 150 << 20;

        @Parameters(
                arity = "0..1",
                paramLabel = "FILE",
                description = "From 'snapshot save'. With --force and no file, the newest surviving state is used.")
        @Nullable
        Path file;

        @Option(
                names = "--force",
                description =
                        "Begin a new epoch with the controllers that answer. Changes that only the others hold are lost; make sure that those are stopped.")
        boolean force;

        @Option(
                names = "--epoch",
                paramLabel = "N",
                description = "With --force: the lowest epoch to use, if nodes have seen a later one than the backup.")
        long epoch;

        @Option(
                names = "--prune",
                description = "Remove the models and the serving digests that the backup lacks (implied by --force).")
        boolean prune;

        @Option(names = "--reapprove", description = "Allow digests that were revoked after the backup.")
        boolean reapprove;

        @Option(
                names = "--keep-models",
                description =
                        "With --force: keep the models of a newer log or of the running gateways, instead of the backup's.")
        boolean keepModels;

        @Option(
                names = "--accept-lost-revocations",
                description =
                        "With --force: go on although no majority of the controllers or gateways confirms the newest revision, or a node holds a change that it lacks. Digests, keys and tokens that such changes revoked become valid again.")
        boolean acceptLostRevocations;

        @Override
        protected void runCommand(AdminClient client) {
            if (force && dryRun) {
                throw new InvalidInputException("--force and --dry-run exclude each other");
            }
            if (force) {
                JsonNode result = client.sendRequest(
                                "POST",
                                "/v1/snapshot/force?epoch=" + epoch + "&reapprove=" + reapprove + "&keep_models="
                                        + keepModels + "&accept_lost_revocations=" + acceptLostRevocations,
                                file == null ? null : readBackup(file))
                        .requireSuccess();
                result.path("warnings").forEach(warning -> System.err.println("modelpool: " + warning.asString()));
                printResult(
                        result,
                        "Epoch " + result.path("epoch").asLong() + " runs at revision "
                                + result.path("revision").asLong() + " on " + formatCell(result.path("members"))
                                + ". Add any other controller with 'modelpool members add', or remove it from --peers.");
            } else if (file == null || epoch != 0 || keepModels || acceptLostRevocations) {
                throw new InvalidInputException(
                        "without --force, FILE is required, and --epoch, --keep-models and --accept-lost-revocations are not allowed");
            } else {
                printChange(sendChange(
                                client,
                                "/v1/snapshot",
                                readBackup(file),
                                OptionalLong.empty(),
                                new ChangeOptions("restore " + file.getFileName(), prune, reapprove))
                        .requireSuccess());
            }
        }

        private static String readBackup(Path file) {
            try {
                if (Files.size(file) == 0 || Files.size(file) > MAX_BACKUP_BYTES) {
                    throw new InvalidInputException("backup " + file + " has " + Files.size(file)
                            + " bytes; expected 1 to " + MAX_BACKUP_BYTES);
                }
                return Files.readString(file);
            } catch (IOException e) {
                throw new InvalidInputException(
                        "cannot read backup " + file + ": " + ErrorMessages.describeError(e), e);
            }
        }
    }
}
