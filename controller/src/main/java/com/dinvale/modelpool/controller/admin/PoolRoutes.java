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
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the pool. {@link LeaderEndpoint} has confirmed the leadership before a route runs. */
public final class PoolRoutes {
    private static final String CHANGE_QUERY = "?dry_run&prune&reapprove&summary";

    private final StateWriter writer;
    private final ArtifactLookup store;
    /** Throws {@link ReserveCheck.CapacityException} if the reserves of the models do not fit. */
    private final BiConsumer<ReplicatedState, List<ModelPolicy>> reserveCheck;

    private final Supplier<Map<String, Integer>> memberPoller;
    private final Executor loop;
    private final LongSupplier clock;
    private final Executor executor;
    private final UnconfirmedChanges unconfirmed;
    private final long termStartNanos;

    /** The latest arrival of a request whose pool was accepted. */
    private long acceptedArrivalNanos;

    /** A request that replaces the pool. {@code entry} is null in a dry run. */
    private record Submission(
            AdminRequest request, @Nullable UnacknowledgedChange entry, long arrivalNanos) {}

    /** The reply to a change. */
    record ChangeResult(long revision, List<String> changes) {}

    record HistoryView(long revision, String time, String author, String summary, List<String> changes) {}

    record RevocationView(long revision, String model, String digest) {}

    public PoolRoutes(
            StateWriter writer,
            ArtifactLookup store,
            BiConsumer<ReplicatedState, List<ModelPolicy>> reserveCheck,
            Supplier<Map<String, Integer>> memberPoller,
            Executor loop,
            LongSupplier clock,
            Executor executor) {
        this.clock = clock;
        this.writer = writer;
        this.store = store;
        this.reserveCheck = reserveCheck;
        this.memberPoller = memberPoller;
        this.loop = loop;
        this.executor = executor;
        unconfirmed = new UnconfirmedChanges(writer);
        termStartNanos = clock.getAsLong();
        acceptedArrivalNanos = termStartNanos;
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
                "/v1/pool" + CHANGE_QUERY,
                request -> replacePool(request, () -> createChange(request, parsePool(request), null)));
        routes.addRoute("PUT", "/v1/snapshot" + CHANGE_QUERY, request -> {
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
        if (request.hasFlag("dry_run")) {
            return parseAndCommit(new Submission(request, null, clock.getAsLong()), parser)
                    .thenApply(UnconfirmedChanges.Change::reply);
        }
        return unconfirmed.runChange(
                request,
                request.body(),
                attempt -> attempt.earlier()
                        .flatMap(earlier -> findLastChange(earlier.getRevision()))
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> parseAndCommit(
                                new Submission(request, attempt.createEntry().build(), clock.getAsLong()), parser)));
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

    /** Parses the models off the loop, and looks their new digests up before the change joins the queue of writes. */
    private CompletableFuture<UnconfirmedChanges.Change> parseAndCommit(
            Submission submission, Supplier<PoolChange> parser) {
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
                .thenComposeAsync(change -> lookUpAndCommit(submission, change, Set.of()), loop);
    }

    /** Looks up the digests of {@code change} that it approves anew for any model, and {@code requiredDigests}. */
    private CompletableFuture<UnconfirmedChanges.Change> lookUpAndCommit(
            Submission submission, PoolChange change, Set<String> requiredDigests) {
        PolicySnapshot current = writer.getState().policy();
        List<String> digests = change.models().stream()
                .flatMap(model -> ModelSchema.listDigests(model).stream()
                        .filter(digest -> requiredDigests.contains(digest)
                                || current.findApproval(model.getName(), digest) == null))
                .distinct()
                .toList();
        long startNanos = clock.getAsLong();
        return store.findArtifacts(digests)
                .thenComposeAsync(
                        found -> commitPool(
                                submission, change, new ArtifactLookup.Result(Set.copyOf(digests), found, startNanos)),
                        loop);
    }

    private CompletableFuture<UnconfirmedChanges.Change> commitPool(
            Submission submission, PoolChange change, ArtifactLookup.Result lookup) {
        AdminRequest request = submission.request();
        UnacknowledgedChange entry = submission.entry();
        List<String> changes = new ArrayList<>();
        return writer.commitChange(request.author(), state -> {
                    PolicySnapshot current = state.policy();
                    change.checkPreconditions(current, state.message().getRevocationsList());
                    List<ModelPolicy> models = change.resolveModels(
                            current, lookup.collectArtifacts(change, current.getPolicy(), clock.getAsLong()));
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
                    if (entry == null) {
                        return null;
                    }
                    if (command != null) {
                        checkNotOvertaken(submission);
                        command.setUnacknowledgedChange(entry);
                    }
                    acceptedArrivalNanos = Math.max(acceptedArrivalNanos, submission.arrivalNanos());
                    return command;
                })
                .thenApply(state -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(),
                        new ChangeResult(state.policy().getRevision(), changes)))
                .exceptionallyCompose(failure -> switch (Futures.unwrapFailure(failure)) {
                    case ArtifactLookup.IncompleteException incomplete ->
                        lookUpAndCommit(submission, change, incomplete.getRequiredDigests());
                    case ReserveCheck.CapacityException _
                    when clock.getAsLong() - termStartNanos
                            < SESSIONS.workerConnectTimeout().toNanos() ->
                        CompletableFuture.completedFuture(true)
                                .thenComposeAsync(
                                        _ -> commitPool(submission, change, lookup),
                                        CompletableFuture.delayedExecutor(
                                                ADMIN.capacityRetryDelay().toMillis(), TimeUnit.MILLISECONDS, loop));
                    default -> CompletableFuture.failedFuture(failure);
                });
    }

    /** The caller of a slow request may have given up and sent a later one, which the first must not revert. */
    private void checkNotOvertaken(Submission submission) {
        if (acceptedArrivalNanos - submission.arrivalNanos()
                > ADMIN.maxReordering().toNanos()) {
            throw new AdminException(
                    503,
                    "nothing has changed, because a later request has set the pool while this one was waiting;"
                            + " repeat it only to replace that pool");
        }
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
