package com.dinvale.modelpool.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Set;

/** Tokens and keys, in files that only their owner can read. */
public final class SecretFiles {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rw-------");
    private static final SecureRandom RANDOM = new SecureRandom();

    private SecretFiles() {}

    public static String generateToken() {
        byte[] token = new byte[32];
        RANDOM.nextBytes(token);
        return HexFormat.of().formatHex(token);
    }

    /** Replaces {@code file} atomically with one of mode 0600. */
    public static void writeSecret(Path file, String secret) {
        try {
            Path temporary = Files.createTempFile(
                    file.toAbsolutePath().getParent(),
                    ".secret",
                    null,
                    PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            Files.writeString(temporary, secret);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new OperationFailedException("cannot write " + file + ": " + e, e);
        }
    }

    /** Reads a one-line token, without a byte order mark or surrounding white space. */
    public static String readToken(Path file) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            if (permissions.stream().anyMatch(permission -> !permission.name().startsWith("OWNER"))) {
                throw new InvalidInputException("token file " + file + " has mode "
                        + PosixFilePermissions.toString(permissions) + "; run: chmod 600 " + file);
            }
            String token = Files.readString(file, UTF_8).replace("\uFEFF", "").strip();
            if (!token.matches("[\\x21-\\x7e]{1,4096}")) {
                throw new InvalidInputException(
                        "token file " + file + " must hold one token of printable ASCII characters");
            }
            return token;
        } catch (IOException e) {
            throw new InvalidInputException("cannot read token file " + file + ": " + e, e);
        }
    }
}
