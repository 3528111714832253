package com.dinvale.modelpool.worker.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits how many workers of one machine start at a time. A low priority is no substitute: starved
 * starts delay every other start and exit on the machine (journal/start-permits.md).
 *
 * <p>A permit is a lock on one byte of a shared file, so the kernel frees those of a worker that dies. Permits are only
 * advice: a start proceeds without one after any failure, or if it meets a permit of its own process. Thread-safe.
 */
public final class StartPermits {
    private static final Logger LOG = LoggerFactory.getLogger(StartPermits.class);

    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private final Path path;
    private final int permitCount;

    /** Stays open, because closing any descriptor of a file releases all of this process's locks on it. */
    private @Nullable FileChannel file;

    StartPermits(Path path, int permitCount) {
        this.path = path;
        this.permitCount = permitCount;
    }

    /** Returns the permits of this user's workers, one for each CPU. */
    public static StartPermits createForMachine() {
        return new StartPermits(
                Path.of(
                        System.getProperty("java.io.tmpdir"),
                        "modelpool-" + System.getProperty("user.name"),
                        "worker-starts.lock"),
                Runtime.getRuntime().availableProcessors());
    }

    /**
     * Returns a future that completes when the start may proceed, and holds the permit until {@code finished} completes.
     * The caller must bound its wait, because a paused worker keeps its permits.
     */
    public CompletableFuture<@Nullable Void> acquirePermit(CompletableFuture<?> finished) {
        CompletableFuture<@Nullable Void> granted = new CompletableFuture<>();
        Thread.ofPlatform().name("start-permit").daemon().start(() -> {
            try {
                FileLock lock = lockAnyByte(openFile());
                try {
                    granted.complete(null);
                    finished.join();
                } finally {
                    lock.release();
                }
            } catch (IOException | OverlappingFileLockException e) {
                LOG.debug("starting a process without a permit from {}", path, e);
                granted.complete(null);
            }
        });
        return granted;
    }

    private synchronized FileChannel openFile() throws IOException {
        if (file == null) {
            createPrivateDirectory(Objects.requireNonNull(path.getParent()));
            file = FileChannel.open(path, CREATE, WRITE, NOFOLLOW_LINKS);
        }
        return file;
    }

    /** Throws if another user could use {@code directory}, and so hold the permits. */
    private static void createPrivateDirectory(Path directory) throws IOException {
        Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
        if (!attributes.isDirectory()
                || !attributes.permissions().equals(OWNER_ONLY)
                || !attributes.owner().getName().equals(System.getProperty("user.name"))) {
            throw new IOException(directory + " is not a directory of mode 0700 that this user owns");
        }
    }

    /** Takes a free permit, or else waits for a random one. */
    private FileLock lockAnyByte(FileChannel channel) throws IOException {
        int firstIndex = ThreadLocalRandom.current().nextInt(permitCount);
        for (int count = 0; count < permitCount; count++) {
            FileLock lock = channel.tryLock((firstIndex + count) % permitCount, 1, false);
            if (lock != null) {
                return lock;
            }
        }
        return channel.lock(firstIndex, 1, false);
    }
}
