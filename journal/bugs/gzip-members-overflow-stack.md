# Eight gzip requests disabled a model at a gateway

**Found by** a model-run test of clients and connections.

**Symptom.** After eight valid bodies with 200,000 empty members each, no request above 32 KiB of that model got a result.

**Cause.** The JDK's `GZIPInputStream.read` calls itself for each empty member. The `StackOverflowError` passed `CallMemory.runStep`, and `CodecThreads` never
returned the model's turn.

**Fix.** `IterativeGzipStream` turns the recursion into a loop, also in the proxy and in the detection of artifacts. Any `Error` of a step now ends its call, a
codec task returns its turn in `finally`, and the failure of one connection's task, sweep or stream no longer skips the release of the others. The proxy
inflates at most 16 KiB of input to find a model's name.

**Test.** `IterativeGzipStreamTest`, `CallerLimitsTest.errorInACodecTaskLeavesTheModelItsThreads`.
