package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;
import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelEntry;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.PoolDiff;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import com.dinvale.modelpool.api.proto.UnacknowledgedChange;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeScope;
import com.dinvale.modelpool.core.policy.EnvironmentApprovals;
import com.dinvale.modelpool.core.policy.LabelRevocations;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.policy.ReserveCheck;
import com.dinvale.modelpool.core.policy.TenantRevisions;
import com.dinvale.modelpool.core.policy.TokenScopes;
import com.fasterxml.jackson.annotation.JsonInclude;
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
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and changes the pool and single models. {@link LeaderEndpoint} has confirmed the leadership before a route runs. */
public final class PoolRoutes {
    private static final String CHANGE_QUERY = "?dry_run&prune&reapprove&summary";

    /** The decision on so many models takes the event loop a few milliseconds. */
    private static final int MAX_PIPELINED_MODELS = 32;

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
    private final long termStartRevision;
    private final ArrivalOrder arrivals;

    /**
     * A request that replaces the pool.
     *
     * @param entry null in a dry run
     * @param revokedLabel null unless the request revokes the version with this label
     */
    private record Submission(
            AdminRequest request,
            @Nullable UnacknowledgedChange entry,
            @Nullable String revokedLabel) {}

    /** The reply to a change. {@code revision} is what the next change of the same scope takes as {@code If-Match}. */
    record ChangeResult(
            long revision,
            List<String> changes,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
        ChangeResult(long revision, List<String> changes) {
            this(revision, changes, List.of());
        }
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ModelsView(
            long revision,
            List<Map<String, Object>> models,
            @Nullable String next) {}

    record HistoryView(long revision, String time, String author, String summary, List<String> changes) {}

    record RevocationView(
            long revision,
            String model,
            String digest,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> labels) {}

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
        termStartRevision = writer.getState().policy().getRevision();
        arrivals = new ArrivalOrder(writer.getState(), termStartNanos);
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
        routes.addRoute("GET", "/v1/pool", request -> getPool(request.author()));
        routes.addRoute("GET", "/v1/pool/models", this::listModels);
        routes.addRoute("GET", "/v1/pool/revision", this::getRevision);
        routes.addRoute("GET", "/v1/fence", _ -> {
            long revision = writer.getState().policy().getRevision();
            return writer.awaitAcknowledgement(revision).thenApply(_ -> Map.of("revision", revision));
        });
        routes.addRoute("PUT", "/v1/pool" + CHANGE_QUERY + "&merge&ignore_progress", this::putPool);
        routes.addRoute("GET", "/v1/pool/models/{name}", request -> getModel(request.getParameter("name")));
        routes.addRoute("PUT", "/v1/pool/models/{name}" + CHANGE_QUERY, this::putModel);
        routes.addRoute("DELETE", "/v1/pool/models/{name}?dry_run&summary", this::deleteModel);
        routes.addRoute("PUT", "/v1/snapshot" + CHANGE_QUERY, request -> {
            ReplicatedState state = writer.getState();
            return replacePool(request, () -> {
                Backup backup = Backup.parseTree(request.parseBody());
                return createChange(
                        request,
                        backup.selectModels(state, request.hasFlag("reapprove")),
                        backup.state().policy().getSettings().getTenantsList(),
                        backup.state(),
                        new ChangeScope.WholePool());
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
                        Map.of("revocations", listRevocations(request.author(), request.findParameter("digest")))));
        routes.addRoute(
                "GET",
                "/v1/rollouts/{model}",
                request -> CompletableFuture.completedFuture(getRollout(request.getParameter("model"))));
    }

    /** Waits for the changes that are already decided, because {@code artifacts gc} of release 0.5.0 reads its approvals here. */
    private CompletableFuture<?> getPool(Author author) {
        return writer.commitChange(Author.SYSTEM, WriteMode.PIPELINED, _ -> null)
                .thenApplyAsync(state -> formatPool(state.policy(), author), executor);
    }

    /** Each model is formatted as the reply is written. */
    private static Map<String, Object> formatPool(PolicySnapshot policy, Author author) {
        Map<String, Object> tree = new PoolFile(
                        OptionalLong.of(policy.getRevision()),
                        List.of(),
                        author.isScoped() ? List.of() : policy.getSettings().getTenantsList())
                .formatTree();
        List<ModelPolicy> models =
                author.isScoped() ? policy.listModelPage(author::mayAccess, PoolFile.MAX_MODELS) : policy.listModels();
        tree.put("models", models.stream().map(ModelSchema::formatModel).iterator());
        return tree;
    }

    private CompletableFuture<?> listModels(AdminRequest request) {
        PolicySnapshot policy = writer.getState().policy();
        return CompletableFuture.supplyAsync(
                () -> {
                    Page<ModelPolicy> page =
                            Page.selectPage(request, 1000, policy::listModelPage, ModelPolicy::getName);
                    return new ModelsView(
                            policy.getRevision(),
                            page.entries().stream()
                                    .map(model -> ModelEntry.formatTree(model, termStartRevision))
                                    .toList(),
                            page.next());
                },
                executor);
    }

    private CompletableFuture<?> getRevision(AdminRequest request) {
        PolicySnapshot policy = writer.getState().policy();
        ChangeScope.WholePool.checkUnedited(policy, request.getLong("unedited_since", policy.getRevision()));
        return CompletableFuture.completedFuture(Map.of("revision", policy.getRevision()));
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

    private List<RevocationView> listRevocations(Author author, @Nullable String digest) {
        return writer.getState().message().getRevocationsList().stream()
                .filter(revocation -> digest == null || revocation.getDigest().equals(digest))
                .filter(revocation -> author.mayAccess(revocation.getModel()))
                .map(revocation -> new RevocationView(
                        revocation.getRevision(),
                        revocation.getModel(),
                        revocation.getDigest(),
                        List.copyOf(revocation.getLabelsList())))
                .toList();
    }

    private RolloutView getRollout(String name) {
        return RolloutView.createView(writer.getState(), requireModel(writer.getState(), name));
    }

    private static ModelPolicy requireModel(ReplicatedState state, String name) {
        ModelPolicy model = state.policy().findModel(name);
        if (model == null) {
            throw createAbsenceFailure(name);
        }
        return model;
    }

    private static AdminException createAbsenceFailure(String name) {
        return new AdminException(404, "the pool has no model '" + name + "'");
    }

    private CompletableFuture<?> getModel(String name) {
        return CompletableFuture.completedFuture(
                ModelEntry.formatTree(requireModel(writer.getState(), name), termStartRevision));
    }

    private CompletableFuture<?> putPool(AdminRequest request) {
        if (request.hasFlag("merge") && request.hasFlag("prune")) {
            throw new InvalidInputException("merge and prune exclude each other, because a merge removes no model");
        }
        return replacePool(request, () -> {
            PoolFile file = PoolFile.parseJson(readBody(request));
            if (request.hasFlag("prune")) {
                file.checkPrunable();
            }
            List<ModelPolicy> models = file.models();
            return createChange(
                    request,
                    models,
                    file.tenants(),
                    null,
                    request.hasFlag("merge")
                            ? new ChangeScope.Merge(
                                    models.stream().map(ModelPolicy::getName).toList())
                            : new ChangeScope.WholePool(request.hasFlag("ignore_progress")));
        });
    }

    private CompletableFuture<?> putModel(AdminRequest request) {
        String name = request.getParameter("name");
        if (request.ifMatch().equals("*")) {
            // It asks not to create the model, which an unconditional change would do.
            throw new InvalidInputException("If-Match is '*'; expected the revision of model '" + name + "'");
        }
        return replacePool(
                request,
                () -> createChange(
                        request,
                        List.of(ModelEntry.parseJson(name, readBody(request))),
                        List.of(),
                        null,
                        new ChangeScope.SingleModel(name, termStartRevision)));
    }

    /** A repeated request also waits for the fence, so that its 404 is as final as a 200. */
    private CompletableFuture<?> deleteModel(AdminRequest request) {
        String name = request.getParameter("name");
        return replacePool(
                        request,
                        () -> new PoolChange(
                                List.of(),
                                List.of(),
                                parseIfMatch(request.ifMatch()),
                                true,
                                false,
                                null,
                                new ChangeScope.SingleModel(name, termStartRevision)))
                .thenApply(reply -> {
                    if (reply instanceof ChangeResult result && result.changes().isEmpty()) {
                        throw createAbsenceFailure(name);
                    }
                    return reply;
                });
    }

    private static byte[] readBody(AdminRequest request) {
        if (request.body().remaining() > PoolFile.MAX_BYTES) {
            throw new AdminException(
                    413,
                    "the pool file has " + request.body().remaining() + " bytes; the limit is " + PoolFile.MAX_BYTES);
        }
        return request.copyBody();
    }

    private static PoolChange createChange(
            AdminRequest request,
            List<ModelPolicy> models,
            List<TenantPolicy> tenants,
            @Nullable ReplicatedState backup,
            ChangeScope scope) {
        return new PoolChange(
                models,
                tenants,
                parseIfMatch(request.ifMatch()),
                request.hasFlag("prune"),
                request.hasFlag("reapprove"),
                backup,
                scope);
    }

    private CompletableFuture<?> replacePool(AdminRequest request, Supplier<PoolChange> parser) {
        String name = request.findParameter("name");
        String label = name == null || !request.body().hasRemaining()
                ? null
                : LabelRevocations.findLabel(
                        writer.getState(), name, request.parameters().getOrDefault("summary", ""));
        if (request.hasFlag("dry_run")) {
            return parseAndCommit(new Submission(request, null, label), parser, Optional.empty())
                    .thenApply(UnconfirmedChanges.Change::reply);
        }
        Function<UnconfirmedChanges.Attempt, CompletableFuture<UnconfirmedChanges.Change>> committer =
                attempt -> parseAndCommit(
                        new Submission(request, attempt.createEntry().build(), label), parser, attempt.earlier());
        return label == null
                ? unconfirmed.runChange(request, request.body(), committer)
                : unconfirmed.runChange(request, committer);
    }

    /** Returns the change of {@code revision}, unless a later one has changed a model or a tenant in the scope of {@code change}. */
    private static Optional<UnconfirmedChanges.Change> findLastChange(
            ReplicatedState state, PoolChange change, long revision) {
        boolean wholePool = change.scope() instanceof ChangeScope.WholePool;
        boolean superseded = change.scope().listNames().stream()
                        .map(state.policy()::findModel)
                        .anyMatch(model -> model == null ? !change.models().isEmpty() : model.getRevision() > revision)
                || !TenantRevisions.listChanged(state.policy().getSettings(), change.tenants())
                        .isEmpty();
        return state.message().getHistoryList().reversed().stream()
                .filter(entry -> entry.getChangesCount() > 0 && (wholePool || entry.getRevision() <= revision))
                .findFirst()
                .filter(entry -> entry.getRevision() == revision && !superseded)
                .map(entry -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(), new ChangeResult(revision, List.copyOf(entry.getChangesList()))));
    }

    /** Parses the models off the loop, and looks their new digests up before the change joins the queue of writes. */
    private CompletableFuture<UnconfirmedChanges.Change> parseAndCommit(
            Submission submission, Supplier<PoolChange> parser, Optional<UnacknowledgedChange> earlier) {
        ReplicatedState state = writer.getState();
        return CompletableFuture.supplyAsync(parser, executor)
                .thenComposeAsync(
                        change -> earlier.flatMap(entry -> findLastChange(state, change, entry.getRevision()))
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> checkAndCommit(submission, change, state)),
                        executor);
    }

    private CompletableFuture<UnconfirmedChanges.Change> checkAndCommit(
            Submission submission, PoolChange requested, ReplicatedState state) {
        TokenScopes.checkNames(submission.request().author(), requested);
        requested.checkPreconditions(state);
        RuntimeDetection detection = RuntimeDetection.detectRuntimes(
                requested.models(), state.policy(), submission.entry() == null, store::inspectArtifacts);
        PoolChange change = requested.withModels(detection.models());
        SchemaCheck.checkMembers(state.policy(), change.models(), memberPoller);
        return lookUpAndCommit(submission, change, state.policy(), Set.of())
                .thenApply(done -> done.reply() instanceof ChangeResult result
                        ? new UnconfirmedChanges.Change(
                                done.revision(),
                                new ChangeResult(result.revision(), result.changes(), detection.warnings()))
                        : done);
    }

    /** Looks up the digests of {@code change} that it approves anew for any model, and {@code requiredDigests}. */
    private CompletableFuture<UnconfirmedChanges.Change> lookUpAndCommit(
            Submission submission, PoolChange change, PolicySnapshot current, Set<String> requiredDigests) {
        List<String> digests = Stream.concat(
                        change.models().stream()
                                .flatMap(model -> ModelSchema.listDigests(model).stream()
                                        .filter(digest -> requiredDigests.contains(digest)
                                                || current.findApproval(model.getName(), digest) == null)),
                        EnvironmentApprovals.listNewDigests(change.models(), current).stream())
                .distinct()
                .toList();
        long startNanos = clock.getAsLong();
        return store.findArtifacts(digests)
                .thenApply(found -> new ArtifactLookup.Result(Set.copyOf(digests), found, startNanos))
                .thenComposeAsync(lookup -> commitPool(submission, change, lookup), loop);
    }

    private CompletableFuture<UnconfirmedChanges.Change> commitPool(
            Submission submission, PoolChange change, ArtifactLookup.Result lookup) {
        AdminRequest request = submission.request();
        UnacknowledgedChange entry = submission.entry();
        List<String> changes = new ArrayList<>();
        return writer.commitChange(request.author(), selectMode(change), state -> {
                    PolicySnapshot current = state.policy();
                    change.checkPreconditions(state);
                    PoolChange decided = Backup.retainServingDigests(change, state);
                    PolicySnapshot next =
                            decided.applyModels(current, lookup.collectArtifacts(decided, current, clock.getAsLong()));
                    if (submission.revokedLabel() != null) {
                        LabelRevocations.checkUnambiguous(
                                current,
                                next,
                                request.getParameter("name"),
                                submission.revokedLabel(),
                                entry != null
                                        && UnconfirmedChanges.findEntry(state, entry.getRequestSha256())
                                                .isPresent());
                    }
                    TokenScopes.checkGrant(request.author(), current, next);
                    if (next.compareModels(current).changed().stream().anyMatch(PolicySnapshot::hasReserve)) {
                        List<ModelPolicy> reserved = next.listReservedModels();
                        CompletableFuture.runAsync(() -> reserveCheck.accept(state, reserved), loop)
                                .join();
                    }
                    changes.addAll(PoolDiff.describeChanges(current, next));
                    StateCommand.Builder command = Commands.createPolicyChange(
                            current,
                            next,
                            request.author(),
                            request.parameters().getOrDefault("summary", "apply"));
                    if (entry == null) {
                        return null;
                    }
                    arrivals.acceptRequest(listSubjects(change), request.arrivalNanos(), command != null);
                    return command == null ? null : command.setUnacknowledgedChange(entry);
                })
                .thenApply(state -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(),
                        new ChangeResult(selectRevision(state.policy(), change.scope()), changes)))
                .exceptionallyCompose(failure -> switch (Futures.unwrapFailure(failure)) {
                    case ArtifactLookup.IncompleteException incomplete ->
                        lookUpAndCommit(
                                submission, change, writer.getState().policy(), incomplete.getRequiredDigests());
                    // The refusal says that the earlier revocation is in force.
                    case LabelRevocations.AmbiguousLabelException _ ->
                        writer.awaitAcknowledgement(writer.getState().policy().getRevision())
                                .thenCompose(_ -> CompletableFuture.failedFuture(failure));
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

    /** No model's name has a space. */
    private static List<String> listSubjects(PoolChange change) {
        return change.scope() instanceof ChangeScope.WholePool
                ? ArrivalOrder.ALL_SUBJECTS
                : Stream.concat(
                                change.scope().listNames().stream(),
                                change.tenants().stream().map(tenant -> "tenant " + tenant.getName()))
                        .toList();
    }

    /** The check of a reserve reads the planner, which knows only committed policies. */
    private static WriteMode selectMode(PoolChange change) {
        return change.scope() instanceof ChangeScope.WholePool
                        || change.models().size() > MAX_PIPELINED_MODELS
                        || !change.tenants().isEmpty()
                        || change.models().stream().anyMatch(PolicySnapshot::hasReserve)
                ? WriteMode.BACKGROUND
                : WriteMode.PIPELINED;
    }

    /** Returns the revision that the next change of the same scope takes as {@code If-Match}. */
    private long selectRevision(PolicySnapshot policy, ChangeScope scope) {
        ModelPolicy model = scope instanceof ChangeScope.SingleModel single ? policy.findModel(single.name()) : null;
        return model == null ? policy.getRevision() : ModelEntry.getRevision(model, termStartRevision);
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
