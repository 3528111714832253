# A load on a stalled disk never ended

Found by a model-run black-box test of workers: a critical model had no replica for 330 s beside an idle worker.

**Cause.** The timeouts of a fetch ran on the loop that the disk blocked.

**Fix.** The worker's watchdog samples that loop and the verification. After 15 s without progress, or a shorter `--load-timeout`, the load is `fetch_failed` and moves. A stall during unpacking takes `--load-timeout`.

**Test.** `ModelProcessTest.loadFailsIfTheArtifactCacheMakesNoProgress`.
