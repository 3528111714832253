# Cancelled inputs filled the worker's memory

Found by a model-run black-box test of workers: the idle worker held 1.1 GiB, and critical requests got `WORKER_LOST`.

**Cause.** The worker kept each input until the reply, to recognize its retries.

**Fix.** A cancellation keeps only the size and checksum. The same run leaves 173 MiB.

**Test.** `ProcessRuntimeTest.programThatIgnoresACancellationLosesItsSlotAndKeepsServing`.
