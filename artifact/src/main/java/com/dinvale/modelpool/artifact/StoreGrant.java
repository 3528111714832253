package com.dinvale.modelpool.artifact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A short-lived credential for the bundled store, which the leader obtains for the holder of a named admin token. A
 * store signs it with its root token and its id, and accepts only its own, by its own clock. So it keeps no state and needs
 * no synchronized clock.
 */
public record StoreGrant(Access access, long expiryEpochSeconds) {
    /** Counts until a request begins. The revocation of a token waits for its grants to expire. */
    public static final Duration LIFETIME = Duration.ofSeconds(6);

    private static final Pattern FORMAT =
            Pattern.compile("grant\\.(READ|WRITE|UPLOAD|DELETE)\\.(\\d{1,18})\\.[0-9a-f]{64}");
    private static final String SEPARATOR = "~";
    private static final String ALGORITHM = "HmacSHA256";

    /** What a grant allows. {@code WRITE} includes {@code READ} and {@code UPLOAD}. */
    public enum Access {
        READ,
        WRITE,
        /** Uploads, and the lookup of a known digest. It neither lists nor downloads artifacts. */
        UPLOAD,
        /** Only for the leader, which alone knows whether an artifact is approved. */
        DELETE
    }

    /** Returns the grant in {@code credential} that the store {@code storeId} has signed with {@code rootToken}, or null. */
    public static @Nullable StoreGrant parseCredential(String credential, String rootToken, String storeId) {
        for (String part : credential.split(SEPARATOR, -1)) {
            Matcher matcher = FORMAT.matcher(part);
            if (matcher.matches()) {
                StoreGrant grant = new StoreGrant(Access.valueOf(matcher.group(1)), Long.parseLong(matcher.group(2)));
                if (MessageDigest.isEqual(
                        grant.formatCredential(rootToken, storeId).getBytes(UTF_8), part.getBytes(UTF_8))) {
                    return grant;
                }
            }
        }
        return null;
    }

    /** Returns one credential that each of the issuers of {@code credentials} accepts. */
    public static String joinCredentials(List<String> credentials) {
        return String.join(SEPARATOR, credentials);
    }

    public String formatCredential(String rootToken, String storeId) {
        String claims = "grant." + access + "." + expiryEpochSeconds;
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(rootToken.getBytes(UTF_8), ALGORITHM));
            return claims + "." + HexFormat.of().formatHex(mac.doFinal((claims + "." + storeId).getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has " + ALGORITHM, e);
        }
    }

    public boolean allowsAccess(Access required, Instant now) {
        return now.getEpochSecond() < expiryEpochSeconds
                && (access == required || (access == Access.WRITE && required != Access.DELETE));
    }
}
