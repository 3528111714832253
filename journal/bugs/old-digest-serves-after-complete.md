# A worker that is cut off from the leader serves an undone digest or aborted canary

Found by a model-run black-box test of rollouts. It answered about a third of the requests under `complete`.

**Cause.** Only eviction ended a version's traffic, and only the leader evicts.

**Fix.** The leader tells the gateways which versions serve, directly and through the other workers. See [rollout records](../rollout-records.md).

**Cost.** That worker's replica is idle until the partition ends.

**Test.** `VersionRoutingTest.workerThatIsCutOffFromTheLeaderServesNoVersionThatHasLeft`.
