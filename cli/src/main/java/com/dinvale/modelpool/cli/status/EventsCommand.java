package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.cli.admin.AdminCommand;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Lists the leader's placement events. */
@Command(
        name = "events",
        description = "List loads, evictions, failures and ejections with their reasons, oldest first.")
public final class EventsCommand extends AdminCommand {
    private static final int FOLLOW_LIMIT = 10_000;
    private static final int SHORT_DIGEST_LENGTH = 19;

    @Option(names = "--model", paramLabel = "MODEL", description = "Only events of this model.")
    @Nullable
    String model;

    @Option(names = "--worker", paramLabel = "ID", description = "Only events of this worker.")
    @Nullable
    String worker;

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            description = "Only load, ready, eviction, failure, pin, unpin, ejection, worker or rollout.")
    @Nullable
    String kind;

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description = "Start after this cursor; 0 is the oldest event. Default: the newest events.")
    @Nullable
    String after;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Number of events, at most 10000 (default: ${DEFAULT-VALUE}).")
    int limit = 100;

    @Option(names = "--follow", description = "Keep printing new events; with --json, one object per line.")
    boolean follow;

    /** A message can quote a model process, whose output must not drive the terminal. */
    static String removeControls(String text) {
        return text.replaceAll("\\p{Cc}", " ");
    }

    @Override
    protected void runCommand(AdminClient client) {
        String cursor = printEvents(client, after, limit);
        while (follow && !System.out.checkError()) {
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
            try {
                cursor = printEvents(client, cursor, FOLLOW_LIMIT);
            } catch (OperationFailedException e) {
                System.err.println("modelpool: " + e.getMessage());
            }
        }
    }

    private String printEvents(AdminClient client, @Nullable String cursor, int count) {
        JsonNode reply = client.getJson("/v1/events?limit=" + count + formatParameter("after", cursor)
                + formatParameter("model", model) + formatParameter("worker", worker) + formatParameter("kind", kind));
        if (reply.path("truncated").asBoolean()) {
            System.err.println("modelpool: events may be missing here: the leader changed, or its log overflowed");
        }
        if (json && !follow) {
            printResult(reply, "");
        } else {
            reply.path("events").forEach(event -> System.out.println(json ? event.toString() : formatEvent(event)));
        }
        return reply.path("cursor").asString();
    }

    static String formatParameter(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + encodeUriPart(value);
    }

    static String abbreviateDigest(String digest) {
        return digest.substring(0, Math.min(digest.length(), SHORT_DIGEST_LENGTH));
    }

    private static String formatEvent(JsonNode event) {
        return removeControls(Stream.of(
                        "%-24s %-8s"
                                .formatted(
                                        event.path("time").asString(),
                                        event.path("kind").asString()),
                        event.path("worker").asString(),
                        event.path("model").asString(),
                        abbreviateDigest(event.path("digest").asString()),
                        event.path("class").asString(),
                        event.path("cause").asString(),
                        event.path("message").asString())
                .filter(field -> !field.isEmpty())
                .collect(Collectors.joining("  ")));
    }
}
