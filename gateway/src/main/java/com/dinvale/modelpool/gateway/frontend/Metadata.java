package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.proto.inference.DataType;
import com.dinvale.modelpool.api.proto.inference.ModelConfig;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.proto.inference.ServerMetadataResponse;
import com.dinvale.modelpool.core.routing.Router;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The answers to metadata calls, which are the same on both protocols. Called on the routing loop. */
final class Metadata {
    static final ServerMetadataResponse SERVER = ServerMetadataResponse.newBuilder()
            .setName("modelpool")
            .setVersion(
                    Objects.requireNonNullElse(Metadata.class.getPackage().getImplementationVersion(), "development"))
            .addExtensions("binary_tensor_data")
            .addExtensions("classification")
            .addExtensions("model_configuration")
            .addExtensions("statistics")
            .build();

    private Metadata() {}

    /** Returns null if the caller may see what describes the server. */
    static @Nullable Failure checkServer(FrontendState state, @Nullable String clientKey) {
        PolicySnapshot policy = state.backend.getPolicy();
        Failure denial = state.routingLoop.clientKeys.checkAccess(policy, clientKey, null);
        Failure stale = clientKey == null && denial == null ? null : state.checkLease(policy.getRevision(), "");
        return stale != null ? stale : denial;
    }

    /** Returns null if the caller may see the model and {@code version} is empty or names one of its approved digests. */
    static @Nullable Failure checkModel(FrontendState state, @Nullable String clientKey, String name, String version) {
        PolicySnapshot policy = state.backend.getPolicy();
        Failure failure = state.checkLease(policy.getRevision(), name);
        if (failure == null) {
            failure = state.routingLoop.clientKeys.checkAccess(policy, clientKey, name);
        }
        if (failure != null) {
            return failure;
        }
        ModelPolicy model = policy.findModel(name);
        if (model == null) {
            return Failure.createInvalid(Reason.UNKNOWN_MODEL, "the pool has no model '" + name + "'");
        }
        String digest = ModelVersions.resolveVersion(model, version);
        return digest.isEmpty() || policy.findApproval(name, digest) != null
                ? null
                : Failure.createInvalid(
                        Reason.UNKNOWN_MODEL,
                        "model '" + name + "' has no approved version '" + version + "'; "
                                + ModelVersions.describeVersions(model));
    }

    /**
     * Gives {@code onEnded} the result of {@link #checkModel} once the model's tensors are known, which may take a load, or
     * the reason why they are not. Returns the action that cancels the wait.
     */
    static Runnable awaitModel(
            FrontendState state,
            @Nullable String clientKey,
            String name,
            String version,
            Consumer<@Nullable Failure> onEnded) {
        Failure denial = checkModel(state, clientKey, name, version);
        if (denial != null) {
            onEnded.accept(denial);
            return Router.NO_WAIT;
        }
        return state.backend.awaitSignature(name, resolveVersion(state, name, version), refusal -> {
            // The policy may have changed meanwhile.
            Failure failure = checkModel(state, clientKey, name, version);
            onEnded.accept(failure != null ? failure : refusal);
        });
    }

    /** Returns the digest that {@code version} names; empty if the request follows the model's rollout. */
    static String resolveVersion(FrontendState state, String name, String version) {
        ModelPolicy model = version.isEmpty() ? null : state.backend.getPolicy().findModel(name);
        return model == null ? version : ModelVersions.resolveVersion(model, version);
    }

    /** Describes a model that {@link #awaitModel} has accepted. */
    static ModelMetadataResponse describeModel(FrontendState state, String name, String version) {
        ModelPolicy model = Objects.requireNonNull(state.backend.getPolicy().findModel(name));
        ModelSignature signature = Objects.requireNonNullElse(
                state.backend.findSignature(name, ModelVersions.resolveVersion(model, version)),
                ModelSignature.getDefaultInstance());
        return ModelMetadataResponse.newBuilder()
                .setName(name)
                .addAllVersions(
                        model.getVersionLabelsMap().keySet().stream().sorted().toList())
                .addAllVersions(model.getApprovedList().stream()
                        .map(ApprovedArtifact::getDigest)
                        .toList())
                .setPlatform(signature.getPlatform().isEmpty() ? model.getRuntime() : signature.getPlatform())
                .addAllInputs(signature.getInputsList().stream()
                        .map(Metadata::describeTensor)
                        .toList())
                .addAllOutputs(signature.getOutputsList().stream()
                        .map(Metadata::describeTensor)
                        .toList())
                .build();
    }

    private static ModelMetadataResponse.TensorMetadata describeTensor(TensorSpec tensor) {
        return ModelMetadataResponse.TensorMetadata.newBuilder()
                .setName(tensor.getName())
                .setDatatype(tensor.getDatatype())
                .addAllShape(tensor.getShapeList())
                .build();
    }

    /** Returns Triton's form of {@code model}. The pool does not batch, so the dimensions are the whole shapes. */
    static ModelConfig createConfig(ModelMetadataResponse model) {
        ModelConfig.Builder config =
                ModelConfig.newBuilder().setName(model.getName()).setPlatform(model.getPlatform());
        for (ModelMetadataResponse.TensorMetadata input : model.getInputsList()) {
            config.addInputBuilder()
                    .setName(input.getName())
                    .setDataType(toConfigType(input.getDatatype()))
                    .addAllDims(input.getShapeList());
        }
        for (ModelMetadataResponse.TensorMetadata output : model.getOutputsList()) {
            config.addOutputBuilder()
                    .setName(output.getName())
                    .setDataType(toConfigType(output.getDatatype()))
                    .addAllDims(output.getShapeList());
        }
        return config.build();
    }

    private static DataType toConfigType(String datatype) {
        var value =
                DataType.getDescriptor().findValueByName(datatype.equals("BYTES") ? "TYPE_STRING" : "TYPE_" + datatype);
        return value == null ? DataType.TYPE_INVALID : DataType.valueOf(value);
    }
}
