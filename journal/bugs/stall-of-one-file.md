# A leader kept leading if only its log or snapshot file hung

**Found by** a model while fixing `stalled-leader-disk.md`.

**Symptom.** No change completed until that controller was stopped.

**Cause.** `DiskMonitor` watched a file of its own, so it saw a stalled disk, but not one stalled file.

**Fix.** It also samples the first entry that waits to be flushed, and the first that waits to be applied. If either stays the same for 5 s, the disk counts as stalled, and the member sends neither heartbeats nor vote requests until it moves. A timeout on commits was rejected: it cannot tell this member's disk from the followers'.

**Test.** `DiskFailureTest.leaderWithOneStalledFileIsReplaced` stalls the snapshot. No test stalls only the log.
