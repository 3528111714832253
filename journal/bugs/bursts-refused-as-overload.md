# Bursts near the capacity were refused although their deadline had room

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 2.0% are refused at 90% load, with bursts of 10 and a deadline of 6 s.

**Cause:** `CapacityAdmission` took a backlog that had not shrunk within a quarter of the deadline for a sustained overload.
It also expected waits of several seconds whenever the gateway happened to have few attempts in flight.

**Fix:** A backlog within two standard deviations of what the arrivals' bursts explain is not sustained
(`ArrivalDispersion`), and the expected wait is lowered by the rate of results during the backlog. Each alone left 1.3 and 1.5% refused.
With a deadline of 100 ms that rate refused more, so it is used only from 500 ms on, and not for critical models. Requiring an
expected wait of half the deadline left a standing queue in a real overload, and was dropped.

**Cost:** A slight overload that arrives in bursts queues for longer before it is refused.

**Test:** `AdmissionTest.burstsNearTheCapacityWaitWhileTheirDeadlineHasRoom`.
