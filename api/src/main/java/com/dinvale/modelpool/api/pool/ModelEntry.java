package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** One model's entry of the pool file, with that model's own revision, as {@code /v1/pool/models/NAME} has it. */
public final class ModelEntry {
    /** Only in the body of a change. It is no part of the pool file, and a change without it keeps the model's. */
    private static final String IMPORT_RECORD_KEY = "import_record";

    private static final int MAX_IMPORT_RECORD_LENGTH = 32 << 10;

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
        Object importRecord = Objects.requireNonNullElse(entry.remove(IMPORT_RECORD_KEY), "");
        if (!(importRecord instanceof String text) || text.length() > MAX_IMPORT_RECORD_LENGTH) {
            throw new InvalidInputException(
                    IMPORT_RECORD_KEY + " is not a string of at most " + MAX_IMPORT_RECORD_LENGTH + " characters");
        }
        ModelPolicy model = ModelSchema.parseModel(0, entry).toBuilder()
                .setImportRecord(text)
                .build();
        if (!model.getName().equals(name)) {
            throw new InvalidInputException(
                    "name is '" + model.getName() + "' in the body, but '" + name + "' in the path");
        }
        return model;
    }

    /** Returns the body of a change: the entry without its revision. */
    public static String formatJson(ModelPolicy model) {
        Map<String, Object> entry = ModelSchema.formatModel(model);
        if (!model.getImportRecord().isEmpty()) {
            entry.put(IMPORT_RECORD_KEY, model.getImportRecord());
        }
        return JsonMapper.shared().writeValueAsString(entry);
    }

    /** Returns the entry as maps, lists and scalars. */
    public static Map<String, Object> formatTree(ModelPolicy model, long termStartRevision) {
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("revision", getRevision(model, termStartRevision));
        tree.putAll(ModelSchema.formatModel(model));
        return tree;
    }
}
