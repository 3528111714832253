package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.dinvale.modelpool.api.Libc;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * A ruleset that restricts the calling thread and what it starts from now on. Landlock only has rules that allow, so
 * there is one for everything beside the path to each denied file.
 */
public final class Landlock {
    private static final int SYS_CREATE_RULESET = 444;
    private static final int SYS_ADD_RULE = 445;
    private static final int SYS_RESTRICT_SELF = 446;
    private static final int QUERY_VERSION = 1;
    private static final int QUERY_ERRATA = 2;
    private static final int RULE_PATH_BENEATH = 1;
    private static final int O_PATH = 0x200000;

    private static final long ACCESS_WRITE_FILE = 1 << 1;
    private static final long ACCESS_READ_FILE = 1 << 2;

    /** Removing and creating entries of every type. */
    private static final long ACCESS_CHANGE_DIRECTORY = 0x1ff0;

    /** Moving a file to another directory, which a ruleset denies unless it has this right (Linux 5.19). */
    private static final long ACCESS_REFER = 1 << 13;

    private static final long ACCESS_TRUNCATE = 1 << 14;
    private static final int TRUNCATE_VERSION = 3;
    private static final long SCOPE_SIGNAL = 1 << 1;

    /** Without this correction, {@link #SCOPE_SIGNAL} also denies the signals between the threads of this JVM. */
    private static final int THREAD_SIGNAL_ERRATUM = 1 << 1;

    private final long fileRights;
    private final long directoryRights;
    private final List<Path> deniedPaths;

    private Landlock(long fileRights, long directoryRights, List<Path> deniedPaths) {
        this.fileRights = fileRights;
        this.directoryRights = fileRights | directoryRights | ACCESS_REFER;
        this.deniedPaths = deniedPaths;
    }

    /** All paths must be canonical. Returns false if the kernel lacks Landlock. */
    static boolean denyReads(List<Path> paths, List<Path> exceptions) throws IOException {
        return new Landlock(ACCESS_READ_FILE, 0, paths).enterDomain(exceptions, 0);
    }

    /** Also denies signals to other processes. All paths must be canonical. Omits what the kernel lacks. */
    static void denyChanges(List<Path> paths, List<Path> exceptions) throws IOException {
        new Landlock(getWriteRights(), ACCESS_CHANGE_DIRECTORY, paths)
                .enterDomain(exceptions, canDenySignals() ? SCOPE_SIGNAL : 0);
    }

    private static long getWriteRights() {
        return ACCESS_WRITE_FILE | (queryKernel(QUERY_VERSION) >= TRUNCATE_VERSION ? ACCESS_TRUNCATE : 0);
    }

    /** If so, the kernel also has every other restriction of this class. */
    public static boolean canDenySignals() {
        return (queryKernel(QUERY_ERRATA) & THREAD_SIGNAL_ERRATUM) != 0;
    }

    private static int queryKernel(int query) {
        return Math.max(0, (int) callKernel(SYS_CREATE_RULESET, 0, 0, query));
    }

    private boolean enterDomain(List<Path> exceptions, long scopes) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            // The fields handled_access_fs, handled_access_net and scoped of struct landlock_ruleset_attr.
            MemorySegment attributes = arena.allocateFrom(JAVA_LONG, directoryRights, 0, scopes);
            int ruleset = (int) callKernel(SYS_CREATE_RULESET, attributes.address(), attributes.byteSize());
            if (ruleset < 0) {
                return false;
            }
            allowTree(ruleset, Path.of("/"), arena);
            exceptions.forEach(path -> addRule(ruleset, path, arena));
            boolean restricted = callKernel(SYS_RESTRICT_SELF, ruleset) == 0;
            Linux.closeDescriptor(ruleset);
            if (!restricted) {
                throw new IOException("landlock_restrict_self failed");
            }
            return true;
        }
    }

    private void allowTree(int ruleset, Path path, Arena arena) {
        if (deniedPaths.contains(path) || Files.isSymbolicLink(path)) {
            return;
        }
        if (deniedPaths.stream().anyMatch(denied -> denied.startsWith(path))) {
            for (File child : Objects.requireNonNullElse(path.toFile().listFiles(), new File[0])) {
                allowTree(ruleset, child.toPath(), arena);
            }
        } else {
            addRule(ruleset, path, arena);
        }
    }

    private void addRule(int ruleset, Path path, Arena arena) {
        long name = arena.allocateFrom(path.toString()).address();
        int descriptor = Libc.callFunction(Libc.findFunction("open"), name, O_PATH, 0, 0);
        // The fields allowed_access and parent_fd of struct landlock_path_beneath_attr.
        MemorySegment rule = arena.allocate(JAVA_LONG, 2);
        rule.set(JAVA_LONG, 0, Files.isDirectory(path, NOFOLLOW_LINKS) ? directoryRights : fileRights);
        rule.set(JAVA_INT, Long.BYTES, descriptor);
        // A path that has vanished gets no rule.
        long _ = callKernel(SYS_ADD_RULE, ruleset, RULE_PATH_BENEATH, rule.address());
        Linux.closeDescriptor(descriptor);
    }

    private static long callKernel(long... numberAndArguments) {
        return Libc.callWithArguments(Libc.findFunction("syscall"), numberAndArguments);
    }
}
