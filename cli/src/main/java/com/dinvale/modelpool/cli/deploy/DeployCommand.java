package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.DetectedModel;
import com.dinvale.modelpool.api.format.FormatDetector;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.format.ModelFormat;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Deploys one model from a file, a directory or an archive. */
@Command(
        name = "deploy",
        description = {
            "Push a model, add it to the pool or roll it out as a new version, and wait until it serves.",
            "Other models, and the settings that no option names, stay as they are."
        })
public final class DeployCommand extends DeploymentCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The model's name in requests.")
    String name = "";

    @Parameters(
            index = "1",
            paramLabel = "PATH",
            description =
                    "A file, a directory, or a ZIP or tar.gz archive: ONNX, MLflow, scikit-learn, XGBoost, LightGBM, TorchScript, a model.py, one Triton model, or a program.")
    Path path = Path.of("");

    @Option(names = "--label", description = "The version's name in requests and commands (default: the next number).")
    @Nullable
    String label;

    @Option(names = "--runtime", description = "onnx, python, process or synthetic, if PATH has models for several.")
    @Nullable
    String runtime;

    @Option(
            names = "--max-batch-size",
            paramLabel = "N",
            description = "Declare that rows are independent, so that up to N requests may be joined; 0 ends that.")
    @Nullable
    Integer maxBatchSize;

    @Option(names = "--threads", paramLabel = "N", description = "The slots that one request uses.")
    @Nullable
    Integer threadCount;

    @Override
    ModelPolicy.Builder applyVersions(VersionChange change) {
        return change.deployVersions();
    }

    @Override
    ModelPolicy.Builder applyOptions(ModelPolicy.Builder model) {
        if (maxBatchSize != null) {
            model.setMaxBatchSize(maxBatchSize);
        }
        return threadCount == null ? model : model.setThreads(threadCount);
    }

    @Override
    protected void runCommand(AdminClient client) {
        checkName(name);
        if ((maxBatchSize != null && maxBatchSize < 0) || (threadCount != null && threadCount < 1)) {
            throw new InvalidInputException("--max-batch-size must be at least 0, and --threads at least 1");
        }
        if (label != null) {
            ModelVersions.checkLabel("--label is", label);
        }
        ObjectNode report = JsonNodeFactory.instance.objectNode();
        try {
            Path source = workspace.unwrapArchive(path);
            Deployment deployment = createDeployment(source);
            List<TritonConfig.VersionedStep> steps = deployment.maxBatchSize() == null
                    ? List.of()
                    : TritonConfig.readConfig(source).listVersionedSteps();
            ModelFormat format = deployment.versions().getFirst().format();
            if (environment != null && !format.getRuntime().equals("python")) {
                throw new InvalidInputException(
                        "--environment is for Python models, but " + path + " is " + format.getDescription());
            }
            try (ArtifactStore store = openStore()) {
                deployModel(client, store, deployment, steps, report);
                registerEnsemble(client, steps, report);
            }
        } catch (IOException e) {
            throw createReadError(e);
        }
        if (json) {
            printResult(report, "");
        }
    }

    private Deployment createDeployment(Path source) throws IOException {
        if (TritonModel.isModel(source) && !TritonModel.listVersions(source).isEmpty()) {
            Deployment model = TritonModel.convertModel(name, source, workspace);
            List<Deployment.Version> versions = new ArrayList<>(model.versions());
            Deployment.Version active = versions.getFirst();
            versions.set(0, label == null ? active : new Deployment.Version(active.file(), active.format(), label));
            return new Deployment(
                    name,
                    versions,
                    model.maxBatchSize(),
                    model.environment(),
                    model.externalEnvironment(),
                    model.notes());
        }
        boolean directory = Files.isDirectory(source);
        ZipPacker packer = new ZipPacker();
        if (directory) {
            // An archive that had to be unpacked keeps all its files.
            packer.addPath(
                    "",
                    source,
                    Files.isDirectory(path) ? ZipPacker.Filter.GENERATED_AND_HIDDEN : ZipPacker.Filter.NONE);
        }
        // A replica finds the model among the packed files, so the others must not count here either.
        Inspection inspection = directory
                ? FormatDetector.inspectFiles(packer.getFilesByName(), "a directory")
                : FormatDetector.inspectPath(source);
        String selectedRuntime = runtime == null ? null : runtime.toLowerCase(Locale.ROOT);
        String problem = inspection.findProblem(selectedRuntime);
        for (Path child : directory ? Workspace.listChildren(source) : List.<Path>of()) {
            if (Files.exists(child.resolve(TritonConfig.FILE_NAME)) && selectedRuntime == null) {
                problem =
                        "a Triton repository; run 'modelpool import' for all of its models, or deploy the directory of one";
            }
        }
        if (problem != null) {
            throw new InvalidInputException(path + " is " + problem);
        }
        DetectedModel model = inspection.selectModel(selectedRuntime);
        List<String> notes = new ArrayList<>(packer.describeSkippedEntries());
        if (!model.name().isEmpty()) {
            notes.add("the model is " + model.name() + ", which is "
                    + model.format().getDescription());
        }
        Path file = directory ? workspace.packFiles(packer) : source;
        return new Deployment(
                name, List.of(new Deployment.Version(file, model.format(), label)), null, null, null, notes);
    }
}
