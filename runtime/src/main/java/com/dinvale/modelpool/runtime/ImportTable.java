package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The pointers through which a loaded 64-bit ELF library calls other libraries, as glibc has relocated them. */
final class ImportTable {
    private static final int RTLD_DL_LINKMAP = 2;
    private static final int DL_INFO_WORD_COUNT = 4;
    private static final int LINK_MAP_DYNAMIC_INDEX = 2;
    private static final int RELOCATION_BYTES = 24;
    private static final int PROT_READ_WRITE = 3;
    private static final long DT_PLTRELSZ = 2;
    private static final long DT_JMPREL = 23;

    private ImportTable() {}

    /** Returns the pointers to {@code callee}, made writable, of the library of {@code caller}. It must have called it. */
    static List<MemorySegment> findPointers(MemorySegment caller, MemorySegment callee) {
        long linkMap = findLinkMap(caller);
        Map<Long, Long> valuesByTag = new HashMap<>();
        long dynamicSection = readWord(linkMap, LINK_MAP_DYNAMIC_INDEX);
        for (int index = 0; readWord(dynamicSection, index) != 0; index += 2) {
            valuesByTag.put(readWord(dynamicSection, index), readWord(dynamicSection, index + 1));
        }
        long baseAddress = readWord(linkMap, 0);
        MemorySegment relocations =
                viewMemory(valuesByTag.getOrDefault(DT_JMPREL, 0L), valuesByTag.getOrDefault(DT_PLTRELSZ, 0L));
        List<MemorySegment> pointers = new ArrayList<>();
        for (long offset = 0; offset < relocations.byteSize(); offset += RELOCATION_BYTES) {
            long address = baseAddress + relocations.get(JAVA_LONG, offset);
            if (readWord(address, 0) == callee.address() && tryMakeWritable(address)) {
                pointers.add(viewMemory(address, Long.BYTES));
            }
        }
        return pointers;
    }

    private static long findLinkMap(MemorySegment function) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(JAVA_LONG);
            long info = arena.allocate(JAVA_LONG, DL_INFO_WORD_COUNT).address();
            if (Libc.callFunction(
                            Libc.findFunction("dladdr1"), function.address(), info, result.address(), RTLD_DL_LINKMAP)
                    == 0) {
                throw new IllegalArgumentException("no library contains address " + function.address());
            }
            return result.get(JAVA_LONG, 0);
        }
    }

    private static boolean tryMakeWritable(long address) {
        long pageBytes = Libc.callFunction(Libc.findFunction("getpagesize"), 0, 0, 0, 0);
        return Libc.callFunction(Libc.findFunction("mprotect"), address & -pageBytes, pageBytes, PROT_READ_WRITE, 0)
                == 0;
    }

    @SuppressWarnings("restricted")
    private static MemorySegment viewMemory(long address, long byteCount) {
        return MemorySegment.ofAddress(address).reinterpret(byteCount);
    }

    private static long readWord(long address, long index) {
        return viewMemory(address + index * Long.BYTES, Long.BYTES).get(JAVA_LONG, 0);
    }
}
