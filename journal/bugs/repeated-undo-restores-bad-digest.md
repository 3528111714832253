# A repeated `rollout undo` activates the bad digest again

Found by a model-run black-box test of the operator's commands. The first one got 503, whose message asks for the repetition.

**Cause.** An undo swapped the active and the previous digest.

**Fix.** The record marks an undo, in the same log entry. A further one changes nothing, and waits for the acknowledgement. A repeated `promote` or `abort` succeeds likewise. See [rollout records](../rollout-records.md).

**Cost.** Going back further needs `rollout start`.

**Test.** `RolloutRecordTest.repeatedUndoNeitherReturnsNorGoesFurtherBack`.
