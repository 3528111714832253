# A tensor in a confined arena closed the Java client's connections

**Found by** a model-run black-box test.

**Symptom.** `infer` with such a tensor above 64 KiB ended as `DEADLINE`, as did concurrent calls.

**Cause.** The I/O thread read the caller's buffer.

**Fix.** Only heap buffers are shared with that thread.

**Cost.** `infer` copies direct buffers.

**Test.** `ModelPoolClientTest.copiesADirectTensorOnTheCallersThread`.
