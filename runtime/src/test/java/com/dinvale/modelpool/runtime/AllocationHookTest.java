package com.dinvale.modelpool.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@SuppressWarnings("restricted")
class AllocationHookTest {
    private static final MemorySegment NOTHROW_NEW =
            SymbolLookup.libraryLookup("libstdc++.so.6", Arena.global()).findOrThrow("_ZnwmRKSt9nothrow_t");
    private static final MemorySegment FREE = Libc.findFunction("free");

    @Test
    void oneAllocationOfOneThreadFailsUnlessTheFailureIsCancelled() {
        AllocationHook.failAllocation(Thread.currentThread());

        assertThat(CompletableFuture.supplyAsync(AllocationHookTest::countFailedAllocations)
                        .join())
                .isZero();
        assertThat(countFailedAllocations()).isOne();

        AllocationHook.failAllocation(Thread.currentThread());
        AllocationHook.cancelFailure();

        assertThat(countFailedAllocations()).isZero();
    }

    private static int countFailedAllocations() {
        int failureCount = 0;
        for (int count = 0; count < 2000; count++) {
            long address = Libc.callLongFunction(NOTHROW_NEW, 32, 0, 0, 0);
            failureCount += address == 0 ? 1 : 0;
            Libc.callFunction(FREE, address, 0, 0, 0);
        }
        return failureCount;
    }
}
