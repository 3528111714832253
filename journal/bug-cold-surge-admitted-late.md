# Several gateways admit more of a cold surge than can finish

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 133 requests end as `DEADLINE` with four gateways, at 1,000 requests/s and a capacity of
80.

**Cause:** Each gateway counts on all slots until its response times include the others' backlog.

**Fix:** Open. Counting on 1/N of the slots gave fewer than 20, but refused a burst at one gateway that fits its deadline
(`burstThatFitsTheDeadlineIsAdmittedWhole`). It was dropped. Not tried: measuring the rate at which the gateway's queue
drains.

**Test:** `AdmissionTest.coldSurgeAtSeveralGatewaysIsRefusedInsteadOfTimingOut` is expected to fail.
