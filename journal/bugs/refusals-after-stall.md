# A gateway refuses a model after a stall has inflated its service time

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, results that report a stall of 2 s made a gateway refuse a critical model for about 1 s.

**Cause:** An estimate above the deadline was measured again only 1 s after its last sample.

**Fix:** Such an estimate is measured again as soon as no attempt is running, at most once a second. A sample is also
limited by the estimate at its dispatch, so the attempts of one stall no longer raise the limit for each other.

That still refused a model whose doubled service time exceeds its deadline: 3.8% of two seconds' requests, at 120 of 180 ms. A running worker stops an attempt at its
deadline, so a result that reports a longer time can only have measured a stall. It is no longer a sample, for the gateway or the planner. Three of seven seeds then still refused one request: the stall had marked the replica as slow, and that
penalty counted as a wait for a request that preferred a short queue to an idle slot. It now takes the idle slot. The planner still takes the
requests that piled up during a long stall for a surge, and loads replicas into spare room for it. Pausing the virtual worker did not show the bug, so the test alters the reported times.

**Test:** `AdmissionTest.serviceTimeThatAStallRaisedAboveTheDeadlineIsMeasuredAgainAtOnce`,
`stallCausesNoRefusalAfterItHasEnded` and `stallCausesNoRefusalOfAModelThatNeedsMostOfItsDeadline`.
