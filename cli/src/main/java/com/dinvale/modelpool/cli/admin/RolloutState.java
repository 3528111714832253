package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The versions of one model, from the reply of {@code GET /v1/rollouts/NAME}. */
public record RolloutState(JsonNode reply) {
    /** For a model that the pool does not have, every digest is empty. */
    public static RolloutState fetchState(AdminClient client, String name) {
        AdminReply reply = client.sendRequest("GET", "/v1/rollouts/" + AdminCommand.encodeUriPart(name), null);
        return new RolloutState(reply.status() == 404 ? MissingNode.getInstance() : reply.requireSuccess());
    }

    /** Returns the digest that serves if the rollout goes no further. */
    public String getStableDigest() {
        return reply.at("/stable_version/digest")
                .asString(reply.path("active_digest").asString(""));
    }

    /** Returns the active digest, or the stable one if the rollout has halted. */
    public String getTargetDigest() {
        return isHalted() ? getStableDigest() : reply.path("active_digest").asString("");
    }

    /** Returns the highest number that is or has been a label of the model. */
    public long getHighestNumber() {
        return reply.path("highest_version_number").asLong(0);
    }

    public List<String> listProvenDigests() {
        return reply.path("proven_versions")
                .valueStream()
                .map(version -> version.path("digest").asString())
                .toList();
    }

    public String getImportRecord() {
        return reply.path("import_record").asString("");
    }

    private boolean isHalted() {
        return reply.path("halted").asBoolean(false);
    }

    /** Returns whether the pool has the settings of {@code digest}, as the held canary or as a proven version. */
    public boolean hasDefinition(String digest) {
        return findVersion(digest) != null;
    }

    /**
     * Returns {@code model}, whose active digest is no longer approved, with the last proven version that still is. Without one,
     * the last approved digest is active, and does not inherit the batching of the revoked one.
     */
    ModelPolicy activateTakeover(ModelPolicy model) {
        List<String> approved = ModelSchema.listDigests(model);
        // A leader of release 0.5.0 reports only takeover_version.
        JsonNode proven = Stream.concat(
                        reply.path("proven_versions").valueStream(), Stream.of(reply.path("takeover_version")))
                .filter(version -> approved.contains(version.path("digest").asString("")))
                .reduce((_, later) -> later)
                .orElse(null);
        if (proven != null) {
            return RolloutCommand.activateVersion(model, proven);
        }
        if (approved.isEmpty()) {
            return model.toBuilder().clearActiveDigest().build();
        }
        JsonNode known = findAnyVersion(approved.getLast());
        return known != null
                ? RolloutCommand.activateVersion(model, known)
                : model.toBuilder()
                        .setActiveDigest(approved.getLast())
                        .clearMaxBatchSize()
                        .build();
    }

    /** As {@link #findVersion}, but also for a digest that is only approved. A leader of release 0.5.0 does not list those. */
    private @Nullable JsonNode findAnyVersion(String digest) {
        JsonNode known = findVersion(digest);
        return known != null
                ? known
                : reply.path("idle_versions")
                        .valueStream()
                        .filter(version -> version.path("digest").asString().equals(digest))
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the definition of {@code digest} as the held canary or as a proven version, or null if it is neither. */
    private @Nullable JsonNode findVersion(String digest) {
        if (reply.at("/canary_version/digest").asString("").equals(digest)) {
            return reply.path("canary_version");
        }
        return reply.path("proven_versions")
                .valueStream()
                .filter(version -> version.path("digest").asString().equals(digest))
                .reduce((_, later) -> later)
                .orElse(null);
    }

    /**
     * Returns {@code model} with the active digest {@code digest}. An approved one gets the settings that the pool has for it. A new one gets
     * those of the active version, or of the stable one if the active one has halted.
     */
    public ModelPolicy.Builder activateDigest(ModelPolicy model, String digest) {
        if (digest.equals(model.getActiveDigest())) {
            return model.toBuilder();
        }
        JsonNode known = findAnyVersion(digest);
        JsonNode version = known == null && isHalted() ? reply.path("stable_version") : known;
        return (version == null ? model : RolloutCommand.activateVersion(model, version))
                .toBuilder().setActiveDigest(digest);
    }
}
