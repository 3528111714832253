package com.dinvale.modelpool.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.SecretFiles;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.MessageDigest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The token of {@code --admin-token-file}, which works without a quorum. Replacing the file rotates it. Thread-safe. */
public final class RootToken {

    private static final Logger LOG = LoggerFactory.getLogger(RootToken.class);

    private final Path file;
    private ByteString hash;
    private long loadedTimestamp;

    public RootToken(Path file) {
        this.file = file;
        loadedTimestamp = file.toFile().lastModified();
        hash = hashSecret(SecretFiles.readToken(file));
    }

    static ByteString hashSecret(String secret) {
        return ByteString.copyFrom(Digests.createSha256().digest(secret.getBytes(UTF_8)));
    }

    synchronized boolean matchesHash(ByteString presentedHash) {
        long timestamp = file.toFile().lastModified();
        if (timestamp != loadedTimestamp) {
            try {
                hash = hashSecret(SecretFiles.readToken(file));
                loadedTimestamp = timestamp;
            } catch (InvalidInputException e) {
                LOG.warn("keeping the previous admin token: {}", e.getMessage());
            }
        }
        return MessageDigest.isEqual(hash.toByteArray(), presentedHash.toByteArray());
    }
}
