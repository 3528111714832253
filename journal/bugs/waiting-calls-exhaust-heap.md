# Waiting pipelines with large parameters crashed their replica

Found by a model-run check of the request path: 30 requests that each passed a parameter of 60 KB to 15 calls exhausted the replica's heap.

**Cause.** A waiting request kept its own text, the text of its calls and their parameters on the heap.

**Fix.** Calls are read from native memory one at a time, and sent at once. A request's text is dropped when it has been sent.

**Cost.** The calls' JSON is parsed twice, so that none is sent unless all are valid.

**Test.** `PythonRuntimeTest.parametersOfWaitingRequestsMayExceedTheHeap`.
