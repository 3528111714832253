package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Replaces the pool with a file. */
@Command(
        name = "apply",
        description = "Replace the pool with a pool file. If the file has a revision, the pool must still be at it.")
public final class ApplyCommand extends ChangeCommand {
    @Option(
            names = {"-f", "--file"},
            required = true,
            paramLabel = "POOL_FILE",
            description = "YAML or JSON; - is standard input.")
    Path file = Path.of("");

    @Option(names = "--prune", description = "Remove the models that the file lacks.")
    boolean prune;

    @Option(names = "--reapprove", description = "Allow digests that were revoked.")
    boolean reapprove;

    @Override
    void runCommand(AdminClient client) {
        PoolFile pool = PoolFile.readFile(file);
        printChange(sendChange(
                        client,
                        "/v1/pool",
                        pool.formatJson(),
                        pool.revision(),
                        new ChangeOptions("apply " + file.getFileName(), prune, reapprove))
                .requireSuccess());
    }
}
