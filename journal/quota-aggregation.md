# Quotas: equal shares, aggregated on demand

`quota-partial-loans.md` replaced the whole-share loans and the choice of the aggregator that this entry describes.

## The problem

Several gateways must admit at most `rate × T + burst` under any fault, and without faults refuse at most 0.1 percentage points more than one central bucket. Refusals must stay immediate at 70,000 attempts/s, and 2,000 idle models must cost nothing.

## Options

Percentage points refused beyond one central bucket, from `modelpool simulate --quota-accuracy` (seed 1, round trip 0.3 ms, four gateways unless stated). The first two are reference models without any delay, so they flatter those schemes.

| Traffic | Equal fixed shares | Shares follow demand every 25 ms | Aggregation (chosen) |
|---|---|---|---|
| 95% of the quota on one gateway | 73.3 | 0.000 | 0.000 |
| Twice the quota, skewed | 7.7 | 0.011 | 0.017 |
| On and off, 4 s period | 0.072 | 0.039 | 0.053 |
| On and off, 0.4 s period | 37.2 | 0.085 | 0.013 |
| Bursts of 200 | 45.8 | 38.3 | 0.025 |
| Burst 10, rate 40 | 34.6 | 13.0 | 0.000 |
| Rate 0.5 | 38.3 | 27.5 | 0.000 |
| Burst 1 | 50.1 | 50.1 | 0.040 |
| 64 gateways, burst 10 | 95.5 | 75.1 | 0.000 |

- **Shares that follow demand**, the starting design, are right for smooth traffic and far off for bursts and small quotas: the tokens are in the wrong place when a burst arrives.
- **Shares plus borrowing from peers** was not built. With burst 10 and 64 gateways, each holds 0.16 tokens, so every request would gather from seven peers, and a full bucket overflows while another is empty.
- **One fixed owner per model** is exact, and was not built either. Every model would pay round trips, and every gateway's death would stop 1/N of all models.
- **Aggregation** uses equal shares while they suffice, and one owner only for models near their limit. A loan is an agreement between two gateways that expires with their heartbeats, so it needs no quorum. Half the quota costs no message; 70,000 attempts/s cost 3,400 a second.

Granted tokens count against the bucket's capacity until they are reported spent. Without that escrow, the bound would be exceeded by the tokens in flight.

## A dead gateway's share

Reclaiming it needs a quorum, and whoever can lose a share to a quorum must stop using it without one.

| Arbiter | One of four dies | Three of four die | Controllers down, then one dies |
|---|---|---|---|
| A majority of the gateways (not built) | Whole quota after about 1 s | **Nothing** for standard and bulk models | Whole quota |
| The leader, through the fence (chosen) | 75%, whole after about 6 s | 25% | 75% |

The second never refuses everything, and reuses the fence.

## Wrong guesses

- Sustained overload was first detected from prefetch requests that went unfilled. With a round trip of 3 ms, fresh tokens hid the shortage, and 77% of the requests at twice the quota waited for the aggregator. Reporting actual refusals brought that to 3.7%.
- A draining aggregator first returned its shares at its next tick after all escrow had expired. When the process exited before that, the model was refused for a second (481 of 4,000 requests in `drainOfAnAggregatorRefusesNoRequest`). It now recalls the tokens and returns the shares at once: 0 refusals.
- Requests first waited up to 250 ms for an aggregator. When a real one was killed, 3,749 requests at the other gateways were refused that late, which is not "immediately". The limit is now 60 ms. The cost is that an aggregator that stalls for longer refuses requests that are within the quota.
- An aggregator that resumed from a pause dropped its expired loans one at a time, and the first step refilled the bucket from the other expired loans for the whole pause. This broke the bound in 1 of 200,000 seeds, after several clean runs of that size: it needs a burst that is large against the rate, and an empty bucket. The loans now go in one step, and the simulator also draws a burst of 100.
- On 40 real machines, 6 receipts within their quota were refused after one gateway stalled for about 250 ms. A scripted stall reproduced such refusals (14 and 58 of 1,800 requests): the others admitted on debt while the stalled aggregator's bucket overflowed, and were then charged for it. An overdue reply or a stall of 200 ms now counts as lost contact, and that debt is dropped: 0 refusals.

## On real processes

`modelpool bench benchmarks/coordination/quota-accuracy.json --compute wait --warm-up 10 --seed N`, then `CompareQuota.java`. Four gateways and eight workers, all four models at once, seeds 1 to 3, on a shared 32-core machine with a raised scheduler weight. These runs preceded the last four changes above.

| Model | Offered in 30 s | Excess over a central bucket, points | Refusal p99 at the client, ms |
|---|---|---|---|
| 70,000 attempts/s, quota 5,500 | 2,100,000 | 0.000, 0.000, 0.000 | 1.12, 1.03, 0.81 |
| 87% on one gateway, around the quota | 30,000 | 0.023, 0.030, 0.027 | 2.7, 3.0, 1.9 |
| Bursts of 50 | 10,000 | −0.040, −0.055, −0.056 | 3.4, 4.3, 2.4 |
| Quota 20 | 650 | 0.000, 0.000, 0.153 (one request) | 1.5, 1.9, 2.1 |

The central bucket is replayed at the client's send times, so small negative values are possible.

## Misses

With a simulated round trip of 3 ms, three of the 17 experiments miss 0.1 points: bursts of 200 (0.25), burst 1 (0.20) and on and off (0.14). A token in escrow occupies the bucket for a round trip, and the bucket loses what would have accrued meanwhile. The refusal p99 of a 20 s storm is then 5.25 ms, because its first second waits for replies.

A killed aggregator costs its models about 1 s, where fixed shares would lose only a quarter. A shorter loan would shorten that, and would turn ordinary pauses into lost buckets.
