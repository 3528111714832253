package com.dinvale.modelpool.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each request and each load of a shared ONNX process within a limit of its own. A large tensor is refused before it is
 * written. Other memory is sampled: a thread has taken at most what it has faulted in, and at most what the process has
 * grown by, so no thread is charged for another's memory (journal/shared-processes.md). Thread-safe.
 */
final class SharedMemoryMonitor implements AllocationHook.TensorAllocator {
    /** In this much CPU time, a request can touch half of the runtime's headroom. */
    private static final long PERIOD_CPU_NANOS =
            ModelProtocol.RUNTIME_HEADROOM_BYTES / 2 / ProcessMemory.MAX_GROWTH_BYTES_PER_NANO;

    /** Sizes the address range of the tensors of all requests together. */
    private static final long HEAP_BYTES = 64L << 30;

    private static final ThreadLocal<@Nullable Account> CURRENT = new ThreadLocal<>();

    /** The memory of what one thread runs. */
    final class Account implements RequestMemory.Registration {
        /** Null for a load, whose tensors outlive it. */
        private final @Nullable RequestControl control;

        private final int threadId;
        private final long limitBytes;
        private final Runnable stopAction;
        private final Thread thread = Thread.currentThread();
        private final long initialFaultCount = ThreadCounters.getCurrent().countPageFaults();
        private long baseBytes = sampledBytes;
        private long tensorBytes;
        private long peakBytes;
        private LongConsumer peakListener = _ -> {};
        /** A thread that grows to this size after it was stopped ends the process. */
        private long fatalBytes;

        private volatile boolean exceeded;

        private Account(@Nullable RequestControl control, int threadId, long limitBytes, Runnable stopAction) {
            this.control = control;
            this.threadId = threadId;
            this.limitBytes = limitBytes;
            fatalBytes = 2 * limitBytes;
            this.stopAction = stopAction;
        }

        @Override
        public boolean hasExceededMemory() {
            return exceeded;
        }

        /** Returns the most that the thread can have added to the process's {@code residentBytes}. */
        private long measureGrowth(long residentBytes) {
            return Math.min(
                    residentBytes - baseBytes,
                    (ThreadCounters.readPageFaults(threadId) - initialFaultCount) * PageTable.PAGE_BYTES);
        }

        private boolean hasGrownBeyond(long byteCount, long residentBytes) {
            return residentBytes - baseBytes > byteCount && measureGrowth(residentBytes) > byteCount;
        }

        /** Returns whether more than {@code byteCount} of what the thread has added is still in use. */
        boolean retainsMoreThan(long byteCount) {
            if (!hasGrownBeyond(byteCount, ProcessMemory.readResidentBytes())) {
                return false;
            }
            ProcessMemory.releaseFreedMemory();
            return hasGrownBeyond(byteCount, ProcessMemory.readResidentBytes());
        }

        @Override
        public void close() {
            CURRENT.set(null);
            ProcessMemory.shrinkOwnArena();
            synchronized (SharedMemoryMonitor.this) {
                accounts.remove(this);
                if (exceeded || heap.getHeldBytes() - allocatedBytes > ModelProtocol.SHARED_WORKING_BYTES) {
                    heap.releaseFreePages();
                }
            }
            if (exceeded) {
                AllocationHook.cancelFailure();
                ProcessMemory.releaseFreedMemory();
                checkAccounts();
            } else {
                peakListener.accept(peakBytes);
            }
        }
    }

    private final List<Account> accounts = new ArrayList<>();
    private final TensorHeap heap = new TensorHeap(HEAP_BYTES);
    private long allocatedBytes;
    private long sampledBytes = ProcessMemory.readResidentBytes();

    SharedMemoryMonitor() {
        // Otherwise the page faults would not bound a thread's memory on a host that uses them for every heap.
        Linux.disableHugePages();
        AllocationHook.redirectTensors(OrtLibrary.findEntryPoint(), this);
        Thread.ofPlatform().name("memory-monitor").daemon().start(this::monitorProcess);
    }

    /** Each request may take {@code limitBytes} and the allowance for its inputs. {@code peakListener} gets what it took. */
    RequestMemory limitRequests(long limitBytes, LongConsumer peakListener) {
        return (control, inputBytes, stopAction) -> {
            Account account = openAccount(
                    control,
                    control.getThreadId(),
                    limitBytes + ModelProtocol.REQUEST_COPY_COUNT * inputBytes,
                    stopAction);
            account.peakListener = peakListener;
            return account;
        };
    }

    /** Called on the thread of the load, which fails by an allocation beyond {@code limitBytes}. */
    Account registerLoad(int threadId, long limitBytes) {
        return openAccount(null, threadId, limitBytes, () -> {});
    }

    private synchronized Account openAccount(
            @Nullable RequestControl control, int threadId, long limitBytes, Runnable stopAction) {
        Account account = new Account(control, threadId, limitBytes, stopAction);
        accounts.add(account);
        CURRENT.set(account);
        return account;
    }

    @Override
    public void waitWhileSuspended() {
        Account own = CURRENT.get();
        if (own != null && own.control != null) {
            own.control.waitWhileSuspended();
        }
    }

    @Override
    public synchronized long allocateTensor(long byteCount) {
        Account own = CURRENT.get();
        if (own == null) {
            return UNMANAGED;
        }
        long address = own.exceeded || byteCount > own.limitBytes - own.tensorBytes
                ? 0
                : own.control == null ? UNMANAGED : heap.allocateBlock(byteCount);
        if (address == 0) {
            own.exceeded = true;
        } else {
            own.tensorBytes += TensorHeap.getBlockBytes(byteCount);
            own.peakBytes = Math.max(own.peakBytes, own.tensorBytes);
            allocatedBytes += address == UNMANAGED ? 0 : TensorHeap.getBlockBytes(byteCount);
        }
        return address;
    }

    @Override
    public boolean tryFreeTensor(long address) {
        if (!heap.contains(address)) {
            return false;
        }
        synchronized (this) {
            long byteCount = heap.freeBlock(address);
            allocatedBytes -= byteCount;
            Account own = CURRENT.get();
            if (own != null) {
                own.tensorBytes -= byteCount;
            }
        }
        return true;
    }

    private void monitorProcess() {
        while (true) {
            Linux.waitForProcessCpuTime(PERIOD_CPU_NANOS);
            checkAccounts();
        }
    }

    private synchronized void checkAccounts() {
        sampledBytes = ProcessMemory.readResidentBytes();
        for (Account account : accounts) {
            account.baseBytes = Math.min(account.baseBytes, sampledBytes);
            if (account.exceeded) {
                // The worker then gives a process of its own to each model that was executing.
                if (account.hasGrownBeyond(account.fatalBytes, sampledBytes)) {
                    ReplicaExit.exitProcess(ModelProtocol.OUT_OF_MEMORY_STATUS, "an operator could not be stopped");
                }
            } else if (account.hasGrownBeyond(account.limitBytes, sampledBytes)) {
                account.exceeded = true;
                account.fatalBytes = sampledBytes - account.baseBytes + account.limitBytes;
                AllocationHook.failAllocation(account.thread);
                account.stopAction.run();
            } else if (sampledBytes - account.baseBytes > account.peakBytes) {
                account.peakBytes = Math.max(account.peakBytes, account.measureGrowth(sampledBytes));
            }
        }
    }
}
