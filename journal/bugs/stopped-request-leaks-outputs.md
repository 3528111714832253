# An ONNX request that was stopped for its memory leaked its outputs

**Found by:** bursts of requests with 32 MiB outputs, on a replica with `memory: 100MiB` and two slots.

**How it showed:** After the bursts, the idle replica failed every such request with `MODEL_FAILED`, although a new process served outputs
of 56 MiB. 104 MiB of its tensor heap stayed allocated. It still served small requests, so nothing replaced it.

**Cause:** When two requests together exceed the limit, the larger one is stopped. If it is in its last operator, ONNX Runtime still
returns its outputs. `OnnxModel` then threw `OutOfMemoryError` before it had taken ownership of them. Release 0.4.0 has the same bug.

**Fix:** The outputs are adopted before that check, so they are released with the request's other values.

**Test:** `ContainmentTest.requestThatIsStoppedInItsLastOperatorReleasesItsOutputs`.
