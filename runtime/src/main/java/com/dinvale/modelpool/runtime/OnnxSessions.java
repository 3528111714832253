package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The sessions of one ONNX model. With one thread, all requests share one. With more, a session has its own helper threads,
 * which serve one request at a time, so there is a session for each request that the slots can run at once. Each holds a
 * copy of the weights. Beyond half of the model's memory no more are made, and requests share them (journal/threads.md).
 * Thread-safe.
 */
final class OnnxSessions {
    /** {@code ORT_LOGGING_LEVEL_FATAL}, because errors can quote input values. */
    private static final int LOG_LEVEL = 4;

    private static long environment;

    private final List<Long> sessions = new ArrayList<>();
    private final List<Integer> helperThreadIds = new ArrayList<>();
    private final int[] requestCounts;

    OnnxSessions(Path artifact, int threadCount, int slotCount, long memoryBytes, Arena arena) throws IOException {
        long options = createOptions(threadCount, arena);
        try {
            if (isOrtFormat(artifact)) {
                // ONNX Runtime would go by the file's extension.
                OrtFunction.ADD_SESSION_CONFIG_ENTRY.call(
                        options,
                        arena.allocateFrom("session.load_model_format").address(),
                        arena.allocateFrom("ORT").address());
            }
            if (threadCount == 1) {
                sessions.add(createSession(artifact, options, arena));
            } else {
                addThreadedSessions(artifact, options, slotCount / threadCount, memoryBytes, arena);
            }
        } finally {
            long _ = OrtFunction.RELEASE_SESSION_OPTIONS.invoke(options);
        }
        requestCounts = new int[sessions.size()];
    }

    /** Reads only the magic number, because this is part of every cold load. */
    private static boolean isOrtFormat(Path artifact) throws IOException {
        try (InputStream input = Files.newInputStream(artifact)) {
            return new String(input.readNBytes(8), StandardCharsets.ISO_8859_1).startsWith("ORTM", 4);
        }
    }

    private void addThreadedSessions(Path artifact, long options, int maxCount, long memoryBytes, Arena arena)
            throws IOException {
        long pid = ProcessHandle.current().pid();
        List<Integer> earlierThreadIds = ProcessTree.listThreads(pid);
        long initialBytes = ProcessMemory.readResidentBytes();
        long sessionBytes;
        do {
            sessions.add(createSession(artifact, options, arena));
            ProcessMemory.releaseFreedMemory();
            sessionBytes = (ProcessMemory.readResidentBytes() - initialBytes) / sessions.size();
        } while (sessions.size() < maxCount && (sessions.size() + 1) * sessionBytes <= memoryBytes / 2);
        // A helper inherits its name from this thread. One that the JVM has started meanwhile has its own.
        String name = readThreadName(pid, ThreadIds.getCurrent());
        for (int threadId : ProcessTree.listThreads(pid)) {
            if (!earlierThreadIds.contains(threadId)
                    && readThreadName(pid, threadId).equals(name)) {
                helperThreadIds.add(threadId);
            }
        }
    }

    private static String readThreadName(long pid, int threadId) {
        return ProcessTree.readFile(pid, "task/" + threadId + "/comm");
    }

    /** Loads the library if need be, and returns the process's one environment. */
    static synchronized long getEnvironment() {
        if (environment != 0) {
            return environment;
        }
        try (Arena arena = Arena.ofConfined()) {
            environment = OrtFunction.CREATE_ENV.query(
                    LOG_LEVEL, arena.allocateFrom("modelpool").address());
            OrtFunction.DISABLE_TELEMETRY_EVENTS.call(environment);
            return environment;
        }
    }

    private static long createOptions(int threadCount, Arena arena) {
        long options = OrtFunction.CREATE_SESSION_OPTIONS.query();
        OrtFunction.SET_INTRA_OP_NUM_THREADS.call(options, threadCount);
        OrtFunction.SET_INTER_OP_NUM_THREADS.call(options, 1);
        // Helpers spin between operators. After a request they would spin on slots that it no longer holds.
        OrtFunction.ADD_SESSION_CONFIG_ENTRY.call(
                options,
                arena.allocateFrom("session.force_spinning_stop").address(),
                arena.allocateFrom("1").address());
        // An arena's free memory could not be released while any request runs. TensorHeap takes its place.
        OrtFunction.DISABLE_CPU_MEM_ARENA.call(options);
        // The session would keep a memory pattern for every distinct input shape, without a limit.
        OrtFunction.DISABLE_MEM_PATTERN.call(options);
        OrtFunction.SET_SESSION_LOG_SEVERITY_LEVEL.call(options, LOG_LEVEL);
        return options;
    }

    private static long createSession(Path artifact, long options, Arena arena) throws IOException {
        long[] arguments = {
            getEnvironment(), arena.allocateFrom(artifact.toString()).address(), options
        };
        try {
            return OrtFunction.CREATE_SESSION.query(arguments);
        } catch (InvalidInputException e) {
            if (!String.valueOf(e.getMessage()).contains(OrtLibrary.DEFAULT_LOCALE)) {
                throw e;
            }
            // Only on demand, because the alias hides the host's other locales.
            OrtLibrary.provideDefaultLocale();
            return OrtFunction.CREATE_SESSION.query(arguments);
        }
    }

    void releaseSessions() {
        sessions.forEach(session -> OrtFunction.RELEASE_SESSION.invoke(session));
    }

    long getFirst() {
        return sessions.getFirst();
    }

    List<Integer> getHelperThreadIds() {
        return helperThreadIds;
    }

    /** Returns the first of the sessions that have the fewest requests. It must be passed to {@link #releaseSession}. */
    synchronized long acquireSession() {
        int selected = 0;
        for (int index = 1; index < requestCounts.length; index++) {
            selected = requestCounts[index] < requestCounts[selected] ? index : selected;
        }
        requestCounts[selected]++;
        return sessions.get(selected);
    }

    synchronized void releaseSession(long session) {
        requestCounts[sessions.indexOf(session)]--;
    }
}
