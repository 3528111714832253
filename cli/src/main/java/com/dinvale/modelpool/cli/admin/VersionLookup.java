package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.Environments;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Turns the version in a command into a digest. */
final class VersionLookup {
    private VersionLookup() {}

    /**
     * Accepts a digest, a label of the model {@code name}, or the prefix of one digest: an approved one, else a revoked one, else
     * one of {@code storedDigests}. Without {@code name}, the digests of all models count.
     */
    static String resolveDigest(
            AdminClient client, @Nullable String name, String text, Supplier<List<String>> storedDigests) {
        if (Digests.isDigest(text)) {
            return Digests.parseDigest(text);
        }
        List<ModelPolicy> models =
                name == null ? GetCommand.fetchPool(client).models() : List.of(EditCommand.fetchModel(client, name));
        if (name != null && models.getFirst().containsVersionLabels(text)) {
            return models.getFirst().getVersionLabelsOrThrow(text);
        }
        List<Supplier<List<String>>> sources = List.of(
                () -> models.stream()
                        .<String>mapMulti((model, sink) -> {
                            ModelSchema.listDigests(model).forEach(sink);
                            Environments.listDigests(model).forEach(sink);
                        })
                        .toList(),
                () -> listRevokedDigests(client, name),
                storedDigests);
        // The candidates accumulate, so that an ambiguous prefix stays ambiguous.
        List<String> digests = new ArrayList<>();
        for (int index = 0; index < sources.size() && ModelVersions.isDigestPrefix(text); index++) {
            digests.addAll(sources.get(index).get());
            String digest = ModelVersions.findByPrefix(text, digests);
            if (digest != null) {
                return digest;
            }
        }
        throw new InvalidInputException(
                name == null
                        ? "digest '" + text
                                + "' is not 'sha256:' followed by 64 hex digits, or the unique prefix of one"
                        : "model '" + name + "' has no version '" + text + "'; "
                                + ModelVersions.describeVersions(models.getFirst()));
    }

    /** As {@link #resolveDigest}, and also accepts a label that the revocation of its digest has removed, so that it can be repeated. */
    static String resolveRevocation(AdminClient client, @Nullable String name, String text) {
        if (name != null
                && !Digests.isDigest(text)
                && !EditCommand.fetchModel(client, name).containsVersionLabels(text)) {
            for (JsonNode entry : listRevocations(client, name).reversed()) {
                if (entry.path("labels")
                        .valueStream()
                        .anyMatch(label -> label.asString().equals(text))) {
                    return entry.path("digest").asString();
                }
            }
        }
        return resolveDigest(client, name, text, List::of);
    }

    static List<String> listRevokedDigests(AdminClient client, @Nullable String name) {
        return listRevocations(client, name).stream()
                .map(entry -> entry.path("digest").asString())
                .toList();
    }

    private static List<JsonNode> listRevocations(AdminClient client, @Nullable String name) {
        return client.getJson("/v1/revocations")
                .path("revocations")
                .valueStream()
                .filter(entry -> name == null || entry.path("model").asString().equals(name))
                .toList();
    }
}
