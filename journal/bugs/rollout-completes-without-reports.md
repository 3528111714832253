# A rollout completes during a partition, and a pinned replica that returns is evicted before its replacement is ready

**Found by:** the simulator, in one seed of 180,000: `modelpool simulate --replay --first-seed 6206310`. It has not been reproduced with real processes.

**How it showed:** During a rollout, a new leader reached one of five workers. When the partition healed, the first other worker to report had a pinned replica of the
earlier version. The planner evicted it as `REPLACED` while it knew one ready replica for a reserve of three, against P6.

**Cause:** The only known replica had the new version, so the rollout completed and the earlier version left service. The replica that returned was unroutable.
It was unpinned while the reserve was short, and `retireObsolete` evicted it in the same round.

**Fix:** A version leaves service only when reported ready replicas cover the reserve. In a pool that has shrunk, a rollout therefore stays in `rolling`, with the new version on every replica, and says what it lacks.
Forbidding only the eviction would have left an unroutable replica in the memory that the reserve needs.

**Test:** `CommittedRolloutTest.rolloutCompletesOnlyOnReportsThatCoverTheReserve`. The seed no longer replays the case.
