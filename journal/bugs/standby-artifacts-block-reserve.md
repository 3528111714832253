# Standby replicas filled a small cache, and a critical reserve never loaded

**Found by:** a model-run black-box test of the data path.

**How it showed:** With `--cache-size 20MiB`, two idle standby replicas of 14 MB and one killed worker, 436 of 436 critical requests failed.

**Cause:** A replica's artifact cannot leave the cache, and the planner counted only memory and models. It repeated a load that failed, and evicted nothing.

**Fix:** Where the cache is smaller than the memory, victims, moves and the checks of changes count the artifacts too. The worker starts the fetch only once the evicted replicas have exited.
Without that, each fetch failed while the victim was draining, and the standby replica returned before the next one.

**Cost:** A reserve or a drain that such caches cannot hold is now refused.

**Tests:** `RepackingTest.criticalReserveGetsRoomInASmallCache`, `SmallCacheTest`.
