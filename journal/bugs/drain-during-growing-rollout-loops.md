# A drain during a rollout to more memory loaded and evicted without end

**Found by:** a model-run test with random drains, selectors and changes of `memory` on six nearly full workers. Release 0.4.0 has it too.

**How it showed:** A model's rollout to more memory was blocked, and a worker with one of its old replicas was drained. The leader started and
cancelled 373 loads in 10 s, and the drain never ended.

**Cause:** While a larger version rolls out, a missing part of the reserve gets the stable version, which is known to fit. Another rule
cancelled every load of an outdated version while the serving replicas satisfied the reserve, and counted the replica that had to move.

**Fix:** Such a load is cancelled only if the replicas that stay satisfy the reserve.

**Test:** `RolloutCapacityTest.drainDuringABlockedRolloutToMoreMemoryLoadsOneReplica`, which had 799 loads before.
