package com.dinvale.modelpool.api.tensor;

import com.dinvale.modelpool.api.proto.TensorSpec;

/** Computes the entries of {@code ModelSignature.unlisted_input_hashes}. */
public final class InputHashes {
    private InputHashes() {}

    public static int computeHash(TensorSpec input) {
        return (input.getDatatype() + ":" + input.getName()).hashCode();
    }
}
