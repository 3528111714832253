package com.dinvale.modelpool.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.transport.WatchedFiles;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;

/** The token of {@code --admin-token-file}, which works without a quorum. Replacing the file rotates it. Thread-safe. */
public final class RootToken {

    private final WatchedFiles<ByteString> hash;

    public RootToken(Path file) {
        hash = new WatchedFiles<>("admin token", List.of(file), () -> hashSecret(SecretFiles.readToken(file)));
    }

    static ByteString hashSecret(String secret) {
        return ByteString.copyFrom(Digests.createSha256().digest(secret.getBytes(UTF_8)));
    }

    boolean matchesHash(ByteString presentedHash) {
        return MessageDigest.isEqual(hash.getValue().toByteArray(), presentedHash.toByteArray());
    }

    /** Makes a rotation take effect at once. Blocks on the file system. */
    void reloadToken() {
        hash.reloadChangedFiles();
    }
}
