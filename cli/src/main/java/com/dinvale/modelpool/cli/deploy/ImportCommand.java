package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.cli.admin.RolloutState;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Deploys the models of a Triton repository. */
@Command(
        name = "import",
        description = {
            "Deploy every model of a Triton repository, and list each setting that is not carried over.",
            "A model that fails does not stop the others. Repeating it changes only what has changed in the repository."
        })
public final class ImportCommand extends DeploymentCommand {
    private static final int CONCURRENT_MODELS = 8;

    @Parameters(paramLabel = "DIRECTORY", description = "The repository, one of its models, or an archive of either.")
    Path path = Path.of("");

    /** {@code steps} are those of an ensemble that name a version. */
    private record RepositoryModel(
            String name, Path directory, List<TritonConfig.VersionedStep> steps, ObjectNode report) {}

    @Override
    ModelPolicy.Builder applyVersions(VersionChange change) {
        return change.importVersions(reapprove);
    }

    @Override
    boolean waitsForSteps() {
        return true;
    }

    @Override
    protected void runCommand(AdminClient client) {
        Map<String, RepositoryModel> modelsByName = new LinkedHashMap<>();
        for (Path directory : listModels()) {
            String name = String.valueOf(directory.getFileName());
            ObjectNode report = JsonNodeFactory.instance.objectNode().put("model", name);
            modelsByName.put(name, new RepositoryModel(name, directory, readSteps(directory), report));
        }
        List<RepositoryModel> remaining = new ArrayList<>(modelsByName.values());
        // The first pass covers the steps that the pool has already, and the last one the new ones.
        remaining.forEach(model -> registerEnsemble(client, model.steps(), model.report()));
        try (ArtifactStore store = openStore()) {
            while (!remaining.isEmpty()) {
                List<RepositoryModel> imported = selectIndependent(remaining).stream()
                        .gather(Gatherers.mapConcurrent(
                                CONCURRENT_MODELS, model -> importModel(client, store, model, modelsByName)))
                        .toList();
                remaining.removeAll(imported);
            }
        }
        for (RepositoryModel model : modelsByName.values()) {
            registerEnsemble(client, model.steps(), model.report());
            if (!model.report().has("error")) {
                reportUnservedSteps(client, model);
            }
        }
        List<ObjectNode> reports =
                modelsByName.values().stream().map(RepositoryModel::report).toList();
        List<String> failedNames = reports.stream()
                .filter(report -> report.has("error"))
                .map(report -> report.path("model").asString())
                .toList();
        printResult(
                Map.of("models", reports),
                (dryRun ? "Checked " : "Imported ") + (reports.size() - failedNames.size()) + " of " + reports.size()
                        + " models.");
        if (!failedNames.isEmpty()) {
            throw new OperationFailedException("the import of " + String.join(", ", failedNames) + " failed");
        }
    }

    private static List<TritonConfig.VersionedStep> readSteps(Path directory) {
        try {
            return TritonConfig.readConfig(directory).listVersionedSteps();
        } catch (IOException | InvalidInputException e) {
            // The import of that model reports the error.
            return List.of();
        }
    }

    /** Returns the {@code models} that name no version of another of them, or all if they form a cycle. */
    private static List<RepositoryModel> selectIndependent(List<RepositoryModel> models) {
        Set<String> names = models.stream().map(RepositoryModel::name).collect(Collectors.toSet());
        List<RepositoryModel> independent = models.stream()
                .filter(model -> model.steps().stream().noneMatch(step -> names.contains(step.modelName())))
                .toList();
        return independent.isEmpty() ? List.copyOf(models) : independent;
    }

    /** Runs after all imports, because any of them may change the versions that a step's model serves. */
    private void reportUnservedSteps(AdminClient client, RepositoryModel ensemble) {
        for (TritonConfig.VersionedStep step : ensemble.steps()) {
            ModelPolicy model = findDeployedModel(client, step.modelName());
            if (model == null || !isServed(model, model.getActiveDigest(), step.version())) {
                addNote(
                        ensemble.report(),
                        describeStep(step) + ", which the pool does not serve, so the ensemble's requests will fail");
            }
        }
    }

    private static boolean isServed(ModelPolicy model, String servingDigest, String label) {
        String digest = model.getVersionLabelsMap().get(label);
        return servingDigest.equals(digest) || model.getCanaryDigest().equals(digest);
    }

    private static String describeStep(TritonConfig.VersionedStep step) {
        return "a step names version " + step.version() + " of model '" + step.modelName() + "'";
    }

    /** Leaves an ensemble as it is if it names a version whose import has failed. */
    private static void checkSteps(
            AdminClient client, RepositoryModel ensemble, Map<String, RepositoryModel> modelsByName) {
        for (TritonConfig.VersionedStep step : ensemble.steps()) {
            RepositoryModel imported = modelsByName.get(step.modelName());
            if (imported == null || !imported.report().has("error")) {
                continue;
            }
            ModelPolicy model = findModel(client, step.modelName());
            String stableDigest =
                    RolloutState.fetchState(client, step.modelName()).getStableDigest();
            if (model == null || !isServed(model, stableDigest, step.version())) {
                throw new OperationFailedException(
                        describeStep(step) + ", whose import has failed, so the ensemble has not changed");
            }
        }
    }

    private List<Path> listModels() {
        try {
            Path repository = workspace.unwrapArchive(path).toAbsolutePath().normalize();
            if (TritonModel.isModel(repository)) {
                return List.of(repository);
            }
            List<Path> models = new ArrayList<>();
            for (Path child : Files.isDirectory(repository) ? Workspace.listChildren(repository) : List.<Path>of()) {
                if (TritonModel.isModel(child)
                        || (Files.isDirectory(child)
                                && !TritonModel.listVersions(child).isEmpty())) {
                    models.add(child);
                } else if (Files.isDirectory(child)) {
                    printProgress(
                            String.valueOf(child.getFileName()),
                            "skipped: it has no config.pbtxt and no numbered version");
                }
            }
            if (models.isEmpty()) {
                throw new InvalidInputException(
                        path + " is not a Triton repository; expected MODEL/config.pbtxt or MODEL/1/."
                                + " 'modelpool deploy' takes other formats");
            }
            return models;
        } catch (IOException e) {
            throw createReadError(e);
        }
    }

    private RepositoryModel importModel(
            AdminClient client, ArtifactStore store, RepositoryModel model, Map<String, RepositoryModel> modelsByName) {
        String name = model.name();
        ObjectNode report = model.report();
        try {
            try {
                checkName(name);
                Deployment deployment = TritonModel.convertModel(name, model.directory(), workspace);
                checkSteps(client, model, modelsByName);
                deployModel(client, store, deployment, model.steps(), report);
            } catch (IOException e) {
                throw createReadError(e);
            }
        } catch (InvalidInputException | OperationFailedException e) {
            report.put("error", e.getMessage());
            printProgress(name, "FAILED: " + e.getMessage());
        }
        return model;
    }
}
