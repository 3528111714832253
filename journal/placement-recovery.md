# Recovery: the planner's share of the delay

## Problem

A reserve that has lost a quarter should be whole in 5 s, and took 5.7 to 6.2 s in dense `month-end` and 8 to 9 s in the storms.
Invoices were also late after a storm. Which part of that is the planner's?

## Timelines

From the status samples of runs at scale 0.1 (066fe53, seed 1, a shared machine), in seconds after the fault:

| Step | Killed | Paused or partitioned | Restarted, with its disk | Restarted, empty |
|---|---|---|---|---|
| The new worker process has registered | | | 3.3 to 5.2 | 3.1 to 4.5 |
| The replica is assigned | 0.4 to 0.5 | 1.2 to 1.4 | In the same sample | In the same sample |
| Fetched, process started | + 0.4 | + 0.5 | + 0.3 | + 1.9 |
| Loaded | + 3.0 | + 3.0 | + 3.0 | + 3.0 |

In a storm the planner waits only for the links to close and then 100 ms. In virtual time at 400 workers, the reserve is whole after 3.6 s, and the storm causes
176 loads: 169 lost pinned replicas and 7 for demand. The rest of the delay on real processes is the CPU time of process starts.

| Change | Gain |
|---|---|
| A worker's first report makes every model without room search again | Up to 200 ms per restarted worker, which was the retry period (by construction) |
| A gateway's ejection dates the start of a silence, which a heartbeat period of 250 ms blurs; the limit is 1.3 s instead of 1.35 s | 4.9 to 4.7 s in virtual time. A pause of 1 s still starts no load |
| `bench` samples every 100 ms for 6 s after a fault, not 2 s | None: the figure was up to 0.5 s too high |

At scale 0.1, the reserve of `month-end` was then whole after 4.75 to 4.97 s (five runs; 5.2 s before, with the coarser samples).

Not built:

- **Loading after 0.6 s of silence** would gain 0.5 s, and turn every pause of 1 s into 40 loads.
- **Copying critical artifacts to idle disks in advance.** The process starts during the fetch, so a cached load was only 0.15 s faster here.
  That conclusion was wrong under a surge; see the next section.

## Prefetching a critical artifact

In dense `month-end`, the 40 replacement fetches of 2 MiB (0.43 s at the link's rate) ran beside 300 invoice fetches. On a machine shared with builds they
took 0.44 to 1.7 s, and up to 5.1 s beside a nine-core job; one had picked a paused peer and lost 0.6 s. The load's 3 s begin only after the fetch, and the last replica counts.
Detection (1.3 s), an undisturbed fetch and the load leave 0.27 s of the goal.

| Option | Verdict |
|---|---|
| Prefetch when a worker has been silent for 0.6 s | Not built: it hides at most 0.7 s, and every short pause starts transfers |
| Prefetch on every worker | Not built: 4,000 copies for a reserve of 1,600 |
| Two copies for each standby replica that a quarter of the reserve lacks | Chosen: 80 copies in `month-end` |

The reserve was whole after 4.94, 4.43 and 4.55 s, against 5.09, 5.34 and 4.89 s (`start-permits.md` describes the runs). The changes of that entry were measured
together with this one. In a traced run, the replacements left `fetching` within about 0.6 s of their assignment, the eviction included.

## Workers that only the leader reaches

Such a worker kept its replicas, and the reserve was short without any alert. Gateways now list the workers to which they have no link.

| Option | Verdict |
|---|---|
| Treat it as cordoned | Evicts its idle replicas, so a fault at the gateways would empty the pool |
| Treat it as lost | Chosen. Nothing is evicted, the metrics show it, and its return is handled like that of a paused worker |
| Require all gateways to agree | One gateway that never sends to the worker delays the decision. A majority suffices |

If it applies to most workers, the fault is at the gateways, and the planner ignores it.

## The longest round

One search placed a whole reserve, 1,600 replicas at 4,000 workers, before the code was compiled. A round now places 50 replicas at first and at most 500,
and no lower priority goes ahead of an interrupted search. It also starts no search after 25 ms, which virtual time does not exercise.
`benchmarks/placement/run.sh rounds 10 600 2` on an idle machine, longest round in ms:

| Commit | Start | Surge | Loss of 400 workers | Rollout |
|---|---|---|---|---|
| 54bf53e, two runs | 89, 91 | 40, 35 | 39, 53 | 18, 19 |
| 5cd75c5, one run | 40 | 33 | 39 | 30 |

The benchmark now lets the leader's clock run during a round, so that the limit of 25 ms applies. With it, a fifth of the planner's time was hash lookups of a worker's replicas, which are now found by index.
A search that may not load no longer counts the running starts, and a round that has spent its time plans no prefetches. The three changes were measured together: old and new side by side on four CPUs each, three runs, on a shared machine.

| Longest round, ms | 34a3302 | 99504c1 |
|---|---|---|
| Start: CPU time | 202, 172, 196 | 82, 88, 109 |
| Start: wall time | 392, 247, 201 | 347, 327, 372 |
| Later phases: CPU time | 44, 57, 71 | 36, 42, 61 |
| Later phases: wall time | 44, 57, 71 | 105, 90, 91 |

So the goal of 100 ms holds for CPU time after the start, and is missed at the start. The round with the most CPU time is the first that places replicas, which loads classes and runs interpreted.
Alone on nine CPUs, the longest round of the start took 93, 102, 78 ms of wall time in further runs. I did not find why the runs side by side waited longer; the benchmark now also prints the time without garbage collection, since the simulated workers share its heap.
