package com.dinvale.modelpool.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.SecretFiles;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The token of {@code --admin-token-file}, which works without a quorum. Replacing the file rotates it. Thread-safe. */
public final class RootToken {

    private static final Logger LOG = LoggerFactory.getLogger(RootToken.class);

    private final Path file;
    private final AtomicReference<String> lastError = new AtomicReference<>("");

    public RootToken(Path file) {
        this.file = file;
        SecretFiles.readToken(file);
    }

    static ByteString hashSecret(String secret) {
        return ByteString.copyFrom(Digests.createSha256().digest(secret.getBytes(UTF_8)));
    }

    /** Reads the file, so that a replaced token is invalid at once. An unusable file matches no hash. */
    boolean matchesHash(ByteString presentedHash) {
        try {
            ByteString hash = hashSecret(SecretFiles.readToken(file));
            lastError.set("");
            return MessageDigest.isEqual(hash.toByteArray(), presentedHash.toByteArray());
        } catch (InvalidInputException e) {
            String error = String.valueOf(e.getMessage());
            if (!error.equals(lastError.getAndSet(error))) {
                LOG.warn("no root admin token is valid: {}", error);
            }
            return false;
        }
    }

    /** Returns whether the last read of the file succeeded. */
    boolean isUsable() {
        return "".equals(lastError.get());
    }
}
