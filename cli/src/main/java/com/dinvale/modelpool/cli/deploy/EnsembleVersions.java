package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.cli.admin.RolloutState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the versions of a model that the steps of serving ensembles name. */
final class EnsembleVersions {
    private EnsembleVersions() {}

    /**
     * Returns one of the {@code ensembles} for each digest of {@code model} that it names.
     *
     * @param stableDigest counts as named by an ensemble that an earlier release has imported, whose steps are unknown
     */
    static Map<String, String> findNamedDigests(
            ModelPolicy model, String stableDigest, List<String> ensembles, Function<String, RolloutState> fetcher) {
        Map<String, String> ensemblesByDigest = new TreeMap<>();
        for (String ensemble : ensembles) {
            RolloutState rollout = fetcher.apply(ensemble);
            ImportRecord record = new ImportRecord(rollout.getImportRecord());
            if (record.formatText().isEmpty() && !rollout.getStableDigest().isEmpty()) {
                ensemblesByDigest.put(stableDigest, ensemble);
            }
            Stream.of(
                            rollout.getStableDigest(),
                            rollout.getTargetDigest(),
                            record.getValue(ImportRecord.Key.HELD_DIGEST))
                    .flatMap(digest -> record.listSteps(digest).stream())
                    .filter(step -> step.modelName().equals(model.getName()))
                    .forEach(step ->
                            ensemblesByDigest.put(model.getVersionLabelsOrDefault(step.version(), ""), ensemble));
        }
        ensemblesByDigest.remove("");
        return ensemblesByDigest;
    }
}
