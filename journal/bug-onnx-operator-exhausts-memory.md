# One large batch crashed every replica of an ONNX model

Found by a model-run black-box test of data paths: five batches of 100,000 rows to a classifier with `ZipMap` crashed up to 6 replicas, and another caller's requests failed. A `Reshape` to 5 million dimensions crashed both replicas every time.

**Cause.** An operator cannot be terminated, so one that makes many small allocations takes the [JVM's reserve](bug-onnx-memory-excess.md) too.

| What then ended the process | Fix |
|---|---|
| glibc could not allocate the thread's state for its first C++ exception | It is allocated before the request |
| The JIT could not expand its code cache, also long afterwards, because glibc's heap need not shrink | The cache is committed at the start |
| The JVM had no memory to report the failure | `MemoryBallast` holds 12 MiB of the limit until an allocation fails |
| The JVM allocated before the operator had freed its memory, mostly on behalf of `MemoryMonitor` | The monitor pauses once it has stopped a request. An exception at the start makes later ones faster |
| An output's shape, or an error message, exceeded the Java heap | Both are limited before they are copied |

With only the first three, 15 replicas crashed for 60 batches, and with all of them 2 for 48.

**Still open.** The JVM and the operator share one limit and one allocator. If the JVM allocates between an operator's failed allocation and its first `free`, or ONNX Runtime fails to allocate where it catches nothing, as in those two crashes, the process ends. Only a separate process for ONNX Runtime would avoid the first. No test shows either every time.

**Cost.** A request that has used the reserve now fails even if its last operator succeeds.

**Tests.** `ContainmentTest` of the worker: `operatorThatExhaustsTheMemoryFailsOnlyItsRequest` and `outputWhoseShapeExceedsTheHeapIsRefused`. The rows between them depend on timing, and were checked only with the black-box case.
