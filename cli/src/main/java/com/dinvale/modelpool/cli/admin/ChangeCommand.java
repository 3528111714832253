package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A command that replaces the pool. */
public abstract class ChangeCommand extends AdminCommand {
    /** Of a change that keeps meeting a newer revision. */
    static final int MAX_ATTEMPTS = 30;

    private static final Duration TIMEOUT = Duration.ofSeconds(115);
    private static final int MAX_PRINTED_CHANGES = 50;

    @Option(names = "--dry-run", description = "Check the change and show it, without making it.")
    protected boolean dryRun;

    /** What a change may do beyond the ordinary, and its line in the history. */
    record ChangeOptions(String summary, boolean prune, boolean reapprove) {}

    final AdminReply sendChange(
            AdminClient client, String path, String body, OptionalLong expectedRevision, ChangeOptions options) {
        String query = (path.contains("?") ? "&" : "?") + "dry_run=" + dryRun + "&prune=" + options.prune()
                + "&reapprove=" + options.reapprove() + "&summary=" + encodeUriPart(options.summary());
        Map<String, String> headers = expectedRevision.isPresent()
                ? Map.of("If-Match", Long.toString(expectedRevision.getAsLong()))
                : Map.of();
        return client.sendRequest("PUT", path + query, body, headers, TIMEOUT);
    }

    final void printChange(JsonNode result) {
        printChange(result, "the pool");
    }

    /** {@code subject} names what the revision of {@code result} belongs to. */
    final void printChange(JsonNode result, String subject) {
        JsonNode changes = result.path("changes");
        List<String> lines = new ArrayList<>(changes.valueStream()
                .limit(MAX_PRINTED_CHANGES)
                .map(JsonNode::asString)
                .toList());
        if (changes.size() > MAX_PRINTED_CHANGES) {
            lines.add("... and " + (changes.size() - MAX_PRINTED_CHANGES) + " more");
        }
        JsonNode warnings = result.path("warnings");
        warnings.valueStream()
                .limit(MAX_PRINTED_CHANGES)
                .forEach(line -> System.err.println("modelpool: " + line.asString()));
        if (dryRun && !warnings.isEmpty()) {
            printResult(result, String.join("\n", lines));
            throw new OperationFailedException("dry run: " + warnings.size() + " of the models would not load");
        }
        String verdict = changes.isEmpty()
                ? "No changes; " + subject + " is at revision "
                : dryRun
                        ? "Dry run: the change is valid; " + subject + " stays at revision "
                        : "Acknowledged as revision ";
        lines.add(verdict + result.path("revision").asLong() + ".");
        printResult(result, String.join("\n", lines));
    }
}
