# Several gateways admit more of a cold surge than can finish

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 133 requests end as `DEADLINE` with four gateways, at 1,000 requests/s and a capacity of
80.

**Cause:** Each gateway counts on all slots until its response times include the others' backlog.

**Partial fix:** A dispatch carries the number of requests that wait at its gateway, and a full worker's refusal returns the sum for the other gateways
(`GatewayQueues`). A gateway adds them to its expected wait, as far as that leaves it 1/N of the slots. Nodes of 0.3.0 report none.

| Option | `DEADLINE` | Verdict |
|---|---|---|
| None | 108 to 145 in seven seeds | |
| Raise the wait by the observed rate of results | 33 | Refuses a third of a burst that fits |
| Count on 1/N of the slots | Under 20 | Refuses that burst too |
| A start notice with the wait, for deeply queued attempts | 96 | The workers' queues are short; the backlog is at the gateways |
| The gateway's share of the full queues | 92 | The shares oscillate, and each gateway admits at its peak |
| **Exchange the waiting counts** | 30 to 48 in seven seeds | Bursts that fit are admitted whole |
| That, and a dispatch to a full worker whenever the queue has grown | 17 to 28 in seven seeds | Meets the test's limit in its own seed only, and doubles the losses of bursts near the capacity in two seeds |

**Open:** the counts are up to one service time old. Within that time, a surge that goes on at the other gateways cannot be told from bursts that have ended and fit.

**Test:** `AdmissionTest.gatewaysCountEachOthersWaitingRequestsInAColdSurge`; `coldSurgeAtSeveralGatewaysIsRefusedInsteadOfTimingOut` is expected to fail.
