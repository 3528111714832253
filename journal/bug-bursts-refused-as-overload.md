# Bursts near the capacity are refused although their deadline has room

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 2.0% are refused at 90% load, with bursts of 10 and a deadline of 6 s.

**Cause:** `CapacityAdmission` takes a backlog that has not shrunk within a quarter of the deadline for a sustained overload.

**Fix:** Open. Also requiring an expected wait of half the deadline left 0.5% refused, and a standing queue in a real
overload, which failed two existing tests. It was dropped.

**Test:** `AdmissionTest.burstsNearTheCapacityWaitWhileTheirDeadlineHasRoom` is expected to fail.
