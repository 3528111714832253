# Under a new leader, `rollout undo` halts on the signature

Found by a model-run black-box test of rollouts. The bad digest had added an output, and kept serving.

**Cause.** Only the leader that had seen a version serve exempted the return to it.

**Fix.** Proven versions are replicated, and an undo to one has no trial. See [rollout records](../rollout-records.md).

**Test.** `RolloutRecordTest.undoUnderANewLeaderMayRemoveAnOutput`.
