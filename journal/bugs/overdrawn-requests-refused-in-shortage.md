# Critical requests got `QUOTA_EXCEEDED` below their quota when gateways stalled and CPUs were short

**Found by:** A model-run load test. When gateways stalled while the workers' CPUs were saturated, thousands of receipts got `QUOTA_EXCEEDED` at 83% of
their quota. With spare CPUs, at most 18 did.

**Cause:** No bucket refused them, which is why runs of the quota alone had never shown it. For 2 s after a stall, a critical request without a local token is
admitted as overdrawn, and so is a caller's duplicate. Admission refused such a request unless an exclusive slot was free within one execution. That failed whenever
the limit for lack of CPU time was reached, although a request with a token would have waited for its turn. For a model of 1 ms, it also allowed a wait of only 1 ms of a deadline of 50 ms.

**Fix:** An overdrawn request waits for the CPU limit like any other, because a token buys no CPU time. For an exclusive slot it may wait a quarter of what the model's deadline allows, or one execution.

The table has four seeds of 20 s in virtual time, with 48,000 requests in all. Each stalling gateway, and a third of the workers, stop for a quarter of the time.

| Stalling gateways of three | CPU time, of what the load needs | `QUOTA_EXCEEDED` before; after | Requests without a timely result before; after |
|---|---|---|---|
| 1 | 80% | 17; 0 | 85; 64 |
| 3 | Plenty | 27; 10 | 132; 119 |
| 3 | 80% | 272; 47 | 1,090; 652 |
| 3 | 55% | 798; 135 | 4,881; 4,432 |

In the last row most of those requests are now shed or late instead, because the CPUs cannot serve them. The last column varies by about 15% between variants that should not differ.

On real processes, `stalls` ran once with each build at scale 0.3 on 8 CPUs, cut to 35 s. That saturates the CPUs of every role. Of 31,632 receipts, 4,880 got `QUOTA_EXCEEDED` at fbe65a62, and 77 at d2714291.
The receipts in time rose from 41.5% to 62.5%, but the later build has other changes too, and both runs violated P2 and P6.

| Tried | Result |
|---|---|
| The whole usual wait for an exclusive slot | 4 and 5 refusals in the last two rows, and no fewer requests lost. Half of that wait already ended a part of an overdrawn flood as `DEADLINE` |
| The whole wait until the first refusal, and a quarter for 250 ms after it | 52 and 50 refusals, and no fewer requests lost |
| A lender goes on charging its aggregator after a stall, so that fewer requests are overdrawn | As many were overdrawn: 3,626 instead of 3,606. A lender keeps what it uses, so the missing tokens are those of the stalled gateway |

**Test:** `GatewayStallTest`, and `OverdrawnQuotaTest.burstWaitsForTheExclusiveSlotsWithinItsDeadline`.
