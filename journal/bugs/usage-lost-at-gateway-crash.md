# A gateway's crash lost all counts since it had last reached a leader

**Found by** an independent model-run check of release 0.5.0.

**Symptom.** A gateway that answered 200 requests without a leader, crashed and returned with its disk reported none of them.

**Cause.** Counts and retained reports were only in memory.

**Fix.** A thread of its own writes each report to the gateway's disk, and the next process sends those of earlier ones. The remaining loss is the last 0.2 s and one write, and the reply's `gap_count` says that it may have happened. The cost is up to five small files and ten syncs a second on each gateway, off the request path.

**Test.** `UsageTest.crashedGatewaysReportWhatTheirDiskHasOnce` and `UsageSpoolTest`.
