package com.dinvale.modelpool.artifact.transfer;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dinvale.modelpool.api.Digests;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's artifacts on disk, within a byte limit. It evicts the least recently used ones that no replica needs. */
final class ArtifactCache implements Closeable {
    private static final String LAYOUT = "v1";
    private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{64}(\\.partial|\\.manifest)?");

    /** Unused artifacts leave this much of the disk to model processes, for ONNX Runtime's library and temporary files. */
    private static final long DISK_HEADROOM_BYTES = 64 << 20;

    private final Path directory;
    private final long capacityBytes;
    private final Predicate<String> inUse;
    private final Consumer<String> removalListener;
    private final FileChannel lockFile;
    private final Map<String, CacheEntry> entries = new LinkedHashMap<>();
    /** From least to most recently used. */
    private final Set<CacheEntry> unusedEntries = new LinkedHashSet<>();
    /** Has every entry that is not complete. */
    private final Set<CacheEntry> growingEntries = new HashSet<>();

    private long usedBytes;
    private long evictableBytes;

    ArtifactCache(Path dataDirectory, long capacityBytes, Predicate<String> inUse, Consumer<String> removalListener)
            throws IOException {
        this.capacityBytes = capacityBytes;
        this.inUse = inUse;
        this.removalListener = removalListener;
        directory = Files.createDirectories(dataDirectory.resolve("artifacts").resolve(LAYOUT));
        lockFile = FileChannel.open(directory.resolveSibling("lock"), CREATE, WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new IOException("another worker uses " + directory.getParent());
        }
    }

    /** Adopts the whole files of an earlier process, unverified, and deletes what it left unfinished. */
    void loadEntries() throws IOException {
        Map<Path, Long> timesByFile = new HashMap<>();
        try (Stream<Path> listing = Files.list(directory)) {
            listing.forEach(file -> timesByFile.put(file, file.toFile().lastModified()));
        }
        List<Path> files = new ArrayList<>(timesByFile.keySet());
        files.sort(Comparator.comparing(timesByFile::get));
        for (Path file : files) {
            String name = file.getFileName().toString();
            if (!FILE_NAME.matcher(name).matches()) {
                continue;
            }
            String hex = name.substring(0, 64);
            if (name.endsWith(CacheEntry.PARTIAL_SUFFIX)
                    || !timesByFile.containsKey(directory.resolve(hex))
                    || !timesByFile.containsKey(directory.resolve(hex + CacheEntry.MANIFEST_SUFFIX))) {
                Files.deleteIfExists(file);
            } else if (name.equals(hex)) {
                addEntry(new CacheEntry(directory, Digests.PREFIX + hex, Files.size(file), true));
            }
        }
        while (usedBytes > capacityBytes && evictEntry()) {}
    }

    private CacheEntry addEntry(CacheEntry entry) {
        entries.put(entry.getDigest(), entry);
        usedBytes += entry.getSizeBytes();
        setEvictable(entry, !inUse.test(entry.getDigest()));
        if (!entry.isComplete()) {
            growingEntries.add(entry);
        }
        return entry;
    }

    private void setEvictable(CacheEntry entry, boolean evictable) {
        evictableBytes -= unusedEntries.remove(entry) ? entry.getSizeBytes() : 0;
        evictableBytes += evictable && unusedEntries.add(entry) ? entry.getSizeBytes() : 0;
    }

    /** Returns the free space that the running fetches leave on the disk. */
    private long measureFreeBytes() {
        growingEntries.removeIf(CacheEntry::isComplete);
        return directory.toFile().getUsableSpace()
                - growingEntries.stream()
                        .mapToLong(CacheEntry::getUnwrittenBytes)
                        .sum();
    }

    @Nullable
    CacheEntry findEntry(String digest) {
        return entries.get(digest);
    }

    List<CacheEntry> listUndamagedEntries() {
        return entries.values().stream().filter(entry -> !entry.isDamaged()).toList();
    }

    List<String> listServableDigests() {
        return listUndamagedEntries().stream()
                .filter(CacheEntry::isComplete)
                .map(CacheEntry::getDigest)
                .toList();
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Reserves space for a new artifact. If evictions cannot make enough, it throws and evicts nothing. */
    CacheEntry createEntry(String digest, long sizeBytes) throws IOException {
        Files.createDirectories(directory);
        long freeBytes = measureFreeBytes();
        if (sizeBytes > capacityBytes - usedBytes + evictableBytes) {
            throw new IOException("the artifact has " + sizeBytes + " bytes, replicas use "
                    + (usedBytes - evictableBytes) + " bytes of the cache, and --cache-size is " + capacityBytes);
        }
        if (sizeBytes > freeBytes + evictableBytes) {
            throw new IOException("the disk of " + directory + " is full: the artifact has " + sizeBytes
                    + " bytes, and " + Math.max(0, freeBytes + evictableBytes) + " can be made free");
        }
        long targetBytes = Math.min(capacityBytes, usedBytes + freeBytes - DISK_HEADROOM_BYTES) - sizeBytes;
        while (usedBytes > targetBytes && evictEntry()) {}
        return addEntry(new CacheEntry(directory, digest, sizeBytes, false));
    }

    /** Evicts entries until the disk has space for {@code byteCount} bytes, or all that remain are in use. */
    void freeDiskSpace(long byteCount) {
        long targetBytes = usedBytes + measureFreeBytes() - DISK_HEADROOM_BYTES - byteCount;
        while (usedBytes > targetBytes && evictEntry()) {}
    }

    /** Evicts one entry, if possible one that no peer is reading. Returns false if all are in use. */
    boolean evictEntry() {
        Optional<CacheEntry> victim = unusedEntries.stream()
                .filter(entry -> entry.getSubscribers().isEmpty())
                .findFirst()
                .or(() -> unusedEntries.stream().findFirst());
        victim.ifPresent(this::removeEntry);
        return victim.isPresent();
    }

    /** Must follow each change of whether the entry is in use. */
    void markUsed(CacheEntry entry) {
        setEvictable(entry, !inUse.test(entry.getDigest()));
        entry.touchFile();
        if (unusedEntries.contains(entry)) {
            entry.forgetManifest();
        }
    }

    void removeEntry(CacheEntry entry) {
        if (entries.remove(entry.getDigest(), entry)) {
            usedBytes -= entry.getSizeBytes();
            setEvictable(entry, false);
            growingEntries.remove(entry);
            entry.deleteFiles();
            removalListener.accept(entry.getDigest());
        }
    }

    /** Stops serving a corrupt entry. Its file stays for as long as a replica uses it. */
    void reportDamage(CacheEntry entry) {
        if (!inUse.test(entry.getDigest())) {
            removeEntry(entry);
        } else if (!entry.isDamaged()) {
            entry.markDamaged();
            removalListener.accept(entry.getDigest());
        }
    }

    @Override
    public void close() throws IOException {
        entries.values().stream().filter(entry -> !entry.isComplete()).forEach(CacheEntry::deleteFiles);
        lockFile.close();
    }
}
