# A transient I/O error marked intact logs as damaged

**Found by** a model-run black-box test of resource limits.

**Symptom.** After 8 s without file descriptors, all controllers stayed `damaged` and advised a forced restore. The new test also showed a loss: after a failed `stat`, the open log segment was deleted.

**Cause.** Every `IOException` counted as damage, or in the open segment as a torn write, and nothing was read again. Ratis's `matchLogSegment` deletes an open segment whose `File.length()` is 0, which is also the result of an error.

**Fix.** Only wrong content in a file that can be read to its end is damage. Any other failure is retried every 3 s. Ratis may drop a torn tail only if the check before its start has found one. A parent of `--data-dir` that cannot be opened, and a failed `mkdir` after a log was set aside, block nothing.

**Cost.** The log is read once more at each start. A `stat` that fails only between that read and Ratis's own still deletes the segment; the member then has an old disk.

**Test.** `DiskFailureTest.transientReadErrorLosesNothing`.
