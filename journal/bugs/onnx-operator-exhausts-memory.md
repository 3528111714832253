# One large batch crashed every replica of an ONNX model

Found by a model-run black-box test of data paths: five batches of 100,000 rows to a classifier with `ZipMap` crashed up to 6 replicas, and another caller's requests failed. A `Reshape` to 5 million dimensions crashed both replicas every time.

**Cause.** An operator cannot be terminated, so one that makes many small allocations takes the [JVM's reserve](onnx-memory-excess.md) too.

| What then ended the process | Fix |
|---|---|
| glibc could not allocate the thread's state for its first C++ exception | It is allocated before the request |
| The JIT could not expand its code cache, also long afterwards, because glibc's heap need not shrink | The cache is committed at the start |
| The JVM had no memory to report the failure | `MemoryBallast` holds 12 MiB of the limit until an allocation fails |
| The JVM allocated before the operator had freed its memory, mostly on behalf of `MemoryMonitor` | The monitor pauses once it has stopped a request. An exception at the start makes later ones faster |
| An output's shape, or an error message, exceeded the Java heap | Both are limited before they are copied |

With only the first three, 15 replicas crashed for 60 batches, and with all of them 2 for 48.

The JVM and the operator share one limit and one allocator, so the process still ended if the JVM allocated at the moment of exhaustion: for a compilation, or for a garbage collection that other requests had caused.

**Stopping the operator.** When `MemoryMonitor` stops a request, `AllocationHook` now redirects the C++ library's pointer to `malloc` to an upcall. After 1 MiB or 512 further allocations of that request's thread, the upcall restores the pointer and returns null once. `operator new` throws, and both the unwinding and the JVM have the reserve.

With fresh replicas of 64 MiB for every four `ZipMap` batches, and small requests beside them, 2 replicas crashed for 40 batches before, and none for 240 afterwards. In the 140 of those for which it was logged, no allocation reached the limit. With three batches at once on four slots, 4 crashed in 30 rounds before, and none afterwards.

| Option | Why not |
|---|---|
| A permanent upcall, which needs no monitor | It slows every allocation, and a starved thread in Java code would delay the other requests' safepoints |
| A `new_handler` | It runs only once the memory is exhausted |
| A glibc arena reserved for the JVM | After a failure, glibc moves a thread to any other arena |
| No compilation during a request | The two crashes above were in the collector |

**Final fix.** In 0.4.0 the monitor had to get a CPU before the operator had used 20 MiB of the reserve, and stopped one request at a time. The process now has [no `RLIMIT_DATA`](../memory-limit.md), so no allocation of the JVM fails, and a late monitor only costs memory. Of the first table, only the last row remains. Several requests can be stopped at once.

**Cost.** A request that has been stopped fails even if its last operator succeeds. Linking the upcall adds 17 to 33 ms to the start of an ONNX process without an ahead-of-time cache.

**Tests.** `AllocationHookTest`, and `ContainmentTest` of the worker: `operatorIsStoppedLongBeforeItsEnd`, `operatorsThatExhaustTheMemoryFailOnlyTheirRequestsWhileTheMonitorIsStarved` and `outputWhoseShapeExceedsTheHeapIsRefused`. The second did not crash 0.4.0 in 20 rounds, so it also asserts that the shared limit is gone.
