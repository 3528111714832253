# With a held canary, a failed request waits for its deadline, and the only active replica is ejected

Found by a model-run black-box test of the core. The reply took 10 s, and a canary of 0% then answered 20 of 50 requests.

**Cause.** The rules for retries and ejections counted the canary's replicas as alternatives.

**Fix.** They count only serving replicas.

**Test.** `VersionRoutingTest.heldCanaryIsNoAlternativeToTheOnlyServingReplica`.
