package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A model's {@code environment}: one digest for all of its approved digests, or a mapping from some of these to one each. */
public final class Environments {
    private static final String KEY = "environment";

    private Environments() {}

    /** An entry for a digest that is not approved is ignored, so that a revocation needs no other edit. */
    static void parseEnvironments(Fields fields, ModelPolicy.Builder model) {
        String path = fields.getPath(KEY);
        Map<String, String> environmentsByDigest = new HashMap<>();
        if (fields.getValue(KEY) instanceof Map<?, ?> mapping) {
            mapping.forEach((digest, environment) -> environmentsByDigest.put(
                    Fields.parseScalar(path, digest, Digests::parseDigest),
                    Fields.parseScalar(path, environment, Digests::parseDigest)));
        } else if (model.getRuntime().equals("python")) {
            String environment = fields.parseValue(KEY, Digests::parseDigest);
            model.getApprovedList().forEach(artifact -> environmentsByDigest.put(artifact.getDigest(), environment));
        } else {
            throw new InvalidInputException(path + " needs runtime python, but the runtime is " + model.getRuntime());
        }
        for (ApprovedArtifact.Builder artifact : model.getApprovedBuilderList()) {
            String environment = environmentsByDigest.get(artifact.getDigest());
            if (environment != null) {
                artifact.getEnvironmentBuilder().setDigest(environment);
            }
        }
    }

    static Object formatEnvironments(ModelPolicy model) {
        Map<String, String> environmentsByDigest = new LinkedHashMap<>();
        for (ApprovedArtifact artifact : model.getApprovedList()) {
            if (artifact.hasEnvironment()) {
                environmentsByDigest.put(
                        artifact.getDigest(), artifact.getEnvironment().getDigest());
            }
        }
        List<String> digests = listDigests(model);
        boolean uniform = digests.size() == 1 && environmentsByDigest.size() == model.getApprovedCount();
        return uniform && model.getRuntime().equals("python") ? digests.getFirst() : environmentsByDigest;
    }

    /** Returns the digest of each environment of {@code model} once. */
    public static List<String> listDigests(ModelPolicy model) {
        return model.getApprovedList().stream()
                .filter(ApprovedArtifact::hasEnvironment)
                .map(artifact -> artifact.getEnvironment().getDigest())
                .distinct()
                .toList();
    }
}
