# Cold starts for a model per customer

## Problem

`ledger-scale` starts 50 cold sessions a second, on models that load in 50 ms to 1 s and have one replica. The planner was made for tens of models that load in 3 s:

- A cold request waited for a demand report (up to 5 ms) and a round (25 ms), and under a new leader for the end of discovery (3.5 to 14 s).
- A replica could not be evicted in its first 5 s. A client that called 8 models in turn on 2 positions had 6 requests refused.
- Every load marked all models on its worker as changed for 16 rounds, so every active model was planned in every round.
- Every change of a replica sent the worker's whole list to the leader and to each gateway.
- Every model had a state in the leader and a route in each gateway, and the passes over standby replicas and prefetches visited all of them.

The measurements are from `benchmarks/placement/run.sh sessions`, which runs the production routers, workers and planner in virtual time and measures the leader's real CPU time.
They were taken on four CPUs of a shared machine, one run each. The leader's clock stands still within a round there, so the pauses between its passes are too short, and its shares are too high.

| 180 workers, 100 sessions/s | Before: 20,000 models, 3 gateways | The queue and the marks (82394eaa), the same | Deltas and lazy state too (79af0db1): 50,000 models, 30 gateways |
|---|---|---|---|
| Rounds without the customers' models | 8% of a CPU | 8% | 11% |
| Rounds with them, idle | 28% | 27% | 12% |
| Rounds; messages, with sessions | 89%; 14% | 36%; 14% | 26%; 11% |
| Rounds while 5% of the workers are paused | 116% | 51% | 39% |
| Cold p50 | 144 ms | 133 ms | 113 ms (other sizes) |
| Failed requests after the leader's zone is cut off | 6,132 of 166,057 | 12 | 0 |

The old code ran out of a 3 GiB heap with 50,000 models at 30 gateways.

An earlier finding, that a surge got no load at all with traffic on 10,000 models, no longer held: only searches use up a round's time, and `PlannerDemandTest` checks that.

## Who decides

| Option | Verdict |
|---|---|
| The gateway picks a worker by hashing, and the worker loads on a miss | Not built. It needs no leader, but a worker would have to accept policy from gateways, and evict behind the planner's back |
| Shorter report and round periods | Not built. Their cost follows the active models |
| **The gateway announces the model alone, and the leader plans that one load between rounds** | Chosen. It costs two messages, about 1 ms |

A gateway's word that it has no replica needs no complete view of the pool, so a new leader acts on it during discovery. The same flag covers a replica that has stopped answering, whatever the leader sees of its worker.
The wait before a second load is the model's load time, and at least 0.6 s: a shorter stall costs less than the load.

On real processes (`benchmarks/onnx/density.py`, one worker, all nodes on four CPUs), the first result of an 82 KB model from disk took 11 ms at p50 and 28 ms at p99.
A scan that evicted for each request ran at 414 loads/s, which saturated those CPUs. The leader's loop took 0.6 ms for each load, half of it to look at every replica of the worker twice; it now samples them once.

## Victims

The value of a replica is its load time plus 0.1 s, over the time since its last request plus its mean gap between requests. Gaps under 5 s have little weight in that mean, because a session of 500 requests needs one load, as a single request does.
A model's first gap is the age of the leader's term, so a model that was used once goes before one that has returned.

`benchmarks/placement/run.sh eviction`: 5,000 models on 500 positions, 12,000 sessions. LRU and the optimum are single caches of that size; the optimum minimizes the number of loads.

| Trace | Planner: loads; their seconds | LRU | Optimum |
|---|---|---|---|
| Zipf, exponent 0.9 | 5,188; 659 | 5,649; 835 | 3,355; 498 |
| The same, reshuffled every five minutes | 6,091; 789 | 5,951; 895 | 4,038; 609 |
| Half Zipf, half a scan | 8,440; 1,088 | 9,143; 1,382 | 6,404; 961 |
| Half repeats of recent sessions, half uniform | 6,272; 810 | 5,674; 849 | 3,856; 578 |

So the planner spends 5 to 21% less time on loads than LRU, and has between 8% fewer and 11% more of them. It also returns a model to the worker that has its artifact, which the caches need not.

Other values, on a plain cache of 4,000 of 50,000 models with the same kinds of trace, without the load time. The figures are loads relative to LRU.

| Value | Zipf | Reshuffled | Scan | Recent |
|---|---|---|---|---|
| **1 / (silence + gap)** | 0.88 | 0.94 | 0.91 | 1.09 |
| 1 / (silence + gap / 4) | 0.93 | 0.96 | 0.94 | 1.03 |
| 1 / (silence x gap) | 0.86 | 0.97 | 0.91 | 1.12 |
| Requests, decaying over 60 s (the earlier rule) | 0.96 | 0.98 | 0.92 | 1.00 |
| The same over 600 s | 0.81 | 1.01 | 0.88 | 1.22 |
| The optimum | 0.61 | 0.65 | 0.74 | 0.69 |

The choice of value matters little. What mattered was which replicas may be evicted at all.

| Rule for an elastic replica | Result |
|---|---|
| Only after 5 s, and for twice its demand (before) | Sequential clients are refused beside idle replicas |
| After 0.2 s without a request, if it has at most twice the requests of the new model | 16 equally busy models on 8 positions evict one another, with loads of 3 s |
| Only if its rate times its load time is below 1 | That stops, but a client that sends 100 requests to each of 4 models in turn is refused from its second cycle |
| **After a pause of its load time; whatever its requests, unless a scan's replica is about to be free** | Neither fault |

Sixteen equally busy models on 8 positions, for 60 s with a deadline of 5 s; in brackets, the earlier rule:

| Load; requests/s of each | Success | Evictions | Failures after over 0.5 s |
|---|---|---|---|
| 0.1 s; 1 | 100% (50%) | 463 (66) | 0 (0) |
| 0.1 s; 3 | 95% (51%) | 1,054 (36) | 0 (0) |
| 0.1 s; 20 | 52% (49%) | 113 (8) | 0.3% (0) |
| 1 s; 3 | 57% (53%) | 72 (30) | 4.3% (0) |
| 1 s; 20 | 49% (49%) | 14 (10) | 2.8% (0) |
| 3 s; 3 | 50% (52%) | 33 (28) | 0.7% (0) |

Quick loads let such models take turns. The cost is in the last column: a request waits to see whether a replica has paused, and fails later than it did.

A system test then showed six models with a deadline below their load time evicting one another 215 ms after each load, before any request had used it. Early eviction is now limited to models whose reload fits their deadline.

An evicted model forgets its demand until its next request. Otherwise the 5 s for which a request counts as demand would load it again.

## Scans

Loads for fewer than four requests a second rank below all others in the budget, and keep a quarter of it. A surge may evict their replicas even while they load. In `OnDemandLoadTest`, beside a scan of 300 models/s
on a machine that starts 80 processes/s, a reserve's loads are ordered in the same round as without the scan, and a surge's within 25 ms of that. They are ready about 0.2 s later, because the scan's running starts share the CPUs.

At first the surge was ordered 150 ms late: its first search had been for light demand, had failed, and delayed the next. A failed search now delays only searches of its own kind.

## Cost follows change

- A change of an unpinned replica marks only its own model. Its neighbours notice in their periodic turn.
- A worker's totals are updated with each change, so no estimate visits its replicas. A cold start compares about 500 replicas on a sample of workers.
- Reports and replica tables list only the changed models. The receiver asks for that, so nodes of 0.4.0 still get whole lists.
- A gateway builds no route for a replica in a shared process until it gets a request for it.
- Above 1,000 models, an idle model has no state. One visit of the catalog fills free memory and disk, and is repeated only when a worker joins or is lost. The regular passes were not extended to slices of the catalog:
  each accounts for whole caches, and would have evicted the copies of the other slices.

The totals were at first recomputed after a change. That was quick enough for 32 replicas a worker, but with 2,000 each visit missed the CPU's caches. In virtual time, with 40,000 resident replicas on 20 workers and
2,500 requests/s spread evenly over 50,000 models (500 loads/s; one run each, under a profiler):

| The leader's CPU time | Recomputed | Updated, with the three changes below |
|---|---|---|
| Rounds without requests; the longest | 24%; 54 ms | 0.8%; 2 ms (0.6% without the catalog) |
| Rounds; messages | 238%; 106% | 22%; 36% |
| The longest round of a new leader | 3,464 ms | 418 ms |

The other changes were not measured by themselves: promoting or demoting a ready replica no longer has its model planned for 16 rounds; the passes skip unsupervised models in shared processes; and a new leader leaves the idle models that it discovers to their periodic turn.
Most of what remains is the sample of victims, about 0.5 ms for each load.

Demand reports still list each model that had a request in the last 50 ms. Reporting quiet models less often would save most of the 11% above, but the leader would then take a replica in use for idle.

## Metadata

Only a loaded model tells its tensors, unless it is ONNX. Storing signatures in the policy would cost a revision for each first load. So a metadata call waits for a load as a request does, and the gateway keeps the answer while it keeps the route.
A readiness call loads nothing, because monitors poll it for every model.

## Requests that are late in transit

On a pool with overloaded gateways, one model had 68 slots where it kept 18 busy, because fallbacks raise the estimate up to fourfold. A gateway now says when attempts find free slots and spend over 5 ms in transit, and its failures then raise nothing.

## 500 cold loads a second

`bench benchmarks/worker/cold-loads.json --compute wait --size-scale 1` ran once at a1c8e4b5, with 45 workers and three gateways on 32 otherwise idle virtual CPUs. The pool
kept up with 15 cores at most: every request had its result in time, and a cold model's first one took 80 ms at p99.

The goal of no effect on the receipts is missed. Their p99 rose from 32 to 92 ms. The slowest 1% spent 52 ms in the gateway and its links, and 1 ms in a queue, while no
gateway thread waited for a CPU. I suspect young collections, which copy the state of each new model, but their log was off. The hypervisor also withheld 2.3 cores on average.
