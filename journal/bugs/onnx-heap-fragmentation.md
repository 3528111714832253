# ONNX requests that fit `memory` failed for lack of it

Found by a model-run load test of gateways: with 600 MiB, four slots and outputs of 28 MB, 250 of 373 requests got `MODEL_FAILED`.

**Cause.** glibc raises its `mmap` threshold up to 32 MiB, so such tensors came from the heap, which kept them after they were freed. That aligned
chunks then fragment it up to `RLIMIT_DATA` is inferred from the fix.

**Fix.** A tensor above a 64th of the replica's memory gets a mapping of its own. No request of the same run fails for memory. Since [only resident memory counts](../memory-limit.md), `TensorHeap` has taken its place.

**Cost.** Page faults for each such tensor, which were not measured.

**Test.** `ContainmentTest.freedTensorsDoNotCountTowardsTheMemoryLimit` of the worker.
