package com.dinvale.modelpool.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an ONNX process within the limit of {@link ProcessMemory}, at the expense of its largest request. A large tensor is
 * refused before it is written, because an operator cannot be stopped. All other memory is sampled, each time that the
 * process has used the CPU time in which it could have reached the limit: an idle process is never sampled. Thread-safe.
 */
final class MemoryMonitor implements RequestMemory, AllocationHook.TensorAllocator {
    /** Other requests may exceed the limit by this much, until a stopped one has freed its memory. */
    private static final long OVERDRAFT_BYTES = 32 << 20;

    /** A request up to this size is charged with an excess only if there is no larger one. */
    private static final long SMALL_REQUEST_BYTES = 8 << 20;

    private static final long MIN_PERIOD_CPU_NANOS = 2_000_000;

    /** If this many requests have been stopped without a return below the limit, the excess is not theirs. */
    private static final int MAX_STOP_COUNT = 100;

    /** One running request. */
    final class Request implements RequestMemory.Registration {
        private final Runnable stopAction;
        private final int threadId;
        private final Thread thread = Thread.currentThread();
        private final long initialFaultCount = ThreadCounters.getCurrent().countPageFaults();
        private long tensorBytes;
        private volatile boolean exceeded;

        private Request(int threadId, Runnable stopAction) {
            this.threadId = threadId;
            this.stopAction = stopAction;
        }

        @Override
        public boolean hasExceededMemory() {
            return exceeded;
        }

        /** Page faults show strings and containers too, but not the tensors that reuse pages. */
        private long estimateBytes() {
            long faultCount = ThreadCounters.readPageFaults(threadId);
            return Math.max(tensorBytes, (faultCount - initialFaultCount) * PageTable.PAGE_BYTES);
        }

        @Override
        public void close() {
            ProcessMemory.shrinkOwnArena();
            if (exceeded) {
                // While it is registered, no other request is stopped for its memory.
                ProcessMemory.releaseFreedMemory();
            }
            synchronized (MemoryMonitor.this) {
                requests.remove(this);
            }
            if (exceeded) {
                AllocationHook.cancelFailure();
            }
        }
    }

    private final List<Request> requests = new ArrayList<>();
    private final TensorHeap heap;

    /** Bounds the period, because the budget falls to this at the end of the load. */
    private final long memoryBytes;

    /** What was resident when the session had been created; 0 until then. */
    private long sessionBytes;

    private long usedBytesAtStop;
    private int stopCount;

    /** Until {@link #recordSession}, an excess ends the process. */
    MemoryMonitor(long memoryBytes) {
        this.memoryBytes = memoryBytes;
        heap = new TensorHeap(memoryBytes);
        ProcessMemory.setCacheRelease(this::releaseFreePages);
        Thread.ofPlatform().name("memory-monitor").daemon().start(this::monitorProcess);
    }

    synchronized void recordSession() {
        ProcessMemory.releaseFreedMemory();
        sessionBytes = ProcessMemory.readResidentBytes();
    }

    /** The limit of the process includes the allowance for inputs. */
    @Override
    public synchronized Request registerRequest(RequestControl control, long inputBytes, Runnable stopAction) {
        requests.add(new Request(control.getThreadId(), stopAction));
        return requests.getLast();
    }

    private synchronized void releaseFreePages() {
        heap.releaseFreePages();
    }

    /** glibc's part would wait for a stopped request that is freeing its strings, and follows that request anyway. */
    private void releaseFreedMemory() {
        if (isStopping()) {
            heap.releaseFreePages();
        } else {
            ProcessMemory.releaseFreedMemory();
        }
    }

    /** Includes the tensors that have been allocated, but not yet written. */
    private long measureAvailableBytes() {
        return ProcessMemory.getLimitBytes() - measureUsedBytes();
    }

    private long measureUsedBytes() {
        return Math.max(ProcessMemory.readResidentBytes(), sessionBytes + heap.getHeldBytes());
    }

    @Override
    public synchronized long allocateTensor(long byteCount) {
        Request own = findOwnRequest();
        if (own == null) {
            // An exception in a helper thread would end the process. Its memory is sampled like any other.
            return UNMANAGED;
        }
        if (own.exceeded) {
            return 0;
        }
        long address = ensureCapacity(own, byteCount) ? heap.allocateBlock(byteCount) : 0;
        if (address == 0) {
            recordExcess(own);
        } else {
            own.tensorBytes += byteCount;
        }
        return address;
    }

    private boolean ensureCapacity(Request own, long byteCount) {
        long newBytes = heap.countNewBytes(byteCount);
        if (newBytes == 0 || newBytes <= measureAvailableBytes()) {
            return true;
        }
        releaseFreedMemory();
        long missingBytes = heap.countNewBytes(byteCount) - measureAvailableBytes();
        if (missingBytes <= 0) {
            return true;
        }
        if (missingBytes > OVERDRAFT_BYTES && own.tensorBytes + byteCount > SMALL_REQUEST_BYTES) {
            return false;
        }
        if (isStopping()) {
            return true;
        }
        Request largest = findLargestRequest(own.estimateBytes() + byteCount);
        if (largest == null || largest.equals(own)) {
            return false;
        }
        stopRequest(largest);
        return true;
    }

    @Override
    public boolean tryFreeTensor(long address) {
        if (!heap.contains(address)) {
            return false;
        }
        synchronized (this) {
            long byteCount = heap.freeBlock(address);
            Request own = findOwnRequest();
            if (own != null) {
                own.tensorBytes -= byteCount;
            }
        }
        return true;
    }

    private @Nullable Request findOwnRequest() {
        for (int index = 0; index < requests.size(); index++) {
            if (requests.get(index).thread.equals(Thread.currentThread())) {
                return requests.get(index);
            }
        }
        return null;
    }

    private void monitorProcess() {
        while (true) {
            long availableBytes = Math.min(checkProcess(), memoryBytes);
            Linux.waitForProcessCpuTime(
                    Math.max(MIN_PERIOD_CPU_NANOS, availableBytes / ProcessMemory.MAX_GROWTH_BYTES_PER_NANO));
        }
    }

    /** Returns how much more may become resident before the next check. */
    private synchronized long checkProcess() {
        long availableBytes = ProcessMemory.getLimitBytes() - ProcessMemory.readResidentBytes();
        if (availableBytes < 0) {
            releaseFreedMemory();
            availableBytes = measureAvailableBytes();
        }
        if (availableBytes >= 0) {
            stopCount = 0;
            return availableBytes;
        }
        boolean stopping = isStopping();
        long growthBytes = stopping ? measureUsedBytes() - usedBytesAtStop : -availableBytes;
        if (sessionBytes == 0 || stopCount >= MAX_STOP_COUNT) {
            ReplicaExit.exitProcess(ModelProtocol.OUT_OF_MEMORY_STATUS, "");
        }
        // Beside a stopped request, only further growth shows that another one takes too much.
        if (!stopping || (-availableBytes > OVERDRAFT_BYTES && growthBytes > SMALL_REQUEST_BYTES)) {
            boolean attributesToAny = !stopping && growthBytes > OVERDRAFT_BYTES;
            Request largest = findLargestRequest(attributesToAny ? -1 : SMALL_REQUEST_BYTES);
            if (largest != null) {
                stopRequest(largest);
            } else if (stopping && growthBytes > ProcessMemory.getLimitBytes()) {
                ReplicaExit.exitProcess(ModelProtocol.OUT_OF_MEMORY_STATUS, "an operator could not be stopped");
            }
        }
        return 0;
    }

    private boolean isStopping() {
        return requests.stream().anyMatch(request -> request.exceeded);
    }

    /** Returns the largest of the requests that have not been stopped, if it has more than {@code minBytes}. */
    private @Nullable Request findLargestRequest(long minBytes) {
        Request largest = null;
        long maxBytes = minBytes;
        for (Request request : requests) {
            long byteCount = request.exceeded ? minBytes : request.estimateBytes();
            if (byteCount > maxBytes) {
                largest = request;
                maxBytes = byteCount;
            }
        }
        return largest;
    }

    private void recordExcess(Request request) {
        request.exceeded = true;
        usedBytesAtStop = measureUsedBytes();
    }

    private void stopRequest(Request request) {
        recordExcess(request);
        stopCount++;
        AllocationHook.failAllocation(request.thread);
        request.stopAction.run();
    }
}
