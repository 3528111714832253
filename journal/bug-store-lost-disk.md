# The bundled store lost approved artifacts with its disk

**Found by:** the project's own records, as a documented limit.

**How it showed:** After a restart with an empty disk, `artifacts verify` failed for good, although workers had every file.

**Cause:** The store has one copy, and nothing used the workers'.

**Fix:** Every 10 s `StoreMaintenance` compares the store's list with the approvals, and gives a worker that has a missing or
truncated artifact a grant to upload it. The store checks the digest. An artifact that no worker has cached exists nowhere
else, so the pool cannot recover it; that needs a backup of the store, or S3.

**Cost:** One listing of the store every 10 s.

**Test:** `StoreSafetyTest.storeWithAnEmptyDiskGetsApprovedArtifactsFromTheWorkers`.
`StoreNodeTest.artifactThatNoWorkerHasSurvivesALostDisk` shows the remainder, and is expected to fail.
