# `rollout undo` and `revoke` activate a digest that never loaded

Found by a model-run black-box test of rollouts. It followed a halted rollout and a later one.

**Cause.** Both used the previously active digest.

**Fix.** Both use the last proven version, with its runtime and memory. See [rollout records](../rollout-records.md).

**Test.** `RolloutRecordTest.undoAndRevocationSkipADigestThatHalted`, `undoRestoresTheMemoryOfTheProvenVersion`.
