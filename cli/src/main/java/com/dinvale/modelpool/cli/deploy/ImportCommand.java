package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    @Override
    protected void runCommand(AdminClient client) {
        List<Path> models = listModels();
        List<ObjectNode> reports;
        try (ArtifactStore store = openStore()) {
            reports = models.stream()
                    .gather(Gatherers.mapConcurrent(CONCURRENT_MODELS, model -> importModel(client, store, model)))
                    .toList();
        }
        for (int index = 0; index < models.size(); index++) {
            if (!reports.get(index).has("error")) {
                reportUnservedSteps(client, models.get(index), reports.get(index));
            }
        }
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

    /** Runs after all imports, because any of them may change the versions that a step's model serves. */
    private void reportUnservedSteps(AdminClient client, Path directory, ObjectNode report) {
        try {
            for (TritonConfig.VersionedStep step :
                    TritonConfig.readConfig(directory).listVersionedSteps()) {
                ModelPolicy model = findDeployedModel(client, step.modelName());
                String digest =
                        model == null ? null : model.getVersionLabelsMap().get(step.version());
                if (model == null
                        || !(model.getActiveDigest().equals(digest)
                                || model.getCanaryDigest().equals(digest))) {
                    String note = "a step names version " + step.version() + " of model '" + step.modelName()
                            + "', which the pool does not serve, so the ensemble's requests will fail";
                    report.withArrayProperty("notes").add(note);
                    printProgress(report.path("model").asString(), note);
                }
            }
        } catch (IOException e) {
            throw createReadError(e);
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

    private ObjectNode importModel(AdminClient client, ArtifactStore store, Path directory) {
        String name = String.valueOf(directory.getFileName());
        ObjectNode report = JsonNodeFactory.instance.objectNode().put("model", name);
        try {
            try {
                checkName(name);
                deployModel(client, store, TritonModel.convertModel(name, directory, workspace), report);
            } catch (IOException e) {
                throw createReadError(e);
            }
        } catch (InvalidInputException | OperationFailedException e) {
            report.put("error", e.getMessage());
            printProgress(name, "FAILED: " + e.getMessage());
        }
        return report;
    }
}
