package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of the last applied policy, on the worker's disk. After a restart it shows a leader that controllers and
 * gateways have both lost changes. Nothing waits for a write, and a worker without the file still serves. Thread-safe.
 */
final class VersionStore implements AutoCloseable {
    /** Writes are spread over this time, so that those of many workers on one disk do not delay a gateway's. */
    private static final long MAX_DELAY_MILLIS = 3000;

    private static final Logger LOG = LoggerFactory.getLogger(VersionStore.class);

    private final Path directory;
    private final Path file;
    private final PolicyVersion initialVersion;
    private final AtomicReference<@Nullable PolicyVersion> pendingVersion = new AtomicReference<>();
    private final ScheduledThreadPoolExecutor writer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("version-store").daemon().factory());

    VersionStore(Path directory) {
        this.directory = directory;
        file = directory.resolve("version");
        initialVersion = readVersion(file);
        // Most workers rarely write, and hundreds may share the process ids of a machine.
        writer.setKeepAliveTime(1, TimeUnit.SECONDS);
        writer.allowCoreThreadTimeOut(true);
    }

    private static PolicyVersion readVersion(Path file) {
        try {
            return StateFiles.readMessage(file, PolicyVersion.parser());
        } catch (IOException e) {
            if (!(e instanceof NoSuchFileException)) {
                LOG.warn("cannot read {}: {}", file, e.toString());
            }
            return PolicyVersion.getDefaultInstance();
        }
    }

    /** Returns the version that an earlier process has stored; its revision is 0 if there is none. */
    PolicyVersion getInitialVersion() {
        return initialVersion;
    }

    void storeVersion(PolicyVersion version) {
        if (pendingVersion.getAndSet(version) == null && !writer.isShutdown()) {
            writer.schedule(
                    this::writeVersion, ThreadLocalRandom.current().nextLong(MAX_DELAY_MILLIS), TimeUnit.MILLISECONDS);
        }
    }

    private void writeVersion() {
        PolicyVersion version = pendingVersion.getAndSet(null);
        try {
            if (version != null) {
                Files.createDirectories(directory);
                StateFiles.writeMessage(file, version);
            }
        } catch (IOException e) {
            LOG.warn("cannot write {}: {}", file, e.toString());
        }
    }

    @Override
    public void close() {
        writer.shutdownNow();
    }
}
