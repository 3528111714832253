package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.NamePatterns;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks {@code Authorization: Bearer KEY} against a policy. Confined to one event loop. */
final class ClientKeys {

    private static final Failure MISSING_KEY = Failure.createInvalid(
            Reason.UNAUTHENTICATED,
            "this gateway needs the header 'Authorization: Bearer KEY' with a client key of the pool");
    private static final Failure MALFORMED_KEY =
            Failure.createInvalid(Reason.UNAUTHENTICATED, "the header 'Authorization' is not of the form 'Bearer KEY'");
    private static final Failure UNKNOWN_KEY = Failure.createInvalid(
            Reason.UNAUTHENTICATED, "the key in the header 'Authorization' is not a client key of the pool");

    private final KeyMode mode;
    private final MessageDigest sha256 = Digests.createSha256();

    /** A call is checked at its headers, at its model's name and at its last byte, and most calls repeat the last key. */
    private @Nullable String lastKey;

    private byte @Nullable [] lastKeyBytes;

    private long lastRevision;
    private @Nullable ClientKey lastGrant;

    ClientKeys(KeyMode mode) {
        this.mode = mode;
    }

    /** Returns null only without the header; one that has no Bearer key gives an empty key, which is never valid. */
    static @Nullable String parseKey(@Nullable CharSequence authorization) {
        return authorization == null ? null : HeaderValues.parseBearerKey(authorization);
    }

    /**
     * Returns null if {@code key} may use the model; with a null {@code modelName}, if it is a valid key. Either answer
     * holds only while the gateway has a lease on {@code policy}.
     */
    @Nullable
    Failure checkAccess(PolicySnapshot policy, @Nullable String key, @Nullable String modelName) {
        if (key == null || mode == KeyMode.IGNORED) {
            return isKeyRequired(policy) ? MISSING_KEY : null;
        }
        if (key.isEmpty()) {
            return MALFORMED_KEY;
        }
        ClientKey grant = findGrant(policy, key);
        if (grant == null) {
            return UNKNOWN_KEY;
        }
        return modelName == null || NamePatterns.matchesAny(grant.getModelsList(), modelName)
                ? null
                : Failure.createInvalid(
                        Reason.FORBIDDEN,
                        "client key '" + grant.getName() + "' does not name model '" + modelName + "'");
    }

    /** As {@link #checkAccess}, for an inference request, whose key must also be allowed to name its tenant. */
    @Nullable
    Failure checkCall(PolicySnapshot policy, RequestHeaders headers, @Nullable String modelName) {
        Failure denial = checkAccess(policy, headers.clientKey(), modelName);
        ClientKey grant = denial != null || headers.tenant() == null ? null : findGrant(policy, headers);
        return grant == null || grant.getAnyTenant() || getTenant(grant).equals(headers.tenant())
                ? denial
                : Failure.createInvalid(
                        Reason.FORBIDDEN,
                        "client key '" + grant.getName() + "' belongs to tenant '" + getTenant(grant)
                                + "' and cannot name tenant '" + headers.tenant()
                                + "'; that needs a key created with --any-tenant");
    }

    /** Returns the sender of a request that {@link #checkCall} has accepted. Without a key, it may name any tenant. */
    Caller identifyCaller(PolicySnapshot policy, RequestHeaders headers) {
        ClientKey grant = findGrant(policy, headers);
        String keyTenant = grant == null ? "" : getTenant(grant);
        return new Caller(
                grant == null ? "" : grant.getName(),
                keyTenant,
                Objects.requireNonNullElse(headers.tenant(), keyTenant),
                headers.bulk());
    }

    /** Returns the name of {@code key} in the policy; empty without a valid key. */
    String findKeyName(PolicySnapshot policy, @Nullable String key) {
        ClientKey grant = key == null || mode == KeyMode.IGNORED ? null : findGrant(policy, key);
        return grant == null ? "" : grant.getName();
    }

    /** Returns the names and patterns of the models that {@code key}, which {@link #checkAccess} has accepted, may use. */
    List<String> listModelPatterns(PolicySnapshot policy, @Nullable String key) {
        ClientKey grant = key == null || mode == KeyMode.IGNORED ? null : findGrant(policy, key);
        return grant == null ? List.of("*") : grant.getModelsList();
    }

    private @Nullable ClientKey findGrant(PolicySnapshot policy, RequestHeaders headers) {
        String key = headers.clientKey();
        return key == null || mode == KeyMode.IGNORED ? null : findGrant(policy, key);
    }

    private static String getTenant(ClientKey key) {
        return key.getTenant().isEmpty() ? key.getName() : key.getTenant();
    }

    private boolean isKeyRequired(PolicySnapshot policy) {
        return switch (mode) {
            case REQUIRED -> true;
            case REQUIRED_AFTER_FIRST_KEY ->
                policy.getRevision() == 0
                        || policy.getKeyCount() > 0
                        || policy.getSettings().getHasRevokedClientKey();
            case OPTIONAL, IGNORED -> false;
        };
    }

    @SuppressWarnings("ReferenceEquality") // String.equals would leak another caller's key through timing.
    private @Nullable ClientKey findGrant(PolicySnapshot policy, String key) {
        if (key != lastKey || policy.getRevision() != lastRevision) {
            byte[] keyBytes = key.getBytes(ISO_8859_1);
            if (policy.getRevision() != lastRevision || !MessageDigest.isEqual(keyBytes, lastKeyBytes)) {
                lastGrant = policy.findKeyByHash(ByteString.copyFrom(sha256.digest(keyBytes)));
            }
            lastRevision = policy.getRevision();
            lastKey = key;
            lastKeyBytes = keyBytes;
        }
        return lastGrant;
    }
}
