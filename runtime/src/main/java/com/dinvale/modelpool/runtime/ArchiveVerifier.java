package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ensures that a load or a result depends only on unchanged files of an unpacked archive. Every file is pinned, and is
 * checked from each open until it is no longer in use. Thread-safe from {@link #beginLoad} on.
 */
final class ArchiveVerifier implements DirectoryWatch.Listener {
    private static final int DEACTIVATION_PERIOD_MILLIS = 5000;

    /** This many activations cause a deactivation too, so that a scan of all files does not slow down every result. */
    private static final int DEACTIVATION_PIN_COUNT = 512;

    private final Path directory;
    private final DirectoryWatch watch;
    private final FilePins pins;

    /** It is fair, because the monitor would otherwise hold it for as long as a scan lasts. */
    private final Lock lock = new ReentrantLock(true);

    /** The files that this process has kept open or mapped since the load. */
    private Set<Path> loadedFiles = Set.of();

    /** Whether this process may have further files in use. */
    private boolean loadingInProcess;

    private int retainedPinCount;
    private volatile long evictionCount;

    /** The sum of {@link #hashEntry} over all links, because their paths might not fit the heap. */
    private long linkHashSum;

    /** The first change. */
    private @Nullable String change;

    /** Pages are locked up to {@code lockableBytes}: of all files during the load, and then of those in use. */
    ArchiveVerifier(Path directory, WriteDetection writeDetection, long lockableBytes) throws IOException {
        this.directory = directory;
        watch = new DirectoryWatch(directory);
        pins = new FilePins(writeDetection, lockableBytes);
    }

    /** Takes the current state of {@code file} as the approved one, and returns its CRC-32. */
    long addFile(Path file) throws IOException {
        return pins.pinFile(file);
    }

    /** A link needs no pin: it cannot be written, its replacement is an event, and an open reports its target. */
    void addLink(Path link, Path target) {
        linkHashSum += hashEntry(link, target.toString());
    }

    static long hashEntry(Path path, String content) {
        return ByteBuffer.wrap(Digests.createSha256().digest((path + "\0" + content).getBytes(UTF_8)))
                .getLong();
    }

    /** Returns whether there are as many files as pins, and exactly the added links. */
    boolean hasExpectedEntries() throws IOException {
        long fileCount = 0;
        long hashSum = 0;
        try (Stream<Path> paths =
                Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> !attributes.isDirectory())) {
            for (Iterator<Path> iterator = paths.iterator(); iterator.hasNext(); ) {
                Path path = iterator.next();
                if (Files.isSymbolicLink(path)) {
                    hashSum += hashEntry(path, Files.readSymbolicLink(path).toString());
                } else {
                    fileCount++;
                }
            }
        }
        return fileCount == pins.getPinCount() && hashSum == linkHashSum;
    }

    long sumMappedBytes() {
        return pins.sumMappedBytes();
    }

    /** Follows the last {@link #addFile}. The model runs in this process if {@code inProcess}, and else in descendants. */
    void beginLoad(boolean inProcess) throws IOException {
        loadingInProcess = inProcess;
        watch.setReportsOpens(true);
        Thread.ofPlatform().name("archive-monitor").daemon().start(this::monitorFiles);
    }

    /** Checks what the load has read, and keeps only the files locked that it has left open or mapped. */
    void finishLoad() {
        runCheck(() -> {
            watch.readEvents(this);
            if (loadingInProcess) {
                loadedFiles = FilesInUse.listForCurrentProcess(directory, pins.listAddresses());
                loadingInProcess = false;
            }
            Set<Path> files = listFilesInUse();
            pins.deactivatePins(Set.of(), /* keepsRecent= */ false);
            pins.unlockPins();
            for (Path file : files) {
                pins.activatePin(file);
            }
            retainedPinCount = pins.getActivePinCount();
        });
    }

    /** Reads events as they occur, because a scan between two requests would overflow their queue. */
    private void monitorFiles() {
        long deactivationNanos = System.nanoTime();
        while (runCheck(() -> watch.readEvents(this))) {
            if (System.nanoTime() - deactivationNanos > DEACTIVATION_PERIOD_MILLIS * 1_000_000L) {
                runCheck(() -> deactivateUnusedPins(/* keepsRecent= */ true));
                deactivationNanos = System.nanoTime();
            }
            watch.waitForEvent(DEACTIVATION_PERIOD_MILLIS);
        }
    }

    private Set<Path> listFilesInUse() {
        Set<Path> files = new HashSet<>(loadedFiles);
        files.addAll(FilesInUse.listForDescendants(directory));
        return files;
    }

    private void deactivateUnusedPins(boolean keepsRecent) throws IOException {
        if (pins.getActivePinCount() > 0 && !loadingInProcess) {
            pins.deactivatePins(listFilesInUse(), keepsRecent);
            retainedPinCount = pins.getActivePinCount();
        }
    }

    /** Returns how a file has changed, or null if none has. */
    @Nullable
    String findChange() {
        boolean unchanged = runCheck(() -> {
            watch.readEvents(this);
            pins.verifyActivePins();
        });
        return unchanged ? null : change;
    }

    /** Returns a number that rises, at the latest in {@link #findChange}, if a file in use was read from the disk again. */
    long getEvictionCount() {
        return evictionCount;
    }

    private interface Check {
        void run() throws IOException;
    }

    /** Returns whether the files are still unchanged. */
    private boolean runCheck(Check check) {
        lock.lock();
        try {
            check.run();
            evictionCount = pins.getEvictionCount();
            return change == null;
        } catch (IOException | UncheckedIOException | InternalError | OutOfMemoryError e) {
            // An InternalError is a failed read of a mapped page. After any of these, an event may have been lost.
            recordChange(String.valueOf(e.getMessage()).replace(directory + "/", ""));
            return false;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void onChanged(Path file) {
        recordChange("'" + directory.relativize(file) + "'");
    }

    private void recordChange(String description) {
        change = Objects.requireNonNullElse(change, description);
    }

    @Override
    public void onOpened(Path file) throws IOException {
        pins.activatePin(file);
        if (pins.getActivePinCount() >= retainedPinCount + DEACTIVATION_PIN_COUNT) {
            deactivateUnusedPins(/* keepsRecent= */ false);
        }
    }

    @Override
    public void onOverflow() throws IOException {
        // Listing the directories would fill the queue again.
        watch.setReportsOpens(false);
        if (!hasExpectedEntries()) {
            recordChange("the files and links differ from those of the archive");
        }
        watch.setReportsOpens(true);
        for (Iterator<Path> files = pins.listFiles().iterator(); files.hasNext(); ) {
            onOpened(files.next());
        }
    }
}
