# Why critical requests miss in a deep CPU shortage

## Problem

With a quarter of the CPU time that the load needs, 2 to 6% of the critical requests miss their deadline on real processes, although their own work fits
([overload-ranks.md](overload-ranks.md)). The simulator predicts almost none.

## Set-up

Six workers of four slots were confined to two CPUs, and every other role to a third. Receipts of 30 ms with `burn` and a deadline of 180 ms arrived at 40/s, which is 60% of the
two CPUs. From second 4 of 40, bulk and standard requests offered another 6.8 CPUs of work. Each run has 1,597 receipts. The host was shared, and the third CPU was often busy.
A script read each thread's `schedstat`, and sampled the state and the CPU of the critical threads every 20 ms.

## Two measured causes

The slowest 1% of the results spent about 140 of their 175 ms in the model process, 25 ms in a queue and 5 ms in the gateway. The misses were spread over the run, and also occurred before the surge.
So they are not an effect of the onset, and shedding more of the other work would not remove them.

1. **Critical requests share the CPUs evenly.** They have more slots than there are CPUs, so a burst of twelve runs at a sixth of the speed, and all of them miss together. In the order of arrival only the last would.
2. **The kernel does not balance busy CPUs in time.** In 14 to 20% of the samples, one CPU had two or more critical threads and the other had none. Low-priority threads, about ten of them runnable,
   keep that CPU from going idle, and I infer that only an idle CPU pulls a thread at once. Critical threads waited 1.5 to 1.7 times as long as they ran; an even share
   of both CPUs would give about 0.9. The simulator has the first cause but not this one.

A queueing model with perfect balance shows the first cause alone. The figures are missed receipts in 400 s, with 88% of each CPU available:

| Order | 2 CPUs, 40/s | 3 CPUs, 60/s | 3 CPUs, 80% available |
|---|---|---|---|
| Even shares | 2.0% | 0.45% | 1.9% |
| A weight that rises ninefold with age | 0.64% | 0.05% | 0.78% |
| Order of arrival | 0.30% | 0.02% | 0.08% |

So on two or three CPUs, 99.9% needs nearly the order of arrival across all workers of the machine, and a perfect balance too.

## Attempts

| Change | Receipts in time, each run | Samples with an imbalance | Standard requests served |
|---|---|---|---|
| None | 95.4, 96.3, 94.3% | 14, 17% | 36 to 37% |
| None, with the counters that the next rows read | 92.8% | 18% | 37% |
| `SCHED_IDLE` for the other models | 95.6% | Not sampled | 36% |
| A delayed thread is moved to another CPU every 15 ms | 93.8% | 17% | 37% |
| A delayed thread gains two nice levels every 15 ms | 97.7% | 15% | 36% |
| Both | 96.6% | 20% | 35% |
| Aging by time alone, without counters | 95.6% | 20% | 35% |
| The same with the event loop at nice −20; and with steps of 26 ms | 95.7%; 95.7% | 18%; 18% | 31%; 32% |
| `SCHED_FIFO` for critical threads, and the event loops above them | 98.1% | 3.5% | 30% |

- I expected `SCHED_IDLE` to cure the imbalance. It helps a thread that wakes, but presumably the imbalance arises when another thread ends.
- Moving threads probably fails because both threads of a crowded CPU see a delay, and both move.
- Aging gains about one point, which is within the spread of the runs.
- `SCHED_FIFO` removes both causes: the median fell from 75 to 40 ms. Its remaining misses were not traced; its slowest results spent 69 ms in the gateway, so they may belong to this set-up. It was not built,
  because a critical model that exceeds its CPUs would then starve every other process of the host, a gateway or a controller included.

## Decision

Nothing is enabled. None of these reaches the goal, and the cheap one has no proven gain. Aging by time is in the commit "Raise a critical request's CPU priority with its age in a shortage".
The case needs several workers, or many more slots than CPUs, on very few CPUs.

Not examined: the shortage with `wait`, in which the event loops themselves lack CPU time, and loads that starve.
