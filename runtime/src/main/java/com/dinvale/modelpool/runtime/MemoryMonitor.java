package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Stops a request before it takes the last {@link ModelProtocol#JVM_RESERVE_BYTES} of the process's limit. A failed
 * allocation only fails a request, but one of the JVM's own ends the process. Thread-safe.
 */
final class MemoryMonitor {
    /** A thread touches less than 4 MiB of new memory in this time. */
    private static final long PERIOD_NANOS = 2_000_000;

    /** The sampling pauses until a stopped request has ended, for at most this many periods. */
    private static final int STOP_PERIOD_COUNT = 100;

    private static final long STOP_PERIOD_NANOS = 10_000_000;

    /** Among the fields of {@code /proc/PID/stat} that follow the thread's name. */
    private static final int STAT_MINFLT_INDEX = 7;

    /** One running request. */
    final class Registration implements AutoCloseable {
        private final Runnable stopAction;
        private final int threadId;
        private final Thread thread = Thread.currentThread();
        private final long initialFaultCount = PageFaults.countForCurrentThread();
        private volatile boolean exceeded;
        private volatile boolean closed;

        private Registration(int threadId, Runnable stopAction) {
            this.threadId = threadId;
            this.stopAction = stopAction;
        }

        boolean hasExceededMemory() {
            return exceeded;
        }

        private long countPageFaults() {
            String stat = ProcessTree.readFile(ProcessHandle.current().pid(), "task/" + threadId + "/stat");
            return stat.isEmpty()
                    ? 0
                    : Long.parseLong(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[STAT_MINFLT_INDEX])
                            - initialFaultCount;
        }

        @Override
        public void close() {
            if (exceeded) {
                MemoryBallast.releaseBallast();
                releaseFreedMemory();
            }
            synchronized (MemoryMonitor.this) {
                requests.remove(this);
                closed = true;
            }
            if (exceeded) {
                AllocationHook.cancelFailure();
            }
        }
    }

    /** Oldest first. */
    private final List<Registration> requests = new ArrayList<>();

    /** What counts towards the limit without being resident, such as thread stacks. */
    private final long untouchedBytes;

    MemoryMonitor() {
        String status = readStatus();
        untouchedBytes = ProcessTree.parseBytes(status, "VmData")
                - ProcessTree.parseBytes(status, "RssAnon")
                + MemoryBallast.getReleasedBytes();
        Thread.ofPlatform().name("memory-monitor").daemon().start(this::monitorRequests);
    }

    /** Called on thread {@code threadId}. {@code stopAction} runs on the monitor's, and never after the close. */
    synchronized Registration registerRequest(int threadId, Runnable stopAction) {
        MemoryBallast.acquireBallast();
        requests.add(new Registration(threadId, stopAction));
        notifyAll();
        return requests.getLast();
    }

    private void monitorRequests() {
        try {
            while (true) {
                waitForRequest();
                LockSupport.parkNanos(PERIOD_NANOS);
                Registration largest = isReserveInUse() ? findLargestRequest() : null;
                if (largest != null && !largest.exceeded) {
                    releaseFreedMemory();
                    if (isReserveInUse()) {
                        stopRequest(largest);
                        // Its operator may yet exhaust the memory, and running Java code makes the JVM allocate.
                        for (int count = 0; count < STOP_PERIOD_COUNT && !largest.closed; count++) {
                            LockSupport.parkNanos(STOP_PERIOD_NANOS);
                        }
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void waitForRequest() throws InterruptedException {
        while (requests.isEmpty()) {
            wait();
        }
    }

    /** Returns the request that has touched the most new pages, or the oldest if there is no memory to find out. */
    private synchronized @Nullable Registration findLargestRequest() {
        Registration largest = null;
        long maxFaultCount = -1;
        try {
            for (Registration request : requests) {
                long faultCount = request.countPageFaults();
                if (faultCount > maxFaultCount) {
                    largest = request;
                    maxFaultCount = faultCount;
                }
            }
        } catch (OutOfMemoryError e) {
            return requests.isEmpty() ? null : requests.getFirst();
        }
        return largest;
    }

    private synchronized void stopRequest(Registration request) {
        if (requests.contains(request)) {
            request.exceeded = true;
            AllocationHook.failAllocation(request.thread);
            MemoryBallast.acquireLargestBallast();
            request.stopAction.run();
        }
    }

    /** {@code VmData} also counts freed memory within the allocator's heap, which the JVM can use. */
    private boolean isReserveInUse() {
        try {
            String status = readStatus();
            long usedBytes = Math.min(
                    ProcessTree.parseBytes(status, "VmData") + MemoryBallast.getReleasedBytes(),
                    ProcessTree.parseBytes(status, "RssAnon") + untouchedBytes);
            return Long.compareUnsigned(usedBytes + ModelProtocol.JVM_RESERVE_BYTES, Linux.getDataLimit()) > 0;
        } catch (OutOfMemoryError e) {
            return true;
        }
    }

    private static String readStatus() {
        return ProcessTree.readFile(ProcessHandle.current().pid(), "status");
    }

    private static void releaseFreedMemory() {
        Libc.callFunction(Libc.findFunction("malloc_trim"), 0, 0, 0, 0);
    }
}
