package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** One model's entry of the pool file, with that model's own revision, as {@code /v1/pool/models/NAME} has it. */
public final class ModelEntry {
    private ModelEntry() {}

    /**
     * A leader of release 0.4.0 stores no revision. Such a model has {@code termStartRevision}, the pool's revision when the
     * current leader was elected, which differs after any change under another leader.
     */
    public static long getRevision(ModelPolicy model, long termStartRevision) {
        return model.getRevision() == 0 ? termStartRevision : model.getRevision();
    }

    /** Returns {@code next} with the revision of {@code previous} if their entries are equal, and else with {@code revision}. */
    public static ModelPolicy assignRevision(ModelPolicy next, @Nullable ModelPolicy previous, long revision) {
        return next.toBuilder()
                .setRevision(
                        previous != null && ModelSchema.formatModel(previous).equals(ModelSchema.formatModel(next))
                                ? previous.getRevision()
                                : revision)
                .build();
    }

    /** Parses the entry of the model {@code name}. It may omit {@code name}, and its {@code revision} is ignored. */
    public static ModelPolicy parseJson(String name, byte[] content) {
        if (!(PoolFile.readJsonTree(content) instanceof Map<?, ?> fields)) {
            throw new InvalidInputException(
                    "the body is not a JSON object; expected one entry of a pool file's models");
        }
        Map<Object, @Nullable Object> entry = new LinkedHashMap<>(fields);
        entry.keySet().removeIf(key -> key.toString().equalsIgnoreCase("revision"));
        if (entry.keySet().stream().noneMatch(key -> key.toString().equalsIgnoreCase("name"))) {
            entry.put("name", name);
        }
        ModelPolicy model = ModelSchema.parseModel(0, entry);
        if (!model.getName().equals(name)) {
            throw new InvalidInputException(
                    "name is '" + model.getName() + "' in the body, but '" + name + "' in the path");
        }
        return model;
    }

    /** Returns the entry without its revision. */
    public static String formatJson(ModelPolicy model) {
        return JsonMapper.shared().writeValueAsString(ModelSchema.formatModel(model));
    }

    /** Returns the entry as maps, lists and scalars. */
    public static Map<String, Object> formatTree(ModelPolicy model, long termStartRevision) {
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("revision", getRevision(model, termStartRevision));
        tree.putAll(ModelSchema.formatModel(model));
        return tree;
    }
}
