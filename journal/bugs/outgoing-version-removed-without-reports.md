# A version left service while its workers did not report, and its pinned replica was evicted

**Found by:** the simulator, in one seed of 180,000: `modelpool simulate --replay --first-seed 6123775`.

**How it showed:** A rollout superseded a version that was not yet recorded as proven, just after the leader was paused. The workers reached the new leader
3.55 s or more into its term. The pool had no capacity for the new version, and the planner evicted the model's only pinned replica as `REPLACED`, against P6.

**Cause:** A superseded version other than the fallback stays in service through the record's `outgoing` list, and the leader removed it from there as soon as it
knew no replica of it. The new leader's first round, at 3.5 s, knew no worker at all. The replica that was reported 0.1 s later was therefore unroutable, and
`unpinForReserve` and `retireObsolete` freed its memory. A worker that is lost and returns under one leader had the same effect.

**Fix:** While a model with a reserve has no ready replica in service, its outgoing versions stay in the record. The exception is an unloadable fallback,
because an outgoing version makes the next trial wait for the fallback. Revocations and halts remove versions as before.

**Rejected:** Retaining the versions only during discovery: the trace showed that discovery had ended. Forbidding the eviction: the replica was unroutable by then, and
would have kept the new version from loading for ever.

**Cost:** The temporary loss of a worker no longer unblocks a rollout that lacks capacity. The superseded version serves again when the worker returns, as it did before the loss.

**Unchanged:** Once another version has a ready replica, a version without known replicas leaves service. A replica of it that returns later is unroutable, and in a
full pool it is [evicted before its replacement loads](rollout-completes-without-reports.md).

**Tests:** `OutgoingVersionTest`, `SimulationTest.lateWorkerReportsAfterALeaderChangeEvictNoPinnedReplica`.
