package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.proto.inference.ServerMetadataResponse;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The answers to metadata calls, which are the same on both protocols. */
final class Metadata {
    static final ServerMetadataResponse SERVER = ServerMetadataResponse.newBuilder()
            .setName("modelpool")
            .setVersion(
                    Objects.requireNonNullElse(Metadata.class.getPackage().getImplementationVersion(), "development"))
            .addExtensions("binary_tensor_data")
            .build();

    private Metadata() {}

    /** Returns null if the caller may see the model and {@code version} is empty or one of its approved digests. */
    static @Nullable Failure checkModel(
            FrontendState state, @Nullable CharSequence authorization, String name, String version) {
        Failure failure = state.clientKeys.checkAccess(authorization, name);
        if (failure != null) {
            return failure;
        }
        if (state.backend.getPolicy().getRevision() == 0) {
            return state.createFailure(Reason.POLICY_STALE, name, "this gateway has not received a policy yet");
        }
        if (state.backend.getPolicy().findModel(name) == null) {
            return Failure.createInvalid(Reason.UNKNOWN_MODEL, "the pool has no model '" + name + "'");
        }
        return version.isEmpty() || state.backend.getPolicy().findApproval(name, toDigest(version)) != null
                ? null
                : Failure.createInvalid(
                        Reason.UNKNOWN_MODEL, "model '" + name + "' has no approved version '" + version + "'");
    }

    static String toDigest(String version) {
        return version.toLowerCase(Locale.ROOT);
    }

    /** Describes a model that {@link #checkModel} has accepted. It has no tensors until a replica has been ready. */
    static ModelMetadataResponse describeModel(FrontendState state, String name, String version) {
        ModelPolicy model = Objects.requireNonNull(state.backend.getPolicy().findModel(name));
        ModelSignature signature = Objects.requireNonNullElse(
                state.backend.findSignature(name, toDigest(version)), ModelSignature.getDefaultInstance());
        return ModelMetadataResponse.newBuilder()
                .setName(name)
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
}
