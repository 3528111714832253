# Several gateways admit more of a cold surge than can finish

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 133 requests end as `DEADLINE` with four gateways, at 1,000 requests/s and a capacity of
80.

**Cause:** Each gateway counts on all slots until its response times include the others' backlog.

**Fix:** Open. Raising the expected wait by the observed rate of results left 33, but refused over a third of a burst at one
gateway that fitted its deadline, and was withdrawn. A gateway learns of
the others' requests only from its first results. Until then a surge at all gateways looks like a burst at one, which fits its
deadline. Counting on 1/N of the slots gave fewer than 20, but refused that burst (`burstThatFitsTheDeadlineIsAdmittedWhole`).
Not tried: a notice from the worker for an attempt that it queues behind others.

**Test:** `AdmissionTest.coldSurgeAtSeveralGatewaysIsRefusedInsteadOfTimingOut` is expected to fail.
