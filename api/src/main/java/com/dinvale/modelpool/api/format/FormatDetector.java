package com.dinvale.modelpool.api.format;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the model in a file, a directory or an archive. In the last two, a file with a known name wins, the nearer to the top
 * the better, and only without one do the files' contents count. Hidden files, such as the metadata of macOS, never match.
 */
public final class FormatDetector {
    /** Each may be a request to a store. */
    private static final int MAX_READ_FILES = 64;

    /** An archive's files may lie in one top directory, so these two levels are equally near to its top. */
    private static final int TOP_DEPTH = 2;

    private static final Map<String, ModelFormat> FORMATS_BY_NAME = Map.of(
            "modelpool.json",
            ModelFormat.PROGRAM,
            ModelFormat.TRITON_CONFIG_NAME,
            ModelFormat.TRITON,
            "model.py",
            ModelFormat.PYTHON_CLASS,
            "MLmodel",
            ModelFormat.MLFLOW);

    /** {@code identity} is equal for the links to one file. */
    private record Match(ModelFormat format, Path path, Path identity) {
        int getDepth() {
            return path.getNameCount();
        }

        boolean hasDefaultName() {
            return String.valueOf(path.getFileName()).startsWith("model.");
        }
    }

    private final Map<ModelFormat, List<Match>> bestMatches = new EnumMap<>(ModelFormat.class);
    private final List<String> otherFiles = new ArrayList<>();
    private boolean hasNameMatch;
    private int readFileCount;

    private FormatDetector() {}

    /** Throws {@link InvalidInputException} for a damaged archive. */
    public static Inspection inspectPath(Path path) throws IOException {
        return Files.isDirectory(path) ? inspectDirectory(path, "a directory") : inspectSource(ByteSource.ofFile(path));
    }

    /** As {@link #inspectSource}, but a damaged archive is one without a model. */
    public static Inspection inspectStored(ByteSource source) throws IOException {
        try {
            return inspectSource(source);
        } catch (InvalidInputException e) {
            return new Inspection("an archive that cannot be read (" + e.getMessage() + ")", List.of());
        }
    }

    public static Inspection inspectSource(ByteSource source) throws IOException {
        FileType type = FileType.detectType(source);
        if (!type.isArchive()) {
            ModelFormat format = type.getFormat();
            return new Inspection(
                    type.getDescription(),
                    format == null ? List.of() : List.of(List.of(new DetectedModel(format, ""))));
        }
        FormatDetector detector = new FormatDetector();
        ArchiveReader.visitEntries(source, detector::addEntryName);
        if (!detector.hasNameMatch) {
            ArchiveReader.visitEntries(source, entry -> {
                Path path = Path.of(entry.name()).normalize();
                if (entry.type() == ArchiveEntry.Type.FILE && !isHidden(path)) {
                    detector.addContent(path, path, entry.content());
                }
            });
        }
        return detector.createInspection(type.getDescription());
    }

    /** {@code description} says what {@code directory} stands for, such as the archive that it was unpacked from. */
    public static Inspection inspectDirectory(Path directory, String description) throws IOException {
        FormatDetector detector = new FormatDetector();
        List<Path> files = new ArrayList<>();
        Set<Path> visited = new HashSet<>(Set.of(directory.toRealPath()));
        List<Path> level = List.of(directory);
        for (int depth = 1; !level.isEmpty() && (depth <= TOP_DEPTH || !detector.hasNameMatch); depth++) {
            List<Path> next = new ArrayList<>();
            for (Path parent : level) {
                for (Path child : listChildren(parent)) {
                    Path path = directory.relativize(child);
                    if (Files.isDirectory(child) && visited.add(child.toRealPath())) {
                        next.add(child);
                    } else if (Files.isRegularFile(child) && !isHidden(path)) {
                        if (findFormat(path) != null) {
                            detector.addName(path, child.toRealPath());
                        } else if (files.size() < MAX_READ_FILES) {
                            files.add(child);
                        }
                    }
                }
            }
            level = next;
        }
        for (Path file : detector.hasNameMatch ? List.<Path>of() : files) {
            detector.addContent(directory.relativize(file), file.toRealPath(), () -> Files.newInputStream(file));
        }
        return detector.createInspection(description);
    }

    /** Links come last, so that a file is found under its own name. */
    private static List<Path> listChildren(Path parent) throws IOException {
        try (Stream<Path> children = Files.list(parent)) {
            return children.sorted()
                    .map(child -> Map.entry(child, Files.isSymbolicLink(child)))
                    .sorted(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }

    /** A hidden directory counts only as the top one, which may be anything that the files were packed from. */
    private static boolean isHidden(Path path) {
        for (int index = Math.min(1, path.getNameCount() - 1); index < path.getNameCount(); index++) {
            if (path.getName(index).toString().startsWith(".")) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable ModelFormat findFormat(Path path) {
        String name = String.valueOf(path.getFileName());
        String lowerName = name.toLowerCase(Locale.ROOT);
        if (lowerName.endsWith(".onnx") || lowerName.endsWith(".ort")) {
            return lowerName.endsWith(".onnx") ? ModelFormat.ONNX : ModelFormat.ORT;
        }
        return FORMATS_BY_NAME.get(name);
    }

    private void addEntryName(ArchiveEntry entry) {
        Path path = Path.of(entry.name()).normalize();
        if (entry.type() != ArchiveEntry.Type.DIRECTORY && !isHidden(path)) {
            boolean link = entry.type() == ArchiveEntry.Type.SYMBOLIC_LINK;
            addName(path, link ? path.resolveSibling(entry.linkTarget()).normalize() : path);
        }
    }

    private void addName(Path path, Path identity) {
        ModelFormat format = findFormat(path);
        if (format != null) {
            hasNameMatch = true;
            addMatch(new Match(format, path, identity));
        }
    }

    private void addContent(Path path, Path identity, ArchiveEntry.Content content) throws IOException {
        if (readFileCount++ >= MAX_READ_FILES) {
            return;
        }
        FileType type;
        try (InputStream input = content.openStream()) {
            type = FileType.detectType(input.readNBytes(FileType.HEAD_BYTES));
        }
        ModelFormat format = type.getFormat();
        if (format != null && format != ModelFormat.SYNTHETIC) {
            addMatch(new Match(format, path, identity));
        } else if (type == FileType.TEXT || type == FileType.JSON || type == FileType.UNKNOWN) {
            otherFiles.addLast(path.toString());
        } else {
            otherFiles.addFirst(path + ", which is " + type.getDescription());
        }
    }

    private void addMatch(Match match) {
        List<Match> best = bestMatches.computeIfAbsent(match.format(), _ -> new ArrayList<>());
        int order = best.isEmpty()
                ? -1
                : Comparator.comparingInt((Match each) -> Math.max(TOP_DEPTH, each.getDepth()))
                        .thenComparing(each -> !each.hasDefaultName())
                        .thenComparingInt(Match::getDepth)
                        .compare(match, best.getFirst());
        if (order < 0) {
            best.clear();
        }
        if (order <= 0) {
            best.add(match);
        }
    }

    private Inspection createInspection(String description) {
        if (bestMatches.isEmpty()) {
            return new Inspection(
                    description
                            + (otherFiles.isEmpty()
                                    ? " without files"
                                    : " without a model (it has " + Inspection.formatNames(otherFiles) + ")"),
                    List.of());
        }
        return new Inspection(
                description,
                bestMatches.values().stream()
                        .sorted(Comparator.comparingInt(
                                matches -> matches.getFirst().getDepth()))
                        .map(FormatDetector::listDistinctModels)
                        .toList());
    }

    private static List<DetectedModel> listDistinctModels(List<Match> matches) {
        Map<Path, DetectedModel> models = new LinkedHashMap<>();
        matches.forEach(match -> models.putIfAbsent(
                match.identity(), new DetectedModel(match.format(), match.path().toString())));
        return List.copyOf(models.values());
    }
}
