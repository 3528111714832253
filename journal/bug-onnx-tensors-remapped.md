# ONNX models with large tensors are slower than in 0.3.0

Found by a model-run black-box test: MobileNetV2 took 20 ms instead of 7 to 9 with a `memory` of 64 MiB, and 9 ms with 512 MiB.

**Cause.** The [fix of fragmentation](bug-onnx-heap-fragmentation.md) maps and faults in each tensor above a 64th of the memory.

**Open.** An attempt to keep free space at the top of the heap gained nothing (24 ms against 10 ms with 2 GiB); the reason is unknown. A larger `memory` avoids it.

**Test.** `ContainmentTest.largeTensorsReuseThePagesOfEarlierRequests` of the worker, expected to fail.
