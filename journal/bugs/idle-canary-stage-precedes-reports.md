# An overloaded leader could end a canary stage before its first report

**Found by:** a reading of the code for the backoff of reports.

**How it showed:** It was not observed. The stage of a model without reported requests lasted 3 s, and a report could take longer.

**Cause:** The stage ignored the period of the reports, which grows to 1.6 s while the leader's queue is long.

**Fix:** The stage lasts longer by twice the longest excess of that period in the last 15 s. A queue that is longer than that still defeats it.

**Test:** `DemandBackoffTest.idleCanaryStageOutlastsTheDelayOfTheReports`.
