package com.dinvale.modelpool.controller.usage;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.controller.raft.PeerNetwork;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This controller's checkpoint of the usage totals, and its copies on the other controllers. It is not in the Raft log, whose
 * commits it would delay: journal/usage.md. Everything runs on one thread, which ends while it is idle.
 */
public final class UsageStore {
    private static final Logger LOG = LoggerFactory.getLogger(UsageStore.class);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

    private final Path file;
    private final PeerNetwork network;
    private final Executor executor = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("usage").daemon().factory());

    private UsageCheckpoint checkpoint = UsageCheckpoint.getDefaultInstance();
    private volatile CompletableFuture<?> lastCopies = CompletableFuture.completedFuture(null);

    public UsageStore(Path dataDirectory, PeerNetwork network) {
        file = dataDirectory.resolve("usage").resolve("totals");
        this.network = network;
        executor.execute(this::readCheckpoint);
    }

    Executor getExecutor() {
        return executor;
    }

    private void readCheckpoint() {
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
        return CompletableFuture.supplyAsync(
                () -> {
                    if (request.getKind() == PeerRequest.Kind.GET_USAGE) {
                        return checkpoint.toByteString();
                    }
                    storeIfNewer(Futures.parseBody(UsageCheckpoint.parser(), request.getBody()));
                    return ByteString.EMPTY;
                },
                executor);
    }

    /** Completes on the store's thread with the newest checkpoint of {@code clusterId} that a reachable controller has. */
    CompletableFuture<UsageCheckpoint> fetchNewest(String clusterId) {
        List<CompletableFuture<ByteString>> replies = callPeers(PeerRequest.Kind.GET_USAGE, ByteString.EMPTY);
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                .thenApplyAsync(
                        _ -> {
                            replies.stream()
                                    .map(reply -> Futures.parseBody(UsageCheckpoint.parser(), reply.join()))
                                    .filter(other -> other.getClusterId().equals(clusterId))
                                    .forEach(this::storeIfNewer);
                            return checkpoint;
                        },
                        executor);
    }

    /** Must run on the store's thread. */
    void publishCheckpoint(UsageCheckpoint next) {
        lastCopies = CompletableFuture.allOf(
                callPeers(PeerRequest.Kind.STORE_USAGE, next.toByteString()).toArray(CompletableFuture[]::new));
        storeIfNewer(next);
    }

    /** A controller that does not answer, or runs release 0.4.0, counts as one without a checkpoint. */
    private List<CompletableFuture<ByteString>> callPeers(PeerRequest.Kind kind, ByteString body) {
        return network.listConnectedIds().stream()
                .map(id -> network.sendCall(
                                id, PeerRequest.newBuilder().setKind(kind).setBody(body), PEER_TIMEOUT)
                        .exceptionally(_ -> ByteString.EMPTY))
                .toList();
    }

    private void storeIfNewer(UsageCheckpoint next) {
        if (next.getClusterId().equals(checkpoint.getClusterId())
                && next.getRequestCount() <= checkpoint.getRequestCount()) {
            return;
        }
        checkpoint = next;
        try {
            Files.createDirectories(file.getParent());
            StateFiles.writeMessage(file, next);
        } catch (IOException e) {
            LOG.warn("cannot write the usage totals to {}: {}", file, ErrorMessages.describeError(e));
        }
    }

    /** Waits, for a bounded time, until the checkpoints so far are stored. */
    public void awaitWrites() {
        CompletableFuture.supplyAsync(() -> lastCopies, executor)
                .thenCompose(copies -> copies.thenApply(_ -> true))
                .completeOnTimeout(false, PEER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}
