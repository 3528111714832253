# A gateway that had been paused refused critical requests without a failover

**Found by** the check "failover" of `benchmarks/promises/run.py`, on four CPUs. After a pause of 6 s, a gateway answered two new critical requests, and at least four from its backlog, with 429 `NO_CAPACITY`. The guarantee is a result or 503.

**Cause.** While the gateway worked off the backlog of the pause, the waits on some connections grew, so their `BacklogShedder` took it for a standing one. That refusal is made in the front end, and so bypassed `Refusals`, which turns an impaired gateway's refusals of critical requests into failovers.

**Fix.** The front end asks the routing loop whether the gateway is impaired before it refuses a shed critical request. Other shed requests are still refused without that step, because they may be a flood.

**Test.** `BacklogRefusalTest`.

**Open.** From reading the code: the refusals of non-critical requests in the front end of a recovering gateway, shed ones included, lack the mark `modelpool-degraded`.
