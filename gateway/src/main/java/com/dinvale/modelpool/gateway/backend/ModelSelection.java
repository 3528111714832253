package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the models that have series in {@code /metrics}, so that its size is bounded: those with a reserve, and then the
 * busiest. The replies of all others are counted together, so a sum over the models stays exact and never falls.
 */
final class ModelSelection {
    /** No model can have this name. */
    static final String OTHER_MODELS = "(other)";

    private static final int MAX_SERIES_BYTES = 3_500_000;

    /** For the models with a reserve that exceed {@link #MAX_SERIES_BYTES}, which have one series each. */
    private static final int MAX_BRIEF_BYTES = 1_000_000;

    /** The weight of a scrape's replies in the next choice. It keeps a model's series through short pauses. */
    private static final double SCORE_DECAY = 0.9;

    /** A chosen model. {@code brief} says that it has only the series of {@link ModelMetric#BRIEF}. */
    record Choice(String name, boolean brief, ReplyCounts replies, double score) {}

    private final ReplyCounts otherReplies = new ReplyCounts();
    private Map<String, Choice> choices = Map.of();

    ReplyCounts getOtherReplies() {
        return otherReplies;
    }

    /** {@code recentReplies} are those since the previous call, by model. Returns the chosen models, sorted by name. */
    List<Choice> selectModels(PolicySnapshot policy, Map<String, ReplyCounts> recentReplies) {
        Map<String, Double> scores = new HashMap<>();
        choices.forEach((name, choice) -> scores.put(name, SCORE_DECAY * choice.score()));
        recentReplies.forEach((name, replies) -> scores.merge(name, (double) replies.countReplies(), Double::sum));
        Map<String, Choice> next = new HashMap<>();
        int seriesBytes = 0;
        int briefBytes = 0;
        for (String name : rankModels(policy, scores)) {
            ModelPolicy model = policy.findModel(name);
            if (model == null) {
                continue;
            }
            seriesBytes += seriesBytes > MAX_SERIES_BYTES ? 0 : ModelMetric.estimateBytes(model);
            boolean brief = seriesBytes > MAX_SERIES_BYTES;
            briefBytes += brief ? ModelMetric.estimateLineBytes(model) : 0;
            if (brief && (!PolicySnapshot.hasReserve(model) || briefBytes > MAX_BRIEF_BYTES)) {
                break;
            }
            Choice previous = choices.get(name);
            ReplyCounts replies = previous == null || brief ? new ReplyCounts() : previous.replies();
            next.put(name, new Choice(name, brief, replies, scores.getOrDefault(name, 0.0)));
        }
        choices = next;
        recentReplies.forEach((name, replies) -> {
            Choice choice = next.get(name);
            replies.moveTo(choice == null || choice.brief() ? otherReplies : choice.replies());
        });
        return next.values().stream().sorted(Comparator.comparing(Choice::name)).toList();
    }

    private static Set<String> rankModels(PolicySnapshot policy, Map<String, Double> scores) {
        Comparator<String> busiestFirst = Comparator.comparingDouble(name -> -scores.getOrDefault(name, 0.0));
        Set<String> names = new LinkedHashSet<>();
        policy.listReservedModels().stream()
                .map(ModelPolicy::getName)
                .sorted(busiestFirst)
                .forEach(names::add);
        List<String> busyNames = new ArrayList<>(scores.keySet());
        busyNames.sort(busiestFirst);
        names.addAll(busyNames);
        // Counters start at 0 in a pool whose models may all fit, or rate() would miss their first burst.
        if (policy.getModelCount() <= MAX_SERIES_BYTES / ModelMetric.estimateBytes(ModelPolicy.getDefaultInstance())) {
            policy.listModels().forEach(model -> names.add(model.getName()));
        }
        return names;
    }
}
