package com.dinvale.modelpool.api.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the model in a file, a directory or an archive, for the command, the leader and the replica alike. In the last two, a
 * file with a known name wins, and only without one do the files' contents count. The match nearest to the top wins, and then
 * the one of the lowest {@link ModelFormat#getRank rank}. Hidden files, such as the metadata of macOS, never match.
 */
public final class FormatDetector {
    /** Each may be a request to a store. */
    private static final int MAX_READ_FILES = 64;

    private static final String CLASS_FILE_NAME = "model.py";
    private static final Map<String, ModelFormat> FORMATS_BY_NAME = Map.of(
            "modelpool.json",
            ModelFormat.PROGRAM,
            ModelFormat.TRITON_CONFIG_NAME,
            ModelFormat.TRITON,
            CLASS_FILE_NAME,
            ModelFormat.PYTHON_CLASS,
            "MLmodel",
            ModelFormat.MLFLOW);

    /** How an MLmodel file names the source that MLflow has copied beside it. A long value continues on further lines. */
    private static final Pattern MLFLOW_SOURCE =
            Pattern.compile("model_code_path:\\s*+(?:[^\n]*+\n {6}){0,16}?(?:[^\n]*[/\\\\])?model\\.py\\b");

    private static final Comparator<FileTree.Entry> ENTRY_ORDER = Comparator.comparingInt(
                    (FileTree.Entry entry) -> entry.path().getNameCount())
            .thenComparing(entry -> !hasDefaultName(entry))
            .thenComparing(FileTree.Entry::path);
    private static final Comparator<Match> MATCH_ORDER = Comparator.comparingInt(
                    (Match match) -> match.entry().path().getNameCount())
            .thenComparingInt(match -> match.format().getRank());

    private record Match(ModelFormat format, FileTree.Entry entry) {}

    private final FileTree tree;

    /** Each set has the first {@link #MAX_READ_FILES} in {@link #ENTRY_ORDER}, which bounds the memory. */
    private final Map<ModelFormat, NavigableSet<FileTree.Entry>> namedEntries = new EnumMap<>(ModelFormat.class);

    private final NavigableSet<FileTree.Entry> otherEntries = new TreeSet<>(ENTRY_ORDER);
    private final List<String> otherFiles = new ArrayList<>();

    private FormatDetector(FileTree tree) {
        this.tree = tree;
    }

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
        return inspectTree(new FileTree.Archive(source), type.getDescription());
    }

    /** {@code description} says what {@code directory} stands for, such as the archive that it was unpacked from. */
    public static Inspection inspectDirectory(Path directory, String description) throws IOException {
        return inspectTree(FileTree.ofDirectory(directory), description);
    }

    /** Inspects the archive that would have a copy of each of {@code filesByName}. */
    public static Inspection inspectFiles(Map<String, Path> filesByName, String description) throws IOException {
        return inspectTree(FileTree.ofFiles(filesByName), description);
    }

    private static Inspection inspectTree(FileTree tree, String description) throws IOException {
        FormatDetector visible = new FormatDetector(tree);
        // An archive's top directory may be anything that its files were packed from, so a hidden one is the last
        // resort.
        FormatDetector belowHiddenTop = new FormatDetector(tree);
        tree.visitEntries(entry -> {
            if (!isHidden(entry.path(), 1)) {
                (isHidden(entry.path(), 0) ? belowHiddenTop : visible).addEntry(entry);
            }
        });
        List<Match> matches = visible.findMatches();
        return visible.createInspection(description, matches.isEmpty() ? belowHiddenTop.findMatches() : matches);
    }

    /** Returns whether the file's name is hidden, or that of a directory from {@code firstIndex} of its path on. */
    private static boolean isHidden(Path path, int firstIndex) {
        for (int index = Math.min(firstIndex, path.getNameCount() - 1); index < path.getNameCount(); index++) {
            if (path.getName(index).toString().startsWith(".")) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasDefaultName(FileTree.Entry entry) {
        return String.valueOf(entry.path().getFileName()).startsWith("model.");
    }

    private static @Nullable ModelFormat findFormat(Path path) {
        String name = String.valueOf(path.getFileName());
        String lowerName = name.toLowerCase(Locale.ROOT);
        if (lowerName.endsWith(".onnx") || lowerName.endsWith(".ort")) {
            return lowerName.endsWith(".onnx") ? ModelFormat.ONNX : ModelFormat.ORT;
        }
        return FORMATS_BY_NAME.get(name);
    }

    private void addEntry(FileTree.Entry entry) {
        ModelFormat format = findFormat(entry.path());
        NavigableSet<FileTree.Entry> entries = format == null ? otherEntries : getNamedEntries(format);
        entries.add(entry);
        if (entries.size() > MAX_READ_FILES) {
            entries.removeLast();
        }
    }

    private NavigableSet<FileTree.Entry> getNamedEntries(ModelFormat format) {
        return namedEntries.computeIfAbsent(format, _ -> new TreeSet<>(ENTRY_ORDER));
    }

    private List<Match> findMatches() throws IOException {
        removeMlflowSources();
        List<Match> matches = new ArrayList<>();
        namedEntries.forEach((format, entries) -> entries.forEach(entry -> matches.add(new Match(format, entry))));
        return matches.isEmpty() ? findContentMatches() : matches;
    }

    /** A model.py beside an MLmodel is the user's class, unless the MLmodel names it as its own source. */
    private void removeMlflowSources() throws IOException {
        NavigableSet<FileTree.Entry> classes = getNamedEntries(ModelFormat.PYTHON_CLASS);
        List<FileTree.Entry> descriptors = getNamedEntries(ModelFormat.MLFLOW).stream()
                .filter(descriptor -> classes.stream().anyMatch(source -> isClassBeside(source, descriptor)))
                .toList();
        Map<Path, byte[]> heads = tree.readHeads(descriptors);
        for (FileTree.Entry descriptor : descriptors) {
            byte[] head = heads.get(descriptor.contentPath());
            if (head != null && MLFLOW_SOURCE.matcher(new String(head, UTF_8)).find()) {
                classes.removeIf(source -> isClassBeside(source, descriptor));
            }
        }
    }

    private static boolean isClassBeside(FileTree.Entry source, FileTree.Entry descriptor) {
        return source.path().equals(descriptor.path().resolveSibling(CLASS_FILE_NAME));
    }

    private List<Match> findContentMatches() throws IOException {
        Map<Path, byte[]> heads = tree.readHeads(List.copyOf(otherEntries));
        List<Match> matches = new ArrayList<>();
        for (FileTree.Entry entry : otherEntries) {
            byte[] head = heads.get(entry.contentPath());
            FileType type = head == null ? FileType.UNKNOWN : FileType.detectType(head);
            ModelFormat format = type.getFormat();
            if (format != null && format != ModelFormat.SYNTHETIC) {
                matches.add(new Match(format, entry));
            } else if (type == FileType.TEXT || type == FileType.JSON || type == FileType.UNKNOWN) {
                otherFiles.addLast(entry.path().toString());
            } else {
                otherFiles.addFirst(entry.path() + ", which is " + type.getDescription());
            }
        }
        return matches;
    }

    private Inspection createInspection(String description, List<Match> matches) {
        if (matches.isEmpty()) {
            return new Inspection(
                    description
                            + (otherFiles.isEmpty()
                                    ? " without files"
                                    : " without a model (it has " + Inspection.formatNames(otherFiles) + ")"),
                    List.of());
        }
        Map<String, List<Match>> matchesByRuntime = matches.stream()
                .sorted(MATCH_ORDER)
                .collect(Collectors.groupingBy(
                        match -> match.format().getRuntime(), LinkedHashMap::new, Collectors.toList()));
        return new Inspection(
                description,
                matchesByRuntime.values().stream()
                        .map(FormatDetector::selectBest)
                        .toList());
    }

    /** Returns the distinct files that no rule tells from the first of {@code matches}, which are in {@link #MATCH_ORDER}. */
    private static List<DetectedModel> selectBest(List<Match> matches) {
        List<Match> best = matches.stream()
                .takeWhile(match -> MATCH_ORDER.compare(match, matches.getFirst()) == 0)
                .toList();
        List<ModelFormat> formatsWithDefault = best.stream()
                .filter(match -> hasDefaultName(match.entry()))
                .map(Match::format)
                .toList();
        Map<Path, DetectedModel> models = new LinkedHashMap<>();
        best.stream()
                .filter(match -> hasDefaultName(match.entry()) || !formatsWithDefault.contains(match.format()))
                .forEach(match -> models.putIfAbsent(
                        match.entry().identity(),
                        new DetectedModel(match.format(), match.entry().path().toString())));
        return List.copyOf(models.values());
    }
}
