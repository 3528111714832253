# Lost pinned replicas are not replaced while a new digest hangs in its load

Found by a model-run black-box test of rollouts. After two kills, 50 of 50 requests got `MODEL_LOADING`.

**Cause.** The canary counted toward the reserve, and without an old replica the new version became the one to load.

**Fix.** Only versions in service count. The proven one is loaded until the trial ends, and takes the canary's room if it must. See [rollout records](../rollout-records.md).

**Test.** `VersionRoutingTest.reserveIsRestoredWhileTheCanaryHangsInItsLoad`.
