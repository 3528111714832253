# Filling the shared slots without a standing queue

## Problem

Several gateways send invoices to the same workers and do not see one another's attempts. Goodput must reach 95% of the
slots' bound, and overload must be refused at once. The first version used least-in-flight and held whatever did not fit in
a first-in, first-out queue at the gateway. In the first real `month-end` (scale 0.1, 4 invoice replicas ready, 34 loading)
that queue grew until every request left it with about 100 ms to spare, and goodput fell from about 60/s to 1/s. The cause
was an exemption: a model with a load under way never counted as overloaded.

## Admission

| Option | Outcome |
|---|---|
| Refuse whenever no slot is free | Not built. It refuses bursts that the deadline could absorb. |
| Admit while the predicted wait fits the deadline | The standing queue above: every result is nearly late, and any error in the prediction wastes a slot. |
| **That, until every replica has been backed up for an interval; then only into shallow queues** | Chosen. `AdmissionTest` holds 97% of capacity at 1.05, 3 and 8 times overload, with no fallbacks once the first queue has drained. |

A waiting request that can no longer finish is not dispatched. One wrong turn: "some call waits" first counted as "backed
up". A hedge for a model with one replica waits for a second worker for ever, and so made the gateway refuse everything.
Reading the code found it, and `hedgeThatWaitsForASecondWorkerBlocksNoOtherRequest` covers it.

## The first second of a cold surge

A new scenario on 30 workers (a bulk model with 400 ms of compute, a deadline of 5 s and loads of 8 s) admitted about 340 requests in the
surge's first second, and 214 of them ended with `DEADLINE`. The expected wait counted the 26 loading replicas, although they could not be ready
in time. It also divided by a response time that did not include the new queues yet.

In virtual time: four replicas that serve 80/s, 100 more loading for longer than the deadline, and 1,000 requests/s. Fallbacks in the first 2 s:

| | One gateway | Four gateways |
|---|---|---|
| Before | 125 | 254 |
| Loads count only if they fit the deadline | | 120 |
| And the response time is at least the best replica's expected wait (dropped) | | 120 |
| Loads as above, and the wait is at least what all slots need for the waiting calls | 13 | |
| And for the attempts queued at the workers (**chosen**) | 6 | |

With several gateways, each overestimates its share until the first replies report the others' backlog; that remains. In
`benchmarks/placement/run.sh long-tail 60` the small models' success went from 99.96, 99.98 and 99.96% to 99.91, 99.97 and 99.96%.

## Choosing the worker

Options not built: workers broadcasting their state to every gateway (messages grow with the gateways), and start-or-refuse
for everything (at saturation most attempts are refused, and each carries its inputs). The chosen strategy puts the backlog
into every reply and refills the workers that have just reported room.

Virtual time, production classes, 6,000 invoices/s against a bound of 5,700, round trip 0.3 ms, seed 1. Cells: goodput as a
share of the bound (p99 of the results, ms). *Lifetime* is how many service times another gateway's attempt is assumed to be
replaced by its next one. *Depth* is the queue at a two-slot worker.

| Lifetime, depth | Even | Gateways 7:1:1:1 | Bursts of 10 | Scale 0.1 |
|---|---|---|---|---|
| 8, 1 (first version) | 97.3% (270) | 95.4% (278) | 94.5% (307) | 94.9% (292) |
| 3, 1 | 98.9% (298) | 97.2% (287) | 98.0% (349) | 97.1% (329) |
| 1, 1 | 99.6% (454) | 98.6% (309) | 99.8% (464) | 97.9% (494) |
| **8, 2** | 99.2% (309) | 98.9% (297) | 98.2% (345) | 99.4% (348) |

A real run of the first version at scale 0.1 gave 500/s, 94.4% of its bound, as the simulation predicted. My first guess was
that receipts overflowing onto shared slots took the rest. Keeping them off shared slots until every exclusive one was known
busy changed goodput by 0.1 points at that scale, and raised the receipt p99 after the fault from 37 to 46 ms, so it was
dropped. The loss was slots that a lightly loaded gateway had vacated and the others still believed full.

Under light load the strategy takes idle replicas in turn instead of newest first, so that every standby process has served
before a surge. On 12 workers, where all of them serve either way, it made no difference; its gain at 400 was not isolated.

## Small models behind another model's reserve

Two dense runs of `month-end-standby` violated P6: up to 3% of the requests of a dozen small models failed while those models
were within their reserves, and the small models' p99 stayed near 500 ms. I had assumed that `standard` goes before `bulk`.
But a request within its reserve goes before both, the invoice reserve takes 1.75 of the 2 slots on its 40 pinned workers, and
standby replicas of small models live there too. Their backlog looked short, because the invoices ahead kept being replaced.

A virtual pool with a share of 1.9 reproduced it: p99 996 ms and 99.2% success. Now a gateway ranks such replicas last, avoids
for a second any replica where an attempt has waited for a third of its deadline, and hedges that attempt to a replica with a
guaranteed share. The same pool gives 114 ms and 100%, with invoice goodput unchanged. With a share of 1.3, which only the
last two rules cover, it gives 438 ms and 100%.
