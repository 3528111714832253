package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.UsageReport;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The usage reports that the controllers have not stored yet, one in each file. A thread of its own writes them. Thread-safe. */
final class UsageSpool implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UsageSpool.class);
    private static final String SUFFIX = ".report";
    private static final long RETRY_SECONDS = 1;

    private final Path directory;
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("usage-spool").daemon().factory());

    /** The next content of each file, or empty for its deletion. A stalled disk therefore holds no outdated report. */
    private final SequencedMap<Path, Optional<UsageReport>> pendingChanges = new LinkedHashMap<>();

    /** The files that exist or are being written. A file that was never written needs no deletion. */
    private final Set<Path> writtenFiles = new HashSet<>();

    private boolean writeScheduled;

    /** Confined to the writer. */
    private boolean failing;

    UsageSpool(Path directory) {
        this.directory = directory;
    }

    /** Returns the reports that earlier processes have left. Blocks. */
    synchronized List<UsageReport> readReports() {
        List<UsageReport> reports = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            for (Path file : files) {
                try {
                    reports.add(StateFiles.readMessage(file, UsageReport.parser()));
                    writtenFiles.add(file);
                } catch (IOException e) {
                    LOG.warn("cannot read the usage report {}: {}", file, ErrorMessages.describeError(e));
                }
            }
        } catch (NoSuchFileException e) {
            LOG.debug("{} does not exist", directory);
        } catch (IOException e) {
            LOG.warn("cannot list the usage reports in {}: {}", directory, ErrorMessages.describeError(e));
        }
        return reports;
    }

    synchronized void storeReport(UsageReport report) {
        addChange(resolveFile(report), Optional.of(report));
    }

    synchronized void deleteReport(UsageReport report) {
        Path file = resolveFile(report);
        if (writtenFiles.remove(file)) {
            addChange(file, Optional.empty());
        } else {
            pendingChanges.remove(file);
        }
    }

    private Path resolveFile(UsageReport report) {
        return directory.resolve(report.getIncarnation() + "-" + report.getSequence() + SUFFIX);
    }

    private void addChange(Path file, Optional<UsageReport> content) {
        pendingChanges.put(file, content);
        if (!writeScheduled) {
            writeScheduled = true;
            writer.execute(this::writeChanges);
        }
    }

    private synchronized Optional<Map.Entry<Path, Optional<UsageReport>>> takeChange() {
        Map.Entry<Path, Optional<UsageReport>> change = pendingChanges.pollFirstEntry();
        writeScheduled = change != null;
        if (change != null && change.getValue().isPresent()) {
            writtenFiles.add(change.getKey());
        }
        return Optional.ofNullable(change);
    }

    private void writeChanges() {
        for (var change = takeChange(); change.isPresent(); change = takeChange()) {
            Path file = change.get().getKey();
            Optional<UsageReport> content = change.get().getValue();
            try {
                if (content.isPresent()) {
                    writeReport(file, content.get());
                } else {
                    Files.deleteIfExists(file);
                }
            } catch (IOException e) {
                if (!failing) {
                    LOG.warn("cannot update the usage report {}: {}", file, ErrorMessages.describeError(e));
                }
                failing = true;
                if (content.isPresent()) {
                    retryWrite(file, content);
                    return;
                }
            }
        }
    }

    private void writeReport(Path file, UsageReport report) throws IOException {
        if (!Files.isDirectory(directory)) {
            // Without its parent, the volume is gone, and a new directory would be on another disk.
            Files.createDirectory(directory);
            StateFiles.syncPath(directory.resolve(".."));
        }
        StateFiles.writeMessage(file, report);
        failing = false;
    }

    /** The report goes to the end of the queue, because the deletions before it may free the space that it needs. */
    private synchronized void retryWrite(Path file, Optional<UsageReport> content) {
        pendingChanges.putIfAbsent(file, content);
        writer.schedule(this::writeChanges, RETRY_SECONDS, TimeUnit.SECONDS);
    }

    /** Completes once the writer has tried the changes so far. */
    CompletableFuture<Void> flushChanges() {
        return CompletableFuture.runAsync(this::writeChanges, writer);
    }

    @Override
    public void close() {
        writer.shutdownNow();
    }
}
