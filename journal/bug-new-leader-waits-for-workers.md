# A new leader either delays loads or orders needless ones while workers are joining

**Found by:** a run with 4,000 workers and TLS, and a model-run review.

**How it showed:** With synthetic workers, a new leader saw the reserve whole after 8.5 s, and ordered about 2,600 needless
changes ([leader failover](leader-failover.md)). While under 85% of the workers have connected, loads wait for up to 14 s.

**Cause:** The leader cannot tell a dead worker from a late one. Handshakes are limited to 256 at a time, and a worker whose
handshakes fail waits up to 4 s, longer than the 3.5 s that the planner assumes.

**Fix:** In part: a change of the pool that is less than 14 s old when the term begins ends the wait, as one within the term
does. The replacement of a lost replica still waits, and late workers still cause needless loads. A shorter backoff was not
tried: the long one is what lets 4,000 workers connect at all.

**Cost:** After such a change, more needless loads are ordered.

**Test:** `MissingReportsTest.recentChangeOfThePreviousLeaderDoesNotWaitForJoiningWorkers`; expected to fail:
`lostReplicaIsReplacedWhileWorkersAreJoining` and `lateWorkersCauseNoLoad`.
