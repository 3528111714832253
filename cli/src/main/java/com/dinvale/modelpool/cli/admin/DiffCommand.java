package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.pool.PoolDiff;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.pool.TenantSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.IExitCodeGenerator;
import picocli.CommandLine.Option;

/** Compares a pool file with the pool. */
@Command(
        name = "diff",
        description =
                "Show what a pool file would change. 'apply --dry-run' also checks it against the store and the workers.")
public final class DiffCommand extends AdminCommand implements IExitCodeGenerator {
    /** Statuses 1 and 2 already stand for failures. */
    private static final int CHANGES_EXIT_CODE = 3;

    @Option(
            names = {"-f", "--file"},
            required = true,
            paramLabel = "POOL_FILE",
            description = "YAML or JSON; - is standard input.")
    Path file = Path.of("");

    @Option(names = "--merge", description = "Compare only the file's models, as 'apply --merge' changes them.")
    boolean merge;

    @Option(
            names = "--exit-code",
            description = "Exit with " + CHANGES_EXIT_CODE + " if the file would change anything.")
    boolean exitCode;

    private boolean changed;

    @Override
    public int getExitCode() {
        return exitCode && changed ? CHANGES_EXIT_CODE : 0;
    }

    @Override
    protected void runCommand(AdminClient client) {
        PoolFile proposed = PoolFile.readFile(file);
        PoolFile current = GetCommand.fetchPool(client);
        long revision = current.revision().orElseThrow();
        if (!merge
                && proposed.revision().orElse(revision) != revision
                && GetCommand.findUneditedRevision(client, proposed.revision().getAsLong())
                        .isEmpty()) {
            System.err.println("modelpool: " + file + " has revision "
                    + proposed.revision().getAsLong() + ", but the pool is at revision " + revision
                    + "; 'apply' will refuse it");
        }
        Set<String> names = proposed.models().stream().map(ModelPolicy::getName).collect(Collectors.toSet());
        List<String> changes = new ArrayList<>(PoolDiff.describeChanges(
                current.models().stream()
                        .filter(model -> !merge || names.contains(model.getName()))
                        .toList(),
                proposed.models()));
        changes.addAll(TenantSchema.describeChanges(
                current.tenants(),
                merge ? TenantSchema.mergeTenants(current.tenants(), proposed.tenants()) : proposed.tenants()));
        changed = !changes.isEmpty();
        printResult(
                Map.of("revision", revision, "changes", changes),
                changes.isEmpty()
                        ? "No changes; the pool is at revision " + revision + "."
                        : String.join("\n", changes));
    }
}
