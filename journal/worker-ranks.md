# The worst second of `month-end`, and ranks among workers

## Problem

In dense `month-end --tls`, the receipts' worst second had a p99 of 53 to 208 ms, against a goal of 60. One run with the fault moved away had pointed at the surge's loads.

## Where the CPU time goes

A scheduler trace (`perf record -a` with `sched_switch` and `sched_waking`) covered seconds 14 to 20 of one run at e6cc75bc. The 32-core VM had 62 GiB, and 0.3 cores were stolen on average.
The workers had 22 CPUs. The surge begins at second 15, and its replicas become ready from second 18, when the workers also fail.

| Cores | Nice | Before the surge | Its loads, 15.25 to 16 | Its requests, 18.75 to 20 |
|---|---|---|---|---|
| The workers' event loops | -10 | 5.3 | 9.2 | 11.4 |
| The workers' compilers | -10 | 0.7 | 2.7 | 2.3 |
| The receipts' slot threads | -10 | 0.7 | 0.7 | 0.8 |
| The other models' slot threads | 5 | 0.8 | 1.2 | 2.5 |
| Exits and loads of the other models, with their compilers | 10 | 0 | 3.6 | 0 |
| Process starts for the lost receipt replicas, whose spares the surge had taken | 0 | 0 | 0 | 1.9 |
| Idle | | 13.9 | 0.3 | 0.3 |
| Receipt p99 of a second, ms | | 32 to 34 without the trace | 43 | 73, and 115 in second 20 |

**The loads were the smaller part.** They saturate the CPUs for under a second, which the receipts hardly noticed in this run, though they did in the slower one below. In a profile of 16 workers, a load took about 8 ms of its worker's loop. Two things delay the receipts.

1. **Work for other models at the receipts' priority.** Once the new replicas serve, the loops and compilers take 14 of the 22 CPUs, all at nice -10. A loop uses about 30 ms a second for some 20 requests, in cold code.
   The two thirds of the workers that were least busy before the surge account for about 60% of that. In the last quarter of second 19, loops waited over 10 ms for a CPU 234 times.
2. **The kernel's compaction of memory.** The pool's 50 GiB and the page cache exhausted that VM, so `kswapd` woke `kcompactd`, which ran for up to 191 ms at once. In those six seconds, workers' loops slept uninterruptibly
   672 times until it woke them, for 7.8 s in all, and their compilers for 32 s. My reading is that it migrates pages that all JVMs map; no kernel stack confirms that. The earlier measurements had 128 GiB.

## Options

Comparing single runs would have shown mostly the second cause. So one run at bdbd1fab switched the first option on and off every 400 ms, and gave the second to two of the four gateways.
At most 0.2 cores were stolen. The machine was slow: its warm-up had not settled, and standby replicas were still loading until second 13. The first 60 ms and the last 40 ms of each period are left out.

| p99 in ms, without and with the option | Seconds 1 to 15 | 15 to 16.2 | 18.5 to 21 | 21 to 24 | 24 to 28 | 28 to 32 |
|---|---|---|---|---|---|---|
| A worker without a critical replica runs its loop, collector and compilers at nice -5 (8faeb557, reverted): receipts | 43.6, 36.2 | 70.9, 49.0 | 44.3, 43.7 | 38.1, 36.6 | 39.5, 34.3 | 34.7, 34.3 |
| The same: small models | 43.2, 69.4 | 66.9, 105 | 91.1, 82.5 | 57.6, 50.5 | 39.6, 36.2 | 26.3, 27.6 |
| Critical models estimate the round trip from their own attempts only (dropped): receipts | 40.1, 40.1 | 67.5, 78.0 | 43.1, 43.9 | 37.4, 38.8 | 37.7, 37.1 | 36.8, 35.4 |

Seconds 16.2 to 18.5 are missing. The fault fell into one period, and before it every role stalled several times beside idle CPUs, the generator included. `kcompactd` was woken 22 times during that run, whose worst second was second 17, with 91 ms.

I had expected the separate estimate to shorten the timeouts after the fault. The half second after it had a p99 of 108 ms without it, and 104 ms with it.

Nice 0 instead of -5 was tried once, with 56 workers on three CPUs. The receipts had no problem there with either, and the small models' p99 rose from 50 to 115 ms. Invoices ramped more slowly too.

### Whole runs contradicted the switching

I chose the lower rank from that table, and then ran it throughout: 180 workers and two gateways on 16 CPUs of the same VM, cut off at 23 s, without compaction. Other jobs used the other 16 CPUs, the first run's more than the second's.

| In the order of the runs | Receipts' worst second, ms | Invoices/s around seconds 20; 22 | Small models' p99, ms |
|---|---|---|---|
| Nice -5, seed 1 | 61 | 1,488; 1,794 | 117 |
| **Unchanged, seed 1** | 47 | 2,161; 2,339 | 40 |
| Nice -5, seed 2 | 96 | 1,839; 2,128 | 82 |

The fourth run did not finish in time. No whole run showed a gain for the receipts, and each was worse for the other models, so the change was reverted. The switching could not show an effect that outlasts 400 ms.
The gateways' limits may be one, because they follow the delay of the workers' loops; that was not examined.

## What stands in the way of 60 ms

- On 62 GiB, the pool's memory. No priority helps a thread that waits for a page.
- The fault itself. By estimate, 22 of that second's 3,000 receipts are computing on the workers that fail, and its p99 allows 30 slow ones. Every further attempt that reaches a failed worker must therefore be repeated within 29 ms.
- The loops' cost for each request, which is what saturates the CPUs.

## The event loop above the compilers

In the surge of `ledger-scale` at scale 0.25, a worker's loop ran for 14% of the time and waited for a CPU for 38%, although it has nice -10. The workers' compilers have the same value, and a slice of 4 ms.
One run at scale 0.125 on 16 CPUs, without faults, switched the running threads between five variants every 4 s. The cells are the cores' worth of time that the 23 loops waited, while they used 3 to 3.8 cores.

| Variant | Seconds 8 to 28 | 28 to 48 | 48 to 68 | 68 to 88 | 88 to 108 |
|---|---|---|---|---|---|
| Unchanged | 6.4 | 2.7 | 1.8 | 1.8 | 1.3 |
| Compilers at nice 5 | 4.5 | 1.8 | 1.6 | 1.2 | 1.3 |
| Loops at nice -19 | 2.8 | 1.3 | 1.3 | 0.9 | 1.1 |
| Loops with a slice of 0.1 ms | 3.2 | 2.3 | 1.9 | 1.4 | 1.9 |
| Loops with `SCHED_FIFO` | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |

The compilers fell from 1.4 cores to 0.1 over that run, and from second 28 on every variant served over 99.5% of the fast requests. So much of the shortage is the workers' compilation, which a surge starts again.

Loops at nice -19 were then built (163570cf), and ran in whole scenarios. Each run had 16 CPUs of a 32-core VM, and another run or other work had the other 16.

| | Unchanged | Loops at nice -19 |
|---|---|---|
| `ledger-scale` at scale 0.125, seed 1 (and 2): receipts in time | 99.85% | 99.995% (99.991%) |
| Fast models in time | 97.2% | 99.3% (99.2%) |
| Promises violated | P2, P6, P8 | P3, P6, P8 (P3, P8) |
| `month-end --tls` at scale 0.45, seeds 1 to 4: the receipts' worst second, ms | 55, 67, 65, 60 | **154, over 1% missed, 151, 103** |
| Stolen cores in those | 0.1, 0.1, 0.7, 0.3 | 0.2, 0.9, 0.7, 0.3 |

It was reverted, because it harms the main job. My guess is that the loops then starve a compiler that holds a lock which they need ([start-permits.md](start-permits.md)); that was not traced.
Raising the critical threads of gateways and proxies to -19 as well showed no further gain in one run (99.74% and 99.5%). Not tried: the higher rank only for a worker whose loop is busy, or the receipts' slot threads at the loops' rank.
