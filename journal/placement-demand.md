# Demand: react in 200 ms, and not to noise

## Problem

A cold surge needs 360 replicas and a load takes 4.7 s, so every 100 ms of detection is lost goodput. But a load that was not needed evicts something
and costs CPU, and a stall of the pool looks much like a surge.

## Estimating the rate

Loads requested 200 ms after a step to 6,000/s, of the 360 needed (virtual time, `benchmarks/placement/run.sh reactions` and `PlannerScenarioTest`):

| Estimator | Loads after 200 ms | Note |
|---|---|---|
| Moving average, 2 s | 13, 14, 14 | One seed had only 599 of 640 slots after 8 s |
| The higher of that and the lower confidence bound of a 100 ms average | 218 | A step to 3,000/s had 288 of the 360 required slots after 6 s: the bound stays below the rate until the slow average arrives |
| Per gateway, the lower of the last two 50 ms windows; adopted if it is 3 deviations above the average | 360, 360, 360 | Chosen |

The lower of two windows ignores one burst, and the backlog that a paused gateway reads at once. The first version took each report as a window.
Gateways report every 2 ms while requests wait for a load, which would have hidden every surge in `long-tail`; I found that by reading their code, not in a run.

### On unequal machines

`benchmarks/placement/run.sh surge SLOWDOWN 1500` is `month-end` on 100 prefetched workers in virtual time, with production routers. An invoice replica loads for 5.2 s or more, and its worker's requests take half as long again meanwhile. Three seeds each:

| The slowest machine takes | Last of 82 to 89 invoice loads, after the first request of the surge | Replacements of killed; paused receipt workers | With the artifact | Beside an invoice load |
|---|---|---|---|---|
| As long as the others | 125 to 175 ms | 0.1 s; 1.1 to 1.2 s | 10 of 10 | 5 to 10 |
| 1.3 times as long | 125 to 175 ms | 0.1 s; 1.1 to 1.2 s | 10 of 10 | 8 or 9 |
| Twice as long | 125 to 175 ms | 0.1 s; 1.1 to 1.3 s | 10 of 10 | 7 or 8 |

So the planner has no step to give up. It cannot avoid the invoice loads either: 3 s into the surge, nearly every worker with an unreserved slot has one. Cancelling those would cost a ninth of the surge's replicas a whole load time.
A surge to 700/s, which does not need every worker, gets about two thirds of its loads within 175 ms, and the rest singly over several seconds, probably as the mean rate and the service time rise.

A backlog of a client looks like a surge if it arrives over two windows. On 30 machines, a cold load generator lagged by 140 to 230 ms, and its first second caused 10 to 23 invoice loads.
I left that: a third window would delay every real surge, and cancelling loads when the rate falls would never serve a periodic burst.

## What a stall did

At scale 0.1 on an overloaded machine, a stall of a few seconds started 22 receipt loads and about 50 others, and those replicas then kept the invoice model out.
Two inputs had moved, neither of them the rate:

- Measured service times grew severalfold, and the estimate followed within 0.4 s. It now rises with a time constant of 8 s and falls with 1 s.
- One second of failures raised the headroom, which then fell by 1% a second. It now needs two bad seconds in a row, and falls by 5%.

## Thrash

With 16 equally busy models on 8 places, Poisson noise alone passed the twofold hysteresis: 25 evictions in 60 s. A victim is now valued at its recent
peak and the claimant at its present rate, which brought that under the test's limit of 16. Under steady demand at 400 workers the harness counts no load or eviction in 60 s.

## Silence: two goals that conflict

A pause of 2 s should start no loads, and a lost quarter of the critical reserve should be back in 5 s. A load takes 3.5 s, and until a silent worker
returns nobody can tell the two cases apart. So the critical model waits as long as its own load time allows (4.7 s less that time, at least 1.35 s),
other models wait 2.5 s, and loads are cancelled if the worker returns. Pinning a standby replica costs nothing, so it happens after 0.6 s.

| Loss of 40 of 160 replicas (virtual time) | Reserve whole after |
|---|---|
| Killed | 3.65 s |
| Paused | 4.90 s |
| Paused, with standby replicas | 0.65 s |

Cancelling had a race, which the deterministic simulator found once in 200,000 seeds: the replica was ready, with its report under way, and the replicas
that the planner counted instead were still loading. A load is now cancelled only if the ready replicas alone are a whole reserve.

## On real processes

Scale 0.1 (`bench SCENARIO --scale 0.1 --compute wait --size-scale 1/256`, e3ab1d8, one run each, all five at once on a shared machine):

| Scenario | Invoice goodput (goal) | Small models' success (goal) | Reserve whole after |
|---|---|---|---|
| `month-end` | 515 (477), 514 (504) | 0.9999 (0.99) | 5.2 s |
| `no-room` | 189 (173), 156 (144) | 1 (0.99) | 5.0 s |
| `reload-storm` | 550 (495), 550 (523) | 1 (0.98) | 4.1 s |
| `restart-storm` | 555 (495), 550 (523) | 1 (0.98) | 4.2 s |
| `long-tail` | 296 (285) | 0.9896 (0.99), missed | |

Dense `month-end`, on the same shared machine. The planner asked for 356 invoice replicas in the surge's first second, but most fetches took 10 to 20 s.

| Commit | Replica changes per 5 s before the surge | Goodput from 23 to 26 s (goal 4,770) | Note |
|---|---|---|---|
| 8eb703b | 6, 5, 5 | 696 | 827 late receipts, nearly all in the surge's first second |
| 4e0a8da | About 200 loads always under way | About 500 | Collapsed, beside two runs of my own |
| e3ab1d8 | 0, 0, 0 | 692 | 528 late receipts in that second |

The collapse was a feedback loop. 200 concurrent standby loads saturated the CPUs, which stretched service times and failed requests, and the planner answered with
800 more loads. Now standby loads are limited to a quarter of the workers, and while more loads run than a sixth of the workers, service times and headroom rise 15 times more slowly.

Spreading a surge's assignments over 0.4 s did not save the receipts of its first second: 400 workers on about 20 CPUs cannot start 360 processes of 170 ms each unnoticed.
Slowing every pool for that would waste seconds where workers have their own machines. So workers report a machine id, and only those of one machine take turns.

At d2bc773, one run: 32 late receipts in the whole run, goodput 4,432 from 23 to 26 s and 5,179 afterwards (goal 5,035), the reserve whole after 6.7 s
instead of 16.4 s, and no replica change before the surge. That commit also has cheaper transfers of small artifacts, and the machine was less busy,
so the gain of taking turns by itself is not known. Loads for reserves do not take turns yet, which may matter when 100 workers of one machine restart.
