package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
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

    @Option(names = "--prune", description = "Remove the models and tenants that the file lacks.")
    boolean prune;

    @Option(names = "--merge", description = "Add or change only the file's models and tenants, and keep all others.")
    boolean merge;

    @Option(names = "--reapprove", description = "Allow digests that were revoked.")
    boolean reapprove;

    private CompletableFuture<Request> request = new CompletableFuture<>();

    private record Request(String body, OptionalLong revision) {}

    /** Reads the file while the HTTP client starts; with 2,000 models, the two take about equally long. */
    @Override
    void prepareCommand() {
        request = CompletableFuture.supplyAsync(
                        () -> PoolFile.readFile(file),
                        task -> Thread.ofPlatform().daemon().start(task))
                .thenApply(pool -> {
                    if (prune && !merge) {
                        pool.checkPrunable();
                    }
                    return new Request(pool.formatJson(), pool.revision());
                });
    }

    @Override
    protected void runCommand(AdminClient client) {
        ChangeOptions options = new ChangeOptions((merge ? "merge " : "apply ") + file.getFileName(), prune, reapprove);
        String body = request.join().body();
        OptionalLong revision = request.join().revision();
        AdminReply reply = sendChange(client, merge ? "/v1/pool?merge" : "/v1/pool", body, revision, options);
        if (reply.status() == 412 && !merge) {
            // The progress of a rollout is in no pool file, so its revisions make none stale. If-Match stays the file's
            // revision, so that the leader recognizes a repetition after a 503.
            AdminReply second = sendChange(client, "/v1/pool?ignore_progress", body, revision, options);
            // A leader of 0.4.0 refuses the parameter.
            reply = second.status() == 400 ? reply : second;
        }
        printChange(reply.requireSuccess());
    }
}
