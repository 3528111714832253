# After two halts and a restart, nothing serves

Found by a model-run black-box test of rollouts. The phase was `failed`, and the approved good digest was never loaded.

**Cause.** The fallback was the previously active version, which had never served.

**Fix.** The fallback is the last proven version. See [rollout records](../rollout-records.md).

**Test.** `RolloutRecordTest.provenVersionServesAfterTwoHaltsAndARestart`.
