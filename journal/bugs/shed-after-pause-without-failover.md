# A gateway that had been paused refused critical requests without a failover

**Found by** the check "failover" of `benchmarks/promises/run.py`, on four CPUs. After a pause of 6 s, a gateway answered two new critical requests, and at least four from its backlog, with 429 `NO_CAPACITY`. The guarantee is a result or 503.

**Cause.** While the gateway worked off the backlog of the pause, the waits on some connections grew, so their `BacklogShedder` took it for a standing one. That refusal is made in the front end, and so bypassed `Refusals`, which turns an impaired gateway's refusals of critical requests into failovers.

**Fix.** The front end asks the routing loop whether the gateway is impaired before it refuses a shed critical request. Other shed requests are still refused without that step, because they may be a flood.

**Test.** `BacklogRefusalTest`.

**The same kind.** The front end's other refusals lacked the mark `modelpool-degraded`, because only the routing loop knew the gateway's state. So did the
refusals that a restarted gateway [without CPU time](../catalog-churn-check.md) sent seconds late, when it was no longer starting. The routing loop now publishes
when the gateway was last starting or impaired, and every `NO_CAPACITY` of a request that had arrived by then is marked. A sample that is a second overdue counts as a
pause, because the I/O threads may wake first. Marking every shed request was rejected: when all gateways lack CPU time, the proxies would move their traffic to a third of them.
The restart without CPU time was not repeated on real processes.

**Tests.** `DegradedPeriodTest`, `ContainmentTest.largeRequestsOfOneModelLeaveCapacityForOthers`.
