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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets allocations of ONNX Runtime fail, and none of the JVM. It replaces the pointers through which C++'s {@code operator
 * new} calls the C library, because only then does a failure become a {@code std::bad_alloc}: an {@code OrtAllocator}
 * written in Java cannot throw one. ONNX Runtime allocates its tensors with the aligned form of that operator. Thread-safe.
 */
@SuppressWarnings("restricted")
final class AllocationHook {
    /** A request that allocates less ends between two operators, which is safer than an exception within one. */
    private static final long ALLOWED_BYTES = 1 << 20;

    /** What a smaller allocation counts as, because the hook is slow. */
    private static final long MIN_ALLOCATION_BYTES = 2 << 10;

    private static final int ENOMEM = 12;
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final MemorySegment MALLOC = Libc.findFunction("malloc");
    private static final MemorySegment ALIGNED_ALLOC = Libc.findFunction("aligned_alloc");
    private static final MemorySegment POSIX_MEMALIGN = Libc.findFunction("posix_memalign");
    private static final MemorySegment FREE = Libc.findFunction("free");
    private static final SymbolLookup CPP_LIBRARY = SymbolLookup.libraryLookup("libstdc++.so.6", Arena.global());
    private static final List<MemorySegment> MALLOC_POINTERS = findAllocatorPointers("_Znwm", MALLOC);
    private static final MemorySegment MALLOC_HOOK = createHook("allocateObject");
    private static final String ALIGNED_NEW = "_ZnwmSt11align_val_t";

    /** The aligned {@code operator delete}, without and with a size. */
    private static final List<String> ALIGNED_DELETES = List.of("_ZdlPvSt11align_val_t", "_ZdlPvmSt11align_val_t");

    /** What each thread that is to fail may still allocate. */
    private static final Map<Thread, Long> REMAINING_BYTES_BY_THREAD = new ConcurrentHashMap<>();

    private static volatile @Nullable TensorAllocator allocator;

    /** An exception in a method would end the process. */
    interface TensorAllocator {
        /** The block is to come from the C library instead. */
        long UNMANAGED = -1;

        /** Returns a page-aligned address, {@link #UNMANAGED}, or 0 to let the allocation fail. */
        long allocateTensor(long byteCount);

        /** Returns false for an address that is not from {@link #allocateTensor}. */
        boolean tryFreeTensor(long address);

        /** Precedes the allocation of a tensor of any size, and so nearly every operator. */
        default void waitWhileSuspended() {}
    }

    private AllocationHook() {}

    /** Calls the operator first, because its pointer may be bound lazily. */
    private static List<MemorySegment> findAllocatorPointers(String operatorName, MemorySegment callee) {
        MemorySegment operatorNew = CPP_LIBRARY.findOrThrow(operatorName);
        Libc.callFunction(FREE, Libc.callLongFunction(operatorNew, 1, Long.BYTES, 0, 0), 0, 0, 0);
        return ImportTable.findPointers(operatorNew, callee);
    }

    /** All hooks take three arguments, because linking each further signature takes tens of milliseconds. */
    private static MemorySegment createHook(String methodName) {
        FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
        try {
            MethodHandle target =
                    MethodHandles.lookup().findStatic(AllocationHook.class, methodName, descriptor.toMethodType());
            return Linker.nativeLinker().upcallStub(target, descriptor, Arena.global());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot link " + methodName, e);
        }
    }

    /** Links the signature of the hooks, so that neither a load nor a request waits for that. */
    static void warmUp() {
        Libc.callFunction(FREE, Libc.callLongFunction(MALLOC_HOOK, 1, 0, 0, 0), 0, 0, 0);
    }

    /** From now on, the library that has {@code libraryFunction} gets its large tensors from {@code tensorAllocator}. */
    static void redirectTensors(MemorySegment libraryFunction, TensorAllocator tensorAllocator) {
        List<MemorySegment> deletePointers = new ArrayList<>();
        for (String name : ALIGNED_DELETES) {
            deletePointers.addAll(ImportTable.findPointers(libraryFunction, CPP_LIBRARY.findOrThrow(name)));
        }
        // Which of the two the operator calls depends on the version of libstdc++.
        List<MemorySegment> allocPointers = findAllocatorPointers(ALIGNED_NEW, ALIGNED_ALLOC);
        List<MemorySegment> memalignPointers = findAllocatorPointers(ALIGNED_NEW, POSIX_MEMALIGN);
        if (deletePointers.isEmpty() || (allocPointers.isEmpty() && memalignPointers.isEmpty())) {
            throw new LinkageError("cannot find the aligned operators new and delete of ONNX Runtime");
        }
        allocator = tensorAllocator;
        setPointers(deletePointers, createHook("freeAligned"));
        setPointers(allocPointers, createHook("allocateAligned"));
        setPointers(memalignPointers, createHook("allocateAlignedInto"));
        // The library's destructors run when the JVM can no longer be called.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> setPointers(deletePointers, FREE)));
    }

    /**
     * Stops the running operator of {@code thread}, if it keeps allocating strings or containers. Until then, the hook
     * replaces the {@code malloc} of C++'s {@code operator new}.
     */
    static synchronized void failAllocation(Thread thread) {
        REMAINING_BYTES_BY_THREAD.put(thread, ALLOWED_BYTES);
        setPointers(MALLOC_POINTERS, MALLOC_HOOK);
    }

    /** Has no effect unless the current thread is one to fail. */
    static synchronized void cancelFailure() {
        REMAINING_BYTES_BY_THREAD.remove(Thread.currentThread());
        if (REMAINING_BYTES_BY_THREAD.isEmpty()) {
            setPointers(MALLOC_POINTERS, MALLOC);
        }
    }

    private static void setPointers(List<MemorySegment> pointers, MemorySegment function) {
        for (MemorySegment pointer : pointers) {
            pointer.set(JAVA_LONG, 0, function.address());
        }
    }

    @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // MALLOC_HOOK calls it.
    private static long allocateObject(long byteCount, long unusedSecond, long unusedThird) {
        Long remainingBytes = REMAINING_BYTES_BY_THREAD.get(Thread.currentThread());
        if (remainingBytes != null) {
            long chargedBytes = Math.max(byteCount, MIN_ALLOCATION_BYTES);
            if (chargedBytes > remainingBytes) {
                cancelFailure();
                return 0;
            }
            REMAINING_BYTES_BY_THREAD.put(Thread.currentThread(), remainingBytes - chargedBytes);
        }
        return Libc.callLongFunction(MALLOC, byteCount, 0, 0, 0);
    }

    /** Stands for {@code aligned_alloc}. */
    @SuppressWarnings("UnusedVariable")
    private static long allocateAligned(long alignment, long byteCount, long unusedThird) {
        TensorAllocator tensorAllocator = Objects.requireNonNull(allocator);
        tensorAllocator.waitWhileSuspended();
        long address = byteCount < TensorHeap.MIN_TENSOR_BYTES || alignment > PageTable.PAGE_BYTES
                ? TensorAllocator.UNMANAGED
                : tensorAllocator.allocateTensor(byteCount);
        return address == TensorAllocator.UNMANAGED
                ? Libc.callLongFunction(ALIGNED_ALLOC, alignment, byteCount, 0, 0)
                : address;
    }

    @SuppressWarnings("UnusedMethod") // It is the hook of posix_memalign.
    private static long allocateAlignedInto(long resultAddress, long alignment, long byteCount) {
        long address = allocateAligned(alignment, byteCount, 0);
        MEMORY.set(JAVA_LONG, resultAddress, address);
        return address == 0 ? ENOMEM : 0;
    }

    @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // It is the hook of the aligned operator delete.
    private static long freeAligned(long address, long unusedSecond, long unusedThird) {
        if (!Objects.requireNonNull(allocator).tryFreeTensor(address)) {
            Libc.callFunction(FREE, address, 0, 0, 0);
        }
        return 0;
    }
}
