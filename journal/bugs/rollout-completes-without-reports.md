# A rollout completes during a partition, and a pinned replica that returns is evicted before its replacement is ready

**Status:** open.

**Found by:** the simulator, in one seed of 180,000: `modelpool simulate --replay --first-seed 6206310`. It has not been reproduced with real processes.

**How it showed:** During a rollout, a new leader reached one of five workers. When the partition healed, the first other worker to report had a pinned replica of the
earlier version. The planner evicted it as `REPLACED` while it knew one ready replica for a reserve of three, against P6.

**Cause:** The only known replica had the new version, so the rollout completed and the earlier version left service. The replica that returned was unroutable.
It was unpinned while the reserve was short, and `retireObsolete` evicted it in the same round.

**Fix:** None has been tried. [Retaining outgoing versions](outgoing-version-removed-without-reports.md) does not apply, because the new version has a ready replica.
Completing only with a whole reserve would keep a rollout from ever completing in a pool that has shrunk. Forbidding the eviction would leave an unroutable replica in
the memory that the reserve needs.

**Test:** `SimulationTest.rolloutThatCompletesDuringAPartitionEvictsNoPinnedReplicaEarly`, expected to fail.
