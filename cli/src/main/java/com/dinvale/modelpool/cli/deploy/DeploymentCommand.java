package com.dinvale.modelpool.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelEntry;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.UploadSource;
import com.dinvale.modelpool.cli.admin.EditCommand;
import com.dinvale.modelpool.cli.admin.RolloutProgress;
import com.dinvale.modelpool.cli.artifact.StoreOptions;
import com.dinvale.modelpool.cli.options.Converters;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Pushes a model's files, changes that model's entry and waits until it serves. */
abstract class DeploymentCommand extends EditCommand {
    private static final int DEFAULT_RATE = 100;

    @Mixin
    StoreOptions storeOptions = new StoreOptions();

    @Option(
            names = "--rate",
            description =
                    "The quota in requests per second (default: unchanged, or " + DEFAULT_RATE + " for a new model).")
    @Nullable
    Double rate;

    @Option(
            names = "--environment",
            paramLabel = "FILE|DIGEST",
            description = "The packed environment of a Python model (default: that of its active version).")
    @Nullable
    String environment;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Memory of each replica.")
    @Nullable
    Long memoryBytes;

    @Option(names = "--deadline", paramLabel = "DURATION", description = "Longest time to a reply.")
    @Nullable
    Duration deadline;

    @Option(names = "--replicas", paramLabel = "N", description = "Pinned replicas. Without any, it loads on demand.")
    @Nullable
    Integer replicaCount;

    @Option(names = "--reapprove", description = "Allow a digest that was revoked.")
    boolean reapprove;

    @Option(names = "--no-wait", description = "Return once the change is acknowledged.")
    boolean noWait;

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Longest wait until it serves (default: 10m).")
    Duration timeout = Duration.ofMinutes(10);

    final Workspace workspace = new Workspace();
    private final Map<Path, String> environmentDigestsByFile = new ConcurrentHashMap<>();
    private final Map<String, ModelPolicy> editedModelsByName = new ConcurrentHashMap<>();

    /** A version in the store. {@code environment} is empty for none. */
    private record PushedVersion(
            String digest, String environment, @Nullable String label) {}

    final ArtifactStore openStore() {
        return storeOptions.openStore(cluster, StoreGrant.Access.WRITE);
    }

    static void checkName(String name) {
        if (!ModelSchema.NAME.matcher(name).matches()) {
            throw new InvalidInputException("the model's name is '" + name + "'; expected " + ModelSchema.NAME_RULE);
        }
    }

    static InvalidInputException createReadError(IOException cause) {
        return new InvalidInputException("cannot pack the model: " + ErrorMessages.describeError(cause), cause);
    }

    /** Prints a line about the model {@code name}, unless the output is JSON. */
    final void printProgress(String name, String text) {
        if (!json) {
            System.out.println(name + ": " + text.replaceAll("[\\p{Cc}&&[^\\n]]", " "));
        }
    }

    /** Adds what it has done to {@code report}, also if it then throws. */
    final void deployModel(AdminClient client, ArtifactStore store, Deployment deployment, ObjectNode report)
            throws IOException {
        long startNanos = System.nanoTime();
        String name = deployment.name();
        String runtime = deployment.versions().getFirst().format().getRuntime();
        report.put("model", name).put("runtime", runtime);
        deployment.notes().forEach(report.putArray("notes")::add);
        deployment.notes().forEach(note -> printProgress(name, note));
        ModelPolicy current = Objects.requireNonNullElseGet(findModel(client, name), () -> createModel(name));
        String environmentDigest = runtime.equals("python") ? selectEnvironment(store, deployment, current) : "";
        deployment.checkEnvironment(environmentDigest);
        List<PushedVersion> versions = new ArrayList<>();
        for (Deployment.Version version : deployment.versions()) {
            versions.add(pushVersion(store, version, environmentDigest, current));
        }
        String digest = versions.getFirst().digest();
        JsonNode change = editOrCreateModel(client, createModel(name), "deploy " + name, reapprove, model -> {
            ModelPolicy edited =
                    applySettings(applyVersions(client, model, versions).setRuntime(runtime), deployment);
            editedModelsByName.put(name, edited);
            report.putPOJO("labels", ModelVersions.listLabels(edited, digest));
            report.put("rate", edited.getQuotaRate());
            return edited;
        });
        report.put("digest", digest).setAll((ObjectNode) change);
        change.path("changes")
                .forEach(line -> printProgress(name, line.asString().replaceFirst("^. \\S+ ", "")));
        if (dryRun || noWait) {
            printProgress(
                    name,
                    dryRun ? "dry run: the change is valid" : "acknowledged as revision " + change.path("revision"));
            return;
        }
        RolloutProgress.waitUntilServing(client, name, digest, timeout, text -> printProgress(name, text));
        printProgress(
                name,
                "version " + String.join(", ", ModelVersions.listLabels(fetchModel(client, name), digest))
                        + " serves at /v2/models/" + name + "/infer, with a quota of "
                        + ModelSchema.formatNumber(report.path("rate").asDouble()) + " requests/s (after "
                        + Math.round((double) (System.nanoTime() - startNanos) / 1e8) / 10.0 + " s)");
    }

    /** Returns the entry that this command has sent, also in a dry run, and otherwise the pool's; null if there is none. */
    final @Nullable ModelPolicy findDeployedModel(AdminClient client, String name) {
        ModelPolicy edited = editedModelsByName.get(name);
        return edited != null ? edited : findModel(client, name);
    }

    private static ModelPolicy createModel(String name) {
        String entry = "{\"runtime\": \"onnx\", \"approved_digests\": [], \"quota\": {\"rate\": " + DEFAULT_RATE + "}}";
        return ModelEntry.parseJson(name, entry.getBytes(UTF_8));
    }

    private static @Nullable String findEnvironment(ModelPolicy model, String digest) {
        return model.getApprovedList().stream()
                .filter(artifact -> artifact.getDigest().equals(digest))
                .map(artifact -> artifact.getEnvironment().getDigest())
                .findFirst()
                .orElse(null);
    }

    private String selectEnvironment(ArtifactStore store, Deployment deployment, ModelPolicy current) {
        if (environment != null && Digests.isDigest(environment)) {
            return Digests.parseDigest(environment);
        }
        Path file = environment != null ? Path.of(environment) : deployment.environment();
        if (file != null && Files.isDirectory(file)) {
            throw new InvalidInputException(
                    "--environment " + file + " is a directory; pack it with conda-pack or 'tar czf'");
        }
        return file == null
                ? Objects.requireNonNullElse(findEnvironment(current, current.getActiveDigest()), "")
                : environmentDigestsByFile.computeIfAbsent(
                        file, _ -> pushSource(store, hashFile(file), deployment.name(), "the environment"));
    }

    private PushedVersion pushVersion(
            ArtifactStore store, Deployment.Version version, String environmentDigest, ModelPolicy current)
            throws IOException {
        UploadSource source = hashFile(version.file());
        String approvedWith =
                findEnvironment(current, source.manifest().getArtifact().getDigest());
        if (approvedWith != null && !approvedWith.equals(environmentDigest)) {
            // A digest is approved together with its environment, so a guarded rollout of another needs another digest.
            source = hashFile(workspace.repackWithEnvironment(version.file(), environmentDigest));
        }
        return new PushedVersion(
                pushSource(store, source, current.getName(), version.format().getDescription()),
                environmentDigest,
                version.label());
    }

    private static UploadSource hashFile(Path file) {
        try (ProgressBar progress = new ProgressBar("Hashing", UploadSource.checkFile(file))) {
            return UploadSource.inspectFile(file, progress);
        }
    }

    private String pushSource(ArtifactStore store, UploadSource source, String name, String description) {
        ApprovedArtifact artifact = source.manifest().getArtifact();
        boolean stored = isStored(store, artifact);
        if (!stored) {
            try (ProgressBar progress = new ProgressBar("Pushing", artifact.getSizeBytes())) {
                store.pushSource(source, progress);
            }
        }
        printProgress(
                name,
                (stored ? "the store has " : "pushed ") + description + " of "
                        + ProgressBar.formatBytes(artifact.getSizeBytes()) + " as " + artifact.getDigest());
        return artifact.getDigest();
    }

    private static boolean isStored(ArtifactStore store, ApprovedArtifact artifact) {
        try {
            return store.findArtifact(artifact.getDigest())
                    .filter(artifact::equals)
                    .isPresent();
        } catch (OperationFailedException e) {
            // A push replaces a damaged copy, and reports any other cause itself.
            return false;
        }
    }

    private static ModelPolicy.Builder applyVersions(
            AdminClient client, ModelPolicy model, List<PushedVersion> versions) {
        ModelPolicy.Builder edited =
                model.toBuilder().setActiveDigest(versions.getFirst().digest());
        for (PushedVersion version : versions) {
            if (findEnvironment(edited.build(), version.digest()) == null) {
                ApprovedArtifact.Builder approval = edited.addApprovedBuilder().setDigest(version.digest());
                if (!version.environment().isEmpty()) {
                    approval.getEnvironmentBuilder().setDigest(version.environment());
                }
            }
            if (version.label() != null) {
                edited.putVersionLabels(version.label(), version.digest());
            } else if (!model.getVersionLabelsMap().containsValue(version.digest())) {
                edited.putVersionLabels(Long.toString(selectNumber(client, edited.build())), version.digest());
            }
        }
        return versions.size() > 1
                ? edited.setCanaryDigest(versions.get(1).digest()).setCanaryPercent(0)
                : edited;
    }

    /** Counts the revoked versions too, so that a request for one of their numbers does not get this version. */
    private static long selectNumber(AdminClient client, ModelPolicy model) {
        long highest = model.getVersionLabelsMap().keySet().stream()
                .filter(label -> label.matches("\\d{1,18}"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
        return Math.max(highest + 1, model.getApprovedCount() + countRevocations(client, model.getName()));
    }

    private ModelPolicy applySettings(ModelPolicy.Builder model, Deployment deployment) {
        if (rate != null) {
            model.setQuotaRate(rate);
        }
        if (memoryBytes != null) {
            model.setMemoryBytes(memoryBytes).setMemoryDerived(false);
        }
        if (deadline != null) {
            model.setDeadlineNanos(deadline.toNanos());
        }
        if (replicaCount != null) {
            model.setReserveReplicas(replicaCount);
        }
        Integer maxBatchSize = deployment.maxBatchSize();
        return applyOptions(maxBatchSize == null ? model : model.setMaxBatchSize(maxBatchSize))
                .build();
    }

    /** Applies the options that only one command has. */
    ModelPolicy.Builder applyOptions(ModelPolicy.Builder model) {
        return model;
    }
}
