package com.dinvale.modelpool.controller.store;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.StoreUpload;
import com.dinvale.modelpool.api.proto.TrackerReply;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.controller.admin.StateWriter;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.controller.service.NodeSession;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.NodeLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cluster registered in its store, and has workers upload the approved artifacts of which no bundled store has
 * an intact copy. The store checks each upload against its digest, so a damaged cache costs only another attempt.
 */
public final class StoreMaintenance implements LeaderService {
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(10);

    /** A check lists the whole store, at about 20 microseconds for each artifact. This keeps it to 1% of a core. */
    private static final Duration CHECK_PERIOD_PER_MODEL = Duration.ofMillis(2);

    private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(15);
    /** An upload may take {@link #UPLOAD_TIMEOUT} plus the time that it needs at this rate, before another worker is asked. */
    private static final long UPLOAD_BYTES_PER_SECOND = 10 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(StoreMaintenance.class);

    private final ArtifactStore store;
    private final String registrationId;
    private final Path tokenFile;
    private final StateWriter writer;
    private final Function<String, List<String>> holderFinder;
    private final NodeLoop loop;
    private final Executor executor;
    private final Map<String, NodeSession> sessions = new HashMap<>();
    private final Map<String, Attempt> attemptsByDigest = new HashMap<>();
    private boolean closed;

    private record Attempt(int index, long timeoutNanos) {}

    /** The approved artifacts that the store lacks, and a grant to upload them. */
    private record Loss(List<ApprovedArtifact> artifacts, String grant) {}

    /** {@code holderFinder} returns the live workers that have a digest on disk. {@code tokenFile} holds the root token. */
    public StoreMaintenance(
            ArtifactStore store,
            String registrationId,
            Path tokenFile,
            StateWriter writer,
            Function<String, List<String>> holderFinder,
            NodeLoop loop,
            Executor executor) {
        this.store = store;
        this.registrationId = registrationId;
        this.tokenFile = tokenFile;
        this.writer = writer;
        this.holderFinder = holderFinder;
        this.loop = loop;
        this.executor = executor;
        loop.execute(this::checkStore);
    }

    private void checkStore() {
        if (closed) {
            return;
        }
        ReplicatedState state = writer.getState();

        CompletableFuture.supplyAsync(
                        () -> {
                            store.registerCluster(registrationId);
                            return findLoss(state.policy());
                        },
                        executor)
                .thenAcceptAsync(this::requestUploads, loop)
                .whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                LOG.warn(
                                        "cannot check the store: {}",
                                        Futures.unwrapFailure(failure).getMessage());
                            }
                            // S3 keeps its own copies, so one registration is enough.
                            if (failure != null || store instanceof StoreClient) {
                                long pacedNanos = failure == null && attemptsByDigest.isEmpty()
                                        ? CHECK_PERIOD_PER_MODEL.toNanos()
                                                * state.policy().getModelCount()
                                        : 0;
                                loop.schedule(Math.max(CHECK_PERIOD.toNanos(), pacedNanos), this::checkStore);
                            }
                        },
                        loop);
    }

    private Loss findLoss(PolicySnapshot policy) {
        if (!(store instanceof StoreClient)) {
            return new Loss(List.of(), "");
        }
        Map<String, Long> storedSizes = store.listArtifacts().stream()
                .filter(artifact -> artifact.copyCount() > 0)
                .collect(Collectors.toMap(StoredArtifact::digest, StoredArtifact::sizeBytes));
        List<ApprovedArtifact> lost = PoolChange.indexArtifacts(policy).values().stream()
                .filter(artifact -> storedSizes.getOrDefault(artifact.getDigest(), -1L) != artifact.getSizeBytes())
                .toList();
        return new Loss(
                lost,
                lost.isEmpty()
                        ? ""
                        : store.requestGrant(SecretFiles.readToken(tokenFile), StoreGrant.Access.WRITE)
                                .orElseThrow(() -> new OperationFailedException("it lacks " + lost.size()
                                        + " approved artifacts, and does not accept the token in --admin-token-file")));
    }

    private void requestUploads(Loss loss) {
        long nowNanos = loop.getNanos();
        attemptsByDigest
                .keySet()
                .retainAll(loss.artifacts().stream()
                        .map(ApprovedArtifact::getDigest)
                        .collect(Collectors.toSet()));
        long runningCount = attemptsByDigest.values().stream()
                .filter(attempt -> attempt.timeoutNanos() > nowNanos)
                .count();
        loss.artifacts().stream()
                .filter(artifact -> getLastAttempt(artifact).timeoutNanos() <= nowNanos
                        && !findHolders(artifact).isEmpty())
                .sorted(Comparator.comparingInt(
                        artifact -> getLastAttempt(artifact).index()))
                .limit(ArtifactStore.CONCURRENT_TRANSFERS - runningCount)
                .forEach(artifact -> requestUpload(artifact, loss.grant()));
    }

    private Attempt getLastAttempt(ApprovedArtifact artifact) {
        return attemptsByDigest.getOrDefault(artifact.getDigest(), new Attempt(-1, Long.MIN_VALUE));
    }

    private List<NodeSession> findHolders(ApprovedArtifact artifact) {
        return holderFinder.apply(artifact.getDigest()).stream()
                .sorted()
                .flatMap(id -> Stream.ofNullable(sessions.get(id)))
                .toList();
    }

    private void requestUpload(ApprovedArtifact artifact, String grant) {
        int index = getLastAttempt(artifact).index() + 1;
        List<NodeSession> holders = findHolders(artifact);
        // The digest spreads the first attempts over the workers.
        NodeSession holder =
                holders.get(Math.floorMod((long) artifact.getDigest().hashCode() + index, holders.size()));
        Duration timeout = UPLOAD_TIMEOUT.plusSeconds(artifact.getSizeBytes() / UPLOAD_BYTES_PER_SECOND);
        attemptsByDigest.put(artifact.getDigest(), new Attempt(index, loop.getNanos() + timeout.toNanos()));
        LOG.warn(
                "the store has lost {}; {} uploads its copy",
                artifact.getDigest(),
                holder.getHello().getNodeId());
        holder.send(ControllerMessage.newBuilder()
                .setTracker(TrackerReply.newBuilder()
                        .setUpload(
                                StoreUpload.newBuilder().setArtifact(artifact).setGrant(grant)))
                .build());
    }

    @Override
    public void onSessionOpened(NodeSession session) {
        sessions.put(session.getHello().getNodeId(), session);
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        sessions.remove(session.getHello().getNodeId(), session);
    }

    @Override
    public void close() {
        closed = true;
        sessions.clear();
    }
}
