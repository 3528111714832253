package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.proto.ModelSignature;
import java.util.stream.Stream;

/** What is wrong with an artifact. A digest with a defect ends in the defect's name. */
enum Defect {
    NONE,
    UNFETCHABLE,
    UNLOADABLE,
    HANGING,
    REJECTING,
    RENAMED_INPUT,
    NARROWED_INPUT,
    ADDED_INPUT,
    RENAMED_OUTPUT;

    static Defect parseDigest(String digest) {
        return Stream.of(values())
                .filter(defect -> digest.endsWith(defect.name()))
                .findFirst()
                .orElse(NONE);
    }

    ModelSignature createSignature() {
        ModelSignature.Builder signature = ModelSignature.newBuilder();
        signature
                .addInputsBuilder()
                .setName(this == RENAMED_INPUT ? "text" : "input")
                .addShape(this == NARROWED_INPUT ? 1 : -1);
        signature.addOutputsBuilder().setName(this == RENAMED_OUTPUT ? "score" : "output");
        if (this == ADDED_INPUT) {
            signature.addInputsBuilder().setName("mask");
        }
        return signature.build();
    }
}
