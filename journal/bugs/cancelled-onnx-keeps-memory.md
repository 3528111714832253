# Cancelled ONNX requests keep their memory on a busy worker

Found by a model-run black-box test: a bulk model keeps both slots busy, and 4 callers of a standard model (96 MiB; 39 MB and 0.3 s per request) disconnect after 60 ms. Then 15 of 15 valid requests got `MODEL_FAILED`.

**Cause.** They finish only on idle slots, and keep their tensors until then; their timeout runs only while they do. The replica recovers after the bulk load.

**Fix.** A request that runs out of memory beside cancelled ones keeps its slot, on which they finish, and then runs again. A failure with no cancelled request in the process is final.

**Cost.** Such a request waits for the rest of their current operators, at most until its deadline.

**Test.** `ContainmentTest.requestGetsTheMemoryOfACancelledOneWhileNoSlotIsIdle` of the worker.
