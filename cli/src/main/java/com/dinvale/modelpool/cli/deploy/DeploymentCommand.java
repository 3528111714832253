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
import com.dinvale.modelpool.cli.admin.RolloutState;
import com.dinvale.modelpool.cli.artifact.StoreOptions;
import com.dinvale.modelpool.cli.deploy.VersionChange.PushedVersion;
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
            description =
                    "The packed environment of a Python model (default for a new version: that of the one that it replaces).")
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

    /**
     * Adds what it has done to {@code report}, also if it then throws.
     *
     * @param steps those of an ensemble that name a version
     */
    final void deployModel(
            AdminClient client,
            ArtifactStore store,
            Deployment deployment,
            List<TritonConfig.VersionedStep> steps,
            ObjectNode report)
            throws IOException {
        long startNanos = System.nanoTime();
        String name = deployment.name();
        String runtime = deployment.versions().getFirst().format().getRuntime();
        report.put("model", name).put("runtime", runtime);
        report.withArrayProperty("notes");
        deployment.notes().forEach(note -> addNote(report, note));
        VersionChange.Source source = pushDeployment(client, store, deployment, steps);
        String digest = source.versions().getFirst().digest();
        List<VersionChange> attempts = new ArrayList<>();
        JsonNode change = editOrCreateModel(client, createModel(name), "deploy " + name, reapprove, model -> {
            attempts.add(new VersionChange(
                    model,
                    source,
                    other -> RolloutState.fetchState(client, other),
                    () -> countRevocations(client, name)));
            ModelPolicy edited = applySettings(applyVersions(attempts.getLast()));
            editedModelsByName.put(name, edited);
            report.putPOJO("labels", ModelVersions.listLabels(edited, digest));
            report.put("rate", edited.getQuotaRate());
            return edited;
        });
        attempts.getLast().getNotes().forEach(note -> addNote(report, note));
        report.put("digest", digest).setAll((ObjectNode) change);
        change.path("changes")
                .forEach(line -> printProgress(name, line.asString().replaceFirst("^. \\S+ ", "")));
        // An ensemble must not change before the new version of its step serves.
        if (dryRun || (noWait && !(waitsForSteps() && attempts.getLast().replacesEnsembleStep()))) {
            printProgress(
                    name,
                    dryRun ? "dry run: the change is valid" : "acknowledged as revision " + change.path("revision"));
            return;
        }
        ModelPolicy edited = Objects.requireNonNull(editedModelsByName.get(name));
        if (!edited.getActiveDigest().equals(digest)) {
            return;
        }
        boolean ownsCanary = source.versions().stream()
                .skip(1)
                .anyMatch(version -> version.digest().equals(edited.getCanaryDigest()));
        RolloutProgress.waitUntilServing(client, name, digest, ownsCanary, timeout, text -> printProgress(name, text));
        printProgress(
                name,
                "version " + String.join(", ", ModelVersions.listLabels(fetchModel(client, name), digest))
                        + " serves at /v2/models/" + name + "/infer, with a quota of "
                        + ModelSchema.formatNumber(report.path("rate").asDouble()) + " requests/s (after "
                        + Math.round((double) (System.nanoTime() - startNanos) / 1e8) / 10.0 + " s)");
    }

    /** Returns the entry with the command's versions. */
    abstract ModelPolicy.Builder applyVersions(VersionChange change);

    /** Returns whether the command waits for a step of an ensemble even with {@code --no-wait}. */
    boolean waitsForSteps() {
        return false;
    }

    final void addNote(ObjectNode report, String note) {
        report.withArrayProperty("notes").add(note);
        printProgress(report.path("model").asString(), note);
    }

    /** Makes each model of {@code steps} that the pool has keep the versions that the ensemble of {@code report} names. */
    final void registerEnsemble(AdminClient client, List<TritonConfig.VersionedStep> steps, ObjectNode report) {
        String ensemble = report.path("model").asString();
        for (TritonConfig.VersionedStep step : dryRun ? List.<TritonConfig.VersionedStep>of() : steps) {
            String name = step.modelName();
            try {
                RolloutState rollout = RolloutState.fetchState(client, name);
                if (!rollout.getStableDigest().isEmpty()
                        && new ImportRecord(rollout.getImportRecord()).addEnsemble(ensemble)) {
                    editExistingModel(client, name, "deploy " + ensemble, model -> {
                        ImportRecord record = new ImportRecord(
                                RolloutState.fetchState(client, name).getImportRecord());
                        record.addEnsemble(ensemble);
                        return model.toBuilder()
                                .setImportRecord(record.formatText())
                                .build();
                    });
                }
            } catch (InvalidInputException | OperationFailedException e) {
                addNote(
                        report,
                        "a deployment of '" + name + "' may unload its version " + step.version() + ": "
                                + e.getMessage());
            }
        }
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

    /** Packs a version's files again for another environment. */
    interface Repacker {
        String computeDigest(String environmentDigest) throws IOException;
    }

    /** Returns the environment for files that name none: their own if they are approved, else that of {@code targetDigest}. */
    static String selectDefaultEnvironment(
            ModelPolicy model, String targetDigest, String sourceDigest, Repacker repacker) throws IOException {
        String inherited = Objects.requireNonNullElse(findEnvironment(model, targetDigest), "");
        String approvedWith = findEnvironment(model, sourceDigest);
        // The active digest differs from targetDigest only after a halt, which its environment may have caused.
        if (approvedWith == null || approvedWith.equals(inherited) || sourceDigest.equals(model.getActiveDigest())) {
            return inherited;
        }
        // The same files may be approved with both environments, and a repeated command must not switch back.
        return findEnvironment(model, repacker.computeDigest(inherited)) != null ? inherited : approvedWith;
    }

    private VersionChange.Source pushDeployment(
            AdminClient client, ArtifactStore store, Deployment deployment, List<TritonConfig.VersionedStep> steps)
            throws IOException {
        String name = deployment.name();
        String runtime = deployment.versions().getFirst().format().getRuntime();
        ModelPolicy current = Objects.requireNonNullElseGet(findModel(client, name), () -> createModel(name));
        Path firstFile = deployment.versions().getFirst().file();
        UploadSource firstSource = hashFile(firstFile);
        String environmentOption = "";
        String repositoryEnvironment = "";
        String environmentDigest = "";
        if (runtime.equals("python")) {
            RolloutState rollout = RolloutState.fetchState(client, name);
            Path file = deployment.environment();
            if (environment != null) {
                environmentOption = Digests.isDigest(environment)
                        ? Digests.parseDigest(environment)
                        : pushEnvironment(store, Path.of(environment), name);
                environmentDigest = environmentOption;
                repositoryEnvironment = file == null
                        ? ""
                        : hashFile(file).manifest().getArtifact().getDigest();
            } else if (file != null) {
                repositoryEnvironment = pushEnvironment(store, file, name);
                environmentDigest = repositoryEnvironment;
            } else {
                String inherited = selectDefaultEnvironment(
                        current,
                        rollout.getTargetDigest(),
                        firstSource.manifest().getArtifact().getDigest(),
                        digest -> hashFile(workspace.repackWithEnvironment(firstFile, digest))
                                .manifest()
                                .getArtifact()
                                .getDigest());
                // A Triton model that no longer names its environment does not inherit it.
                boolean removed = deployment.maxBatchSize() != null
                        && new ImportRecord(rollout.getImportRecord()).isRepositoryEnvironment(inherited);
                environmentDigest = removed && deployment.externalEnvironment() == null ? "" : inherited;
            }
        }
        deployment.checkEnvironment(environmentDigest);
        List<PushedVersion> versions = new ArrayList<>();
        for (Deployment.Version version : deployment.versions()) {
            UploadSource source = versions.isEmpty() ? firstSource : hashFile(version.file());
            versions.add(pushVersion(store, version, source, environmentDigest, current));
        }
        return new VersionChange.Source(
                runtime, versions, deployment.maxBatchSize(), repositoryEnvironment, environmentOption, steps);
    }

    private String pushEnvironment(ArtifactStore store, Path file, String name) {
        if (Files.isDirectory(file)) {
            throw new InvalidInputException(
                    "--environment " + file + " is a directory; pack it with conda-pack or 'tar czf'");
        }
        return environmentDigestsByFile.computeIfAbsent(
                file, _ -> pushSource(store, hashFile(file), name, "the environment"));
    }

    private PushedVersion pushVersion(
            ArtifactStore store,
            Deployment.Version version,
            UploadSource original,
            String environmentDigest,
            ModelPolicy current)
            throws IOException {
        UploadSource source = original;
        String sourceDigest = source.manifest().getArtifact().getDigest();
        String approvedWith = findEnvironment(current, sourceDigest);
        if (approvedWith != null && !approvedWith.equals(environmentDigest)) {
            // A digest is approved together with its environment, so a guarded rollout of another needs another digest.
            source = hashFile(workspace.repackWithEnvironment(version.file(), environmentDigest));
        }
        return new PushedVersion(
                sourceDigest,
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

    private ModelPolicy applySettings(ModelPolicy.Builder model) {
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
        return applyOptions(model).build();
    }

    /** Applies the options that only one command has. */
    ModelPolicy.Builder applyOptions(ModelPolicy.Builder model) {
        return model;
    }
}
