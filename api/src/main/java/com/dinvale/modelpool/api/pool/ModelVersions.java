package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.DigestList;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelPolicyOrBuilder;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import java.util.ArrayList;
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
    /** As many as the proven versions to which a model can return. */
    private static final int MAX_FORMER_DIGESTS = 8;

    private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");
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
     * {@code version} is empty, or is a label whose requests follow a rollout. A held canary gets none of the latter.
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
        if (!model.containsFormerDigestsByLabel(label) || digest.equals(model.getCanaryDigest())) {
            return digest;
        }
        List<String> formerDigests = listFormerDigests(model, label);
        String settledDigest = getSettledDigest(model);
        String activeDigest = model.getActiveDigest();
        if (!formerDigests.contains(settledDigest)) {
            return digest.equals(settledDigest) && formerDigests.contains(activeDigest) ? "" : digest;
        }
        return activeDigest.equals(digest) || formerDigests.contains(activeDigest) ? "" : settledDigest;
    }

    /** Returns the digests from which rollouts have moved {@code label}, the latest last. */
    private static List<String> listFormerDigests(ModelPolicy model, String label) {
        List<String> digests =
                new ArrayList<>(model.getEarlierDigestsByLabelOrDefault(label, DigestList.getDefaultInstance())
                        .getDigestsList());
        if (model.containsFormerDigestsByLabel(label)) {
            digests.add(model.getFormerDigestsByLabelOrThrow(label));
        }
        return digests;
    }

    /** Returns the digest that serves if the rollout goes no further. */
    private static String getSettledDigest(ModelPolicy model) {
        RolloutRecord record = model.getRollout();
        return record.hasStable() && record.getActive().getStage() != VersionProgress.Stage.COMPLETE
                ? record.getStable().getDigest()
                : model.getActiveDigest();
    }

    /** Gives {@code next}, which replaces {@code before}, the former digests of its labels and its retired number. */
    public static void deriveLabelHistory(ModelPolicy before, ModelPolicy.Builder next) {
        // Only a model from a backup has entries of its own. They count only if its rollout record does.
        if (next.getFormerDigestsByLabelCount() == 0
                || (next.getRollout().getActive().getStage() != VersionProgress.Stage.HALTED
                        && ModelSchema.listDigests(next.build()).contains(getSettledDigest(before)))) {
            ModelPolicy after = next.clearFormerDigestsByLabel().build();
            next.clearEarlierDigestsByLabel().putAllVersionLabels(findReturningLabels(before, after));
            Map.copyOf(next.getVersionLabelsMap()).forEach((label, digest) -> {
                List<String> formerDigests = deriveFormerDigests(before, after, label, digest);
                if (!formerDigests.isEmpty()) {
                    next.putFormerDigestsByLabel(label, formerDigests.removeLast());
                }
                if (!formerDigests.isEmpty()) {
                    next.putEarlierDigestsByLabel(
                            label,
                            DigestList.newBuilder().addAllDigests(formerDigests).build());
                }
            });
        }
        long highestNumber = Math.max(getHighestNumber(before), next.getRetiredVersionNumber());
        if (highestNumber > getHighestNumber(next.clearRetiredVersionNumber())) {
            next.setRetiredVersionNumber(highestNumber);
        }
    }

    /** Returns the highest number that is or has been a label of {@code model}; 0 if there is none. */
    public static long getHighestNumber(ModelPolicyOrBuilder model) {
        return Math.max(
                model.getRetiredVersionNumber(),
                getHighestNumber(model.getVersionLabelsMap().keySet()));
    }

    /** Returns the highest of the {@code labels} that are numbers; 0 if there is none. */
    public static long getHighestNumber(Collection<String> labels) {
        return labels.stream()
                .filter(label -> NUMBER.matcher(label).matches())
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
    }

    /** Returns the labels that {@code after} has lost with their revoked digest, and whose former digest serves in its place. */
    public static Map<String, String> findReturningLabels(ModelPolicy before, ModelPolicy after) {
        Map<String, String> labels = new TreeMap<>();
        List<String> approved = ModelSchema.listDigests(after);
        for (String label : before.getFormerDigestsByLabelMap().keySet()) {
            if (!after.containsVersionLabels(label)
                    && !approved.contains(before.getVersionLabelsOrDefault(label, ""))
                    && listFormerDigests(before, label).contains(after.getActiveDigest())) {
                labels.put(label, after.getActiveDigest());
            }
        }
        return labels;
    }

    /** Returns the former digests of {@code label}, which names {@code digest} after the change from {@code before} to {@code after}. */
    private static List<String> deriveFormerDigests(
            ModelPolicy before, ModelPolicy after, String label, String digest) {
        List<String> formerDigests = listFormerDigests(before, label);
        String previousDigest = before.getVersionLabelsOrDefault(label, "");
        String settledDigest = getSettledDigest(before);
        boolean activated = digest.equals(after.getActiveDigest())
                && !after.getActiveDigest().equals(before.getActiveDigest());
        if (activated && (previousDigest.equals(settledDigest) || formerDigests.contains(settledDigest))) {
            formerDigests.remove(settledDigest);
            formerDigests.add(settledDigest);
        } else if (!digest.equals(previousDigest) && after.containsVersionLabels(label)) {
            formerDigests.clear();
        }
        formerDigests.remove(digest);
        formerDigests.retainAll(ModelSchema.listDigests(after));
        return new ArrayList<>(
                formerDigests.subList(Math.max(0, formerDigests.size() - MAX_FORMER_DIGESTS), formerDigests.size()));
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
