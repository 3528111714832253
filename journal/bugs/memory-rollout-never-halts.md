# A lower `memory` that fails every request rolls out to `complete`

Found by a model-run black-box test of rollouts. 0 of 250 requests then got a result.

**Cause.** Outcomes were counted by digest, so the old replicas' results proved the new ones.

**Fix.** Gateways route and count by digest, runtime and memory. See [rollout records](../rollout-records.md).

**Test.** `RolloutOutcomeTest.resultsOfTheSameDigestProveNoOtherMemory`.
