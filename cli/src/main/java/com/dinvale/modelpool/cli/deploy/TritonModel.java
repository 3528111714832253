package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.DetectedModel;
import com.dinvale.modelpool.api.format.FormatDetector;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.format.ModelFormat;
import com.dinvale.modelpool.api.pool.ModelSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts one model's directory in a Triton repository. */
final class TritonModel {
    /** The active version and a canary. */
    private static final int MAX_SERVED_VERSIONS = 2;

    private final String name;
    private final Path directory;
    private final Workspace workspace;
    private final TritonConfig config;
    private final List<String> notes = new ArrayList<>();
    private final @Nullable Path environment;
    private boolean joinsRequests = true;

    private TritonModel(String name, Path directory, Workspace workspace) throws IOException {
        this.name = name;
        this.directory = directory;
        this.workspace = workspace;
        config = TritonConfig.readConfig(directory);
        notes.addAll(config.notes());
        environment = findEnvironment();
    }

    /** Returns whether {@code directory} has a {@code config.pbtxt}, or only numbered directories. */
    static boolean isModel(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        int versionCount = listVersions(directory).size();
        return Files.exists(directory.resolve(TritonConfig.FILE_NAME))
                || (versionCount > 0
                        && versionCount == Workspace.listChildren(directory).size());
    }

    static Deployment convertModel(String name, Path directory, Workspace workspace) throws IOException {
        return new TritonModel(name, directory, workspace).createDeployment();
    }

    /** Returns the directory of each version, the highest first. Triton ignores a number with a leading zero. */
    static Map<Long, Path> listVersions(Path directory) throws IOException {
        Map<Long, Path> versions = new TreeMap<>(Comparator.reverseOrder());
        for (Path child : Workspace.listChildren(directory)) {
            String text = String.valueOf(child.getFileName());
            if (Files.isDirectory(child) && text.matches("0|[1-9]\\d{0,17}")) {
                versions.put(Long.parseLong(text), child);
            }
        }
        return versions;
    }

    private Deployment createDeployment() throws IOException {
        TritonBackend backend = config.getBackend().isEmpty() ? null : TritonBackend.parseName(config.getBackend());
        boolean ensemble = backend == TritonBackend.ENSEMBLE;
        List<Long> present = List.copyOf(listVersions(directory).keySet());
        // Git and most archives drop an ensemble's empty version directory.
        List<Long> selected = ensemble && present.isEmpty() ? List.of(1L) : config.selectVersions(present);
        if (selected.isEmpty()) {
            throw new InvalidInputException(
                    present.isEmpty()
                            ? "it has no numbered version directory, such as 1"
                            : "version_policy selects none of the versions " + present);
        }
        if (selected.size() > MAX_SERVED_VERSIONS) {
            notes.add("version_policy is carried over without the versions "
                    + selected.subList(MAX_SERVED_VERSIONS, selected.size())
                    + ": at most two versions serve at a time");
        }
        List<Deployment.Version> versions = new ArrayList<>();
        for (long number : selected.subList(0, Math.min(MAX_SERVED_VERSIONS, selected.size()))) {
            versions.add(packVersion(Long.toString(number), backend));
        }
        int batchingLimit = joinsRequests ? config.getBatchingLimit() : 0;
        if (batchingLimit > ModelSchema.MAX_BATCH_SIZE) {
            notes.add("max_batch_size is carried over as " + ModelSchema.MAX_BATCH_SIZE + ", which is the limit");
        }
        return new Deployment(
                name,
                versions,
                Math.min(batchingLimit, ModelSchema.MAX_BATCH_SIZE),
                environment,
                environment == null && !getEnvironmentPath().isEmpty() ? getEnvironmentPath() : null,
                notes.stream().distinct().toList());
    }

    private String getEnvironmentPath() {
        return config.getParameter(TritonConfig.ENVIRONMENT_PARAMETER);
    }

    private @Nullable Path findEnvironment() {
        String text = getEnvironmentPath();
        String variable = "$$TRITON_MODEL_DIRECTORY/";
        Path file = directory.resolve(text.replace(variable, ""));
        if (text.startsWith(variable) && isInside(file, directory.resolve("..")) && Files.isRegularFile(file)) {
            return file.normalize();
        }
        return null;
    }

    private static boolean isInside(Path path, Path parent) {
        return path.toAbsolutePath()
                .normalize()
                .startsWith(parent.toAbsolutePath().normalize());
    }

    /** Returns the file that the setting {@code key} names in {@code parent}. */
    private static Path resolveFile(Path parent, String key, String fileName) {
        if (fileName.indexOf(0) >= 0
                || !isInside(parent.resolve(fileName), parent)
                || !Files.exists(parent.resolve(fileName))) {
            throw new InvalidInputException(key + " is '" + fileName + "', which is not a file in " + parent);
        }
        return parent.resolve(fileName);
    }

    /** {@code declaredBackend} is null if the configuration names none, and the version's files then decide. */
    private Deployment.Version packVersion(String number, @Nullable TritonBackend declaredBackend) throws IOException {
        Path version = directory.resolve(number);
        String defaultName = config.fields().path("default_model_filename").asString("");
        Path named = defaultName.isEmpty() || declaredBackend == TritonBackend.ENSEMBLE
                ? null
                : resolveFile(version, "default_model_filename", defaultName);
        boolean python = named != null
                ? defaultName.endsWith(".py")
                : Files.exists(version.resolve("model.py")) && !Files.exists(version.resolve("model.onnx"));
        TritonBackend backend = declaredBackend == null && python ? TritonBackend.PYTHON : declaredBackend;
        if (backend != null) {
            applyBackend(backend);
        }
        ZipPacker packer = new ZipPacker();
        addLabels(packer);
        ObjectNode json = config.createJson(name);
        if (backend == TritonBackend.ENSEMBLE) {
            ObjectNode steps = TritonEnsemble.describeSteps(directory, config);
            return packWithConfig(packer, steps.isEmpty() ? json : json.set("step_models", steps), number);
        }
        if (backend == TritonBackend.PYTHON) {
            if (named == null) {
                resolveFile(version, "the model's file", "model.py");
            }
            addPythonFiles(packer, number);
            // Without this key, the adapter fails a model that looks for a hidden file, which release 0.5.0 left out.
            return packWithConfig(packer, json.put("hidden_files_packed", true), number);
        }
        Path root = named != null ? named : findDefaultFile(version, backend);
        Inspection inspection = FormatDetector.inspectPath(root);
        String runtime = backend == null ? null : backend == TritonBackend.ONNXRUNTIME ? "onnx" : "python";
        String problem = inspection.findProblem(runtime);
        if (problem != null) {
            throw new InvalidInputException("version " + number + " is " + problem);
        }
        DetectedModel model = inspection.selectModel(runtime);
        Path file = root.resolve(model.name());
        if (root.equals(version)) {
            notes.add("version " + number + " serves " + model.name());
        }
        if (backend == null) {
            backend = inferBackend(model.format());
        } else if (!backend.loadsFormat(model.format())) {
            throw new InvalidInputException(
                    "version " + number + " has " + model.format().getDescription() + " (" + file.getFileName()
                            + "), which the backend " + backend.getName() + " does not load");
        }
        if (backend == TritonBackend.ONNXRUNTIME) {
            return packOnnxModel(packer, file, model.format(), number);
        }
        if (backend == null || (backend == TritonBackend.PYTORCH && !declaresTensors())) {
            return packPlainModel(packer, root, model, number);
        }
        if (backend == TritonBackend.FIL) {
            // The adapter needs to know the library, and XGBoost tells its own formats apart.
            json.withObjectProperty("parameters")
                    .putObject("model_type")
                    .put("string_value", model.format() == ModelFormat.LIGHTGBM ? "lightgbm" : "xgboost");
        }
        packer.addPath(number + "/" + file.getFileName(), file);
        json.put("backend", backend.getName()).put("default_model_filename", String.valueOf(file.getFileName()));
        return packWithConfig(packer, json, number);
    }

    private void applyBackend(TritonBackend backend) {
        notes.addAll(backend.checkSettings(config));
        joinsRequests &= backend.joinsRequests();
    }

    private boolean declaresTensors() {
        return TritonConfig.TENSOR_KEYS.stream()
                .anyMatch(key -> !config.fields().path(key).isEmpty());
    }

    /** Returns the file that Triton would load, or else {@code version}. */
    private Path findDefaultFile(Path version, @Nullable TritonBackend backend) {
        return (backend == null ? Stream.of(TritonBackend.ONNXRUNTIME, TritonBackend.PYTORCH) : Stream.of(backend))
                .map(candidate -> version.resolve(candidate.getDefaultFileName(config)))
                .filter(Files::exists)
                .findFirst()
                .orElse(version);
    }

    /** Returns null for a format that Triton does not recognize by itself. The configuration must then say nothing of it. */
    private @Nullable TritonBackend inferBackend(ModelFormat format) {
        for (TritonBackend backend : List.of(TritonBackend.ONNXRUNTIME, TritonBackend.PYTORCH)) {
            if (backend.loadsFormat(format)) {
                applyBackend(backend);
                return backend;
            }
        }
        if (declaresTensors()
                || config.fields().has("parameters")
                || config.fields().has("runtime")) {
            throw new InvalidInputException(TritonConfig.FILE_NAME
                    + " has input, output, parameters or runtime, but names no backend for " + format.getDescription());
        }
        return null;
    }

    private Deployment.Version packWithConfig(ZipPacker packer, ObjectNode json, String number) throws IOException {
        packer.addPath(ModelFormat.TRITON_CONFIG_NAME, workspace.writeFile(json.toString()));
        return createVersion(packer, ModelFormat.TRITON, number);
    }

    private Deployment.Version createVersion(ZipPacker packer, ModelFormat format, String number) throws IOException {
        notes.addAll(packer.describeSkippedEntries());
        return new Deployment.Version(workspace.packFiles(packer), format, number);
    }

    /** The other files beside it may be its external weights. */
    private Deployment.Version packOnnxModel(ZipPacker packer, Path file, ModelFormat format, String number)
            throws IOException {
        for (Path sibling : Workspace.listChildren(file.resolve("..").normalize())) {
            if (!sibling.toString().matches("(?i).*\\.(onnx|ort)") && !sibling.endsWith(file.getFileName())) {
                packer.addPath(String.valueOf(sibling.getFileName()), sibling);
            }
        }
        String reshapes = config.formatReshapes();
        if (reshapes != null) {
            packer.addPath(ModelFormat.TRITON_RESHAPE_NAME, workspace.writeFile(reshapes));
        }
        if (packer.isEmpty()) {
            return new Deployment.Version(file, format, number);
        }
        packer.addPath("model.onnx", file);
        return createVersion(packer, format, number);
    }

    /** A model of which the configuration says nothing is served as {@code deploy} would serve {@code root}. */
    private Deployment.Version packPlainModel(ZipPacker packer, Path root, DetectedModel model, String number)
            throws IOException {
        notes.add(model.format().getDescription()
                + " has the pool's own names of inputs and outputs, which GET /v2/models/" + name + " lists");
        packer.addPath("", root, ZipPacker.Filter.GENERATED);
        if (!Files.isDirectory(root) || packer.getFilesByName().size() == 1) {
            return new Deployment.Version(root.resolve(model.name()), model.format(), number);
        }
        return createVersion(packer, model.format(), number);
    }

    /** A Python model may read any file of its directory, also a hidden one, except those of other versions. */
    private void addPythonFiles(ZipPacker packer, String number) throws IOException {
        Map<Long, Path> versions = listVersions(directory);
        try (Stream<Path> children = Files.list(directory)) {
            for (Path child : children.toList()) {
                if (child.endsWith(number)
                        || !(versions.containsValue(child) || child.normalize().equals(environment))) {
                    packer.addPath(String.valueOf(child.getFileName()), child);
                }
            }
        }
    }

    private void addLabels(ZipPacker packer) throws IOException {
        for (JsonNode output : config.fields().path("output")) {
            String outputName = output.path("name").asString("");
            TritonEnsemble.Labels labels = TritonEnsemble.findLabels(directory, config, outputName);
            if (labels != null) {
                packer.addPath(
                        ModelFormat.formatLabelsName(outputName),
                        resolveFile(labels.directory(), "label_filename", labels.fileName()));
            }
        }
    }
}
