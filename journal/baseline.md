# The baseline

The tag `baseline` (505fc5c) is the first whole version: least-in-flight routing with hedging, and every load straight from
the store. It already has the approval lease, pool-wide quotas and the disk cache, because those were written alongside.
It lacks the `status` command, which came ten minutes later; the admin API has the status.

## Dense tier

`bin/modelpool bench month-end --compute wait --size-scale 1/256 --seed N` on an otherwise idle 32-core AMD EPYC virtual
machine, alternating with e203d53. Cells: seeds 1, 2, 3.

| | `baseline` | e203d53 |
|---|---|---|
| Cluster start | 45.0, 33.0, 33.9 s | 29.6, 30.9, 28.3 s |
| Pinned replicas ready after a further | 30.1, 26.9, 27.5 s | 11.4, 13.1, 11.9 s |
| Peak memory (PSS) | 44.9, 45.7, 45.7 GiB | 38.0, 38.1, 38.1 GiB |
| Receipt p99 | 380 ms, infinite, 61.7 ms | 44.6, 42.8, 43.2 ms |
| Receipts in time | 98.52, 97.78, 99.57% | 99.64, 99.69, 99.68% |
| Receipts' worst second | Over 1% late in all | Over 1% late in all |
| Invoices/s, 23 to 26 s | 9, 28, 0 | 839, 857, 792 |
| Invoices/s, 28 to 62 s | 0, 0, 0 | 5,224, 5,232, 5,203 |
| Small models in time | 97.09, 98.83, 99.78% | 99.88, 99.85, 99.89% |
| Reserve whole again | Never | 9.2, 8.2, 8.8 s |
| Copies of the invoice artifact read from the store | 248, 253, 297 | 0 |
| Promises violated | P2, P3 and P6 twice; P6 once | None |

e203d53 adds start-or-refuse, backlog routing, admission without a standing queue, peer transfer, load priorities and
warm-ups. This table does not separate them; the other journal entries do, as far as they were measured.

**The baseline's invoice goodput is a defect, not the cost of loading from the store.** It held requests for a model with
loads under way until they had no time left ([shared-slots.md](shared-slots.md)). With its 40 ready replicas it should have
served at least 400/s, so a ratio against its goodput means nothing.

## Scale 0.1

One run of d0eaf47, five commits before the tag, over gRPC on a shared machine: P1 to P6 held, receipt p99 56.6 ms, worst
second 72.5 ms, all 24,060 receipts in time.

## A wrong first reading

The first dense run of the baseline answered 25% of the receipts in time, and quota refusals took 3.7 s while each gateway
used a quarter of a core. That looked like a routing collapse. But all nodes were in one session, which Linux's
autogrouping schedules as one group, and the machine was also compiling. With a thousand runnable worker threads in the
group, a gateway had almost no weight against any other process on its CPU. Now only workers share a session, and the
report shows how long gateways waited for a CPU. Dense runs beside other work stayed unreliable all the same: one commit
gave a p99 of 156 ms there, and a slightly older one 43 ms on the idle machine.

## Against 6c6f393 and d13316c

Dense `month-end`, alternating on an idle 32-core machine whose memory had been touched. The two series ran on different machines.

| Seeds 1, 2, 3 | `baseline` | 6c6f393 | `baseline` | d13316c |
|---|---|---|---|---|
| Receipt p99, ms | 58.0, 59.5, 57.2 | 35.6, 35.1, 36.1 | 109; failed to start; not run | 36.3, 36.3, 36.4 |
| Worst second, ms | Over 1% late | 58, 53, 67 | Over 1% late | 84, 81, 109 |
| In time, % | 99.82, 99.80, 99.83 | 100 | 99.80 | 100 |
| Invoices/s, 28 to 62 s | 0 | 5,238, 5,245, 5,242 | 49 | 5,238, 5,231, 5,239 |
| Copies read from the store | 296 to 300 | 0 | 240 | 0 |

The worst second of d13316c may be a regression; it was not compared with 0.2.0 on one machine. In one more run at 439d0c4, cut off at 25 s and with 1.7
cores stolen, it was 89 ms in second 17. That is before the faults, while 300 model processes start.

It is not a regression of that size. a837f8f (0.2.0) and f47c951 then alternated on one machine, seeds 1 to 4. Their worst seconds were over 1% late (4.6 cores stolen, P3 violated), 50, 63 and 57 ms
against 48, 58, 61 and 68 ms. The higher figures belong to hosts that supply new memory slowly (`start-permits.md`).

## Against c9dcdf0

| Seeds 1, 2, 3, alternating | `baseline` | c9dcdf0 |
|---|---|---|
| Receipt p99, ms | Over 1% late (the host was disturbed), 63.9, 81.9 | 35.6, 34.8, 34.9 |
| Worst second, ms | Over 1% late | 48, 49, 51 |
| In time, % | 94.0, 99.73, 99.63 | 100 |
| Violated | P2 and P6; P6; P6 | None |
