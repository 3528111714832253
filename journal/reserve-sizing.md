# Sizing a reserve from measured service times

## The problem

`plan` took a mean and an optional p99, derived the variance as if the times were normal, and added the p99 of the wait to
the p99 of the service time. For an OCR model it predicted 121 ms from the mean where 3% of the requests missed 180 ms. It
also made every replica's slot exclusive, although a lean reserve served 11% more invoices on the same workers.

## Options

| Option | Verdict |
|---|---|
| Simulate the queue with the samples | Not built. A reserve of thousands of slots needs millions of arrivals for each candidate size |
| **Erlang C with the samples' second moment, convolved with the samples** | Chosen: deterministic, and milliseconds |
| Leave requests that time out out of a profile | Rejected: the slowest inputs would vanish. They count with their time so far |

## Against the production router

`PlannedReserveTest` runs the router and the slot schedulers in virtual time, with four gateways, 30,000 requests, and only
the slots that survive the failure. The budget is 180 ms unless stated; short requests take 30 ms.

| Traffic | Central queue assumed: slots, predicted p99, result | With the dispatch loss: slots, predicted, measured p99 |
|---|---|---|
| 3,000/s, constant, budget 40 ms | 97, 39.9 ms, 41.0 ms | 99, 39.9 ms, 36.4 ms |
| 650/s, 15% take 120 ms | 30, 173 ms, 1.24% missed | 32, 173 ms, 154 ms |
| 3,000/s, 15% take 120 ms | 139, 128 ms, 132 ms | 139, 142 ms, 132 ms |
| 100/s, 30% take 100 ms | 7, 142 ms, 1.55% missed | 8, 142 ms, 164 ms |
| 300/s, half take 60 ms | 15, 124 ms, 140 ms | 16, 124 ms, 106 ms |

I expected the true variance alone to fix the mixes. It did not: a request waits at one worker, which cannot know whether
the running request is a long one, while a central queue would give it the first free slot. The loss is about 2% of the
slots for constant times, and one more slot for varying ones. The prediction for the 8-slot mix is still 22 ms too low.

The first runs also showed that 10 to 13% of such a mix is hedged without any fault. Those are attempts that wait behind a
long request; `hedging.md` has why they stay.
