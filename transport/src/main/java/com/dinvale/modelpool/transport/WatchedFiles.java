package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is read from files, and read again within a second after one of them changes. A thread of its own does
 * that, so {@link #getValue} never waits for a disk. Thread-safe.
 */
public final class WatchedFiles<T> {
    private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
    private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

    private final String description;
    private final List<Path> files;
    private final Supplier<T> reader;
    /** Of the files from which the value was read. */
    private List<Map<String, Object>> attributes;

    private String lastError = "";
    private volatile T value;

    /** {@code reader} throws {@link InvalidInputException} for unusable files; later, that keeps the previous value. */
    public WatchedFiles(String description, List<Path> files, Supplier<T> reader) {
        this.description = description;
        this.files = List.copyOf(files);
        this.reader = reader;
        attributes = readAttributes();
        value = reader.get();
        WeakReference<WatchedFiles<T>> reference = new WeakReference<>(this);
        Thread.ofPlatform().name("file-watcher").daemon().start(() -> pollFiles(reference));
    }

    public T getValue() {
        return value;
    }

    /** Returns when the watched object has been collected. */
    private static void pollFiles(WeakReference<? extends WatchedFiles<?>> reference) {
        try {
            do {
                Thread.sleep(POLL_PERIOD);
            } while (reloadIfReachable(reference));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean reloadIfReachable(WeakReference<? extends WatchedFiles<?>> reference) {
        WatchedFiles<?> watched = reference.get();
        if (watched != null) {
            watched.reloadChangedFiles();
        }
        return watched != null;
    }

    /** Blocks on the file system. */
    public synchronized void reloadChangedFiles() {
        List<Map<String, Object>> current = readAttributes();
        // Files that are all gone are being replaced, or their user has ended.
        if (!current.equals(attributes) && !current.stream().allMatch(Map::isEmpty)) {
            try {
                value = reader.get();
                attributes = current;
                lastError = "";
                LOG.info("reloaded {}", description);
            } catch (RuntimeException e) {
                if (!lastError.equals(e.toString())) {
                    lastError = e.toString();
                    LOG.warn("keeping the previous {}: {}", description, e.getMessage());
                }
            }
        }
    }

    private List<Map<String, Object>> readAttributes() {
        return files.stream().map(WatchedFiles::readFileAttributes).toList();
    }

    /** Returns what any replacement or write changes; an empty map for a missing file. */
    private static Map<String, Object> readFileAttributes(Path file) {
        try {
            return Files.readAttributes(file, "unix:dev,ino,size,ctime,lastModifiedTime");
        } catch (IOException e) {
            return Map.of();
        }
    }
}
