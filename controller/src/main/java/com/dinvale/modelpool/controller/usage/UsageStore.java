package com.dinvale.modelpool.controller.usage;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.controller.raft.PeerNetwork;
import com.dinvale.modelpool.core.usage.UsageCheckpoints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This controller's checkpoint of the usage totals, and the calls for those of the other controllers. It is not in the Raft
 * log, whose commits it would delay: journal/usage.md. Thread-safe. The disk is used by one thread, which ends while it is idle.
 */
public final class UsageStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(UsageStore.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_MILLIS = 200;

    private final String selfId;
    private final Path directory;
    private final Path file;
    private final PeerNetwork network;
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("usage").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /** The newest checkpoint that waits for the disk, so that a stalled disk holds only one. */
    private final AtomicReference<@Nullable UsageCheckpoint> pendingCheckpoint = new AtomicReference<>();

    /** What the file holds. Confined to the store's thread. */
    private UsageCheckpoint checkpoint = UsageCheckpoint.getDefaultInstance();

    private volatile boolean caughtUp;
    private volatile boolean catchingUp;

    public UsageStore(String selfId, Path dataDirectory, PeerNetwork network) {
        this.selfId = selfId;
        directory = dataDirectory.resolve("usage");
        file = directory.resolve("totals");
        this.network = network;
        executor.execute(this::readFile);
    }

    Executor getExecutor() {
        return executor;
    }

    /** Returns an executor for a repetition after a failure, on the store's thread. */
    Executor createRetryExecutor() {
        return CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS, executor);
    }

    private void readFile() {
        try {
            checkpoint = StateFiles.readMessage(file, UsageCheckpoint.parser());
        } catch (NoSuchFileException e) {
            LOG.debug("{} does not exist", file);
        } catch (IOException e) {
            LOG.warn("cannot read the usage totals in {}: {}", file, ErrorMessages.describeError(e));
        }
    }

    /** Answers {@code GET_USAGE} and {@code STORE_USAGE}. */
    public CompletableFuture<ByteString> handleRequest(PeerRequest request) {
        return request.getKind() == PeerRequest.Kind.GET_USAGE
                ? readCheckpoint(selfId).thenApply(UsageCheckpoint::toByteString)
                : writeCheckpoint(selfId, Futures.parseBody(UsageCheckpoint.parser(), request.getBody()))
                        .thenApply(_ -> ByteString.EMPTY);
    }

    /** Returns this controller and those that it has a link to, members or not. */
    List<String> listReachableIds() {
        return Stream.concat(Stream.of(selfId), network.listConnectedIds().stream())
                .toList();
    }

    CompletableFuture<UsageCheckpoint> readCheckpoint(String controllerId) {
        return controllerId.equals(selfId)
                ? CompletableFuture.supplyAsync(() -> checkpoint, executor)
                : network.sendCall(
                                controllerId,
                                PeerRequest.newBuilder().setKind(PeerRequest.Kind.GET_USAGE),
                                READ_TIMEOUT)
                        .thenApply(body -> Futures.parseBody(UsageCheckpoint.parser(), body));
    }

    /** Completes once the disk of {@code controllerId} has {@code next}, or a newer checkpoint. */
    CompletableFuture<?> writeCheckpoint(String controllerId, UsageCheckpoint next) {
        if (!controllerId.equals(selfId)) {
            return network.sendCall(
                    controllerId,
                    PeerRequest.newBuilder()
                            .setKind(PeerRequest.Kind.STORE_USAGE)
                            .setBody(next.toByteString()),
                    WRITE_TIMEOUT);
        }
        UsageCheckpoint header = next.toBuilder().clearRows().clearSources().build();
        pendingCheckpoint.updateAndGet(
                pending -> pending == null || UsageCheckpoints.supersedes(next, pending) ? next : pending);
        return CompletableFuture.runAsync(() -> writePendingCheckpoint(header), executor);
    }

    private void writePendingCheckpoint(UsageCheckpoint requiredHeader) {
        UsageCheckpoint next = pendingCheckpoint.getAndSet(null);
        if (next != null && UsageCheckpoints.supersedes(next, checkpoint)) {
            try {
                if (!Files.isDirectory(directory)) {
                    Files.createDirectory(directory);
                    StateFiles.syncPath(directory.resolve(".."));
                }
                StateFiles.writeMessage(file, next);
                checkpoint = next;
            } catch (IOException e) {
                LOG.warn("cannot write the usage totals to {}: {}", file, ErrorMessages.describeError(e));
            }
        }
        if (UsageCheckpoints.supersedes(requiredHeader, checkpoint)) {
            throw new OperationFailedException("cannot write the usage totals to " + file);
        }
    }

    /** Whether this process has led, or has stored the checkpoint of a leader. Until then, its disk may be empty or old. */
    public boolean isCaughtUp() {
        return caughtUp;
    }

    /** Must be called periodically, from one thread. {@code leaderId} is empty while no leader is known. */
    public void catchUp(String leaderId) {
        if (caughtUp || catchingUp || leaderId.isEmpty()) {
            return;
        }
        catchingUp = true;
        (leaderId.equals(selfId)
                        ? CompletableFuture.completedFuture(null)
                        : readCheckpoint(leaderId).thenCompose(newest -> writeCheckpoint(selfId, newest)))
                .thenRun(() -> caughtUp = true)
                .exceptionallyAsync(
                        _ -> {
                            catchingUp = false;
                            return null;
                        },
                        createRetryExecutor());
    }

    /** Waits, for a bounded time, for the write in progress. */
    @Override
    public void close() {
        executor.shutdown();
        try {
            executor.awaitTermination(READ_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
