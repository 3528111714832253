# An ONNX request beyond `memory` failed an older request too

Found by a model-run black-box test: a request of 4 KB got `MODEL_FAILED` beside one of 140 MiB.

**Cause.** `MemoryMonitor` stopped the oldest request, whichever had allocated.

**Fix.** It stops the request with the most page faults. That costs one `getrusage` per request.

**Test.** The black-box case passed 10 of 10 trials. CI has no test of the choice.
