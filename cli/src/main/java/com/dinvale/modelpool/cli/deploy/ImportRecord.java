package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.cli.deploy.TritonConfig.VersionedStep;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * What was last read from a model's Triton directory. The pool stores it beside the model's entry, so that the next import can
 * tell a change of the repository from a change by an operator. Mutable.
 */
final class ImportRecord {
    /** A value of the last import. */
    enum Key {
        /** The label and source digest of the highest selected version. */
        ACTIVE_SOURCE,
        /** The same for the second highest; empty if there is none. */
        CANARY_SOURCE,
        /** The digest that was held as a canary of 0%; empty if there is none. */
        HELD_DIGEST,
        MAX_BATCH_SIZE,
        /** The digest of the environment in the repository; empty if there is none. */
        ENVIRONMENT,
        /** The digest that {@code --environment} has last named. */
        ENVIRONMENT_OPTION,
        /** Not empty if {@code deploy} has created the model, so that none of its versions is an import by release 0.5.0. */
        CREATED_BY
    }

    private static final String STEPS_KEY = "STEPS_BY_DIGEST";
    private static final String ENSEMBLES_KEY = "ENSEMBLES";
    private static final String REPOSITORY_ENVIRONMENTS_KEY = "REPOSITORY_ENVIRONMENTS";

    private final ObjectNode fields;

    /** A {@code text} that is not a JSON object counts as no record. */
    ImportRecord(String text) {
        fields = parseJson(text) instanceof ObjectNode object ? object : JsonNodeFactory.instance.objectNode();
    }

    private static @Nullable JsonNode parseJson(String text) {
        try {
            return JsonMapper.shared().readTree(text);
        } catch (JacksonException e) {
            return null;
        }
    }

    /** Returns the empty string if nothing is recorded. */
    String formatText() {
        return fields.isEmpty() ? "" : fields.toString();
    }

    /** Returns null if no import has recorded {@code key}. */
    @Nullable
    String findValue(Key key) {
        return fields.path(key.name()).stringValue(null);
    }

    String getValue(Key key) {
        return Objects.requireNonNullElse(findValue(key), "");
    }

    /** Returns whether {@code value} differs from the recorded one, or none was recorded. */
    boolean replaceValue(Key key, String value) {
        boolean changed = !value.equals(findValue(key));
        fields.put(key.name(), value);
        return changed;
    }

    /** Returns whether the environment {@code digest} came from {@code EXECUTION_ENV_PATH}, and not from an operator. */
    boolean isRepositoryEnvironment(String digest) {
        return fields.path(REPOSITORY_ENVIRONMENTS_KEY).has(digest);
    }

    /** If {@code digest} is new, records it and discards the environments that are not in {@code retainedDigests}. */
    void addRepositoryEnvironment(String digest, List<String> retainedDigests) {
        if (!isRepositoryEnvironment(digest)) {
            ObjectNode environments = fields.path(REPOSITORY_ENVIRONMENTS_KEY) instanceof ObjectNode known
                    ? known
                    : fields.putObject(REPOSITORY_ENVIRONMENTS_KEY);
            environments.retain(retainedDigests).put(digest, true);
        }
    }

    void removeRepositoryEnvironment(String digest) {
        if (fields.path(REPOSITORY_ENVIRONMENTS_KEY) instanceof ObjectNode environments) {
            environments.remove(digest);
        }
    }

    boolean hasSteps() {
        return fields.has(STEPS_KEY);
    }

    /** Returns the steps of the ensemble's version {@code digest} that name a version. */
    List<VersionedStep> listSteps(String digest) {
        return fields.path(STEPS_KEY)
                .path(digest)
                .valueStream()
                .map(step -> new VersionedStep(
                        step.path(0).asString(""), step.path(1).asString("")))
                .toList();
    }

    /** Records the {@code steps} of {@code digest}, and discards those of other digests than {@code retainedDigests}. */
    void putSteps(String digest, List<VersionedStep> steps, Set<String> retainedDigests) {
        if (steps.isEmpty() && !hasSteps()) {
            return;
        }
        ArrayNode entries = JsonNodeFactory.instance.arrayNode();
        steps.forEach(step -> entries.addArray().add(step.modelName()).add(step.version()));
        ObjectNode stepsByDigest =
                fields.path(STEPS_KEY) instanceof ObjectNode known ? known : fields.putObject(STEPS_KEY);
        stepsByDigest.retain(retainedDigests).set(digest, entries);
    }

    /** Returns the ensembles that have named a version of this model. */
    List<String> listEnsembles() {
        return fields.path(ENSEMBLES_KEY)
                .valueStream()
                .map(name -> name.asString(""))
                .toList();
    }

    /** Returns whether {@code name} is new. */
    boolean addEnsemble(String name) {
        if (listEnsembles().contains(name)) {
            return false;
        }
        (fields.path(ENSEMBLES_KEY) instanceof ArrayNode known ? known : fields.putArray(ENSEMBLES_KEY)).add(name);
        return true;
    }
}
