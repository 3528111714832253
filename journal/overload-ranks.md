# One limit for each machine and rank

## Problem

The first control ([overload-control.md](overload-control.md)) had a limit for each model, which followed that model's own replies. To see where it failed,
the simulator got a CPU model (docs/simulator.md), and `benchmarks/overload/run` cuts the CPUs of six shapes of pool for 12 s. Seed 1, at 77ed0033:

| Case | Critical in time | Standard; bulk served | CPU time in results | What failed |
|---|---|---|---|---|
| 100 light bulk models, `wait`, half left | 74% | 2%; 25% | 39% | No limit could fall below one attempt for each model and gateway |
| 48 small workers, `wait`, half left | 97.3% | 20%; 40% | 80% | The order: workers without a critical replica reported no pressure to the bulk model |
| `burn`, competitors leave a quarter of each CPU | 48% | 76%; 2% | 49% | Every limit fell to 1, although shedding shortened no wait |
| `wait`, a quarter left | 86% | 14%; 3% | 65% | The onset: a starved model gets no replies |

## Design

docs/overload.md has the rules, and [shedding-beside-idle-cpus.md](shedding-beside-idle-cpus.md) two later ones. The choices:

| Question | Chosen | Rejected, on paper |
|---|---|---|
| What does a limit cover? | A rank on a machine (same host and CPU list), since that is the shared resource | Each worker: one slot for each of 100 workers is still seven per CPU. The whole gateway: one starved host would limit the others, or be hidden by them |
| How is the order kept? | A rank with waiting calls closes those below it | Targets alone: they order only the steady state |
| How is another process's share told from our own load? | The kernel's idle time. Waits beside idle CPUs are a baseline | Learning the baseline at the least limit: with several gateways, each would take the others' load for its baseline. Probing for the highest throughput: a drop in capacity looks like idle time |
| How is the onset seen? | The delay of each dispatch on its way into the worker's loop, up to the time for which that loop was busy | A limit that always exists, as in slow start: it would delay bursts on healthy workers |

## Each change by itself

The shapes `MEDIUM` and `MANY_MODELS`, affinity and competition, seed 1, at 55c1821d, with one rule switched off. Means of four cases.

| Without | Where it shows | With | Without |
|---|---|---|---|
| The baseline | CPU time in results, `burn`, half left (the worst case without it has 64%) | 94% | 86% |
| The floor of one attempt per CPU | Critical in time, `burn`, a quarter left | 99.89% | 98.94% |
| Closing lower ranks | Admitted standard requests that expire, `wait`, a quarter left | 1.8% | 7.4% |
| Counting waits against the cost where slots are short | Standard served, `burn`, half left | 97.8% | 93.4% |
| The delay of dispatches | Critical in time, `wait`, a quarter left | 95.3% | 88.7% |
| Extending timeouts | The same | 95.3% | 91.4% |
| Falling slowly while lower ranks have attempts in flight | The same | 95.3% | 92.8% |

## What failed

| Attempt | Result |
|---|---|
| Releasing a permit when its attempt is cancelled | Expired attempts still cost the worker CPU time, so the limit leaked in the worst shortage. A permit now ends with the reply, or with the worker's silence |
| Growth by the logarithm of target over pressure | A critical model at 120% load had 14% of its requests expire, against 4% before. A limit now grows only while it is reached, and accelerates only after a low pressure has lasted |
| Refusing at once while a higher rank waits | Each short burst of the higher rank refused bulk requests: 3 to 4% on workers with a busy loop. The estimate now uses the share of time for which the rank was open |
| Scaling the expected wait by pressure over target | Fewer expiries at the onset, but a model within its reserve lost 13% instead of 5% |
| Counting refusals under a limit as a shortfall of replicas | 100 light models each asked for more, and results used 60% of the CPU time instead of 81% |
| No cancellation at the deadline | No gain beyond the noise |
| An extension of up to half of the deadline | It left no time to hedge away from a worker that is far worse than the rest. Always leaving that time cost 3 points of critical requests in the deepest shortage, so it is left only if a hedge could succeed |
| Subtracting stolen time from idle time | No baseline under steal. With 40% stolen in bursts, 88% of the critical and 27% of the standard requests were in time, against 95% and 46% with a baseline, and 79% and 50% without any control |
| Remembering a baseline across quiet intervals | 86% of the critical requests in that case |
| A floor in proportion to the lower ranks' attempts | No gain |

A queue that was admitted between two limited periods expired when the limit fell again (77 invoices in one real run), so the short queue now holds for one deadline after the last limit.
Late refusals would have avoided that too, but an overload must be immediate.

## Heuristics, one at a time

| Rule | Without it | |
|---|---|---|
| A critical model tolerates 12 times its median wait | No worse in the simulator, beside the extension of timeouts | Removed |
| Loads yield only after ten seconds of shortage | It had no proven gain. Elastic loads now yield only while the model is limited beside idle slots | Removed |
| `DigestProfile.arePeersStalled` | Five tests of `SharedProcessorsTest` fail. It reacts before any request has ended | Kept |
| `ArrivalDispersion` | 98.5% of bursts near the capacity are served instead of 99.9% | Kept |
| The planner's `correction` | Not measured by itself. It adds the replica that a standard model needs where other processes slow it | Kept |

The count of tuned values has risen, not fallen: six targets, and the constants of `ConcurrencyLimit` and `PriorityPressure`.

## Results in the simulator

docs/overload.md has the table for three seeds that were not used for tuning, and the sweep of the load. The sweep is measured 14 s after the load has risen. From 6 to 14 s, with `wait` at five times the
capacity, results used only 83% of the CPU time: the planner starts 23 replicas before any shortage has shown.

## On real processes

Single runs on four CPUs of a shared 2.1 GHz Xeon, with the workers confined as stated and the other roles on the remaining CPUs. The later builds also have cheaper requests, so the rows do not isolate the control.

| Scenario | 9a557c62 | 1dcfc834 |
|---|---|---|
| `month-end-tight-cpu` at scale 0.07 without faults, one CPU: receipts; fraud scores; small models in time; invoices/s (goal 308) | 99.76%; 98.4%; 98.9%; 218 | 100%; 100%; 99.8%; 353 |
| `cpu-half-competition`, `burn`, scale 0.25: receipts; CPU time in results | | 99.1%; 90% |
| `cpu-quarter-affinity`, `burn`, scale 0.25 (one CPU): the same | | 98.95%; 89% |
| `cpu-quarter-competition`, `wait`, 0.11 CPUs left for eight workers: receipts | | 60%, and almost none during the shortage |
| `stalls` at scale 0.045: receipts | | 100% |
| `month-end-tight-cpu` at scale 0.14 on one CPU, which its critical models alone exceed: receipts; fraud scores | 37%; 48% | 88%; 72%, with 18% of the admitted critical requests late |

At full size on 32 cores, one run each: `month-end-tight-cpu` at 07146377 violated no promise and met four of its eight goals, with a p99 of 50.3 ms for receipts and 42.5 ms for fraud scores, and 4,456 and 4,710 invoices/s.
At 329fcfef it met seven, with 46.6 and 26.8 ms (goal 25), and 4,723 and 5,074 invoices/s.
At 1369c654, `cpu-half-affinity` with `burn` met all goals, and `cpu-quarter-competition` had 60% of its receipts in time. That scenario could not be met: its competitors ran on all of the workers' CPUs and left
about a seventh of each, so a receipt needed over 180 ms at any load. They now contest only as many CPUs as the load used.

At 4f80d7f9, with `burn` on a quiet host, both scenarios that leave a quarter failed and violated P2 and P6. `cpu-quarter-affinity` had 97.6% of its receipts in time (69 of 2,967 admitted were late) and 73% of the small
models' requests; `cpu-quarter-competition` had 93.7% (137 late) and 75%. The simulator predicts 100% and 99.6%, so it is too kind here. It shares CPUs perfectly, whereas the kernel leaves
two critical threads on one CPU while another runs low-priority work ([priority-aging.md](priority-aging.md)). `stalls` at full size has no valid run: its receipts had 99.3% with 6.6 stolen cores, and 73% with 8.5.

### The latency of plain month-end

The p99 of the small models had risen since 0.4.0. Routing without pressure has no part in that: the first case of `benchmarks/dispatch/run` gives the same receipt p99 at d58caf23 and now, and `MonthEndTest` keeps its bound for the small models.
`month-end` at scale 0.09, cut to 30 s without faults, with 36 workers on two CPUs, at b831f08a:

| | With the control | With no pressure reported |
|---|---|---|
| Seed 2: receipt p99; its worst second; small models' p99, ms | 39.4; 97; 65 | 39.4; 63; 58 |
| Seed 1, beside other load on those CPUs | 59.7; 144; 1.1% refused | 39.7; 56; 70 |
| Invoices/s in seconds 23 to 26, seeds 2 and 1 | 494; 153 | 497; 441 |

So the small models' p99 is high without the control too. Whether the control worsens the surge's first second is open: it was worse in both pairs, but the first
seed's run with the control had a busier machine (the generator waited 18% of the time instead of 12%, and 1.1 cores were stolen instead of 0.2), and began its surge with 20 loads pending. Extended timeouts are the first suspect.

## What remains

1. **The onset of a deep shortage of the event loops.** In the 30 to 70 ms before the limits hold, a backlog forms that critical requests wait behind for half a second. A worker's loop would have to read critical links first.
2. **Loads starve** in a lasting shortage, even that of [a model's first replica](bugs/loads-starve-in-shortage.md). The limits hold the pressure of requests, and leave a load only what is idle at that level.
3. **Critical work that exceeds the CPUs by itself** has far more than 1% of late requests on real processes, whose waits have a longer tail than the simulator's.
4. **Not measured:** three seeds on real processes, the sweep and the other shapes on real processes, and CPU quotas.
