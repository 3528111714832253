package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.gateway.InferenceBackend;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks {@code Authorization: Bearer KEY} against the current policy, for each request. */
final class ClientKeys {
    private static final String SCHEME = "Bearer ";
    private static final int MAX_HEADER_LENGTH = 256;
    private static final Failure UNAUTHENTICATED = Failure.createInvalid(
            Reason.UNAUTHENTICATED,
            "this gateway needs the header 'Authorization: Bearer KEY' with a client key of the pool");
    private static final Failure NO_POLICY = new Failure(
            Reason.POLICY_STALE, Reason.POLICY_STALE + ": this gateway has not received the client keys yet", "", 500);

    private record Grant(String keyName, Set<String> models) {}

    private final InferenceBackend backend;
    private final boolean required;
    private final MessageDigest sha256 = Digests.createSha256();
    private final Map<ByteString, Grant> grantsByHash = new HashMap<>();
    private long indexedRevision;

    ClientKeys(InferenceBackend backend, boolean required) {
        this.backend = backend;
        this.required = required;
    }

    /** Returns the header if a call has to keep it: an unused or implausibly long one would only take memory. */
    @Nullable
    CharSequence selectHeader(@Nullable CharSequence authorization) {
        return required && authorization != null && authorization.length() <= MAX_HEADER_LENGTH ? authorization : null;
    }

    /** Returns null if {@code authorization} may use the model; with a null {@code modelName}, if it is a valid key. */
    @Nullable
    Failure checkAccess(@Nullable CharSequence authorization, @Nullable String modelName) {
        if (!required) {
            return null;
        }
        String header = authorization == null ? "" : authorization.toString();
        if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return UNAUTHENTICATED;
        }
        PolicySnapshot policy = backend.getPolicy();
        if (policy.getRevision() == 0) {
            return NO_POLICY;
        }
        if (policy.getRevision() != indexedRevision) {
            indexedRevision = policy.getRevision();
            grantsByHash.clear();
            for (ClientKey key : policy.getPolicy().getClientKeysList()) {
                grantsByHash.put(key.getKeySha256(), new Grant(key.getName(), Set.copyOf(key.getModelsList())));
            }
        }
        byte[] key = header.substring(SCHEME.length()).strip().getBytes(ISO_8859_1);
        Grant grant = grantsByHash.get(ByteString.copyFrom(sha256.digest(key)));
        if (grant == null) {
            return UNAUTHENTICATED;
        }
        return modelName == null
                        || grant.models().contains(modelName)
                        || grant.models().contains("*")
                ? null
                : Failure.createInvalid(
                        Reason.FORBIDDEN,
                        "client key '" + grant.keyName() + "' does not name model '" + modelName + "'");
    }
}
