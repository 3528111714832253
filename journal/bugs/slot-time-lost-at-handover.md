# The slot time of cancelled requests left the totals at a restart of the leader

**Found by** a model-run check of durability on real processes.

**Symptom.** `slot_seconds` decreased across a normal restart, if the last requests had been cancelled.

**Cause.** Checkpoints were ordered by their number of requests, which a cancelled request does not raise.

**Fix.** They are ordered by the leader's term, and then by their number of reports.

**Test.** `UsageTest.checkpointWithOnlySlotTimeIsNewer`.
