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
| Lines; without imports, comments and blank lines | 3,994; 3,054 | About 5,900; 4,250 |
| Named thresholds; inline literals other than 0 and 1 | 85; 88 | 76, of which 58 in `PlacementThresholds`; 44 |
| Mutable package-visible fields | 62 | 0 |
| Classes in a cycle | 7 | 0 |
| The simulator's line coverage | 77% | 97% (69 placement runs, at 1ca5113) |

I aimed for fewer lines and half the thresholds, and reached neither. Prefetching, versions, signatures, canaries and statistics are new, and accessors replace the shared fields.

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
| Spreading changes of class over rounds | 100 of 100 workers get an assignment at once; its effect on latency was not measured |

Removed, because no test failed without them (but see the loads of `long-tail` in [load-budget.md](load-budget.md)): the penalty for a worker's last room, the cost of a recent failure, the service time of similar models, slower estimates during heavy loading, a victim's size, a critical standby victim's surcharge,
a victim's recent peak, the shortest warm-up, scaling out a tenth further (22 events in 120 s of steady traffic, against 21 without), and standby loads waiting for the reserve. The first four were only checked together.
The count of lower priorities against a replica's slots went with preemption.

The simulator's new placement runs found one crash: in the round in which a held canary halted, its stale demand loaded a replica of no version.
