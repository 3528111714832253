# A halted digest goes live after a restart

Found by a model-run black-box test of rollouts. After `down` and `up`, 600 of 600 valid requests got 400.

**Cause.** The halt, the proven version and its signature were only in the leader's memory.

**Fix.** They are replicated. A new leader loads the proven version, and a halt lasts until the next change. See [rollout records](../rollout-records.md).

**Cost.** A new leader does not retry a halted rollout; `rollout undo` and `rollout start` do.

**Test.** `RolloutRecordTest.incompatibleDigestStaysHaltedAfterARestart`.
