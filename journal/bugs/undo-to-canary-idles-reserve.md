# Holding the serving digest as a canary idles the reserve

Found by a model-run black-box test of rollouts. 139 to 247 of 3,000 critical requests failed.

**Cause.** Gateways limited every replica of the canary's digest to its percentage, pinned ones included.

**Fix.** A version is a canary only once it has left service. See [rollout records](../rollout-records.md).

**Test.** `VersionRoutingTest.servingDigestThatBecomesTheHeldCanaryKeepsTheReserveInUse`.
