package com.dinvale.modelpool.cli.artifact;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.cli.options.ClusterOptions;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.controller.admin.ArtifactLookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Gatherers;
import picocli.CommandLine.*;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Inspects and cleans the artifact store. */
@Command(
        name = "artifacts",
        description = "List, verify or collect the artifacts in the store.",
        subcommands = {ArtifactsCommand.ListAll.class, ArtifactsCommand.Verify.class, ArtifactsCommand.Collect.class})
public final class ArtifactsCommand {
    /** A subcommand that reports one line, or one JSON object, for each artifact. */
    abstract static class StoreTask implements Callable<Integer> {
        @Mixin
        ClusterOptions cluster = new ClusterOptions();

        @Mixin
        StoreOptions storeOptions = new StoreOptions();

        @Option(names = "--json", description = "Print JSON.")
        boolean json;

        private final ObjectNode report = JsonMapper.shared().createObjectNode();
        private final ArrayNode entries = report.putArray("artifacts");

        abstract int runTask(ArtifactStore store);

        @Override
        public final Integer call() {
            try (ArtifactStore store = storeOptions.openStore(cluster, StoreGrant.Access.READ)) {
                int status = runTask(store);
                if (json) {
                    System.out.println(report.toPrettyString());
                }
                return status;
            }
        }

        final void printText(String line) {
            if (!json) {
                System.out.println(line);
            }
        }

        final ObjectNode addEntry(String digest) {
            return entries.addObject().put("digest", digest);
        }

        /** Returns the models that approve each digest, also as an environment, from a linearizable read. */
        final Map<String, List<String>> readApprovals() {
            try (AdminClient client = cluster.createAdminClient()) {
                return readApprovals(client);
            }
        }

        static Map<String, List<String>> readApprovals(AdminClient client) {
            Map<String, List<String>> models = new TreeMap<>();
            client.getJson("/v1/artifacts")
                    .required("models_by_digest")
                    .forEachEntry((digest, names) -> models.put(
                            digest, names.valueStream().map(JsonNode::asString).toList()));
            return models;
        }
    }

    @Command(name = "list", description = "List the stored artifacts and the models that approve them.")
    static final class ListAll extends StoreTask {
        @Override
        int runTask(ArtifactStore store) {
            Map<String, List<String>> approvals = readApprovals();
            String format = "%-71s  %12s  %8s  %-24s  %s";
            printText(format.formatted("DIGEST", "BYTES", "IDLE", "APPROVED FOR", "COPIES"));
            for (StoredArtifact artifact : store.listArtifacts()) {
                List<String> models = approvals.getOrDefault(artifact.digest(), List.of());
                long minutes = artifact.idleSeconds() / 60;
                String idle = minutes < 120
                        ? minutes + "m"
                        : minutes < 48 * 60 ? minutes / 60 + "h" : minutes / (24 * 60) + "d";
                printText(format.formatted(
                        artifact.digest(),
                        artifact.sizeBytes(),
                        idle,
                        models.isEmpty() ? "-" : String.join(",", models),
                        artifact.copyCount()));
                models.forEach(addEntry(artifact.digest())
                        .put("size_bytes", artifact.sizeBytes())
                        .put("idle_seconds", artifact.idleSeconds())
                        .put("copies", artifact.copyCount())
                        .putArray("models")::add);
            }
            return 0;
        }
    }

    @Command(
            name = "verify",
            description =
                    "Read every copy of the artifacts and check it against its digest; exit 1 if one is damaged or missing.")
    static final class Verify extends StoreTask {
        @Parameters(paramLabel = "DIGEST", description = "Digests to check (default: every stored or approved one).")
        List<String> digests = new ArrayList<>();

        private static String resolveDigest(ArtifactStore store, String text) {
            String stored = Digests.isDigest(text)
                    ? null
                    : ModelVersions.findByPrefix(
                            text,
                            store.listArtifacts().stream()
                                    .map(StoredArtifact::digest)
                                    .toList());
            return stored == null ? Digests.parseDigest(text) : stored;
        }

        @Override
        int runTask(ArtifactStore store) {
            Set<String> selected = new TreeSet<>(
                    digests.stream().map(text -> resolveDigest(store, text)).toList());
            if (selected.isEmpty()) {
                selected.addAll(readApprovals().keySet());
                store.listArtifacts().forEach(artifact -> selected.add(artifact.digest()));
            }
            int status = 0;
            Set<String> warnings = new ConcurrentSkipListSet<>();
            for (Map.Entry<String, String> result : selected.stream()
                    .gather(Gatherers.mapConcurrent(
                            ArtifactStore.CONCURRENT_TRANSFERS,
                            digest -> Map.entry(digest, findDamage(store, digest, warnings))))
                    .toList()) {
                boolean intact = result.getValue().isEmpty();
                printText(result.getKey() + (intact ? "  OK" : "  FAILED: " + result.getValue()));
                addEntry(result.getKey()).put("intact", intact).put("error", intact ? null : result.getValue());
                status = intact ? status : 1;
            }
            warnings.forEach(warning -> System.err.println("modelpool: warning: " + warning));
            return status;
        }

        /** Returns an empty string if the artifact is intact, and then adds what could not be checked to {@code warnings}. */
        private static String findDamage(ArtifactStore store, String digest, Set<String> warnings) {
            try {
                warnings.addAll(store.verifyArtifact(digest));
                return "";
            } catch (OperationFailedException e) {
                return String.valueOf(e.getMessage());
            }
        }
    }

    @Command(
            name = "gc",
            description =
                    "Delete the artifacts that no model approves and that nobody has pushed or approved recently.")
    static final class Collect extends StoreTask {

        @Option(
                names = "--min-age",
                paramLabel = "DURATION",
                description = "Keep what was pushed or approved within this time; at least 10m (default: 24h).")
        Duration minimumAge = Duration.ofDays(1);

        @Option(names = "--dry-run", description = "Print what would be deleted.")
        boolean dryRun;

        /** The bundled store deletes only for the leader. */
        private boolean deleteArtifact(ArtifactStore store, AdminClient client, String digest, Duration idleTime) {
            if (!(store instanceof StoreClient)) {
                return store.deleteArtifact(digest, idleTime);
            }
            AdminReply reply = client.sendRequest(
                    "DELETE", "/v1/artifacts/" + digest + "?min_idle_seconds=" + idleTime.toSeconds(), null);
            return (reply.status() != 409 || !readApprovals(client).containsKey(digest))
                    && reply.requireSuccess().path("deleted").asBoolean();
        }

        @Override
        int runTask(ArtifactStore store) {
            if (minimumAge.compareTo(ArtifactLookup.MIN_IDLE_TIME) < 0) {
                throw new InvalidInputException("--min-age is " + minimumAge.toSeconds()
                        + " s; it must be at least 10m, so that an approval under way keeps its artifact");
            }
            try (AdminClient client = cluster.createAdminClient()) {
                collectArtifacts(store, client);
            }
            return 0;
        }

        private void collectArtifacts(ArtifactStore store, AdminClient client) {
            List<StoredArtifact> artifacts = store.listArtifacts();
            long startNanos = System.nanoTime();
            Map<String, List<String>> approvals = readApprovals(client);
            store.findDeletionConflict(client.getJson("/v1/store")
                            .required("registration_id")
                            .asString())
                    .ifPresent(conflict -> {
                        throw new OperationFailedException(conflict);
                    });
            long totalBytes = 0;
            int count = 0;
            for (StoredArtifact artifact : artifacts) {
                // The age counts back from the read of the approvals, however long ago that is by now.
                Duration idleTime = minimumAge.plusNanos(System.nanoTime() - startNanos);
                if (!approvals.containsKey(artifact.digest())
                        && artifact.idleSeconds() >= minimumAge.toSeconds()
                        && (dryRun || deleteArtifact(store, client, artifact.digest(), idleTime))) {
                    printText(artifact.digest() + "  " + artifact.sizeBytes());
                    addEntry(artifact.digest())
                            .put("size_bytes", artifact.sizeBytes())
                            .put("deleted", !dryRun);
                    totalBytes += artifact.sizeBytes();
                    count++;
                }
            }
            printText((dryRun ? "Would delete " : "Deleted ") + count + (count == 1 ? " artifact, " : " artifacts, ")
                    + totalBytes + " bytes.");
            if (!dryRun) {
                abortIdleUploads(store);
            }
        }

        /** Keys that were set up for an earlier release may lack the permissions, which must not fail the collection. */
        private void abortIdleUploads(ArtifactStore store) {
            try {
                int count = store.abortIdleUploads(minimumAge);
                if (count > 0) {
                    printText("Discarded " + count + (count == 1 ? " unfinished upload." : " unfinished uploads."));
                }
            } catch (OperationFailedException e) {
                System.err.println("modelpool: warning: cannot discard unfinished uploads: " + e.getMessage());
            }
        }
    }
}
