package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.OperationFailedException;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The interpreters of one replica. There are as many as it has had requests at once, within its memory. Thread-safe. */
final class PythonInterpreters {
    /** Requests that may wait for other models, beyond one for each slot. */
    private static final int MAX_WAITING_COUNT = 64;

    /** What a fork copies of its parent's pages in its first requests. */
    private static final long MIN_FORK_BYTES = 4 << 20;

    private static final long CONNECT_POLL_NANOS = 2_000_000;
    private static final long CANCEL_POLL_MILLIS = 10;

    /** The adapter exits after its first interpreter, with the cause in its output. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

    private final Program program;
    private final String socketPath;
    private final int slotCount;
    private final JsonObject metadata;

    /** What all interpreters share. */
    private final long sharedBytes;

    /** The last one has the warmest caches. */
    private final Deque<PythonInterpreter> idle = new ArrayDeque<>();

    private int liveCount = 1;
    private int startingCount;
    private int waiterCount;
    private long failureCount;
    private String startFailure = "";
    private int measuredCount;
    private int maxCount;

    /** Returns once the first interpreter has loaded the model. The worker bounds that time. */
    PythonInterpreters(Program program, Path socket, int slotCount) throws IOException {
        this.program = program;
        socketPath = socket.toString();
        this.slotCount = slotCount;
        PythonInterpreter first = new PythonInterpreter(connectFirst(socketPath));
        try {
            metadata = first.waitUntilReady();
        } catch (IOException e) {
            program.exitIfProgramEnds(EXIT_TIMEOUT);
            throw e;
        }
        idle.add(first);
        sharedBytes = metadata.get("forked").getAsBoolean() ? program.measureProportionalBytes() : 0;
    }

    private static UnixSocket connectFirst(String socketPath) {
        while (true) {
            try {
                return new UnixSocket(socketPath);
            } catch (IOException expected) {
                LockSupport.parkNanos(CONNECT_POLL_NANOS);
            }
        }
    }

    JsonObject getMetadata() {
        return metadata;
    }

    /** Returns how many interpreters of the present mean size fit in three quarters of the memory that they do not share. */
    synchronized int getMaxCount() {
        if (liveCount > measuredCount) {
            measuredCount = liveCount;
            long eachBytes = Math.max(MIN_FORK_BYTES, (program.measureProportionalBytes() - sharedBytes) / liveCount);
            long roomBytes = (ProcessMemory.getBudgetBytes() - sharedBytes) / 4 * 3;
            maxCount = Math.clamp(roomBytes / eachBytes, 1, slotCount + MAX_WAITING_COUNT);
        }
        return maxCount;
    }

    /** Takes an idle interpreter, or else the first that is released or has started. The worker limits the callers. */
    synchronized PythonInterpreter acquireInterpreter(RequestControl control) {
        if (!idle.isEmpty()) {
            return idle.removeLast();
        }
        waiterCount++;
        try {
            for (long knownFailureCount = failureCount; idle.isEmpty(); wait(CANCEL_POLL_MILLIS)) {
                control.throwIfCancelled();
                if (failureCount > knownFailureCount) {
                    throw new OperationFailedException("a further interpreter has not started: " + startFailure);
                }
                if (waiterCount > startingCount) {
                    startingCount++;
                    Thread.ofPlatform().name("interpreter-start").daemon().start(this::startInterpreter);
                }
            }
            return idle.removeLast();
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts a request thread", e);
        } finally {
            waiterCount--;
        }
    }

    private void startInterpreter() {
        PythonInterpreter interpreter = null;
        try {
            interpreter = new PythonInterpreter(new UnixSocket(socketPath));
            interpreter.waitUntilReady();
            program.bindNewThreads();
            finishStart(interpreter, "");
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            if (interpreter != null) {
                interpreter.close();
            }
            finishStart(null, String.valueOf(e.getMessage()));
        }
    }

    private synchronized void finishStart(@Nullable PythonInterpreter interpreter, String failure) {
        startingCount--;
        if (interpreter == null) {
            failureCount++;
            startFailure = failure;
        } else {
            liveCount++;
            idle.add(interpreter);
        }
        notifyAll();
    }

    synchronized void releaseInterpreter(PythonInterpreter interpreter) {
        if (interpreter.endRequest()) {
            idle.add(interpreter);
            notifyAll();
        } else {
            liveCount--;
            interpreter.close();
        }
    }
}
