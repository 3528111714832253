package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.TensorSpec;
import com.dinvale.modelpool.api.tensor.InputHashes;
import com.dinvale.modelpool.runtime.Signature;

/** Converts the signature that a model process reports into the one that the leader and the gateways get. */
final class SignatureConverter {
    /** Every report of a replica repeats its signature, and a model may declare each of its weights as an optional input. */
    private static final int MAX_OPTIONAL_INPUTS = 16;

    private static final int MAX_HASHED_INPUTS = 2048;

    private SignatureConverter() {}

    static ModelSignature convertSignature(Signature signature) {
        ModelSignature.Builder converted = ModelSignature.newBuilder().setPlatform(signature.platform());
        for (Signature.Entry input : signature.inputs()) {
            if (!input.optional()) {
                converted.addInputs(convertEntry(input));
            } else if (converted.getOptionalInputsCount() < MAX_OPTIONAL_INPUTS) {
                converted.addOptionalInputs(convertEntry(input));
            } else if (converted.getUnlistedInputHashesCount() < MAX_HASHED_INPUTS) {
                converted.addUnlistedInputHashes(InputHashes.computeHash(convertEntry(input)));
            }
        }
        signature.outputs().forEach(output -> converted.addOutputs(convertEntry(output)));
        return converted
                .setOptionalInputCount(signature.inputs().size() - converted.getInputsCount())
                .build();
    }

    private static TensorSpec convertEntry(Signature.Entry entry) {
        return TensorSpec.newBuilder()
                .setName(entry.name())
                .setDatatype(entry.dataType().name())
                .addAllShape(entry.shape())
                .build();
    }
}
