package com.dinvale.modelpool.api;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** Artifact digests in their text form: {@code sha256:} and 64 lowercase hex digits. */
public final class Digests {
    public static final String PREFIX = "sha256:";
    private static final Pattern DIGEST = Pattern.compile("sha256:[0-9a-f]{64}");

    private Digests() {}

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK provides SHA-256", e);
        }
    }

    public static String formatDigest(byte[] sha256) {
        return PREFIX + HexFormat.of().formatHex(sha256);
    }

    /** Returns whether {@link #parseDigest} accepts {@code text}. */
    public static boolean isDigest(String text) {
        return DIGEST.matcher(text.strip().toLowerCase(Locale.ROOT)).matches();
    }

    /** Returns the canonical form of {@code text}, which may use either letter case. */
    public static String parseDigest(String text) {
        String digest = text.strip().toLowerCase(Locale.ROOT);
        if (!DIGEST.matcher(digest).matches()) {
            throw new InvalidInputException("digest '" + text + "' is not 'sha256:' followed by 64 hex digits");
        }
        return digest;
    }

    /** Returns the hex digits of a canonical digest. */
    public static String getHex(String digest) {
        return digest.substring(PREFIX.length());
    }
}
