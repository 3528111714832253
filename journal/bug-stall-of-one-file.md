# A leader keeps leading if only its log or snapshot file hangs

**Status: open.** Found by a model while fixing `bug-stalled-leader-disk.md`.

**Symptom.** No change completes until that controller is stopped.

**Cause.** `DiskMonitor` watches a file of its own, so it sees a stalled disk, but not one stalled file. A timeout on commits would end the term, but the member must then also stay out of elections until the write ends. That was not tried.

**Test.** `DiskFailureTest.leaderWithOneStalledFileIsReplaced`, expected to fail.
