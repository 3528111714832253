# A bulk reserve stays whole while a critical model has no replica

**Found by:** a model-run black-box test of placement.

**How it showed:** Four workers held one model each. 33 s after the critical model's two were killed, 50 of 50 requests got
`NO_CAPACITY`.

**Cause:** Critical reserves came first only for free memory. Nothing unpinned a replica.

**Fix:** If no move makes room, `Repacker` unpins non-critical replicas or reduces their shares, the lowest priority first.
It does so only for workers that are lost or terminating, not for paused or cordoned ones. See
[repacking](../placement-repacking.md).

**Cost:** Where a move makes room, the critical reserve waits for that load before its own.

**Test:** `RepackingTest.criticalReservePreemptsTheLowestPriorityAndNoMore`.
