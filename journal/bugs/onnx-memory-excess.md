# An ONNX request beyond `memory` crashed its replica

Found by a model-run black-box test of workers: 8 loops that collect small rows crashed 5 replicas, and valid requests got `BAD_REQUEST`.

**Cause.** The model and the JVM share one `RLIMIT_DATA`, and the JVM exits when one of its allocations fails. ONNX Runtime truncates its message when memory is exhausted, so the search for `bad_alloc` missed.

**Fix.** The limit is 32 MiB higher. `MemoryMonitor` samples every 2 ms while requests run, and terminates the oldest once they use that reserve. A failed call with `errno` `ENOMEM` counts as out of memory. A counting allocator was rejected: an upcall cannot throw a C++ exception, and strings bypass it.

A single operator cannot be terminated, and [could still reach the limit](onnx-operator-exhausts-memory.md). The reserve has since gone, [with `RLIMIT_DATA`](../memory-limit.md).

**Cost.** One more thread in each ONNX process. Its effect on latency was not measured.

**Test.** `ContainmentTest.requestThatExceedsTheMemoryInSmallAllocationsFailsAlone` of the worker.
