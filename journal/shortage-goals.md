# The goals for shortages of CPU time, and what stands in the way

Five goals were set for the cases in which CPU time is short outside the models. **None is met.** This entry has the alternating runs; the linked entries have each change and what failed.
The runs are from machines with 32 AMD EPYC cores, and the lists are in the order of the runs. [time-at-full-size.md](time-at-full-size.md) has the two runs on separate machines.

## A quarter of the CPU time withheld

The goal: in `month-end --tls`, no class is worse than in 0.4.0, and P2 and P6 hold. `benchmarks/overload/withhold_cpu.py` took 25 to 26% of every CPU, and the hypervisor at most 0.1 cores.

| Three alternating pairs, twice | 0.4.0 | d2714291, before the [changed limits](shedding-beside-idle-cpus.md) | 0.4.0 | c7152fc0, with them |
|---|---|---|---|---|
| Receipts in time, % | 97.5, 99.47, 99.48 | 99.87, 99.88, 99.95 | 98.7, 99.62, 99.52 | 99.92, 99.92, 99.84 |
| Invoices, % | 56, 63, 63 | 56, 54, 56 | 66, 66, 65 | 69, 68, 67 |
| Small models, % | 99.58, 99.96, 99.73 | 95.1, 95.9, 97.9 | 99.997, 99.96, 99.72 | **99.22, 99.67, 98.97** |
| Runs that violated a promise | One: P2, P3, P6 | None | One: P2 | None |

P2 and P6 hold, and receipts and invoices do better than in 0.4.0. The small models are still 0.3 to 0.8 points worse. The likely cause is that [standby replicas and prefetches go on](shedding-beside-idle-cpus.md#what-remains)
while their requests are refused. 0.5.0 itself did not run under this fault.

## `ledger-scale` at scale 0.25

The goals: 99.9% of the receipts, no violated promise, and 0.55 ms of CPU time for each offered request.

| Three alternating pairs | 0.5.0 | eb5c359c |
|---|---|---|
| Stolen cores | 1.9, 2.5, 0.5 | 0.0, 1.0, 0.1 |
| Receipts in time, % | 97.6, 94.6, 98.2 | 99.83, 97.2, 99.73 |
| Fast models, % | 80.5, 73.2, 86.6 | 98.3, 83.8, 97.4 |
| Shared models, % | 83.9, 75.3, 86.6 | 91.8, 79.4, 91.8 |
| Invoices, % | 40.7, 35.7, 52.3 | 69.0, 45.7, 67.2 |
| Cores of all processes | 26.0, 25.3, 26.6 | 26.0, 26.2, 25.6 |

Every run violated P2, P3, P6 and P8. The results follow the stolen time, so these pairs show no gain by themselves. eb5c359c still [shed requests for loads](bugs/loads-starve-in-shortage.md), which was then undone.

| Two alternating pairs, seeds 71 and 72, on another machine | 0.5.0 | c7152fc0 |
|---|---|---|
| Stolen cores | 0.6, 0.1 | 0.3, 0.2 |
| Receipts in time, % | 98.92, 99.83 | 99.61, 99.87 |
| Fast models, % | 90.2, 97.5 | 95.9, 96.6 |
| Shared models, % | 88.2, 93.2 | 94.4, 91.7 |
| Invoices, % | 50.0, 67.9 | 67.9, 66.2 |
| Cores of all processes; of the gateways | 26.5, 26.2; 5.5, 5.7 | 24.9, 25.2; 4.8, 4.9 |

P2, P6 and P8 were violated in all four, and P3 in all but the last. The final code uses 5% less CPU time. Its success ratios are mostly within the spread of 0.5.0's.

- **The cost only fell from 1.06 to 1.0 ms.** The machine is nearly saturated, so CPU time that one change saves goes into requests that were refused before.
- **Workers and model processes** use 14.5 of the 25 cores. They are [within a few system calls of their floor](request-cost.md#trying-to-halve-the-cost-in-ledger-scale), and each wake-up finds cold caches. Three changes gained 4 to 8%.
- **A gateway** [costs 37% less](poll-coalescing.md) at the same rate when it has CPUs to spare, for 3 ms more latency. In the whole scenario the gateways use 13% less. Admission and selection still use one thread.
- **A small refusal** still costs about as much as a result, and the proxy [refuses nothing by itself](gateway-pressure.md).
- **Compilers** took 4 cores in the surge, and the workers' loops waited for a CPU 2.7 times as long as they ran. [A higher rank for those loops](worker-ranks.md#the-event-loop-above-the-compilers) kept P2 at scale 0.125, and is the best lead.

## `ledger-scale` at full size

The goal: the receipts' slowest 1% take 112 ms. They took 172 ms, against 178 before. Of that, 76 ms were spent before the gateway and 62 ms in it and its links, while the worst hosts of each role lost 40 to 51% of their time to the hypervisor.
The pool does not move traffic off such a proxy's host, and hosts without stolen time were not available.

## The worst second of `month-end --tls`

The goal: 60 ms on a quiet host.

| Runs | Worst second, ms | Stolen cores |
|---|---|---|
| 0.5.0, alternating with the next row | Over 1% missed, 70, 66 | 0.1, 0.0, 0.0 |
| fbe65a62, before the changes for shortages | 74, 79, 64 | 0.0, 0.0, 0.0 |
| 0.5.0, alternating with the next row | Over 1% missed, 88, 188 | 7.4, 0.4, 0.0 |
| 75ccb1bb, with the workers' loops at nice -19, which was reverted | Over 1% missed, 54, 77 | 2.5, 0.0, 0.0 |
| With all changes that were kept, at scale 0.45 on 16 CPUs | 55, 67, 65, 60 | 0.1, 0.1, 0.7, 0.3 |

The final code did not run at full size on a quiet host. In the first two rows, all processes used the same CPU time to within 1% at the median, so the fixes of lost data and wrong answers before fbe65a62 show no cost.
The worst second is usually that of the workers' failure, in which [22 receipts are caught on those workers](worker-ranks.md#what-stands-in-the-way-of-60-ms), and the p99 allows only 30 slow ones.
The fourth row does not show the harm for which the higher rank was reverted, so that decision rests on the runs at scale 0.45 alone.
