package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;
import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.PoolDiff;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.UnacknowledgedChange;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.BackupMerge;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.policy.ReserveCheck;
import com.dinvale.modelpool.transport.NodeLoop;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the pool. {@link LeaderEndpoint} has confirmed the leadership before a route runs. */
public final class PoolRoutes {

    private final StateWriter writer;
    private final ArtifactLookup store;
    /** Throws {@link ReserveCheck.CapacityException} if the reserves of the models do not fit. */
    private final BiConsumer<ReplicatedState, List<ModelPolicy>> reserveCheck;

    private final Supplier<Map<String, Integer>> memberPoller;
    private final NodeLoop loop;
    private final Executor executor;
    private final UnconfirmedChanges unconfirmed;
    private final long termStartNanos;

    /** The reply to a change. */
    record ChangeResult(long revision, List<String> changes) {}

    record HistoryView(long revision, String time, String author, String summary, List<String> changes) {}

    record RevocationView(long revision, String model, String digest) {}

    public PoolRoutes(
            StateWriter writer,
            ArtifactLookup store,
            BiConsumer<ReplicatedState, List<ModelPolicy>> reserveCheck,
            Supplier<Map<String, Integer>> memberPoller,
            NodeLoop loop,
            Executor executor) {
        this.writer = writer;
        this.store = store;
        this.reserveCheck = reserveCheck;
        this.memberPoller = memberPoller;
        this.loop = loop;
        this.executor = executor;
        unconfirmed = new UnconfirmedChanges(writer);
        termStartNanos = loop.getNanos();
    }

    /** Parses a pool and looks its digest up, so that the first change loads no classes and opens no connection to the store. */
    public void warmUp() {
        String digest = Digests.formatDigest(new byte[32]);
        String pool =
                "{\"models\":[{\"name\":\"a\",\"approved_digests\":[\"" + digest + "\"],\"quota\":{\"rate\":1}}]}";
        CompletableFuture.supplyAsync(() -> PoolFile.parseJson(pool.getBytes(StandardCharsets.UTF_8)), executor)
                .thenCompose(_ -> store.findArtifacts(List.of(digest)));
    }

    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute("GET", "/v1/pool", _ -> getPool());
        routes.addRoute("GET", "/v1/fence", _ -> {
            long revision = writer.getState().policy().getRevision();
            return writer.awaitAcknowledgement(revision).thenApply(_ -> Map.of("revision", revision));
        });
        routes.addRoute(
                "PUT",
                "/v1/pool",
                request -> replacePool(request, () -> createChange(request, parsePool(request), null)));
        routes.addRoute("PUT", "/v1/snapshot", request -> {
            ReplicatedState state = writer.getState();
            return replacePool(request, () -> {
                Backup backup = Backup.parseTree(request.parseBody());
                return createChange(request, backup.selectModels(state, request.hasFlag("reapprove")), backup.state());
            });
        });
        routes.addRoute(
                "GET",
                "/v1/history",
                request -> CompletableFuture.completedFuture(Map.of("history", listHistory(request))));
        routes.addRoute(
                "GET",
                "/v1/revocations",
                request -> CompletableFuture.completedFuture(
                        Map.of("revocations", listRevocations(request.findParameter("digest")))));
        routes.addRoute(
                "GET",
                "/v1/rollouts/{model}",
                request -> CompletableFuture.completedFuture(getRollout(request.getParameter("model"))));
    }

    /** Waits for the changes that are already decided, so that {@code artifacts gc} misses no approval whose lookup is old. */
    private CompletableFuture<?> getPool() {
        return writer.commitChange(Author.SYSTEM, _ -> null)
                .thenApplyAsync(
                        state -> new PoolFile(
                                        OptionalLong.of(state.policy().getRevision()),
                                        state.policy().getPolicy().getModelsList())
                                .formatTree(),
                        executor);
    }

    private List<HistoryView> listHistory(AdminRequest request) {
        List<HistoryEntry> entries = writer.getState().message().getHistoryList();
        return entries.stream()
                .skip(Math.max(0, entries.size() - request.getLong("limit", entries.size())))
                .map(entry -> new HistoryView(
                        entry.getRevision(),
                        Instant.ofEpochMilli(entry.getTimeMillis()).toString(),
                        entry.getAuthor(),
                        entry.getSummary(),
                        List.copyOf(entry.getChangesList())))
                .toList();
    }

    private List<RevocationView> listRevocations(@Nullable String digest) {
        return writer.getState().message().getRevocationsList().stream()
                .filter(revocation -> digest == null || revocation.getDigest().equals(digest))
                .map(revocation ->
                        new RevocationView(revocation.getRevision(), revocation.getModel(), revocation.getDigest()))
                .toList();
    }

    private RolloutView getRollout(String name) {
        PolicySnapshot policy = writer.getState().policy();
        ModelPolicy model = policy.findModel(name);
        if (model == null) {
            throw new AdminException(404, "the pool has no model '" + name + "'");
        }
        return RolloutView.createView(writer.getState(), model);
    }

    private static List<ModelPolicy> parsePool(AdminRequest request) {
        if (request.body().remaining() > PoolFile.MAX_BYTES) {
            throw new AdminException(
                    413,
                    "the pool file has " + request.body().remaining() + " bytes; the limit is " + PoolFile.MAX_BYTES);
        }
        return PoolFile.parseJson(request.copyBody()).models();
    }

    private static PoolChange createChange(
            AdminRequest request, List<ModelPolicy> models, @Nullable ReplicatedState backup) {
        return new PoolChange(
                models,
                parseIfMatch(request.ifMatch()),
                request.hasFlag("prune"),
                request.hasFlag("reapprove"),
                backup);
    }

    private CompletableFuture<?> replacePool(AdminRequest request, Supplier<PoolChange> parser) {
        request.checkParameters("dry_run", "prune", "reapprove", "summary");
        if (request.hasFlag("dry_run")) {
            return parseAndCommit(request, null, parser).thenApply(UnconfirmedChanges.Change::reply);
        }
        return unconfirmed.runChange(
                request,
                request.body(),
                attempt -> attempt.earlier()
                        .flatMap(earlier -> findLastChange(earlier.getRevision()))
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() ->
                                parseAndCommit(request, attempt.createEntry().build(), parser)));
    }

    /** Returns the change of {@code revision}, unless a later one has changed the models. */
    private Optional<UnconfirmedChanges.Change> findLastChange(long revision) {
        ReplicatedState state = writer.getState();
        return state.message().getHistoryList().reversed().stream()
                .filter(entry -> entry.getChangesCount() > 0)
                .findFirst()
                .filter(entry -> entry.getRevision() == revision)
                .map(entry -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(), new ChangeResult(revision, List.copyOf(entry.getChangesList()))));
    }

    /** Parses the models off the loop, and looks their new digests up before the change joins the queue of writes. {@code entry} is null in a dry run. */
    private CompletableFuture<UnconfirmedChanges.Change> parseAndCommit(
            AdminRequest request, @Nullable UnacknowledgedChange entry, Supplier<PoolChange> parser) {
        ReplicatedState state = writer.getState();
        return CompletableFuture.supplyAsync(
                        () -> {
                            PoolChange change = parser.get();
                            change.checkPreconditions(
                                    state.policy(), state.message().getRevocationsList());
                            SchemaCheck.checkMembers(state.policy(), change.models(), memberPoller);
                            return change;
                        },
                        executor)
                .thenComposeAsync(change -> lookUpAndCommit(request, entry, change, Set.of()), loop);
    }

    /** Looks up the digests of {@code change} that it approves anew for any model, and {@code requiredDigests}. */
    private CompletableFuture<UnconfirmedChanges.Change> lookUpAndCommit(
            AdminRequest request,
            @Nullable UnacknowledgedChange entry,
            PoolChange change,
            Set<String> requiredDigests) {
        PolicySnapshot current = writer.getState().policy();
        List<String> digests = change.models().stream()
                .flatMap(model -> ModelSchema.listDigests(model).stream()
                        .filter(digest -> requiredDigests.contains(digest)
                                || current.findApproval(model.getName(), digest) == null))
                .distinct()
                .toList();
        long startNanos = loop.getNanos();
        return store.findArtifacts(digests)
                .thenComposeAsync(
                        found -> commitPool(
                                request,
                                entry,
                                change,
                                new ArtifactLookup.Result(Set.copyOf(digests), found, startNanos)),
                        loop);
    }

    private CompletableFuture<UnconfirmedChanges.Change> commitPool(
            AdminRequest request,
            @Nullable UnacknowledgedChange entry,
            PoolChange change,
            ArtifactLookup.Result lookup) {
        List<String> changes = new ArrayList<>();
        return writer.commitChange(request.author(), state -> {
                    PolicySnapshot current = state.policy();
                    change.checkPreconditions(current, state.message().getRevocationsList());
                    List<ModelPolicy> models = change.resolveModels(
                            current, lookup.collectArtifacts(change, current.getPolicy(), loop.getNanos()));
                    reserveCheck.accept(state, models);
                    changes.addAll(PoolDiff.describeChanges(current.getPolicy().getModelsList(), models));
                    StateCommand.Builder command = Commands.createPolicyChange(
                            current,
                            current.getPolicy().toBuilder()
                                    .clearModels()
                                    .addAllModels(models)
                                    .build(),
                            request.author(),
                            request.parameters().getOrDefault("summary", "apply"));
                    if (command != null && change.backup() != null) {
                        command.addAllRollouts(BackupMerge.listRolloutRecords(state, change.backup(), models));
                    }
                    return entry == null || command == null ? null : command.setUnacknowledgedChange(entry);
                })
                .thenApply(state -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(),
                        new ChangeResult(state.policy().getRevision(), changes)))
                .exceptionallyCompose(failure -> switch (Futures.unwrapFailure(failure)) {
                    case ArtifactLookup.IncompleteException incomplete ->
                        lookUpAndCommit(request, entry, change, incomplete.getRequiredDigests());
                    case ReserveCheck.CapacityException _
                    when loop.getNanos() - termStartNanos
                            < SESSIONS.workerConnectTimeout().toNanos() ->
                        CompletableFuture.completedFuture(true)
                                .thenComposeAsync(
                                        _ -> commitPool(request, entry, change, lookup),
                                        CompletableFuture.delayedExecutor(
                                                ADMIN.capacityRetryDelay().toMillis(), TimeUnit.MILLISECONDS, loop));
                    default -> CompletableFuture.failedFuture(failure);
                });
    }

    /** Accepts a revision with or without the quotes of an entity tag. */
    private static OptionalLong parseIfMatch(String header) {
        if (header.isEmpty() || header.equals("*")) {
            return OptionalLong.empty();
        }
        if (!header.matches("\\d{1,18}|\"\\d{1,18}\"")) {
            throw new InvalidInputException("If-Match is '" + header + "'; expected one revision");
        }
        return OptionalLong.of(Long.parseLong(header.replace("\"", "")));
    }
}
