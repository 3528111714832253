package com.dinvale.modelpool.api.pool;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.JsonErrors;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.Dump;
import org.snakeyaml.engine.v2.api.DumpSettings;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.schema.CoreSchema;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A pool file, in YAML or JSON. Parsing throws {@link InvalidInputException} with the field, the value and the limit.
 *
 * @param revision the revision that the file was read at
 * @param models after parsing, they lack what only the store knows: artifact sizes, manifest hashes and derived memory
 * @param omitsModels whether the file has only tenants, and no key {@code models}
 */
public record PoolFile(
        OptionalLong revision, List<ModelPolicy> models, List<TenantPolicy> tenants, boolean omitsModels) {
    public static final int MAX_BYTES = 128 << 20;
    public static final int MAX_MODELS = 200_000;

    private static final Pattern OTHER_SPACE = Pattern.compile("[\\t\\u00a0\\u2000-\\u200a\\u202f\\u3000]");
    private static final Pattern TAB_INDENTATION = Pattern.compile("^ *+\\t[ \\t]*+\\S", Pattern.MULTILINE);

    public PoolFile(OptionalLong revision, List<ModelPolicy> models, List<TenantPolicy> tenants) {
        this(revision, models, tenants, false);
    }

    /** Throws if {@code prune} would remove every model, although the file says nothing about models. */
    public void checkPrunable() {
        if (omitsModels) {
            throw new InvalidInputException(
                    "the pool file has tenants but no models, so prune would remove every model;"
                            + " use merge to set only these tenants, or edit the output of 'modelpool get' to remove a tenant."
                            + " To remove every model, add 'models: []'");
        }
    }

    /** Reads JSON if the name ends in {@code .json}, and otherwise YAML. {@code -} is standard input. */
    public static PoolFile readFile(Path file) {
        try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
            byte[] content = input.readNBytes(MAX_BYTES + 1);
            if (content.length > MAX_BYTES) {
                throw new InvalidInputException("the pool file exceeds the limit of " + MAX_BYTES + " bytes");
            }
            return file.toString().toLowerCase(Locale.ROOT).endsWith(".json") ? parseJson(content) : parseYaml(content);
        } catch (IOException e) {
            throw new InvalidInputException("cannot read pool file " + file + ": " + ErrorMessages.describeError(e), e);
        } catch (InvalidInputException e) {
            throw new InvalidInputException(file + ": " + e.getMessage(), e);
        }
    }

    public static PoolFile parseJson(byte[] content) {
        return parseTree(readJsonTree(content));
    }

    static @Nullable Object readJsonTree(byte[] content) {
        try {
            return JsonMapper.shared()
                    .readerFor(Object.class)
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readValue(content);
        } catch (JacksonException e) {
            throw new InvalidInputException("invalid JSON: " + JsonErrors.describeError(e), e);
        }
    }

    public static PoolFile parseYaml(byte[] content) {
        Object tree;
        try {
            tree = readYamlTree(content, false);
        } catch (InvalidInputException e) {
            // The positions that an error names take most of the memory, so only a second pass records them.
            tree = readYamlTree(content, true);
        }
        return parseTree(tree);
    }

    private static @Nullable Object readYamlTree(byte[] content, boolean recordsPositions) {
        LoadSettings settings = LoadSettings.builder()
                .setUseMarks(recordsPositions)
                .setLabel("the pool file")
                .setSchema(new CoreSchema())
                .setCodePointLimit(MAX_BYTES)
                .setMaxAliasesForCollections(4 * MAX_MODELS)
                .build();
        List<Object> documents = new ArrayList<>();
        String text = decodeText(content);
        try {
            // The library rejects tabs in positions where YAML and JSON allow them, and no valid value contains one.
            // The same goes for the no-break and other spaces of text that was pasted from a web page.
            String untabbed = OTHER_SPACE.matcher(text).replaceAll(" ");
            new Load(settings, new LiteralConstructor(settings))
                    .loadAllFromString(untabbed)
                    .forEach(documents::add);
            if (text.contains("<<")) {
                MergeKeyCheck.checkText(untabbed, settings);
            }
        } catch (RuntimeException e) {
            // The library also reports bad input with general exceptions, such as NumberFormatException.
            String advice =
                    TAB_INDENTATION.matcher(text).find() ? "\nthe file is indented with tabs; YAML needs spaces" : "";
            throw new InvalidInputException(
                    "invalid YAML: " + String.valueOf(e.getMessage()).strip() + advice, e);
        } catch (StackOverflowError e) {
            throw new InvalidInputException("invalid YAML: collections are nested too deeply", e);
        }
        documents.removeIf(Objects::isNull);
        if (documents.size() > 1) {
            throw new InvalidInputException("the pool file has " + documents.size() + " YAML documents; expected 1");
        }
        return documents.isEmpty() ? null : documents.getFirst();
    }

    /** Malformed bytes become U+FFFD, which is harmless in a comment and invalid in every key and value. */
    public static String decodeText(byte[] content) {
        try (YamlUnicodeReader reader = new YamlUnicodeReader(new ByteArrayInputStream(content))) {
            // The first read selects the encoding by the byte order mark.
            int _ = reader.read(new char[0]);
            return new String(content, reader.getEncoding());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static PoolFile parseYaml(String text) {
        return parseYaml(text.getBytes(UTF_8));
    }

    private static PoolFile parseTree(@Nullable Object tree) {
        Fields fields = new Fields("", tree, List.of("revision", "models", "tenants"));
        List<ModelPolicy> models = new ArrayList<>();
        Set<String> names = new HashSet<>();
        boolean hasTenants = fields.hasKey("tenants");
        boolean omitsModels = hasTenants && !fields.hasKey("models");
        for (Object entry : omitsModels ? List.of() : fields.getList("models", MAX_MODELS)) {
            ModelPolicy model = ModelSchema.parseModel(models.size(), entry);
            if (!names.add(model.getName())) {
                throw new InvalidInputException(
                        "models[" + models.size() + "].name is '" + model.getName() + "', which an earlier model has");
            }
            models.add(model);
        }
        return new PoolFile(
                fields.hasKey("revision")
                        ? OptionalLong.of(fields.getInteger("revision", 0, Long.MAX_VALUE))
                        : OptionalLong.empty(),
                List.copyOf(models),
                hasTenants ? TenantSchema.parseTenants(fields.getList("tenants", TenantSchema.MAX_TENANTS)) : List.of(),
                omitsModels);
    }

    /** Returns the file as maps, lists and scalars. */
    public Map<String, Object> formatTree() {
        Map<String, Object> tree = new LinkedHashMap<>();
        revision.ifPresent(value -> tree.put("revision", value));
        if (!omitsModels) {
            tree.put("models", models.stream().map(ModelSchema::formatModel).toList());
        }
        if (omitsModels || !tenants.isEmpty()) {
            tree.put("tenants", tenants.stream().map(TenantSchema::formatTenant).toList());
        }
        return tree;
    }

    public String formatJson() {
        return JsonMapper.shared().writeValueAsString(formatTree());
    }

    public String formatYaml() {
        return new Dump(DumpSettings.builder()
                        .setSchema(new CoreSchema())
                        .setDefaultFlowStyle(FlowStyle.BLOCK)
                        .setIndicatorIndent(2)
                        .setIndentWithIndicator(true)
                        .setSplitLines(false)
                        .setDereferenceAliases(true)
                        .build())
                .dumpToString(formatTree());
    }
}
