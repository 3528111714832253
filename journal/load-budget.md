# One budget for loads

## Problem

Six throttles limited loads: two in the queue of assignments, the cold-start permits, the standby limit, the workers' start permits and the store's permits. They knew nothing of one another, and two gave wrong answers:

- A cold start held its permit until it was ready, so eight loads that hung blocked every other on-demand load for 292 s.
- With 1,200 models on 96 replicas, requests waited 5 s for a permit and then ended as `DEADLINE`.

## Design

What loads compete for on a machine is the CPU time of a process start. A worker reports when the process has started, and the leader admits two starts, or eight prefetches, per CPU, in the order of planning.
A load counts only those of its own rank or higher (critical, normal, standby, prefetch). Workers with different CPU sets are different machines.

| Rejected, on paper | Why |
|---|---|
| Counting a load until it is ready | A surge needs 300 at once, and a hanging one holds its permit |
| A rate of starts | It does not slow down with the machine |
| Priorities in the workers' file locks | Nothing to test in virtual time, and the leader could not predict a wait |

A load whose best worker lacks budget waits for it; taking the next worker would make a pinned replica's packing depend on timing.

A load that takes a [spare process](spare-process.md#the-loads-still-need-pacing) holds the budget only until its victims have exited.

## Serve or refuse at once

Virtual time (`ColdStartTest`): 1,200 models on 96 replicas, 150 requests/s, popularity redrawn every 15 s, a deadline of 10 s. The table counts requests that waited and then got no result, of about 8,900.

| Queue of models without a replica | Short of room (40 starts/s) | Short of CPU (5 starts/s) |
|---|---|---|
| Busier first; a model leaves the queue when its estimated wait is too long | 63 | 281 |
| Busier first; an admitted model stays as long as it can | 106 | 196 |
| In order of arrival; admitted if the wait is within a quarter of its slack (half for a repeated request) | 0 | 11 |

Success stayed at 64 to 71%, so a queue only decides who waits in vain. Anything that lets a newcomer pass starves those that were promised a load.

That order then failed `long-tail` in virtual time, at 60 starts/s: the small models' success was 93%, against 99.96% before the budget. After a reshuffle, the hottest model got the one or two free permits, and then
waited behind every single request for its other ten replicas. Now a model passes the queue if it lacks slots for 4 requests/s or more: 99.97% (one seed). Without that rule, `ColdStartTest` serves 11% of such a model's requests.
The scenario then took 3,800 to 3,900 loads, where it had taken 2,780. The cause was a rule that kept a model's demand for its whole deadline after its last request, presumably loading replicas for requests that had been answered or refused.
Gateways report the requests that wait anyway. Without that rule alone, seed 1 takes 2,938 loads instead of 3,902; three seeds now take 2,940 to 2,990, with 99.79 to 99.97% success (99.78 to 99.96% before).
At 25 starts/s, which is too few, the small models' success fell from 99.4% to 98.3 to 98.8%, and that of invoices rose from 32 to 38% to 75 to 83%; that comparison includes the change to two starts per CPU.

The case of 1,200 models on real processes (32 workers, `--compute wait --size-scale 1/256`, 60 s, nine CPUs of a shared machine, one run each, one start per CPU):

| | Requests | Served | Refused as `MODEL_LOADING` (p99) | `DEADLINE` |
|---|---|---|---|---|
| With that rule, seed 1 | 9,066 | 70.6% | 2,669 (47 ms) | 0 |
| Without it, seed 2 | 8,982 | 69.6% | 2,731 (48 ms) | 1 |

A prefetch first counted as a whole start. In the dense tier, 400 workers then prefetched only 15 to 28 MiB/s, and 2.1 to 3.3 GiB were pending when the warm-up ended.
With eight per CPU, 400 workers prefetch 4 to 6 GiB in 45 to 61 s, which ends within the warm-up; with 6 cores stolen it did not.

## On 400 processes

Dense `month-end` on an otherwise idle 32-core machine, with 19 CPUs for the workers; seed 1, one run each, cut off at 34 s and under `perf record`.
The first row is from `dense-release-0.3.md`. Two starts per CPU were tried with `-XX:ActiveProcessorCount=38`.

| | Invoices/s, seconds 23 to 26 (goal 4,770) | Ramp, s | Loads begun per second |
|---|---|---|---|
| The workers' file locks of 44d2798, three seeds | 5,197 to 5,222 | 8 to 9 | All at once |
| One start per CPU (1 to 5 cores stolen; 4,791 to 4,897 in three earlier quiet runs) | 4,758 | 11 | 53 |
| **Two per CPU** | 5,215 | 7 | 88 |
| Two per CPU, with TLS | 5,058 | 9 | 66 |

A start costs only about 100 ms of CPU time, but holds its part of the budget from the assignment to the report: also while the evicted process exits,
and until the next round. The workers' CPUs were saturated with either limit, so starts mainly gained a larger share of them. 44d2798 had another advantage:
a load's `load_ms` ran while its process still waited for a lock.

After 100 workers had been killed, transfers took 1 to 3 cores for two seconds, when starts needed them: a prefetch waited for process starts, but not for the loads that follow.
Now a machine begins no prefetch while a replica other than a standby loads, for at most 10 s per load. From 1 s after the kill, the surviving workers' transfers then took no
measurable time (one profile). Its gain in invoices was not measured by itself.

The start permits of workers remain (`start-permits.md`). They limit processes that no leader knows yet, and no load.

At 4f9ac14, one run each: `month-end --tls`, cut off at 34 s, met every goal (5,010 invoices/s; worst second 65 ms). `month-end-lean` had up to 4 cores stolen in seconds 15 to 38, and missed three:
5,698 invoices/s (5,720), a worst second of 85 ms and a p99 of 49 ms for the small models. In three of five surge runs the receipt p99 of second 0 was 55 to 74 ms; that was not traced.
