# A gateway refuses a model after a stall has inflated its service time

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, results that report a stall of 2 s made a gateway refuse a critical model for about 1 s.

**Cause:** An estimate above the deadline was measured again only 1 s after its last sample.

**Fix:** Such an estimate is measured again as soon as no attempt is running, at most once a second. A sample is also
limited by the estimate at its dispatch, so the attempts of one stall no longer raise the limit for each other. **Open:** a model
whose doubled service time exceeds its deadline is refused during the measurement. The planner also takes the backlog of a long stall for a surge; that was not tried, and
has no test. Pausing the virtual worker did not show the bug, so the test alters the reported times.

**Test:** `AdmissionTest.serviceTimeThatAStallRaisedAboveTheDeadlineIsMeasuredAgainAtOnce` and
`stallCausesNoRefusalAfterItHasEnded`.
