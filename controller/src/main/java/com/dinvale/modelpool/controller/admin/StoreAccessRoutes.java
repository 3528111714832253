package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.core.lease.LeaseTiming;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.transport.NodeLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Issues grants for the bundled store and deletes its artifacts, because the store knows neither named tokens nor
 * approvals. Lives for one term, and is confined to the event loop.
 */
public final class StoreAccessRoutes {
    private static final long GRANT_NANOS =
            (long) (StoreGrant.LIFETIME.toNanos() * (1 + 2 * LeaseTiming.MAX_CLOCK_DRIFT));

    private final Map<String, String> location;
    private final String registrationId;
    private final @Nullable StoreClient store;
    private final Path tokenFile;
    private final StateWriter writer;
    private final NodeLoop loop;
    private final Executor executor;
    private final Map<String, Long> lastGrantNanosByAuthor = new HashMap<>();
    private final long termStartNanos;

    /** {@code store} is null for S3. {@code tokenFile} holds the root token. */
    public StoreAccessRoutes(
            Map<String, String> location,
            String registrationId,
            @Nullable StoreClient store,
            Path tokenFile,
            StateWriter writer,
            NodeLoop loop,
            Executor executor) {
        this.location = new TreeMap<>(location);
        this.location.put("registration_id", registrationId);
        this.registrationId = registrationId;
        this.store = store;
        this.tokenFile = tokenFile;
        this.writer = writer;
        this.loop = loop;
        this.executor = executor;
        termStartNanos = loop.getNanos();
    }

    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute("GET", "/v1/store", _ -> CompletableFuture.completedFuture(location));
        routes.addRoute("GET", "/v1/store/grant", request -> issueGrant(request.author(), StoreGrant.Access.READ));
        routes.addRoute(
                "POST",
                "/v1/store/grant",
                request -> issueGrant(
                        request.author(),
                        request.author().isScoped() ? StoreGrant.Access.UPLOAD : StoreGrant.Access.WRITE));
        routes.addRoute("GET", "/v1/artifacts", this::listApprovals);
        routes.addRoute("DELETE", "/v1/artifacts/{digest}?min_idle_seconds", this::deleteArtifact);
    }

    /** Completes when every grant that this or an earlier leader has issued to the token {@code name} has expired. */
    CompletableFuture<Void> awaitGrantExpiry(String name) {
        CompletableFuture<Void> expired = new CompletableFuture<>();
        long expiryNanos = lastGrantNanosByAuthor.getOrDefault(name, termStartNanos) + GRANT_NANOS;
        loop.schedule(Math.max(0, expiryNanos - loop.getNanos()), () -> expired.complete(null));
        return expired;
    }

    /**
     * Lists the models that refer to each digest. A deletion relies on the whole list, so it is closed to a token that is limited
     * to some models. It waits for the changes that are already decided, and so misses no approval whose lookup is old.
     */
    private CompletableFuture<?> listApprovals(AdminRequest request) {
        return readSettledState(request.author())
                .thenApplyAsync(
                        state -> {
                            Map<String, List<String>> namesByDigest = new TreeMap<>();
                            for (ModelPolicy model : state.policy().listModels()) {
                                PolicySnapshot.listArtifacts(model)
                                        .forEach(artifact -> namesByDigest
                                                .computeIfAbsent(artifact.getDigest(), _ -> new ArrayList<>())
                                                .add(model.getName()));
                            }
                            return Map.of("models_by_digest", namesByDigest);
                        },
                        executor);
    }

    private CompletableFuture<?> issueGrant(Author author, StoreGrant.Access access) {
        return requestGrant(access)
                .thenComposeAsync(
                        grant -> readSettledState(author).thenApply(_ -> {
                            lastGrantNanosByAuthor.put(author.name(), loop.getNanos());
                            return Map.of("grant", grant);
                        }),
                        loop);
    }

    /**
     * The grant precedes the read of the approvals, and expires in seconds. So an approval that the read misses has reset
     * the artifact's idle time recently enough for the store to refuse, however long this process pauses.
     */
    private CompletableFuture<?> deleteArtifact(AdminRequest request) {
        String digest = Digests.parseDigest(request.getParameter("digest"));
        Duration minimumIdleTime = Duration.ofSeconds(
                Math.max(request.getLong("min_idle_seconds", 0), ArtifactLookup.MIN_IDLE_TIME.toSeconds()));
        return requestGrant(StoreGrant.Access.DELETE)
                .thenComposeAsync(
                        grant -> readSettledState(request.author())
                                .thenApplyAsync(
                                        state -> {
                                            if (state.policy().findArtifact(digest) != null) {
                                                throw new ChangeRefusedException(
                                                        digest + " is approved; revoke it first");
                                            }
                                            requireStore()
                                                    .findDeletionConflict(registrationId)
                                                    .ifPresent(conflict -> {
                                                        throw new ChangeRefusedException(conflict);
                                                    });
                                            return Map.of(
                                                    "deleted",
                                                    requireStore().deleteArtifact(digest, minimumIdleTime, grant));
                                        },
                                        executor),
                        loop);
    }

    /** Reads the state after the changes that are already decided, and fails if it lacks the token of {@code author}. */
    private CompletableFuture<ReplicatedState> readSettledState(Author author) {
        return writer.readState().thenCompose(_ -> writer.commitChange(author, WriteMode.PIPELINED, _ -> null));
    }

    private CompletableFuture<String> requestGrant(StoreGrant.Access access) {
        return CompletableFuture.supplyAsync(
                () -> requireStore()
                        .requestGrant(SecretFiles.readToken(tokenFile), access)
                        .orElseThrow(() -> new ChangeRefusedException("the store at " + location.get("url")
                                + " does not accept the token in the leader's --admin-token-file")),
                executor);
    }

    private StoreClient requireStore() {

        if (store == null) {
            throw new ChangeRefusedException("the store is an S3 bucket; use S3 credentials of your own");
        }
        return store;
    }
}
