# The bundled store lost approved artifacts with its disk

**Found by:** the project's own records, as a documented limit.

**How it showed:** After a restart with an empty disk, `artifacts verify` failed for good, although workers had every file.

**Cause:** The store has one copy, and nothing used the workers'. Workers also lacked every digest that was not active, and
those of models that fit on none of them.

**Fix:** `PrefetchRules` keeps one copy of every approved artifact on a worker, and replaces it when that worker leaves. Every
10 s `StoreMaintenance` compares the store's list with the approvals, and gives a worker that has a missing or truncated artifact
a grant to upload it. The store checks the digest.

**Cost:** One listing of the store every 10 s. Those copies take cache space before the copies for surges.

**No fix is possible** for an artifact whose only copy was on the lost disk. That is one which is not approved, has not been
prefetched yet, fits in no cache, or has `prefetch: false`. `push` works before any worker or controller exists, so it cannot wait
for a second copy, and workers accept no unapproved bytes. `prefetch: false` is a choice, not a limit: it is documented to put no copy on a worker. Those cases need a backup of the store, or S3.

**Tests:** `PrefetchTest.everyApprovedArtifactKeepsACopyOnAWorker`, `StoreSafetyTest.storeWithAnEmptyDiskGetsApprovedArtifactsFromTheWorkers`.
`StoreNodeTest.artifactThatNoWorkerHasSurvivesALostDisk` shows the remainder, and is expected to fail.
