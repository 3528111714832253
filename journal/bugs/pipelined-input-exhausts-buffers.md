# Pipelined requests exhausted a gateway's direct memory, and bypassed its throttle

**Found by** a model-run test at the documented limits.

**Symptom.** When 3,000 pipelining clients disconnected, allocations failed on every loop. 6,000 such clients also delayed critical requests on other
connections.

**Cause.** Only the stop of further reads bounded the undecoded bytes, and Netty reads a whole socket once its peer has closed. A buffered request started
without a turn of the `ReadScheduler`.

**Fix.** Reads end at most 4 KiB beyond the current request once its length is known or the client has pipelined. `UndecodedInput` holds the rest in exact
buffers, within a limit for the process. Beyond that limit, the connection closes after its current reply. A buffered request waits for its connection's turn.

**Test.** `PipelinedInputTest`, `CallerLimitsTest.pipelinedRequestWaitsWhileItsConnectionIsThrottled`.

**Cost.** A pipelining client needs more reads.
