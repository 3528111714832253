# The mesh of 40 gateways and 4,000 workers

## Problem

At 4,000 workers a gateway used 1.5 times the CPU per request that it did at 400, with the same requests per gateway (real-machines.md). The first guess was the upkeep of 4,000 links. Counting the messages showed a larger cause.

`benchmarks/dispatch/run mesh`, seed 1, virtual time, round trip 3 ms, a tenth of the workers paused. Messages for one gateway and second:

| | 4 gateways | 40, before | 40, with subsets and bounded probes |
|---|---|---|---|
| Dispatches, for 2,540 results | 2,575 | 4,707 | 2,629 |
| Refusals by workers | 14 | 2,093 | 50 |
| Probes and their replies | 42 | 816 | 161 |
| Invoice p50 / p99, ms | 199 / 310 | 362 / 893 | 242 / 468 |
| Invoice goodput of the bound | 98.8% | 99.9% | 99.7% |
| Receipt p99 before / in the first second of / after the fault, ms | 40.6 / 52.8 / 41.3 | 40.1 / 57.7 / 42.2 | 40.1 / 57.4 / 43.6 |

A gateway learns a worker's backlog only from its own replies. With 4 gateways it hears from each worker every 250 ms; with 40, every 2.5 s. A report that old has decayed to "idle", so routing became random, and 45% of all dispatches met a full queue. Start-or-refuse already has home subsets.

## Options

- **Links to a subset only.** A model with two replicas must be reachable from every gateway, so 600 such models add up to 1,200 links to a subset of 400, and 2,000 models add all. Gateways would also need the leader to say where replicas are, which they now learn from the workers during a controller outage. Not built.
- **Cells.** They also divide the planner and the quotas, neither of which needs it at this size. Not built.
- **Subsets on a ring** (on paper). If ten adjacent gateways have all the traffic, their subsets cover 63% of the pool.
- **Traffic to a random subset, over links to all.** Chosen: an idle link costs only memory, and `SubsetStrategy` wraps the existing strategy. With four gateways or fewer it is not used.

Skew costs little capacity. Invoice goodput of the bound, before and with subsets: 97.8% and 96.9% when ten gateways have 30 times the traffic of the others, and 95.2% and 96.1% when one has 100 times.

## The other traffic

| Source | Before, for one gateway at 4,000 workers | Now |
|---|---|---|
| Idle probes | One for each idle link every 4 s | At most 100/s. A worker that reaches the leader with a new incarnation is probed at once, because its old link may be half-open. |
| Dials, with 400 workers down (on paper) | 1,070/s | 110/s. A worker that reaches the leader is dialed at once. |
| Replica tables for one load | Up to 5: fetching, the victim's exit, loading, ready, the first measured service time | 2 |
| Replica tables for one revision | 4,000 | 4,000 |
| Heartbeats between gateways | 390/s each way | The same |

## Overflow of critical requests

On a quiet network, start-or-refuse looked the same with 40 gateways as with 4. With bursts of three and a round trip of 6 ms (`mesh 1 noisy`) it did not: all gateways overflow into the other homes in the same order, and collide. Each now adds its own random offset to that order, from 0 to a spread. Receipt p99 in ms, before / in the first second of / after the fault:

| Spread | Noisy, even | Noisy, ten gateways with 30x | Quiet, one gateway with 100x |
|---|---|---|---|
| 4 gateways, for comparison | 51 / 72 to 80 / 57 | | |
| 0 | 51 / 90 / 66 | 87 / 134 / 97 | 45 / 65 / 47 |
| 0.3 | 51 / 90 / 66 | 76 / 127 / 91 | |
| **1** | 51 / 86 / 61 | 73 / 119 / 82 | 47 / 75 / 50 |
| 4 | 51 / 80 / 61 | 76 / 116 / 82 | 61 / 81 / 64 |
| 10 | 51 / 78 / 60 | 85 / 130 / 116 | |

I first chose 4, before I had run the last column. A large spread makes one very busy gateway try slots that it believes to be taken before distant idle ones. The spread is multiplied by 1 - 4 / gateways, so nothing changes with four. Strong skew among 40 gateways still costs 1.4 attempts per receipt.

## Garbage collection and bursts

On real machines (real-machines.md, commit 7ac9930), a gateway's young collections took 13 ms at the median with 4,000 workers and 5 ms with 400. During the surge they took 29 ms and 2.5% of the time, against 6 ms and 0.4%. Each replica table retained 3 KB, so the surge promoted 30 MB and one policy revision 13 MB. The steady part is probably the card scan: every used link dirties a few cards of the old generation.

Three gateways side by side on one busy machine, with 3,800 workers in one process, 602 models and 1,900 REST requests/s each; one run, 4 s for each row. Cells: p99 of a 20 ms model / longest pause, in ms.

| | Before | Tables share strings and signatures; a revision revisits only changed approvals | Also ZGC with 512 MiB |
|---|---|---|---|
| Steady | 24 to 28 / 13 | 24 to 26 / 10 to 16 | 23 / below 1 |
| A quota change | 78 / 74 | 53 / 23 | 49 / below 1 |
| 190 workers killed (the last two also delay the first redial) | 49 / 16 | 38 / 17 | 32 / below 1 |

On the real machines, sharing cut the surge's median pause from 29 to 16 ms, and its share of the time from 2.5% to 1.3% (commit 6296c58, other hosts). ZGC gained little there, and stays off. Here it cost 13% more CPU time over all rows. A profile of the quota change and of the kill showed no dominant frame; dials were the largest at a tenth of the samples.
