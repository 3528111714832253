package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.OperationFailedException;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The interpreters of one replica. There are as many as it has had requests at once, within its memory. Thread-safe. */
final class PythonInterpreters {
    /** Requests that may wait for other models, beyond one for each slot. */
    private static final int MAX_WAITING_COUNT = 64;

    /** What a fork copies of its parent's pages in its first requests. */
    private static final long MIN_FORK_BYTES = 4 << 20;

    /** A limit that is reached may come from one large request. A measurement visits every page. */
    private static final long REMEASURE_NANOS = 2_000_000_000;

    private static final long POLL_NANOS = 2_000_000;
    private static final long CANCEL_POLL_MILLIS = 10;

    /** The adapter exits after its first interpreter, with the cause in its output. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

    private final Program program;
    private final String socketPath;
    private final int slotCount;
    private final JsonObject metadata;

    /** What all interpreters share. */
    private final long sharedBytes;

    /** What an interpreter needs beyond its later size while it loads the model itself. */
    private final long loadBytes;

    /** The last one has the warmest caches. */
    private final Deque<PythonInterpreter> idle = new ArrayDeque<>();

    /** The idle ones and those that requests hold. */
    private final List<PythonInterpreter> live = new ArrayList<>();

    /** How many requests wait for other models. */
    private int callerCount;

    private int startingCount;
    private int waiterCount;
    private long failureCount;
    private String startFailure = "";
    private int measuredCount;
    private long measuredNanos;
    private int maxCount;

    /** How many interpreters of the mean size fit in {@link #loadBytes}. */
    private long loadWeight;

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
        live.add(first);
        boolean forked = metadata.get("forked").getAsBoolean();
        sharedBytes = forked ? program.measureProportionalBytes() : 0;
        String status = first.readStatus();
        loadBytes = forked
                ? 0
                : Math.max(0, ProcessTree.parseBytes(status, "VmHWM") - ProcessTree.parseBytes(status, "VmRSS"));
    }

    private static UnixSocket connectFirst(String socketPath) {
        while (true) {
            try {
                return new UnixSocket(socketPath);
            } catch (IOException expected) {
                LockSupport.parkNanos(POLL_NANOS);
            }
        }
    }

    JsonObject getMetadata() {
        return metadata;
    }

    /**
     * Returns how many interpreters of the present mean size fit in three quarters of the memory that the shared part and one
     * load leave.
     */
    synchronized int getMaxCount() {
        boolean outdated = live.size() >= maxCount && System.nanoTime() - measuredNanos > REMEASURE_NANOS;
        if (live.size() > measuredCount || (outdated && !live.isEmpty())) {
            measuredNanos = System.nanoTime();
            measuredCount = live.size();
            long eachBytes = Math.max(MIN_FORK_BYTES, (program.measureProportionalBytes() - sharedBytes) / live.size());
            long availableBytes = (ProcessMemory.getBudgetBytes() - sharedBytes - loadBytes) / 4 * 3;
            loadWeight = (loadBytes + eachBytes / 2) / eachBytes;
            maxCount = Math.clamp(availableBytes / eachBytes, 1, slotCount + MAX_WAITING_COUNT);
        }
        return maxCount;
    }

    /** Takes an idle interpreter, or else the first that is released or has started. */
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
                if (waiterCount > startingCount && canStartInterpreter()) {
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

    private boolean canStartInterpreter() {
        // A caller keeps its interpreter until it has a slot again, which may be the one of the waiting request.
        if (startingCount == 0 && callerCount >= live.size()) {
            return true;
        }
        int countLimit = getMaxCount();
        return live.size() + startingCount * (1 + loadWeight) < countLimit;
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
            live.add(interpreter);
            idle.add(interpreter);
        }
        notifyAll();
    }

    synchronized void addCallerCount(int change) {
        callerCount += change;
    }

    /**
     * Kills the largest interpreter, and returns once its memory is free, or false if there is none. The sizes of the others
     * then decide how many may run.
     */
    boolean killLargest() {
        PythonInterpreter largest;
        synchronized (this) {
            largest = live.stream()
                    .max(Comparator.comparingLong(each -> ProcessTree.parseBytes(each.readStatus(), "RssAnon")))
                    .orElse(null);
            if (largest == null) {
                return false;
            }
            live.remove(largest);
            largest.killForMemory();
            if (idle.remove(largest)) {
                largest.close();
            }
        }
        System.err.println("an interpreter is killed, because the replica exceeds the model's memory");
        while (Program.isLive(largest.readStatus())) {
            LockSupport.parkNanos(POLL_NANOS);
        }
        synchronized (this) {
            measuredCount = 0;
        }
        return true;
    }

    synchronized void releaseInterpreter(PythonInterpreter interpreter) {
        if (interpreter.endRequest()) {
            idle.add(interpreter);
            notifyAll();
        } else {
            live.remove(interpreter);
            interpreter.close();
        }
    }
}
