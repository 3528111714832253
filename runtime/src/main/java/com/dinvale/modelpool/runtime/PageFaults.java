package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Counts page faults. It allocates nothing, which could cause one. */
final class PageFaults {
    private static final MemorySegment GETRUSAGE = Libc.findFunction("getrusage");
    private static final int RUSAGE_THREAD = 1;
    private static final int RUSAGE_BYTES = 144;
    private static final int MINFLT_OFFSET = 64;
    private static final int MAJFLT_OFFSET = 72;

    private static final ThreadLocal<PageFaults> COUNTERS = ThreadLocal.withInitial(PageFaults::new);

    private final ByteBuffer usage = ByteBuffer.allocateDirect(RUSAGE_BYTES).order(ByteOrder.nativeOrder());
    private final long address = MemorySegment.ofBuffer(usage).address();

    private PageFaults() {}

    static long countForCurrentThread() {
        PageFaults counter = COUNTERS.get();
        Libc.callFunction(GETRUSAGE, RUSAGE_THREAD, counter.address, 0, 0);
        return counter.usage.getLong(MINFLT_OFFSET) + counter.usage.getLong(MAJFLT_OFFSET);
    }
}
