package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.AdminToken;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Named admin tokens and client keys. A secret appears only in the reply that creates it; the state has its hash. */
public final class CredentialRoutes {
    private static final int MAX_TOKENS = 1000;
    private static final int MAX_KEYS = PolicySnapshot.MAX_REPEATED_KEYS;

    private final StateWriter writer;
    private final StoreAccessRoutes storeRoutes;
    private final UnconfirmedChanges unconfirmed;

    record TokenView(String name, String role) {}

    record KeyView(String name, List<String> models, String tenant, boolean anyTenant) {}

    public CredentialRoutes(StateWriter writer, StoreAccessRoutes storeRoutes) {
        this.storeRoutes = storeRoutes;
        this.writer = writer;
        unconfirmed = new UnconfirmedChanges(writer);
    }

    public void registerRoutes(AdminRoutes routes) {
        routes.addRoute(
                "GET",
                "/v1/tokens",
                _ -> CompletableFuture.completedFuture(Map.of(
                        "tokens",
                        writer.getState().message().getAdminTokensList().stream()
                                .map(token -> new TokenView(token.getName(), token.getMayChange() ? "change" : "view"))
                                .toList())));
        routes.addRoute(
                "POST",
                "/v1/tokens",
                request -> unconfirmed.runChange(
                        request, normalizeBody(request), attempt -> createToken(request, attempt)));
        routes.addRoute("DELETE", "/v1/tokens/{name}", this::revokeToken);
        routes.addRoute(
                "GET",
                "/v1/keys",
                _ -> CompletableFuture.completedFuture(Map.of(
                        "keys",
                        writer.getState().policy().listKeys().stream()
                                .map(key -> new KeyView(
                                        key.getName(),
                                        List.copyOf(key.getModelsList()),
                                        key.getTenant().isEmpty() ? key.getName() : key.getTenant(),
                                        key.getAnyTenant()))
                                .toList())));
        routes.addRoute(
                "POST",
                "/v1/keys",
                request ->
                        unconfirmed.runChange(request, normalizeBody(request), attempt -> createKey(request, attempt)));
        routes.addRoute("DELETE", "/v1/keys/{name}", this::revokeKey);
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
        return writer.commitChange(request.author(), state -> {
                    List<String> names = state.message().getAdminTokensList().stream()
                            .filter(token -> !attempt.isUnshownSecret(token.getTokenSha256()))
                            .map(AdminToken::getName)
                            .toList();
                    checkNewName("token", name, names.contains(name), names.size(), MAX_TOKENS);
                    return state.addTokenIds(StateCommand.newBuilder()
                            .setUnacknowledgedChange(
                                    attempt.createEntry().setSecretSha256(RootToken.hashSecret(secret)))
                            .addRemovedTokens(name)
                            .addAddedTokens(AdminToken.newBuilder()
                                    .setName(name)
                                    .setMayChange(role.equals("change"))
                                    .setTokenSha256(RootToken.hashSecret(secret)))
                            .setHistory(Commands.createHistoryEntry(
                                    request.author(), "create token " + name + " with role " + role)));
                })
                .thenApply(state -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(), Map.of("name", name, "role", role, "token", secret)));
    }

    /** A repeated request also waits for the fence and the grants, so that its 404 is as final as a 200. */
    private CompletableFuture<?> revokeToken(AdminRequest request) {
        String name = request.getParameter("name");
        AtomicBoolean known = new AtomicBoolean();
        return writer.commitChange(request.author(), state -> {
                    known.set(state.message().getAdminTokensList().stream()
                            .anyMatch(token -> token.getName().equals(name)));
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
        if (!body.path("models").isArray() || body.path("models").isEmpty()) {
            throw new InvalidInputException("models must be a list of model names, or [\"*\"] for every model");
        }
        List<String> models = body.path("models")
                .valueStream()
                .map(model -> model.stringValue("").equals("*") ? "*" : parseName("models", model))
                .distinct()
                .toList();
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
        return writer.commitChange(request.author(), state -> {
                    PolicySnapshot policy = state.policy();
                    ClientKey existing = policy.findKey(name);
                    boolean repeated = existing != null && attempt.isUnshownSecret(existing.getKeySha256());
                    checkNewName(
                            "key",
                            name,
                            existing != null && !repeated,
                            policy.getKeyCount() - (repeated ? 1 : 0),
                            MAX_KEYS);
                    return Objects.requireNonNull(Commands.createPolicyChange(
                                    policy,
                                    policy.changeKeys(List.of(key), List.of()),
                                    request.author(),
                                    "create key " + name + " for " + models))
                            .setUnacknowledgedChange(attempt.createEntry().setSecretSha256(key.getKeySha256()));
                })
                .thenApply(state -> new UnconfirmedChanges.Change(
                        state.policy().getRevision(),
                        Map.of("revision", state.policy().getRevision(), "name", name, "key", secret)));
    }

    /** A repeated request also waits for the fence, so that its 404 is as final as a 200. */
    private CompletableFuture<?> revokeKey(AdminRequest request) {
        String name = request.getParameter("name");
        AtomicBoolean known = new AtomicBoolean();
        return writer.commitAndAcknowledge(request.author(), state -> {
                    PolicySnapshot policy = state.policy();
                    known.set(policy.findKey(name) != null);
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
