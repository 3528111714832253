# The planner as functions from state to actions

## Problem

Seven of the planner's classes formed a cycle and wrote one another's fields. Four of its heuristics could be removed without failing a test, and the simulator and the tests each wired it differently.

## Design

| Package | Holds | May change the state |
|---|---|---|
| `placement.state` | Workers, models, replicas, disks; `Action`; the thresholds | Yes: its mutators are package-private |
| `placement.rules` | Functions from the state to actions | No |
| `placement` | `Planner`, which decides when each rule runs; the operators' views | Only through actions and reports |
| `leader` | `LeaderCore`: the planner, the tracker and the worker directory, for production, the simulator and the tests | |

One function for a whole round would need a copy of the state, because a greedy planner must see its own decisions. So each rule is a function, and the planner applies its actions before the next.
A held canary is a second model of the same name without a reserve, so the rules needed almost no case for it.

| `core/placement` | 44d2798 | Now |
|---|---|---|
| Lines; without imports, comments and blank lines | 3,994; 3,054 | 5,979; 4,257 |
| Named thresholds; inline literals other than 0 and 1 | 85; 88 | 88, of which 77 in `PlacementThresholds`; 27 |
| Mutable package-visible fields | 62 | 0 |
| Classes in a cycle | 7 | 0 |
| The simulator's line coverage | 77% | 97% (69 placement runs, at 1ca5113) |

The counts are `wc -l` and a regular expression over the sources without comments and strings. Most of the 27 literals are units, percentiles, majorities and doublings.

I aimed for 3,200 lines and 86 thresholds, and reached neither. A second pass gave reserves, successors, demand and standby replicas one placement loop (`Shortfall`, `WorkerSearch.placeReplicas`),
and both kinds of backoff one class. What that and eight deletions saved went into naming thresholds, at three lines each: 5,910 lines became 5,979, and 120 numbers 115.
I stopped there, because 31 of the 39 heuristics that I switched off turned out to have an effect, and the other ways to a lower count make the code worse:

| Lines | What they are | Why they stay |
|---|---|---|
| About 1,150 | Imports, package lines and blank lines, also counted below | With `state` and `rules` in one package, rules could change the state |
| 750 | Views, events and the drain check | Documented output |
| About 970 | Prefetching, rollout phases and signatures, the load budget and its queue | Mostly new features |
| About 300 | The thresholds and their reasons | Plain constants would be a third shorter, and not one typed record |
| About 150 (estimate) | `Occupancy` beside `WorkerState`, and lookups through `ClusterState` | Workers and models that own their replicas form a cycle |

Prefetching shares only its costs and its budget with that loop: a copy has no class, slots or victims.

## Each heuristic without itself

In virtual time. Each row is a test that fails when the heuristic is switched off.

| Switched off | Effect |
|---|---|
| Cost of other replicas on a worker | A surge reaches 526 of 560 slots |
| Cost of slots that a load would not get | 276 invoice replicas in `long-tail`, for a limit of 250 |
| Preference for a ready replica | A reserve with standby replicas is restored in 3.6 s, not within 1 s |
| Slots of its own for a canary | 6.6 s, not 5.1 s, to restore the reserve during a rollout |
| Bonus for slots that the largest model cannot use | None of 8 small replicas uses them, instead of all |
| Cost of contention | 7 of 10 pinned replicas land beside a busy one, instead of none |
| Popularity of an idle victim | 4 of the 10 most requested models are evicted, instead of none |
| Slots that a victim's model would lack | A busy model loses up to 2 of 10 replicas, instead of none |
| Unreserved slot for a critical standby replica | 5 of 8 could not be pinned without reducing a share |
| Cost of the last shared slot | A worker is left without one |
| Hysteresis | A bulk model displaces a standard one |
| Protection of a recently used model | A standby load evicts its only replica |
| Dating a silence by an ejection | One step of 50 ms later to a restored reserve, at least |
| Spreading changes of class over rounds | 100 of 100 workers get an assignment at once; [fault-stalls.md](fault-stalls.md) has its effect on latency |
| Cost of reducing another model's share | A critical replica takes from a share although a shared slot is free |
| Cost that grows with the missing slots | A reserve of 1.7 slots gets 0.2, not 1.5 |
| Ranking a worker again after evictions | One search evicts every replica of a popular model |
| Moving the sample's offset | 1,400 replicas on 1,024 of 1,500 workers |
| Two load times of residency | A replica that loads for 10 s is evicted after 5 s, not 20 s |
| The peak of two periods; of one | A dip of 4 s demotes 4 of 14 replicas; 7 |
| Two bad seconds before a correction | One burst of refusals causes 10 loads, not 8 |
| No correction during loads | 16 loads, not 4 |
| A limit on the reported service time | A stall starts 4 loads, not at most 2 |
| Equal limits on standby loads | Two equal models get 10 and 0 replicas, not 5 each |
| Rank of a critical model's first standby replicas | It gets none, not 2 |
| Trimming slots to the floor of the even part | 2, 2 and 0 slots, not 2, 1 and 1 |
| A shorter wait for a model's only replica | Replaced after 2.45 s, not within 1.5 s |
| No backoff after a first crash | Reloaded after 0.7 s, not within 0.2 s |
| The shorter canary phases | 6.6 s, not within 5 s, with many requests; 18.6 s, not within 7 s, with none |
| Halting only if failures exceed half of the loads | 3 failures in 43 loads halt a rollout |
| The smaller batch of elastic replicas | 5 of 10 replicas serve during a rollout, not 8 |
| Slots for successors that have none | 19 of 6,000 random rollouts with a pause stay blocked |
| Prefetching to the emptier cache; to a predecessor's worker | Copies are spread unevenly; some are not where the successors load |
| More slack for a busy model in the queue | 58% of the requests succeed, not over 60% |
| Keeping a queued model at the head | 67 of about 8,900 requests wait and fail, not under 45 |
| No search for a model whose requests were all refused | 159 loads finish, not over 165 |
| The oldest start in the estimate of the wait; not demoting a starting replica | `ColdStartTest` finishes too few loads |
| Demoting only after 5 s | A model of `long-tail` with over 10 requests/s has no replica |

The limits in `PlacementThresholds.Work` change only the time of a round, so apart from the sample's offset they have no such test.
Without the pause between passes over the prefetches, the median round at 4,000 workers took 8 to 11 ms on a busy machine, so I restored it.

Removed, because no test failed without them: the penalty for a worker's last room, the cost of a recent failure, the service time of similar models, slower estimates during heavy loading, a victim's size, a critical standby victim's surcharge,
a victim's recent peak, the shortest warm-up, scaling out a tenth further (22 events in 120 s of steady traffic, against 21 without), and standby loads waiting for the reserve. The first four were only checked together.
The count of lower priorities against a replica's slots went with preemption.

The second pass removed eight more: demand that lasts for a request's deadline (see [load-budget.md](load-budget.md)), the order of arrivals within one round, a standby victim's count of replicas,
a surcharge for another model's pinned replica on a worker's last shared slot, a pinned replica's costs for prefetching, charging a search as 20 loads, pinned replicas first among deferred assignments, and moving critical replicas last.

One deletion was wrong. Slots for successors made no difference in the tests, 1,500 property seeds, 1,000 simulator runs and 3,888 shapes of rollout, so I removed the rule.
[placement-rollouts.md](placement-rollouts.md) named the case that it was for, and a search with a pause during the rollout then found it. The property test accepts a `blocked` rollout, and so could not.

Writing the test for the batch of elastic replicas found a fault. In a full pool a successor evicts its predecessor, which then no longer counted as retiring, so the next batch began at once,
and only 4 of 10 replicas, or fewer, served. Loading replicas now count toward the batch.

The simulator's new placement runs found one crash: in the round in which a held canary halted, its stale demand loaded a replica of no version.
