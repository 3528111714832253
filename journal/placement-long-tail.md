# Long tail: the misses were not the problem

## Problem

In dense `long-tail` the small models succeeded 98.0% of the time (goal 99%), and 150 to 700 of 1,200 replicas changed in every 5 s.
The first guess was a poor eviction policy.

## What is possible

The 2,000 models share about 750 replicas: 1,200 less 160 for receipts and up to 300 for invoices. With a Zipf exponent of 1.5 at 1,500/s, even
the 750 most popular models leave `2 (750^-0.5 - 2000^-0.5) / 2.57` = 1.1% of the requests, or 16 a second, without a replica.
Each miss is a load and an eviction, so 13% of the replicas change in 5 s under any policy. The goal of 1% applies only to models that fit.

Loads in 90 s for a plain cache of 750 entries (900 before the surge), on one generated trace with both reshuffles:

| Policy | Loads |
|---|---|
| Optimal, knowing the future | 1,137 |
| Least recently used | 2,545 |
| Least frequently used, decaying over 5, 10, 20, 60 s | 2,536, 2,525, 2,579, 2,800 |
| The planner: about 3,000 loads, less 250 of invoices and about 130 further replicas of busy models | About 2,600 |

So eviction had nothing to give, and prefetching cannot guess a random reshuffle. Nor does a miss have to fail: a load takes 2.2 s
and the deadline is 6 s. The limit is 100%.

## Causes

`benchmarks/placement/run.sh long-tail` runs the production routers, workers and planner in virtual time. Nearly all of its failures were `NO_CAPACITY`,
for the few busiest models, in the 5 s after a reshuffle. In a dense run of 54bf53e most failures were refusals in those seconds too.

1. **A cold start looked like a sustained overload.** The top model gathers 1,300 requests while it loads. That backlog needs 3 s to drain, and after 1.5 s
   the gateway refused everything that did not fit a shallow queue. Now a backlog that has shrunk by an eighth restarts the interval.
2. **The expected wait ignored the loads.** With one ready replica and ten loading, it was computed from the response time of that one.
   Now loads count if they fit the deadline, and for 0.5 s afterwards: without that, 0.3% were refused just after the loads, on the stale response time.
3. **Nothing limited concurrent loads.** A replica whose request had expired also became standby while it was loading, so the next miss could evict it.
   On a host that stole 44% of the CPU time, the pool stayed at 320 ready and 1,000 loading replicas for the whole run.
   Now a replica is demoted only when it is ready, and a machine runs one cold start per three workers (at least eight), busiest model first.
4. **Invoices took replicas with one shared slot** as readily as those with two, because a cheaper victim outweighed the difference.
   A load now costs more by the part of the worker's slots that it could use but would not get: 178 invoice loads instead of 250.

Each change switched off by itself, at 5cd75c5 in virtual time, three seeds. The argument of `long-tail` is how many processes the machine can start
per second; the scenario needs about 30.

| Without | Starts/s | Small models' success, % | Loads |
|---|---|---|---|
| Nothing | 60 | 99.96, 99.98, 99.96 | 2,763, 2,760, 2,796 |
| 1, the shrinking backlog | 60 | 99.55, 99.38, 99.26 | |
| 2, counting on loads | 60 | 97.81, 98.20, 97.62 | |
| 1 and 2 | 60 | 97.65, 96.78, 96.52 | |
| 3, the limit on cold starts | 60 | 99.62, 99.87, 99.88 | |
| 4, the cost of missing slots | 60 | 99.92, 99.87, 99.89 | 2,918, 2,981, 3,057 |
| Nothing | 25 | 92.6, 94.1, 94.9 | |
| 3, the limit on cold starts | 25 | 68.0, 68.4, 67.2 | |
| 3, demoting only when ready | 25 | 93.9, 93.0, 94.7 | |
| Both parts of 3 | 25 | 72.9, 70.7, 70.2 | |

I took the displaced loads for the cause of the collapse, but it is their number: protecting them gains nothing by itself. It stays because the limit
counts only elastic loads, and would otherwise miss the slowest ones.

Decaying popularity over 15 s instead of 60 s saved 1% of the loads, which is within the noise, and was not kept.

## On real processes

Dense tier on an otherwise idle machine, alternately. Its host withheld more CPU time during the old run (239 s, against 56 and 10 s), so the
earlier 98.0% is the fairer figure for the old code.

| Commit, seed | Small models | Receipt p99 / worst second, ms | Invoices/s | Replicas ready + loading, 14 s into the warm-up | Promises |
|---|---|---|---|---|---|
| 54bf53e, 1 | 95.75% | 54.9 / over 1% failed | 2,987 | 210 + 1,020 | P3 violated |
| 5cd75c5, 1 | 100% | 35.1 / 49.9 | 3,000 | 783 + 113 | Held |
| 5cd75c5, 2 | 99.996% | 35.5 / 52.0 | 3,008 | 821 + 75 | Held |

## Models that cannot load

A gateway could only learn that no load would come by letting a request wait for its deadline, and then forgot it. It cannot tell
"no room" from "not planned yet", so the leader now sends the list of such models. The list expires after 3 s, so a dead leader blocks nothing.
The cost: a request is refused although room might have appeared before its deadline, such as when a victim's minimum residency ends.
A store outage is inferred from the first failures of two different digests that no worker has, because one may only be missing.
