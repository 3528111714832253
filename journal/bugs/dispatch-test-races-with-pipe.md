# A test of cancellation raced with the pipe between two loops

**How it showed:** `DispatchChannelTest.cancelFreesAnInputThatWaitsBehindAnother` failed on contended CPUs: the cancelled input had been sent whole.

**Cause:** In the test. It unblocked the bulk loop in the task that cancelled, but a `TaskPipe` publishes its tasks only at the end of the iteration.
It also did not wait until the bulk loop was blocked, so a drain of the pipe that was still running could write the inputs.

**Fix:** The test waits for the block, and ends it in the next iteration.

**Test:** The same one.
