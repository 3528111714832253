package com.dinvale.modelpool.api.format;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files of a directory or of an archive, in one form, so that both have the same model. */
interface FileTree {
    /**
     * One file.
     *
     * @param path relative to the top
     * @param identity equal for the symbolic links to one file
     * @param contentPath the key of its bytes in {@link #readHeads}
     */
    record Entry(Path path, Path identity, Path contentPath) {}

    void visitEntries(Consumer<Entry> visitor) throws IOException;

    /** Returns the first {@link FileType#HEAD_BYTES} by {@code contentPath}, except for a link that leads to no file. */
    default Map<Path, byte[]> readHeads(List<Entry> entries) throws IOException {
        Map<Path, byte[]> heads = new HashMap<>();
        for (Entry entry : entries) {
            heads.put(entry.contentPath(), readHead(Files.newInputStream(entry.contentPath())));
        }
        return heads;
    }

    private static byte[] readHead(InputStream input) throws IOException {
        try (input) {
            return input.readNBytes(FileType.HEAD_BYTES);
        }
    }

    /** Each of {@code filesByName} counts as a copy, also if it is a link. */
    static FileTree ofFiles(Map<String, Path> filesByName) {
        return visitor ->
                filesByName.forEach((name, file) -> visitor.accept(new Entry(Path.of(name), Path.of(name), file)));
    }

    static FileTree ofDirectory(Path directory) {
        return visitor -> {
            Set<Object> visited = new HashSet<>();
            Deque<Path> pending = new ArrayDeque<>(List.of(directory));
            while (!pending.isEmpty()) {
                Path parent = pending.removeFirst();
                if (!visited.add(
                        Files.readAttributes(parent, BasicFileAttributes.class).fileKey())) {
                    continue;
                }
                for (Path child : listChildren(parent)) {
                    if (Files.isRegularFile(child)) {
                        visitor.accept(new Entry(directory.relativize(child), child.toRealPath(), child));
                    } else if (Files.isDirectory(child)) {
                        pending.addLast(child);
                    }
                }
            }
        };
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

    /** The entries of a ZIP or tar archive. */
    record Archive(ByteSource source) implements FileTree {
        @Override
        public void visitEntries(Consumer<Entry> visitor) throws IOException {
            ArchiveReader.visitEntries(source, entry -> {
                Path path = Path.of(entry.name()).normalize();
                switch (entry.type()) {
                    case FILE -> visitor.accept(new Entry(path, path, path));
                    case HARD_LINK ->
                        visitor.accept(new Entry(
                                path, path, Path.of(entry.linkTarget()).normalize()));
                    case SYMBOLIC_LINK -> {
                        Path target = path.resolveSibling(entry.linkTarget()).normalize();
                        visitor.accept(new Entry(path, target, target));
                    }
                    case DIRECTORY -> {}
                }
            });
        }

        @Override
        public Map<Path, byte[]> readHeads(List<Entry> entries) throws IOException {
            Set<Path> paths = entries.stream().map(Entry::contentPath).collect(Collectors.toSet());
            Map<Path, byte[]> heads = new HashMap<>();
            if (!paths.isEmpty()) {
                ArchiveReader.visitEntries(source, entry -> {
                    Path path = Path.of(entry.name()).normalize();
                    if (entry.type() == ArchiveEntry.Type.FILE && paths.contains(path) && !heads.containsKey(path)) {
                        heads.put(path, readHead(entry.content().openStream()));
                    }
                });
            }
            return heads;
        }
    }
}
