# The bundled store lost approved artifacts with its disk

**Found by:** the project's own records, as a documented limit.

**How it showed:** After a restart with an empty disk, `artifacts verify` failed for good, although workers had every file.

**Cause:** The store has one copy, and nothing used the workers'. Workers also lacked every digest that was not active, and
those of models that fit on none of them.

**Fix:** [Three stores](../store-replication.md), of which two have synced an artifact before its push succeeds. A single store still
has the earlier, partial fix: `PrefetchRules` keeps one copy of every approved artifact on a worker, and replaces it when that worker leaves. Every
10 s `StoreMaintenance` compares the store's list with the approvals, and gives a worker that has a missing or truncated artifact
a grant to upload it. The store checks the digest.

**Cost:** One listing of the store every 10 s. Those copies take cache space before the copies for surges.

**With a single store,** an artifact whose only copy was on the lost disk is gone, and must be pushed again. That is one which is not approved,
has not been prefetched yet, fits in no cache, or has `prefetch: false`. `push` works before any worker or controller exists, so it
cannot wait for a second copy, and workers accept no unapproved bytes. `prefetch: false` is a choice, not a limit: it is documented
to put no copy on a worker. Those cases need three stores, a backup of the store, or S3.

**The window after an approval** lasts from its acknowledgement until a worker has the file. With one idle worker on one machine, at 8a5319f:

| Artifact | Acknowledgement | Window |
|---|---|---|
| 1 MiB, three runs | 0.18 to 0.29 s | 0.36 to 0.40 s |
| 24 MiB, three runs | 0.05 to 0.07 s | 0.45 to 0.68 s |
| 24 MiB, `--artifact-bandwidth 1MiB` | 0.10 s | 24 s |
| 1 MiB, no live worker | 0.10 s | Until a worker joins |

On real machines, [a prefetch of 2 GiB](../prefetch.md) took 102 to 332 s. The window closes only if the acknowledgement follows a second
copy. These designs were examined against the code, and the last was built:

| Design | Why not |
|---|---|
| Commit, and acknowledge once a worker has the file | The reply is due in 110 s, which a large prefetch exceeds. A pool that is applied before its workers start, or whose caches are full, would get 503 for good, also for the revocations in the same file. The approval is in effect meanwhile, so the same disk failure loses the same file |
| The same, but acknowledge after a timeout | It covers the artifacts whose window is below a second, and none of those whose window is long. A success would still promise nothing |
| Copy to a worker before the commit | The same limits of time and space, and workers would have to accept unapproved bytes |
| Copy to the controllers | An artifact has up to 256 GiB, and a controller with a full disk leaves its group, so an approval could block every revocation |
| A second store, which `push` also writes | It closes every case, and is the fix. |

**Tests:** `PrefetchTest.everyApprovedArtifactKeepsACopyOnAWorker`, `StoreSafetyTest.storeWithAnEmptyDiskGetsApprovedArtifactsFromTheWorkers`.
`StoreGroupTest.confirmedPushSurvivesTheLossOfEachDiskInTurn` and `ReplicatedStoreTest` cover artifacts that no worker has.
