package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Stops a request before it takes the last {@link ModelProtocol#JVM_RESERVE_BYTES} of the process's limit. A failed
 * allocation only fails a request, but one of the JVM's own ends the process. Thread-safe.
 */
final class MemoryMonitor {
    /** A thread touches less than 4 MiB of new memory in this time. */
    private static final long PERIOD_NANOS = 2_000_000;

    /** One running request. */
    final class Registration implements AutoCloseable {
        private final Runnable stopAction;
        private volatile boolean exceeded;

        private Registration(Runnable stopAction) {
            this.stopAction = stopAction;
        }

        boolean hasExceededMemory() {
            return exceeded;
        }

        @Override
        public void close() {
            if (exceeded) {
                releaseFreedMemory();
            }
            synchronized (MemoryMonitor.this) {
                requests.remove(this);
            }
        }
    }

    /** Oldest first. */
    private final List<Registration> requests = new ArrayList<>();

    /** What counts towards the limit without being resident, such as thread stacks. */
    private final long untouchedBytes;

    MemoryMonitor() {
        String status = readStatus();
        untouchedBytes = ProcessTree.parseBytes(status, "VmData") - ProcessTree.parseBytes(status, "RssAnon");
        Thread.ofPlatform().name("memory-monitor").daemon().start(this::monitorRequests);
    }

    /** {@code stopAction} runs on the monitor's thread, and never after the registration is closed. */
    synchronized Registration registerRequest(Runnable stopAction) {
        requests.add(new Registration(stopAction));
        notifyAll();
        return requests.getLast();
    }

    private void monitorRequests() {
        try {
            while (true) {
                Registration oldest = waitForRequest();
                LockSupport.parkNanos(PERIOD_NANOS);
                if (!oldest.exceeded && isRunning(oldest) && isReserveInUse()) {
                    releaseFreedMemory();
                    if (isReserveInUse()) {
                        stopRequest(oldest);
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized Registration waitForRequest() throws InterruptedException {
        while (requests.isEmpty()) {
            wait();
        }
        return requests.getFirst();
    }

    private synchronized boolean isRunning(Registration request) {
        return requests.contains(request);
    }

    private synchronized void stopRequest(Registration request) {
        if (isRunning(request)) {
            request.exceeded = true;
            request.stopAction.run();
        }
    }

    /** {@code VmData} also counts freed memory within the allocator's heap, which the JVM can use. */
    private boolean isReserveInUse() {
        try {
            String status = readStatus();
            long usedBytes = Math.min(
                    ProcessTree.parseBytes(status, "VmData"),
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
