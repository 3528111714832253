package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a model's program from reading the worker's secrets, with Landlock: its key files, and its process
 * in {@code /proc}.
 * A program also loses the capabilities that bypass Landlock, or that let it write to its read-only files.
 */
public final class SecretFiles {
    private static final PathsProperty PROPERTY = new PathsProperty("modelpool.secretFiles");

    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int CAPABILITY_VERSION = 0x20080522;

    /** CHOWN, DAC_READ_SEARCH, FOWNER, KILL, SETGID, SETUID, NET_BIND_SERVICE, IPC_LOCK and SYS_NICE. */
    private static final int KEPT_CAPABILITIES =
            IntStream.of(0, 2, 3, 5, 6, 7, 10, 14, 23).map(bit -> 1 << bit).sum();

    private SecretFiles() {}

    /** Returns the JVM option that tells a model process about {@code files}. */
    public static String formatJavaOption(List<Path> files) {
        return PROPERTY.formatJavaOption(files);
    }

    /** Restricts the calling thread and what it starts from now on. Throws if a secret is still readable. */
    static void denyAccess() throws IOException {
        List<Path> secrets = PROPERTY.listCanonicalPaths();
        dropCapabilities();
        // Landlock hides other processes without a rule, and rules in /proc would hide the program's own.
        boolean hasLandlock = Landlock.denyReads(
                secrets.stream().filter(file -> !file.startsWith("/proc")).toList(),
                List.of(Path.of("").toRealPath()));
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
}
