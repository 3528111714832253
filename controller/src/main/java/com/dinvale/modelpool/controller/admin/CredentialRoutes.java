package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.AdminToken;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.TokenScope;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.TokenScopes;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Named admin tokens and client keys. A secret appears only in the reply that creates it; the state has its hash. */
public final class CredentialRoutes {
    private static final int MAX_TOKENS = 1000;
    private static final int MAX_KEYS = 100_000;

    private final StateWriter writer;
    private final StoreAccessRoutes storeRoutes;
    private final UnconfirmedChanges unconfirmed;
    private final Supplier<Map<String, Integer>> memberPoller;
    private final Executor loop;
    private final Executor executor;
    private final ArrivalOrder arrivals;

    /** A check in this term has found no node of an older release. */
    private boolean upgraded;

    /** The fields after {@code role} are null for a token that is not limited to some models. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record TokenView(
            String name,
            String role,
            @Nullable List<String> models,
            @Nullable String maxPriority,
            @Nullable Number maxReserveSlots,
            @Nullable Integer maxReserveReplicas) {
        static TokenView describeToken(AdminToken token) {
            TokenScope scope = token.getScope();
            String role = token.getMayChange() || scope.getMayChange() ? "change" : "view";
            return token.hasScope()
                    ? new TokenView(
                            token.getName(),
                            role,
                            List.copyOf(scope.getModelsList()),
                            TokenScopes.formatPriority(scope.getMaxPriority()),
                            ModelSchema.formatNumber(scope.getMaxReserveSlots()),
                            scope.getMaxReserveReplicas())
                    : new TokenView(token.getName(), role, null, null, null, null);
        }
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record KeysView(List<KeyView> keys, @Nullable String next) {}

    /** Without {@code tenant}, the key's name is its tenant. */
    record KeyView(
            String name,
            List<String> models,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String tenant,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean anyTenant) {}

    /** {@code memberPoller} is as for {@link SchemaCheck#checkMembers}, and runs on {@code executor}. */
    public CredentialRoutes(
            StateWriter writer,
            StoreAccessRoutes storeRoutes,
            Supplier<Map<String, Integer>> memberPoller,
            Executor loop,
            Executor executor) {
        this.memberPoller = memberPoller;
        this.loop = loop;
        this.executor = executor;
        this.storeRoutes = storeRoutes;
        this.writer = writer;
        unconfirmed = new UnconfirmedChanges(writer);
        arrivals = new ArrivalOrder(writer.getState(), System.nanoTime());
    }

    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute(
                "GET",
                "/v1/tokens",
                _ -> CompletableFuture.completedFuture(Map.of(
                        "tokens",
                        writer.getState().message().getAdminTokensList().stream()
                                .map(TokenView::describeToken)
                                .toList())));
        routes.addRoute(
                "POST",
                "/v1/tokens",
                request -> unconfirmed.runChange(
                        request, normalizeBody(request), attempt -> createToken(request, attempt)));
        routes.addRoute("DELETE", "/v1/tokens/{name}", this::revokeToken);
        routes.addRoute("GET", "/v1/keys", this::listKeys);
        routes.addRoute(
                "POST",
                "/v1/keys",
                request ->
                        unconfirmed.runChange(request, normalizeBody(request), attempt -> createKey(request, attempt)));
        routes.addRoute("DELETE", "/v1/keys/{name}", this::revokeKey);
    }

    private CompletableFuture<?> listKeys(AdminRequest request) {
        PolicySnapshot policy = writer.getState().policy();
        return CompletableFuture.supplyAsync(
                () -> {
                    Page<ClientKey> page = Page.selectPage(request, 1000, policy::listKeyPage, ClientKey::getName);
                    return new KeysView(
                            page.entries().stream()
                                    .map(key -> new KeyView(
                                            key.getName(),
                                            List.copyOf(key.getModelsList()),
                                            key.getTenant(),
                                            key.getAnyTenant()))
                                    .toList(),
                            page.next());
                },
                executor);
    }

    /** Completes on the loop, unless {@code feature} is not empty and a node's release lacks it. */
    private CompletableFuture<?> checkFeature(String feature) {
        return feature.isEmpty() || upgraded
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.runAsync(() -> SchemaCheck.checkFeature(feature, memberPoller), executor)
                        .whenCompleteAsync((_, failure) -> upgraded |= failure == null, loop);
    }

    /** Lists the tokens in the policy, if a state of release 0.2.1 does not. */
    public void publishTokenIds() {
        writer.commitChange(Author.SYSTEM, state -> {
            StateCommand.Builder command = state.addTokenIds(StateCommand.newBuilder());
            return command.hasPolicyUpdate()
                    ? command.setHistory(
                            Commands.createHistoryEntry(Author.SYSTEM, "list the admin tokens in the policy"))
                    : null;
        });
    }

    /** Each run of a command may order the JSON fields differently. */
    private static ByteBuffer normalizeBody(AdminRequest request) {
        return ByteBuffer.wrap(JsonMapper.shared()
                .writer()
                .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                .writeValueAsBytes(request.parseBody()));
    }

    private CompletableFuture<UnconfirmedChanges.Change> createToken(
            AdminRequest request, UnconfirmedChanges.Attempt attempt) {
        JsonNode body = request.parseBody();
        String name = parseName("name", body.path("name"));
        String role = body.path("role").stringValue("");
        if (!role.equals("view") && !role.equals("change")) {
            throw new InvalidInputException(
                    "role is " + describeValue(body.path("role")) + "; expected view or change");
        }
        if (name.equals(Author.ROOT.name()) || name.equals(Author.SYSTEM.name())) {
            throw new ChangeRefusedException("the name '" + name + "' is reserved for an author in the history");
        }
        String secret = SecretFiles.generateToken();
        AdminToken.Builder token = AdminToken.newBuilder().setName(name).setTokenSha256(RootToken.hashSecret(secret));
        if (body.has("models")) {
            token.setScope(parseScope(body).setMayChange(role.equals("change")));
        } else {
            token.setMayChange(role.equals("change"));
        }
        checkFields(
                body,
                token.hasScope()
                        ? List.of("name", "role", "models", "max_priority", "max_reserve_slots", "max_reserve_replicas")
                        : List.of("name", "role"),
                token.hasScope() ? "" : ", and models with its limits");
        return checkFeature(token.hasScope() ? "the limit of a token to some models" : "")
                .thenCompose(_ -> writer.commitChange(request.author(), state -> {
                    List<String> names = state.message().getAdminTokensList().stream()
                            .filter(other -> !attempt.isUnshownSecret(other.getTokenSha256()))
                            .map(AdminToken::getName)
                            .toList();
                    checkNewName("token", name, names.contains(name), names.size(), MAX_TOKENS);
                    arrivals.acceptRequest(List.of("token " + name), request.arrivalNanos(), true);
                    return state.addTokenIds(StateCommand.newBuilder()
                            .setUnacknowledgedChange(
                                    attempt.createEntry().setSecretSha256(RootToken.hashSecret(secret)))
                            .addRemovedTokens(name)
                            .addAddedTokens(token)
                            .setHistory(Commands.createHistoryEntry(
                                    request.author(),
                                    "create token " + name + " with role " + role
                                            + (token.hasScope()
                                                    ? " for " + token.getScope().getModelsList()
                                                    : ""))));
                }))
                .thenApply(state -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(), Map.of("name", name, "role", role, "token", secret)));
    }

    /** A misspelled field would otherwise be ignored, and the rest of the change made. {@code suffix} ends the error message. */
    static void checkFields(JsonNode body, List<String> fields, String suffix) {
        for (String field : body.propertyNames()) {
            if (!fields.contains(field)) {
                throw new InvalidInputException(
                        "unknown field '" + field + "'; the fields are " + String.join(", ", fields) + suffix);
            }
        }
    }

    private static TokenScope.Builder parseScope(JsonNode body) {
        String priority = body.has("max_priority") ? body.path("max_priority").stringValue("") : "standard";
        if (!List.of("bulk", "standard", "critical").contains(priority)) {
            throw new InvalidInputException(
                    "max_priority is " + body.path("max_priority") + "; expected bulk, standard or critical");
        }
        return TokenScope.newBuilder()
                .addAllModels(parsePatterns(body.path("models")))
                .setMaxPriority(Priority.valueOf(priority.toUpperCase(Locale.ROOT)))
                .setMaxReserveSlots(parseLimit(body, "max_reserve_slots", JsonNode::isNumber, "a number"))
                .setMaxReserveReplicas(
                        (int) parseLimit(body, "max_reserve_replicas", JsonNode::isIntegralNumber, "a whole number"));
    }

    private static double parseLimit(JsonNode body, String field, Predicate<JsonNode> hasType, String type) {
        JsonNode value = body.path(field);
        if (!value.isMissingNode()
                && !(hasType.test(value) && value.doubleValue(-1) >= 0 && value.doubleValue(-1) <= 1e6)) {
            throw new InvalidInputException(field + " is " + value + "; expected " + type + " from 0 to 1000000");
        }
        return value.doubleValue(0);
    }

    private static List<String> parsePatterns(JsonNode list) {
        if (!list.isArray() || list.isEmpty()) {
            throw new InvalidInputException(
                    "models must be a list of model names or patterns such as \"team-*\", or [\"*\"] for every model");
        }
        return list.valueStream()
                .map(value -> {
                    String pattern = value.stringValue("");
                    if (!pattern.equals("*")
                            && !ModelSchema.NAME
                                    .matcher(pattern.replaceFirst("\\*\\z", ""))
                                    .matches()) {
                        throw new InvalidInputException("models is " + value + "; expected " + ModelSchema.NAME_RULE
                                + ", or the beginning of a name followed by *");
                    }
                    return pattern;
                })
                .distinct()
                .toList();
    }

    /** A repeated request also waits for the fence and the grants, so that its 404 is as final as a 200. */
    private CompletableFuture<?> revokeToken(AdminRequest request) {
        String name = request.getParameter("name");
        AtomicBoolean known = new AtomicBoolean();
        return writer.commitChange(request.author(), state -> {
                    known.set(state.message().getAdminTokensList().stream()
                            .anyMatch(token -> token.getName().equals(name)));
                    arrivals.acceptRequest(List.of("token " + name), request.arrivalNanos(), known.get());
                    return known.get()
                            ? state.addTokenIds(StateCommand.newBuilder()
                                    .addRemovedTokens(name)
                                    .setHistory(Commands.createHistoryEntry(request.author(), "revoke token " + name)))
                            : null;
                })
                .thenCompose(state -> CompletableFuture.allOf(
                        writer.awaitAcknowledgement(state.policy().getRevision()), storeRoutes.awaitGrantExpiry(name)))
                .thenApply(_ -> {
                    if (!known.get()) {
                        throw new AdminException(404, "there is no token '" + name + "'");
                    }
                    return Map.of("name", name);
                });
    }

    private CompletableFuture<UnconfirmedChanges.Change> createKey(
            AdminRequest request, UnconfirmedChanges.Attempt attempt) {
        JsonNode body = request.parseBody();
        String name = parseName("name", body.path("name"));
        List<String> models = parsePatterns(body.path("models"));
        checkFields(body, List.of("name", "models", "tenant", "any_tenant"), "");
        JsonNode tenant = body.path("tenant");
        JsonNode anyTenant = body.path("any_tenant");
        if (!tenant.isMissingNode() && !tenant.isString()) {
            throw new InvalidInputException("tenant is " + tenant + "; expected a string");
        }
        if (!anyTenant.isMissingNode() && !anyTenant.isBoolean()) {
            throw new InvalidInputException("any_tenant is " + anyTenant + "; expected true or false");
        }
        String secret = SecretFiles.generateToken();
        ClientKey key = ClientKey.newBuilder()
                .setName(name)
                .setKeySha256(RootToken.hashSecret(secret))
                .addAllModels(models)
                .setTenant(tenant.isMissingNode() ? "" : Caller.validateTenant("tenant", tenant.stringValue()))
                .setAnyTenant(anyTenant.booleanValue(false))
                .build();
        String feature =
                writer.getState().policy().getKeyCount() + unconfirmed.countRunning() > PolicySnapshot.MAX_REPEATED_KEYS
                        ? "a key beyond the first " + PolicySnapshot.MAX_REPEATED_KEYS
                        : models.stream().anyMatch(model -> model.length() > 1 && model.endsWith("*"))
                                ? "a pattern in models"
                                : "";
        return checkFeature(feature)
                .thenCompose(_ -> writer.commitChange(request.author(), WriteMode.PIPELINED, state -> {
                    PolicySnapshot policy = state.policy();
                    ClientKey existing = policy.findKey(name);
                    boolean repeated = existing != null && attempt.isUnshownSecret(existing.getKeySha256());
                    checkNewName(
                            "key",
                            name,
                            existing != null && !repeated,
                            policy.getKeyCount() - (repeated ? 1 : 0),
                            MAX_KEYS);
                    arrivals.acceptRequest(List.of("key " + name), request.arrivalNanos(), true);
                    return Objects.requireNonNull(Commands.createPolicyChange(
                                    policy,
                                    addKey(policy, key),
                                    request.author(),
                                    "create key " + name + " for " + models))
                            .setUnacknowledgedChange(attempt.createEntry().setSecretSha256(key.getKeySha256()));
                }))
                .thenApply(state -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(),
                        Map.of("revision", state.policy().getRevision(), "name", name, "key", secret)));
    }

    /** A gateway of release 0.4.0 that returns takes a difference of the keys for all of them. It must still require a key. */
    private static PolicySnapshot addKey(PolicySnapshot policy, ClientKey key) {
        PolicySnapshot next = policy.changeKeys(List.of(key), List.of());
        return next.getKeyCount() > PolicySnapshot.MAX_REPEATED_KEYS
                ? next.replaceSettings(next.getSettings().toBuilder().setHasRevokedClientKey(true))
                : next;
    }

    /** A repeated request also waits for the fence, so that its 404 is as final as a 200. */
    private CompletableFuture<?> revokeKey(AdminRequest request) {
        String name = request.getParameter("name");
        AtomicBoolean known = new AtomicBoolean();
        return writer.commitAndAcknowledge(request.author(), WriteMode.PIPELINED, state -> {
                    PolicySnapshot policy = state.policy();
                    known.set(policy.findKey(name) != null);
                    arrivals.acceptRequest(List.of("key " + name), request.arrivalNanos(), known.get());
                    return known.get()
                            ? Commands.createPolicyChange(
                                    policy,
                                    policy.changeKeys(List.of(), List.of(name))
                                            .replaceSettings(policy.getSettings().toBuilder()
                                                    .setHasRevokedClientKey(true)),
                                    request.author(),
                                    "revoke key " + name)
                            : null;
                })
                .thenApply(state -> {
                    if (!known.get()) {
                        throw new AdminException(404, "there is no key '" + name + "'");
                    }
                    return Map.of("revision", state.policy().getRevision(), "name", name);
                });
    }

    private static void checkNewName(String kind, String name, boolean taken, int count, int maxCount) {
        if (taken) {
            throw new ChangeRefusedException(
                    "there is already a " + kind + " '" + name
                            + "'; to rotate it, create one with another name and then revoke it; if its secret was never shown, revoke it and repeat the request");
        }
        if (count >= maxCount) {
            throw new ChangeRefusedException("there are " + count + " " + kind + "s; the limit is " + maxCount);
        }
    }

    static String parseName(String field, JsonNode value) {
        String name = value.stringValue("");
        if (!ModelSchema.NAME.matcher(name).matches()) {
            throw new InvalidInputException(
                    field + " is " + describeValue(value) + "; expected " + ModelSchema.NAME_RULE);
        }
        return name;
    }

    private static String describeValue(JsonNode value) {
        return value.isMissingNode() ? "missing" : value.toString();
    }
}
