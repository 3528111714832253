package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.InvalidInputException;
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
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Converts one model's directory in a Triton repository. */
final class TritonModel {
    /** The active version and a canary. */
    private static final int MAX_SERVED_VERSIONS = 2;

    private static final Map<String, String> RUNTIMES_BY_BACKEND =
            Map.of("onnxruntime", "onnx", "python", "python", "pytorch", "python", "fil", "python");

    private final String name;
    private final Path directory;
    private final Workspace workspace;
    private final TritonConfig config;
    private final List<String> notes = new ArrayList<>();
    private final @Nullable Path environment;

    private TritonModel(String name, Path directory, Workspace workspace) throws IOException {
        this.name = name;
        this.directory = directory;
        this.workspace = workspace;
        config = TritonConfig.readConfig(directory);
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
        String backend = config.getBackend();
        boolean ensemble = backend.equals("ensemble");
        if (!ensemble && !backend.isEmpty() && !RUNTIMES_BY_BACKEND.containsKey(backend)) {
            throw new InvalidInputException("the backend " + backend
                    + " is not supported; expected onnxruntime, python, pytorch, fil or an ensemble");
        }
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
        ModelFormat format = versions.getFirst().format();
        notes.addAll(config.listIgnoredSettings(format == ModelFormat.TRITON));
        if (format != ModelFormat.TRITON && !format.getRuntime().equals("onnx")) {
            notes.add("the names of input and output are not carried over: " + format.getDescription()
                    + " has the pool's own, which GET /v2/models/" + name + " lists");
        }
        if (config.getBatchingLimit() > ModelSchema.MAX_BATCH_SIZE) {
            notes.add("max_batch_size is carried over as " + ModelSchema.MAX_BATCH_SIZE + ", which is the limit");
        }
        return new Deployment(
                name,
                versions,
                Math.min(config.getBatchingLimit(), ModelSchema.MAX_BATCH_SIZE),
                environment,
                environment == null && !getEnvironmentPath().isEmpty() ? getEnvironmentPath() : null,
                notes.stream().distinct().toList());
    }

    private String getEnvironmentPath() {
        return config.fields()
                .at("/parameters/" + TritonConfig.ENVIRONMENT_PARAMETER + "/string_value")
                .asString("");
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

    private Deployment.Version packVersion(String number, String backend) throws IOException {
        Path version = directory.resolve(number);
        String defaultName = config.fields().path("default_model_filename").asString("");
        Path named = defaultName.isEmpty() ? null : resolveFile(version, "default_model_filename", defaultName);
        boolean python = backend.equals("python")
                || (backend.isEmpty()
                        && Files.exists(version.resolve("model.py"))
                        && !Files.exists(version.resolve("model.onnx")));
        ZipPacker packer = new ZipPacker();
        addLabels(packer);
        if (python || backend.equals("ensemble")) {
            packer.addPath(ModelFormat.TRITON_CONFIG_NAME, workspace.writeFile(config.formatJson(name)));
            if (python) {
                addPythonFiles(
                        packer, number, named != null ? named : resolveFile(version, "the model's file", "model.py"));
            }
            return new Deployment.Version(workspace.packFiles(packer), ModelFormat.TRITON, number);
        }
        Inspection inspection = FormatDetector.inspectPath(named != null ? named : version);
        String problem = inspection.findProblem(RUNTIMES_BY_BACKEND.get(backend));
        if (problem != null) {
            throw new InvalidInputException("version " + number + " is " + problem);
        }
        var model = inspection.selectModel(RUNTIMES_BY_BACKEND.get(backend));
        Path file = (named != null ? named : version).resolve(model.name());
        Path parent = file.resolve("..").normalize();
        // Only an ONNX model has further files, its external weights.
        boolean onnx = model.format().getRuntime().equals("onnx");
        for (Path sibling : onnx ? Workspace.listChildren(parent) : List.<Path>of()) {
            if (!sibling.toString().matches("(?i).*\\.(onnx|ort)") && !sibling.endsWith(file.getFileName())) {
                packer.addPath(String.valueOf(sibling.getFileName()), sibling);
            }
        }
        if (packer.isEmpty()) {
            return new Deployment.Version(file, model.format(), number);
        }
        packer.addPath(onnx ? "model.onnx" : String.valueOf(file.getFileName()), file);
        return new Deployment.Version(workspace.packFiles(packer), model.format(), number);
    }

    /** A Python model may read any file of its directory, except those of other versions. */
    private void addPythonFiles(ZipPacker packer, String number, Path source) throws IOException {
        Map<Long, Path> versions = listVersions(directory);
        for (Path child : Workspace.listChildren(directory)) {
            if (child.endsWith(number)
                    || !(versions.containsValue(child) || child.normalize().equals(environment))) {
                packer.addPath(String.valueOf(child.getFileName()), child);
            }
        }
        packer.addPath(number + "/model.py", source);
    }

    private void addLabels(ZipPacker packer) throws IOException {
        for (JsonNode output : config.fields().path("output")) {
            String fileName = output.path("label_filename").asString("");
            if (!fileName.isEmpty()) {
                packer.addPath(
                        ModelFormat.formatLabelsName(output.path("name").asString("")),
                        resolveFile(directory, "label_filename", fileName));
            }
        }
    }
}
