package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stops a running ONNX operator by failing one of its allocations, while the JVM's still succeed. For that time only, it
 * replaces the {@code malloc} that C++'s {@code operator new} calls, which then throws {@code std::bad_alloc}. Thread-safe.
 */
@SuppressWarnings("restricted")
final class AllocationHook {
    /** A request that allocates less ends between two operators, which is safer than an exception within one. */
    private static final long ALLOWED_BYTES = 1 << 20;

    /** What a smaller allocation counts as, because the hook is slow. */
    private static final long MIN_ALLOCATION_BYTES = 2 << 10;

    private static final MemorySegment MALLOC = Libc.findFunction("malloc");
    private static final List<MemorySegment> POINTERS = findPointers();
    private static final MemorySegment HOOK = createHook();

    private static final class Budget {
        final Thread thread;
        long remainingBytes = ALLOWED_BYTES;

        Budget(Thread thread) {
            this.thread = thread;
        }
    }

    private static volatile @Nullable Budget budget;

    private AllocationHook() {}

    private static List<MemorySegment> findPointers() {
        MemorySegment operatorNew =
                SymbolLookup.libraryLookup("libstdc++.so.6", Arena.global()).findOrThrow("_Znwm");
        allocateAndFree(operatorNew);
        return ImportTable.findPointers(operatorNew, MALLOC);
    }

    private static void allocateAndFree(MemorySegment allocator) {
        Libc.callFunction(Libc.findFunction("free"), Libc.callLongFunction(allocator, 1, 0, 0, 0), 0, 0, 0);
    }

    private static MemorySegment createHook() {
        FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG);
        try {
            MethodHandle target = MethodHandles.lookup()
                    .findStatic(AllocationHook.class, "allocateMemory", descriptor.toMethodType());
            return Linker.nativeLinker().upcallStub(target, descriptor, Arena.global());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot link allocateMemory", e);
        }
    }

    /** Links this code, which takes longer than an operator needs to exhaust the memory. */
    static void warmUp() {
        failAllocation(Thread.currentThread());
        allocateAndFree(HOOK);
        cancelFailure();
    }

    /** Replaces an earlier call's thread. */
    static synchronized void failAllocation(Thread thread) {
        budget = new Budget(thread);
        setAllocator(HOOK);
    }

    /** Has no effect unless the current thread is the one to fail. */
    static synchronized void cancelFailure() {
        if (findOwnBudget() != null) {
            budget = null;
            setAllocator(MALLOC);
        }
    }

    private static @Nullable Budget findOwnBudget() {
        Budget current = budget;
        return current != null && current.thread.equals(Thread.currentThread()) ? current : null;
    }

    private static void setAllocator(MemorySegment function) {
        for (MemorySegment pointer : POINTERS) {
            pointer.set(JAVA_LONG, 0, function.address());
        }
    }

    @SuppressWarnings("UnusedMethod") // HOOK calls it.
    private static long allocateMemory(long byteCount) {
        Budget own = findOwnBudget();
        if (own != null) {
            own.remainingBytes -= Math.max(byteCount, MIN_ALLOCATION_BYTES);
            if (own.remainingBytes < 0) {
                cancelFailure();
                return 0;
            }
        }
        return Libc.callLongFunction(MALLOC, byteCount, 0, 0, 0);
    }
}
