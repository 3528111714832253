package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.dinvale.modelpool.api.Libc;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a model's program from reading the worker's secrets, with Landlock: its key files, and its process
 * in {@code /proc}. Landlock only has rules that allow, so there is one for everything beside the path to each file.
 * A program also loses the capabilities that bypass Landlock, or that let it write to its read-only files.
 */
public final class SecretFiles {
    private static final String PROPERTY = "modelpool.secretFiles";

    private static final int SYS_CREATE_RULESET = 444;
    private static final int SYS_ADD_RULE = 445;
    private static final int SYS_RESTRICT_SELF = 446;
    private static final int RULE_PATH_BENEATH = 1;
    private static final long ACCESS_READ_FILE = 1 << 2;

    /** Moving a file to another directory, which a ruleset denies unless it has this right (Linux 5.19). */
    private static final long ACCESS_REFER = 1 << 13;

    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int O_PATH = 0x200000;
    private static final int CAPABILITY_VERSION = 0x20080522;

    /** CHOWN, DAC_READ_SEARCH, FOWNER, KILL, SETGID, SETUID, NET_BIND_SERVICE, IPC_LOCK and SYS_NICE. */
    private static final int KEPT_CAPABILITIES =
            IntStream.of(0, 2, 3, 5, 6, 7, 10, 14, 23).map(bit -> 1 << bit).sum();

    private SecretFiles() {}

    /** Returns the JVM option that tells a model process about {@code files}. */
    public static String formatJavaOption(List<Path> files) {
        return "-D" + PROPERTY + "="
                + files.stream().map(file -> file.toAbsolutePath().toString()).collect(Collectors.joining("\n"));
    }

    /** Restricts the calling thread and what it starts from now on. Throws if a secret is still readable. */
    static void denyAccess() throws IOException {
        List<Path> secrets = new ArrayList<>();
        for (String file : System.getProperty(PROPERTY, "").lines().toList()) {
            secrets.add(Path.of(file).toFile().getCanonicalFile().toPath());
        }
        dropCapabilities();
        // Landlock hides other processes without a rule, and rules in /proc would hide the program's own.
        boolean hasLandlock = enterDomain(
                secrets.stream().filter(file -> !file.startsWith("/proc")).toList());
        for (Path secret : secrets) {
            if (isReadable(secret)) {
                throw new IOException(
                        "the program is not started, because it could read the worker's secret in " + secret
                                + (hasLandlock
                                        ? "; remove the other hard links to that file"
                                        : "; the kernel needs Landlock (Linux 5.19)"));
            }
        }
    }

    private static boolean isReadable(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return input.read() >= 0;
        } catch (IOException e) {
            return false;
        }
    }

    /** With {@code no_new_privs}, not even root regains them at an {@code exec}. */
    private static void dropCapabilities() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            long header = arena.allocateFrom(JAVA_INT, CAPABILITY_VERSION, 0).address();
            // The effective, permitted and inheritable sets of capabilities 0 to 31, and then of the others.
            MemorySegment sets = arena.allocate(JAVA_INT, 6);
            Libc.callFunction(Libc.findFunction("capget"), header, sets.address(), 0, 0);
            for (int index = 0; index < 6; index++) {
                sets.setAtIndex(JAVA_INT, index, index < 3 ? sets.getAtIndex(JAVA_INT, index) & KEPT_CAPABILITIES : 0);
            }
            if (Libc.callWithArguments(Libc.findFunction("prctl"), PR_SET_NO_NEW_PRIVS, 1) != 0
                    || Libc.callFunction(Libc.findFunction("capset"), header, sets.address(), 0, 0) != 0) {
                throw new IOException("cannot drop the capabilities of the program");
            }
        }
    }

    /** Returns false if the kernel lacks Landlock. */
    private static boolean enterDomain(List<Path> secrets) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocateFrom(JAVA_LONG, ACCESS_READ_FILE | ACCESS_REFER);
            int ruleset = (int) callKernel(SYS_CREATE_RULESET, attributes.address(), attributes.byteSize());
            if (ruleset < 0) {
                return false;
            }
            allowTree(ruleset, Path.of("/"), secrets, arena);
            allowTree(ruleset, Path.of("").toRealPath(), secrets, arena);
            boolean restricted = callKernel(SYS_RESTRICT_SELF, ruleset) == 0;
            Linux.closeDescriptor(ruleset);
            if (!restricted) {
                throw new IOException("landlock_restrict_self failed");
            }
            return true;
        }
    }

    private static void allowTree(int ruleset, Path path, List<Path> secrets, Arena arena) {
        if (secrets.stream().anyMatch(secret -> secret.startsWith(path))) {
            Stream.of(Objects.requireNonNullElse(path.toFile().listFiles(), new File[0]))
                    .forEach(child -> allowTree(ruleset, child.toPath(), secrets, arena));
        } else if (!Files.isSymbolicLink(path)) {
            long name = arena.allocateFrom(path.toString()).address();
            int descriptor = Libc.callFunction(Libc.findFunction("open"), name, O_PATH, 0, 0);
            // The fields allowed_access and parent_fd of struct landlock_path_beneath_attr.
            MemorySegment rule = arena.allocate(JAVA_LONG, 2);
            rule.set(JAVA_LONG, 0, ACCESS_READ_FILE | (Files.isDirectory(path, NOFOLLOW_LINKS) ? ACCESS_REFER : 0));
            rule.set(JAVA_INT, Long.BYTES, descriptor);
            // A path that has vanished gets no rule.
            long _ = callKernel(SYS_ADD_RULE, ruleset, RULE_PATH_BENEATH, rule.address());
            Linux.closeDescriptor(descriptor);
        }
    }

    private static long callKernel(long... numberAndArguments) {
        return Libc.callWithArguments(Libc.findFunction("syscall"), numberAndArguments);
    }
}
