package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of a model's versions: a label from {@code version_labels}, a digest, or the unique prefix of a digest. */
public final class ModelVersions {
    static final String KEY = "version_labels";

    private static final int MAX_LABEL_COUNT = 1024;
    private static final int MAX_LISTED_LABELS = 10;
    private static final Pattern DIGEST_PREFIX = Pattern.compile("(sha256:)?[0-9a-f]{6,64}");

    private ModelVersions() {}

    /** A label of a digest that is not approved is dropped, so that a revocation needs no other edit. */
    static void parseLabels(Fields fields, ModelPolicy.Builder model) {
        Map<String, String> labels = fields.getTextMapping(KEY);
        String path = fields.getPath(KEY);
        if (labels.size() > MAX_LABEL_COUNT) {
            throw new InvalidInputException(
                    path + " has " + labels.size() + " entries; the limit is " + MAX_LABEL_COUNT);
        }
        List<String> approved = ModelSchema.listDigests(model.build());
        new TreeMap<>(labels).forEach((label, text) -> {
            checkLabel(path + " has the label", label);
            String digest = Fields.parseScalar(path + "." + label, text, Digests::parseDigest);
            if (approved.contains(digest)) {
                model.putVersionLabels(label, digest);
            }
        });
    }

    /** {@code subject} begins the error message. */
    public static void checkLabel(String subject, String label) {
        if (!ModelSchema.NAME.matcher(label).matches()) {
            throw new InvalidInputException(
                    subject + " " + Fields.describeValue(label) + "; expected " + ModelSchema.NAME_RULE);
        }
    }

    /**
     * Returns the approved digest that {@code version} names, and otherwise {@code version} in lower case. The result is empty if
     * {@code version} is empty, or is a label whose requests follow a rollout like those that name no version.
     */
    public static String resolveVersion(ModelPolicy model, String version) {
        if (version.isEmpty()) {
            return version;
        }
        if (model.containsVersionLabels(version)) {
            return resolveLabel(model, version);
        }
        String digest = findByPrefix(version, ModelSchema.listDigests(model));
        return digest == null ? version.toLowerCase(Locale.ROOT) : digest;
    }

    private static String resolveLabel(ModelPolicy model, String label) {
        String digest = model.getVersionLabelsOrThrow(label);
        String formerDigest = model.getFormerDigestsByLabelOrDefault(label, "");
        if (!formerDigest.equals(getSettledDigest(model)) || digest.equals(model.getCanaryDigest())) {
            return digest;
        }
        String activeDigest = model.getActiveDigest();
        boolean thirdDigestServes =
                model.getCanaryPercent() > 0 || !(activeDigest.equals(digest) || activeDigest.equals(formerDigest));
        if (!thirdDigestServes) {
            return "";
        }
        // From this stage on, the former digest loses its replicas.
        boolean rolling = model.getRollout().getActive().getStage() == VersionProgress.Stage.ROLLING;
        return rolling && activeDigest.equals(digest) ? digest : formerDigest;
    }

    /** Returns the digest that serves if the rollout goes no further. */
    private static String getSettledDigest(ModelPolicy model) {
        RolloutRecord record = model.getRollout();
        return record.hasStable() && record.getActive().getStage() != VersionProgress.Stage.COMPLETE
                ? record.getStable().getDigest()
                : model.getActiveDigest();
    }

    /** Returns the labels that {@code after} has lost with their revoked digest, and whose former digest serves in its place. */
    public static Map<String, String> findReturningLabels(ModelPolicy before, ModelPolicy after) {
        Map<String, String> labels = new TreeMap<>();
        List<String> approved = ModelSchema.listDigests(after);
        before.getFormerDigestsByLabelMap().forEach((label, formerDigest) -> {
            if (!after.containsVersionLabels(label)
                    && !approved.contains(before.getVersionLabelsOrDefault(label, ""))
                    && formerDigest.equals(after.getActiveDigest())) {
                labels.put(label, formerDigest);
            }
        });
        return labels;
    }

    /** Returns {@code former_digests_by_label} for the change from {@code before} to {@code after}. */
    public static Map<String, String> deriveFormerDigests(ModelPolicy before, ModelPolicy after) {
        Map<String, String> formerDigests = new TreeMap<>();
        String settledDigest = getSettledDigest(before);
        boolean activated = !after.getActiveDigest().equals(before.getActiveDigest());
        after.getVersionLabelsMap().forEach((label, digest) -> {
            String previousDigest = before.getVersionLabelsOrDefault(label, "");
            String formerDigest = before.getFormerDigestsByLabelOrDefault(label, "");
            if (digest.equals(previousDigest)) {
                formerDigests.put(label, formerDigest);
            } else if (activated
                    && digest.equals(after.getActiveDigest())
                    && !digest.equals(settledDigest)
                    && (previousDigest.equals(settledDigest) || formerDigest.equals(settledDigest))) {
                formerDigests.put(label, settledDigest);
            }
        });
        formerDigests.values().retainAll(ModelSchema.listDigests(after));
        return formerDigests;
    }

    public static boolean isDigestPrefix(String text) {
        return DIGEST_PREFIX.matcher(text.toLowerCase(Locale.ROOT)).matches();
    }

    /** Returns the only one of {@code digests} that begins with {@code text}, which has at least 6 hex digits, or null. */
    public static @Nullable String findByPrefix(String text, Collection<String> digests) {
        String prefix = text.toLowerCase(Locale.ROOT);
        if (!isDigestPrefix(prefix)) {
            return null;
        }
        int offset = prefix.startsWith(Digests.PREFIX) ? 0 : Digests.PREFIX.length();
        List<String> matches = digests.stream()
                .filter(digest -> digest.startsWith(prefix, offset))
                .distinct()
                .toList();
        return matches.size() == 1 ? matches.getFirst() : null;
    }

    /** Returns the labels of {@code digest} in alphabetical order. */
    public static List<String> listLabels(ModelPolicy model, String digest) {
        return model.getVersionLabelsMap().entrySet().stream()
                .filter(entry -> entry.getValue().equals(digest))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    /** Says which versions {@code model} has, for the error about another. */
    public static String describeVersions(ModelPolicy model) {
        List<String> labels =
                model.getVersionLabelsMap().keySet().stream().sorted().toList();
        return "a version is "
                + (labels.isEmpty()
                        ? ""
                        : "one of the labels "
                                + String.join(", ", labels.subList(0, Math.min(MAX_LISTED_LABELS, labels.size())))
                                + (labels.size() > MAX_LISTED_LABELS ? ", ..., " : ", "))
                + "an approved digest or its unique prefix of at least 6 hex digits";
    }
}
