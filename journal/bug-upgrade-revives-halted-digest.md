# After an upgrade by a full restart, a digest that once halted serves

Found by a model-run black-box test of the rollout fixes, which caused it. Partly open.

**Cause.** 0.3.0 stored neither halts nor completions. With no replica to observe, the first new leader takes the previous digest as proven. If that one had halted
on its signature, the active digest halts against it.

**Fix.** A return to a digest that was active earlier, as the history shows it, counts as an undo, also if `apply` made it.

**Open.** If a third digest followed the halted one, the stored data equals that of a good rollout followed by a halted one. Trusting the active digest would promote
that halted version, and trusting the oldest would make `rollout undo` skip good ones; neither was built. Revoking halted digests before the upgrade avoids it.

**Cost.** In such data, a retry of an older digest that halted also counts as a return.

**Tests.** `RolloutRecordTest.haltedDigestThatWasTakenBackStaysOutWithoutRecords`, and `haltedDigestThatWasSupersededStaysOutWithoutRecords`, which is expected to fail.
