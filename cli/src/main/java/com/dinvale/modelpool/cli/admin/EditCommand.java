package com.dinvale.modelpool.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelEntry;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.artifact.StoredArtifact;
import com.dinvale.modelpool.cli.artifact.StoreOptions;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A read-modify-write of one model or of the pool. If another change of it comes in between, it starts again, so that neither is lost. */
public abstract class EditCommand extends ChangeCommand {
    static final String VERSION_HELP = "A digest, its unique prefix, or a label of the model.";

    private static final long MAX_BACKOFF_NANOS = 200_000_000;

    /** Edits the model {@code name}, or with null every model. */
    final void editModels(
            AdminClient client,
            @Nullable String name,
            String summary,
            boolean reapprove,
            UnaryOperator<ModelPolicy> edit) {
        ChangeOptions options = new ChangeOptions(summary, false, reapprove);
        printChange(
                repeatWhileStale(() -> name == null
                        ? editPool(client, null, options, edit)
                        : editModel(client, name, null, options, edit)),
                name == null ? "the pool" : name);
    }

    /** Edits the model with the name of {@code initial}, which takes its place if the pool has none, and returns the reply. */
    protected final JsonNode editOrCreateModel(
            AdminClient client,
            ModelPolicy initial,
            String summary,
            boolean reapprove,
            UnaryOperator<ModelPolicy> edit) {
        return repeatWhileStale(() ->
                editModel(client, initial.getName(), initial, new ChangeOptions(summary, false, reapprove), edit));
    }

    /** Edits the model {@code name} without any output. */
    protected final void editExistingModel(
            AdminClient client, String name, String summary, UnaryOperator<ModelPolicy> edit) {
        repeatWhileStale(() -> editModel(client, name, null, new ChangeOptions(summary, false, false), edit));
    }

    private static JsonNode repeatWhileStale(Supplier<AdminReply> change) {
        for (int attempt = 1; ; attempt++) {
            AdminReply reply = change.get();
            if (reply.status() != 412 || attempt == MAX_ATTEMPTS) {
                return reply.requireSuccess();
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_NANOS));
        }
    }

    private AdminReply editPool(
            AdminClient client, @Nullable String name, ChangeOptions options, UnaryOperator<ModelPolicy> edit) {
        PoolFile pool = GetCommand.fetchPool(client);
        if (name != null
                && pool.models().stream().noneMatch(model -> model.getName().equals(name))) {
            throw new InvalidInputException("the pool has no model '" + name + "'");
        }
        List<ModelPolicy> models = pool.models().stream()
                .map(model ->
                        name == null || model.getName().equals(name) ? dropInvalidCanary(edit.apply(model)) : model)
                .toList();
        checkEdit(client, pool.models(), models);
        List<ModelPolicy> changed = IntStream.range(0, models.size())
                .filter(index -> !models.get(index).equals(pool.models().get(index)))
                .mapToObj(models::get)
                .toList();
        // A merge does not conflict with the changes of other models, of which a large pool always has some.
        AdminReply reply = sendChange(
                client,
                "/v1/pool?merge",
                new PoolFile(pool.revision(), changed, List.of()).formatJson(),
                pool.revision(),
                options);
        if (reply.status() == 400) {
            // A leader of 0.4.0 cannot merge.
            return sendChange(
                    client,
                    "/v1/pool",
                    new PoolFile(pool.revision(), models, pool.tenants()).formatJson(),
                    pool.revision(),
                    options);
        }
        if (reply.status() == 200
                && !changed.isEmpty()
                && !dryRun
                && reply.parseJson().path("revision").asLong() > pool.revision().orElse(0) + 1) {
            // One of those changes may have given another model something to edit.
            repeatWhileStale(() -> editPool(client, name, options, edit));
        }
        return reply;
    }

    private AdminReply editModel(
            AdminClient client,
            String name,
            @Nullable ModelPolicy initial,
            ChangeOptions options,
            UnaryOperator<ModelPolicy> edit) {
        String path = "/v1/pool/models/" + encodeUriPart(name);
        AdminReply reply = client.sendRequest("GET", path, null);
        if (reply.status() == 404 && initial != null) {
            return sendEntry(client, path, dropInvalidCanary(edit.apply(initial)), 0, options);
        }
        if (reply.status() == 404) {
            // During a rolling upgrade, a leader of 0.4.0 has the model, but not the path.
            return editPool(client, name, options, edit);
        }
        long revision = reply.requireSuccess().path("revision").asLong();
        ModelPolicy before = ModelEntry.parseJson(name, reply.body().getBytes(UTF_8));
        ModelPolicy after = dropInvalidCanary(edit.apply(before));
        checkEdit(client, List.of(before), List.of(after));
        return sendEntry(client, path, after, revision, options);
    }

    private AdminReply sendEntry(
            AdminClient client, String path, ModelPolicy model, long revision, ChangeOptions options) {
        AdminReply reply = sendChange(client, path, ModelEntry.formatJson(model), OptionalLong.of(revision), options);
        // During a rolling upgrade, a leader of 0.5.0 does not know the key import_record.
        return reply.status() == 400 && !model.getImportRecord().isEmpty()
                ? sendEntry(client, path, model.toBuilder().clearImportRecord().build(), revision, options)
                : reply;
    }

    protected static @Nullable ModelPolicy findModel(AdminClient client, String name) {
        AdminReply reply = client.sendRequest("GET", "/v1/pool/models/" + encodeUriPart(name), null);
        if (reply.status() == 404) {
            return null;
        }
        reply.requireSuccess();
        return ModelEntry.parseJson(name, reply.body().getBytes(UTF_8));
    }

    protected static ModelPolicy fetchModel(AdminClient client, String name) {
        ModelPolicy model = findModel(client, name);
        if (model == null) {
            throw new InvalidInputException("the pool has no model '" + name + "'");
        }
        return model;
    }

    protected static int countRevocations(AdminClient client, String name) {
        return VersionLookup.listRevokedDigests(client, name).size();
    }

    /** Returns the digest that {@code text} names, which may be one that the model {@code name} has yet to approve. */
    final String resolveDigest(AdminClient client, String name, String text) {
        return VersionLookup.resolveDigest(client, name, text, () -> {
            try (ArtifactStore store = new StoreOptions().openStore(cluster, StoreGrant.Access.READ)) {
                return store.listArtifacts().stream()
                        .map(StoredArtifact::digest)
                        .toList();
            }
        });
    }

    /** A canary ends when its digest is revoked or becomes the active one. */
    private static ModelPolicy dropInvalidCanary(ModelPolicy model) {
        return ModelSchema.listDigests(model).contains(model.getCanaryDigest())
                        && !model.getCanaryDigest().equals(model.getActiveDigest())
                ? model
                : model.toBuilder().clearCanaryDigest().clearCanaryPercent().build();
    }

    /** May refuse the edit before it is sent. */
    void checkEdit(AdminClient client, List<ModelPolicy> before, List<ModelPolicy> after) {}
}
