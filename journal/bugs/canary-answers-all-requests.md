# A canary of 1% evicts the only active replica, and answers every request

Found by a model-run black-box test of rollouts. It took a full pool and a model without a reserve.

**Cause.** A held canary was planned as another model, and was protected from its own model's demand.

**Fix.** No canary displaces the last proven replica, and a proven version without a replica displaces its canary. See [rollout records](../rollout-records.md).

**Cost.** With room for only one replica, a rollout is `blocked`, also for an idle model.

**Test.** `VersionRoutingTest.canaryDoesNotDisplaceTheOnlyProvenReplica`, `unloadedModelDisplacesItsHeldCanary`.
