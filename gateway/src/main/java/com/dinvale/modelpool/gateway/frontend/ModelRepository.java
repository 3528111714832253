package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.NamePatterns;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.inference.InferStatistics;
import com.dinvale.modelpool.api.proto.inference.ModelStatistics;
import com.dinvale.modelpool.api.proto.inference.ModelStatisticsResponse;
import com.dinvale.modelpool.api.proto.inference.RepositoryIndexResponse;
import com.dinvale.modelpool.api.proto.inference.StatisticDuration;
import com.dinvale.modelpool.gateway.backend.ReplyCounts;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Triton's repository and statistics calls, which are the same on both protocols. Called on the routing loop. */
final class ModelRepository {
    /** A listing runs on the routing loop, and its reply must fit the buffer of a metadata call. */
    static final int MAX_LISTED_MODELS = 200;

    /** The names of a larger pool are not searched for a key's patterns. */
    private static final int MAX_SEARCHED_MODELS = 2000;

    static final Failure CONTROL_REFUSAL = Failure.createInvalid(
            Reason.FORBIDDEN,
            "a client cannot load or unload a model, because that would bypass its approval; an approved model loads on its"
                    + " first request, and an operator adds one with 'modelpool deploy' or 'modelpool import'");

    private ModelRepository() {}

    static GrpcMethod.Answer listIndex(FrontendState state, @Nullable String clientKey, boolean readyOnly) {
        return listModels(state, clientKey, models -> {
            RepositoryIndexResponse.Builder index = RepositoryIndexResponse.newBuilder();
            for (ModelPolicy model : models) {
                boolean ready = state.backend.isModelReady(model.getName(), "");
                if (ready || !readyOnly) {
                    index.addModelsBuilder()
                            .setName(model.getName())
                            .setVersion(formatActiveVersion(model))
                            .setState(ready ? "READY" : "UNAVAILABLE")
                            .setReason(
                                    ready
                                            ? ""
                                            : model.getActiveDigest().isEmpty() ? "no digest is approved" : "unloaded");
                }
            }
            return index.build();
        });
    }

    /** With an empty {@code name}, it has all models of the key. The counts are this gateway's, over all versions. */
    static GrpcMethod.Answer listStatistics(
            FrontendState state, @Nullable String clientKey, String name, String version) {
        Function<List<ModelPolicy>, Message> encoder = models -> ModelStatisticsResponse.newBuilder()
                .addAllModelStats(models.stream()
                        .map(model -> createStatistics(state, model, version))
                        .toList())
                .build();
        if (name.isEmpty()) {
            return listModels(state, clientKey, encoder);
        }
        Failure failure = Metadata.checkModel(state, clientKey, name, version);
        return failure != null
                ? new GrpcMethod.Refusal(failure)
                : new GrpcMethod.Reply(encoder.apply(
                        List.of(Objects.requireNonNull(state.backend.getPolicy().findModel(name)))));
    }

    private static ModelStatistics createStatistics(FrontendState state, ModelPolicy model, String version) {
        ReplyCounts.Totals totals = state.accounts.sumReplies(model.getName());
        return ModelStatistics.newBuilder()
                .setName(model.getName())
                .setVersion(version.isEmpty() ? formatActiveVersion(model) : version)
                .setInferenceCount(totals.resultCount())
                .setExecutionCount(totals.resultCount())
                .setInferenceStats(InferStatistics.newBuilder()
                        .setSuccess(StatisticDuration.newBuilder()
                                .setCount(totals.resultCount())
                                .setNs(totals.latencyNanos()))
                        .setFail(StatisticDuration.newBuilder().setCount(totals.failureCount())))
                .build();
    }

    private static String formatActiveVersion(ModelPolicy model) {
        List<String> labels = ModelVersions.listLabels(model, model.getActiveDigest());
        return labels.isEmpty() ? model.getActiveDigest() : labels.getFirst();
    }

    private static GrpcMethod.Answer listModels(
            FrontendState state, @Nullable String clientKey, Function<List<ModelPolicy>, Message> encoder) {
        PolicySnapshot policy = state.backend.getPolicy();
        Failure failure = state.checkLease(policy.getRevision(), "");
        failure = failure != null ? failure : Metadata.checkServer(state, clientKey);
        if (failure != null) {
            return new GrpcMethod.Refusal(failure);
        }
        List<String> patterns = state.routingLoop.clientKeys.listModelPatterns(policy, clientKey);
        List<String> names = patterns.stream().noneMatch(pattern -> pattern.endsWith("*"))
                ? patterns.stream().filter(policy::hasModel).distinct().toList()
                : policy.getModelCount() > MAX_SEARCHED_MODELS
                        ? null
                        : policy.listModelNames().stream()
                                .filter(name -> NamePatterns.matchesAny(patterns, name))
                                .toList();
        if (names == null || names.size() > MAX_LISTED_MODELS) {
            return new GrpcMethod.Refusal(Failure.createInvalid(
                    Reason.TOO_LARGE,
                    "a gateway lists at most " + MAX_LISTED_MODELS
                            + " models, and matches patterns only in a pool of up to " + MAX_SEARCHED_MODELS
                            + "; use a client key that names its models, or 'modelpool get'"));
        }
        return new GrpcMethod.Reply(encoder.apply(names.stream()
                .sorted()
                .map(name -> Objects.requireNonNull(policy.findModel(name)))
                .toList()));
    }
}
