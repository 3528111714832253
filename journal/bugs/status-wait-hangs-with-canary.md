# `rollout status --wait` times out for an unloaded model with a held canary

Found by a model-run black-box test of rollouts. The phase stayed `loading`.

**Cause.** The canary's replica counted as the model's, so the command never requested a load.

**Fix.** The phase follows from the model's own replicas. See [rollout records](../rollout-records.md).

**Test.** `VersionRoutingTest.heldCanaryDoesNotHideThatItsModelNeverLoaded`.
