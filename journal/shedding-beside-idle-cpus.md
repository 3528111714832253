# Shedding that shortens no wait

## Problem

With about 7 of 32 cores stolen, one run of `month-end --tls` on 0.5.0 served 11% of the invoices and half of the small models' requests, and still lost 7.5% of the receipts.
0.4.0, which has no [limits](overload-ranks.md), served 70% and 99.99% and lost 1.5%.

## Two faults that can be repeated

- `benchmarks/overload/run noise` runs a surge on 100 simulated workers. Their host stalls in bursts, or delays every wake-up while its CPUs count as idle.
- `benchmarks/overload/withhold_cpu.py` takes a quarter of every real CPU with `SCHED_FIFO` processes, in bursts of 15 ms on average and 75 ms at most. The bursts of all CPUs coincide,
  because the kernel moves threads away from a real-time process, which it cannot do for stolen time.

## Causes

1. **A limit fell much faster than it rose.** The error was unbounded above the target and at most 1 below it. The backlog after a stall of 50 ms is ten times the bulk target, so each stall took the
   limit to its floor, and the next came before it had recovered.
2. **The baseline could not follow.** It is the lower of two means over 250 ms, on one worker. A worker of `month-end` has about six requests in that time, and one quiet interval clears its baseline.
3. **Workers reported a shortage beside idle CPUs,** so the planner withheld the surge's replicas and the prefetches.
4. **The measurement was expensive.** One reading of the idle time cost 0.6 to 1.7 ms of CPU time on a 32-core VM, of which the kernel needed 0.1 ms. With 400 workers and four readings a second,
   that is one to two cores, and only in a shortage. The files now stay open and are parsed as bytes.

## Design

| Rule | Why |
|---|---|
| Workers report the idle share of the last 500 ms. Above 10%, the pressure counts for less, exponentially, and a limit rises by what the idle time can serve. A worker then reports no shortage to the planner | Attempts delay one another only while every CPU is busy |
| From one second after a pressure began, a `standard` or `bulk` limit first falls no faster than it can rise. The bound grows e-fold in each 100 ms since the pressure was last below half of the target | Loads and compilers use all idle time, so the first rule is blind beside them. A stall's backlog ends by itself, and an overload does not |

## Each rule by itself

Virtual time, seed 1. A cell has the critical, standard and bulk requests that were served, in %. The bulk figure counts from 7 s after the surge began.

| Host | Neither rule | The idle share | The bound | Both | Final |
|---|---|---|---|---|---|
| Bursts take a quarter | 99.5, 99.9, 46 | 99.1, 99.95, 95 | 99.5, 100, 91 | 99.4, 100, 91 | 99.3, 100, 98 |
| Wake-ups take 20 ms | 99.9, 98.7, 21 | 99.9, 99.97, 92 | 99.9, 98.6, 88 | 99.95, 99.97, 97 | 99.9, 99.95, 91 |
| Bursts, and background work that leaves no CPU idle | 99.3, 99.6, 30 | 99.3, 99.6, 30 | 99.4, 99.96, 86 | 99.4, 99.96, 86 | 99.7, 99.95, 83 |
| Bursts, and from second 12 a real shortage | 91.4, 77, 9 | 89.0, 75, 19 | 91.4, 81, 26 | 86.8, 75, 21 | 88.4, 80, 23 |

Before the last column, the idle share covered 1 s, and the bound grew only from the crossing of the target. Without any control, the first row had 98.4 to 99.1, 100, and 94 to 97 in three seeds. The last row is the price: a real shortage that begins on a noisy host is noticed up to a second later.

The shortages of `benchmarks/overload/run 1`, in which shedding does help, as means of the six shapes. The later figures are those of the column "Both", and include other changes of the same days.

| Case | Critical in time, %: fbe65a62; later | Standard served, % | CPU time in results, % |
|---|---|---|---|
| `burn`, half, affinity | 100; 100 | 96.5; 97.1 | 99.7; 100 |
| `burn`, a quarter, affinity | 100; 100 | 38.8; 36.1 | 96.2; 97.7 |
| `burn`, half, competition | 100; 100 | 91.6; 92.7 | 95.2; 96.3 |
| `burn`, a quarter, competition | 99.38; 99.63 | 34.5; 34.5 | 92.7; 94.2 |
| `wait`, half, affinity | 100; 100 | 82.1; 84.2 | 92.7; 93.5 |
| `wait`, a quarter, affinity | 94.8; 95.1 | 26.6; 26.0 | 82.7; 81.8 |
| `wait`, half, competition | 99.98; 99.91 | 71.8; 75.2 | 88.5; 88.8 |
| `wait`, a quarter, competition | 95.0; 94.8 | 24.3; 22.8 | 80.3; 78.7 |

## What failed

| Attempt | Result |
|---|---|
| One baseline for the machine, in the gateway, which rises while CPUs are idle and falls while they are not. It replaced the workers' baselines | It served 96% of the bulk requests in the first row. But under steady competition, results used 88 and 81% of the CPU time instead of 95 and 88%; faster rates gave 93 and 86% |
| The idle share counts from 5% instead of 10% | Under steady competition, 89% of the standard requests instead of 92% |
| A moving average of the idle share over 2 s in the gateway | As good or better under bursts, but a real shortage would be ignored for several seconds. It was not run on one |
| The bound from the first pressure on | A shortage's pressure crosses the target several times as it begins. Critical requests in time fell from 99.2 to 98.3% with `burn` and a quarter left |
| A bound that starts at 0.3 instead of 1 | 93% instead of 86% of the bulk requests in the third row. With stalling gateways and a real shortage, 90.5% of the critical requests instead of 91.2%; without the bound, 91.4% (six seeds) |
| A bound that grows from the crossing of the target | An overload creeps up to the target, and was then treated as a burst. Three workers with a quarter of their CPU time had 99.8% of their critical requests in time |
| The bound for critical ranks too | A critical model at 120% load had over 1% of its requests expire |

## On real processes

`month-end --tls` with `withhold_cpu.py` on a 32-core VM, one run each. The builds are intermediate ones: the first has only the idle share, counted from 5%, and the old measurement. The second has both rules,
with a bound that starts at 0.3, and the cheap measurement.

| Size | Build | Receipts in time | Invoices served | Small models served | Violated |
|---|---|---|---|---|---|
| Scale 0.15 on 8 CPUs, 45 s | 0.4.0 | 99.36% | 69% | 100% | None |
| | fbe65a62 | 96.5% | 49% | 86.8% | P2, P6 |
| | The first | 98.2% | 55% | 99.35% | P2, P6 |
| Full, 80 s | The first | 99.76% | 46% | 90.2% | P6 |
| Full, 45 s | The second | 99.76% | 24% | 90.6% | P6 |
| | 0.4.0 | 97.98% | 28% | 98.8% | P2, P6 |

The small runs shared the VM with other runs, and the third began its fault 37 s later than the others. At full size, 0.4.0 loses eight times as many receipts, and serves more of the other requests. 0.5.0 was not run at that size.

## What remains

At full size, this fault is a real shortage too. The workers' 22 CPUs have 16.3 cores left, and were saturated in 32 of 45 seconds. Before the surge, 5,000 requests/s took 10 cores in the workers and 5 in the model processes.
The pool had not finished its warm-up: about 100 standby replicas were loading, 3 GiB were still to be prefetched, and 1,654 fetches from peers had timed out beside 1,987 that succeeded.

- **Background work does not yield to requests that are refused.** A worker without requests reports no shortage, so it gets standby replicas and prefetches, and transfers outrank `standard` models. Most of the small models'
  refusals came before the surge, which pauses that work. The planner should hold it back for the whole machine.
- **The surge's loads are slow** beside the requests, so the invoices lack replicas for half a minute.
- **Not measured:** a profile of the workers under this fault, `ledger-scale`, the `cpu-*` scenarios on real processes, and the gain of the cheaper measurement by itself.
