# A rollout that changes an output's rank completes

Found by a model-run black-box test of rollouts. Results changed from shape [3, 2] to [3].

**Cause.** `SignatureCheck` compared only the names and datatypes of outputs.

**Fix.** It also compares their rank and fixed dimensions. See [rollout records](../rollout-records.md).

**Test.** `RolloutSafetyTest.breakingSignatureHaltsWithoutAnyRequest`, `optionalInputsAndFixedOutputDimensionsMustStay`.
