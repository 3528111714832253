# ONNX models with large tensors are slower than in 0.3.0

Found by a model-run black-box test: MobileNetV2 took 20 ms instead of 7 to 9 with a `memory` of 64 MiB, and 9 ms with 512 MiB.

**Cause.** The [fix of fragmentation](onnx-heap-fragmentation.md) maps and faults in each tensor above a 64th of the memory.

**Fix.** Large tensors come from `TensorHeap`, which reuses their pages: [memory-limit.md](../memory-limit.md). An OCR model takes a quarter of the CPU time.

**Earlier attempts**, under `RLIMIT_DATA`, ran a network of MobileNetV2's shape with a batch of 4 and 256 MiB, and a loop of 2,000 tiny steps on four slots. The figures are median CPU times in two alternating runs on a busy machine, with glibc 2.36.

| Allocator | Network, ms | Its page faults | Loop, ms |
|---|---|---|---|
| As in 0.3.0 | 23, 24 | 570, 708 | 11, 10 |
| As in 0.4.0 | 54, 53 | 10,962, 11,040 | 9, 11 |
| 128 MiB of free space kept within the heap, without `tcache` and fast bins | 24, 23 | 3, 3 | 18, 20 |
| Transparent huge pages (`glibc.malloc.hugetlb=1`) | 31, 32 | 2,251, 2,444 | 10, 10 |

- Free space alone gained little, also with a smaller `tcache`. `posix_memalign` presumably leaves cached remainders beside each tensor, so that its hole is too small for the next of the same size. Without those caches, small operators take twice as long, and the free space must be added to the hard limit.
- A huge page counts as one fault, so `MemoryMonitor` could no longer tell which request has taken the memory, and could stop a valid one.
- An allocator in Java could cache mappings, but cannot throw the C++ exception for a failed allocation. It was not built.

None was kept: each gives up some of the memory limit's correctness for speed.

Commit 40f50dce served tensors of up to 8 MiB from the heap until that had grown by the runtime's headroom of 64 MiB, which takes nothing from `memory`. In 6 of 25 processes, two tensors of 4 MB still never reused their pages in 20 requests, and a batch of 4 gained nothing, so it was undone. The allocator of 0.3.0 is no option: with 64 MiB and four slots, it failed 455 of 500 requests of varying width, and the current one none.

**Test.** `ContainmentTest.largeTensorsReuseThePagesOfEarlierRequests` of the worker.
