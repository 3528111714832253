package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.health.HealthCheckRequest;
import com.dinvale.modelpool.api.proto.health.HealthCheckResponse;
import com.dinvale.modelpool.api.proto.health.HealthCheckResponse.ServingStatus;
import com.dinvale.modelpool.api.proto.inference.ModelConfigResponse;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataRequest;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.proto.inference.ModelReadyResponse;
import com.dinvale.modelpool.api.proto.inference.ModelStatisticsRequest;
import com.dinvale.modelpool.api.proto.inference.RepositoryIndexRequest;
import com.dinvale.modelpool.api.proto.inference.ServerLiveResponse;
import com.dinvale.modelpool.api.proto.inference.ServerReadyResponse;
import com.dinvale.modelpool.core.routing.Router;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gRPC methods other than {@code ModelInfer}. */
enum GrpcMethod {
    SERVER_LIVE,
    SERVER_READY,
    SERVER_METADATA,
    MODEL_READY,
    MODEL_METADATA,
    MODEL_CONFIG,
    MODEL_STATISTICS,
    REPOSITORY_INDEX,
    REPOSITORY_CONTROL,
    HEALTH_CHECK,
    HEALTH_WATCH,
    REFLECTION;

    static final String SERVICE_NAME = "inference.GRPCInferenceService";
    static final String SERVICE_PATH = "/" + SERVICE_NAME + "/";

    /** What a request message gets. */
    sealed interface Answer {}

    record Reply(MessageLite message) implements Answer {}

    record Refusal(Failure failure) implements Answer {}

    static @Nullable GrpcMethod findByPath(String path) {
        return switch (path) {
            case SERVICE_PATH + "ServerLive" -> SERVER_LIVE;
            case SERVICE_PATH + "ServerReady" -> SERVER_READY;
            case SERVICE_PATH + "ServerMetadata" -> SERVER_METADATA;
            case SERVICE_PATH + "ModelReady" -> MODEL_READY;
            case SERVICE_PATH + "ModelMetadata" -> MODEL_METADATA;
            case SERVICE_PATH + "ModelConfig" -> MODEL_CONFIG;
            case SERVICE_PATH + "ModelStatistics" -> MODEL_STATISTICS;
            case SERVICE_PATH + "RepositoryIndex" -> REPOSITORY_INDEX;
            case SERVICE_PATH + "RepositoryModelLoad", SERVICE_PATH + "RepositoryModelUnload" -> REPOSITORY_CONTROL;
            case "/grpc.health.v1.Health/Check" -> HEALTH_CHECK;
            case "/grpc.health.v1.Health/Watch" -> HEALTH_WATCH;
            case "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
                    "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo" -> REFLECTION;
            default -> null;
        };
    }

    MetadataLimit.Kind getKind() {
        return switch (this) {
            case SERVER_LIVE, SERVER_READY, HEALTH_CHECK, HEALTH_WATCH -> MetadataLimit.Kind.HEALTH;
            case MODEL_STATISTICS, REPOSITORY_INDEX -> MetadataLimit.Kind.LISTING;
            case SERVER_METADATA, MODEL_READY, MODEL_METADATA, MODEL_CONFIG, REPOSITORY_CONTROL, REFLECTION ->
                MetadataLimit.Kind.DESCRIPTION;
        };
    }

    /** Implements a {@link QueryQueue.Source}. */
    Runnable answerMessage(FrontendState state, @Nullable String clientKey, byte[] message, Consumer<Answer> receiver) {
        try {
            switch (this) {
                case SERVER_LIVE ->
                    receiver.accept(new Reply(
                            ServerLiveResponse.newBuilder().setLive(true).build()));
                case SERVER_READY ->
                    receiver.accept(new Reply(ServerReadyResponse.newBuilder()
                            .setReady(state.backend.isReady())
                            .build()));
                case HEALTH_CHECK, HEALTH_WATCH ->
                    receiver.accept(answerHealth(
                            state, HealthCheckRequest.parseFrom(message).getService()));
                case SERVER_METADATA, REFLECTION -> {
                    Failure failure = Metadata.checkServer(state, clientKey);
                    receiver.accept(
                            failure != null
                                    ? new Refusal(failure)
                                    : new Reply(
                                            this == REFLECTION
                                                    ? GrpcReflection.answerRequest(message)
                                                    : Metadata.SERVER));
                }
                case MODEL_STATISTICS -> {
                    ModelStatisticsRequest request = ModelStatisticsRequest.parseFrom(message);
                    receiver.accept(
                            ModelRepository.listStatistics(state, clientKey, request.getName(), request.getVersion()));
                }
                case REPOSITORY_INDEX ->
                    receiver.accept(ModelRepository.listIndex(
                            state,
                            clientKey,
                            RepositoryIndexRequest.parseFrom(message).getReady()));
                case REPOSITORY_CONTROL -> receiver.accept(new Refusal(ModelRepository.CONTROL_REFUSAL));
                // The three requests have the same fields.
                case MODEL_READY, MODEL_METADATA, MODEL_CONFIG -> {
                    ModelMetadataRequest request = ModelMetadataRequest.parseFrom(message);
                    Consumer<@Nullable Failure> onChecked = failure ->
                            receiver.accept(failure != null ? new Refusal(failure) : answerModel(state, request));
                    if (this == MODEL_READY) {
                        onChecked.accept(
                                Metadata.checkModel(state, clientKey, request.getName(), request.getVersion()));
                    } else {
                        return Metadata.awaitModel(
                                state, clientKey, request.getName(), request.getVersion(), onChecked);
                    }
                }
            }
        } catch (InvalidProtocolBufferException e) {
            receiver.accept(new Refusal(Failure.createInvalid(Reason.BAD_REQUEST, String.valueOf(e.getMessage()))));
        }
        return Router.NO_WAIT;
    }

    private Answer answerHealth(FrontendState state, String service) {
        ServingStatus status = state.backend.isReady() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
        if (!service.isEmpty() && !service.equals(SERVICE_NAME)) {
            if (this == HEALTH_CHECK) {
                return new Refusal(Failure.createInvalid(
                        Reason.UNKNOWN_MODEL, "service '" + service + "' is neither empty nor " + SERVICE_NAME));
            }
            status = ServingStatus.SERVICE_UNKNOWN;
        }
        return new Reply(HealthCheckResponse.newBuilder().setStatus(status).build());
    }

    private Answer answerModel(FrontendState state, ModelMetadataRequest request) {
        if (this == MODEL_READY) {
            boolean ready = state.backend.isModelReady(
                    request.getName(), Metadata.resolveVersion(state, request.getName(), request.getVersion()));
            return new Reply(ModelReadyResponse.newBuilder().setReady(ready).build());
        }
        ModelMetadataResponse model = Metadata.describeModel(state, request.getName(), request.getVersion());
        return new Reply(
                this == MODEL_METADATA
                        ? model
                        : ModelConfigResponse.newBuilder()
                                .setConfig(Metadata.createConfig(model))
                                .build());
    }
}
