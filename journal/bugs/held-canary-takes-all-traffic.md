# A canary of 1% answers every request while the active replica reloads

Found by a model-run black-box test of rollouts. It answered 149 of 274 requests after a worker was killed.

**Cause.** `ReplicaSelector` used the canary whenever nothing else was ready.

**Fix.** A canary's replicas exist only for the requests of its share. See [rollout records](../rollout-records.md).

**Cost.** The other requests wait for the load or are refused.

**Test.** `VersionRoutingTest.heldCanaryKeepsItsShareWhileTheActiveDigestReloads`.
