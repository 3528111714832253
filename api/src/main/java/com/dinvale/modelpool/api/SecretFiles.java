package com.dinvale.modelpool.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Set;

/** Tokens and keys, in files that only their owner can read. */
public final class SecretFiles {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rw-------");
    /** The mode of a secret that Kubernetes mounts for a pod's group. Root owns it, so the pod cannot change that. */
    private static final Set<PosixFilePermission> MOUNTED = PosixFilePermissions.fromString("r--r-----");

    private static final int MAX_LINK_COUNT = 40;
    private static final SecureRandom RANDOM = new SecureRandom();

    private SecretFiles() {}

    public static String generateToken() {
        byte[] token = new byte[32];
        RANDOM.nextBytes(token);
        return HexFormat.of().formatHex(token);
    }

    /**
     * Replaces {@code file}, or the target of that link, atomically and durably with one of mode 0600. After a failure it
     * has its whole previous or its whole new content.
     */
    public static void writeSecret(Path file, String secret) {
        try {
            Path target = file.toAbsolutePath();
            for (int count = 0; count < MAX_LINK_COUNT && Files.isSymbolicLink(target); count++) {
                target = target.resolveSibling(Files.readSymbolicLink(target));
            }
            if (Files.isSymbolicLink(target) || (Files.exists(file) && !Files.isRegularFile(target))) {
                throw new InvalidInputException("cannot replace " + file + ": it is not a regular file");
            }
            Path directory = Objects.requireNonNull(target.getParent());
            Path temporary =
                    Files.createTempFile(directory, ".secret", null, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            try {
                syncFile(Files.writeString(temporary, secret));
                Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporary);
            }
            syncFile(directory);
        } catch (IOException e) {
            throw new OperationFailedException("cannot write " + file + ": " + ErrorMessages.describeError(e), e);
        }
    }

    /** Makes a file's content, or a directory's entries, durable. */
    public static void syncFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }

    /** Reads a one-line token, without a byte order mark or surrounding white space. */
    public static String readToken(Path file) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
            boolean mounted = permissions.equals(MOUNTED)
                    && Files.getAttribute(file, "unix:uid").equals(0);
            if (!mounted
                    && permissions.stream()
                            .anyMatch(permission -> !permission.name().startsWith("OWNER"))) {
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
            throw new InvalidInputException(
                    "cannot read token file " + file + ": " + ErrorMessages.describeError(e), e);
        }
    }
}
