# Release 0.3.0 in the dense tier

Every dense run of this release's code, on an otherwise idle 32-core virtual machine (AMD EPYC), with `benchmarks/dense/run.py`, so
artifacts have 1/256 of their size. Each series had a new machine. No run violated a promise or read an artifact from the store.
A missed goal is bold. Receipt goals: p99 40 ms, worst second 70 ms, 99.99% in time; `month-end-production` has 45 and 80 ms, and
`slow-workers` 45 ms and no goal for a single second.

## Against 0.2.1

`month-end`, alternating, under the generator and CPU layout of 3296c82:
`benchmarks/dense/run.py month-end --seed N --installation DIR`. The machine's memory was touched first. A cell gives seeds 1, 2 and 3.

| | 44d2798 | 3296c82 | Goal |
|---|---|---|---|
| Receipt p99, ms | 34.8, 35.3, 34.7 | 35.0, 35.1, 34.9 | 40 |
| Worst second, ms | 69.6, 59.4, 56.7 | **75.8**, 52.2, 49.7 | 70 |
| Receipts and small models in time, % | 100 | 100 | 99.99; 99 |
| Invoices/s, seconds 23 to 26 | 5,215, 5,197, 5,222 | 4,791, 4,876, 4,897 | 4,770 |
| Invoices/s, seconds 28 to 62 | 5,242, 5,240, 5,242 | 5,234, 5,236, 5,239 | 5,035 |
| Invoices in time over the run, % | 81.8, 81.7, 81.7 | 82.8, 82.8, 82.6 | |
| Invoice ramp, s | 9, 8, 8 | 11, 10, 10 | |
| Small models' p99, ms | 119, 120, 119 | 30.0, 30.4, 29.3 | 38 for this release |
| Small models' worst second, ms | 273, 138, 257 | 157, 158, 139 | |
| Reserve whole, s | 4.59, 4.46, 4.43 | 4.65, 4.58, 4.70 | 5 |
| Prefetched in 69 to 70 s, MiB | None | 1,669, 1,722, 1,628 | |
| Prefetch pending at second 0, MiB | None | 2,440, 2,377, 2,558 | |
| Warm-up, s | 35, 37, 34 | 61 each, not settled | |
| Gateway CPU time per attempt, µs | 187, 187, 181 | 272, 256, 256 | |
| Gateway threads waiting for a CPU, % | 0.8, 0.8, 0.8 | 6.7, 10.2, 11.1 | |
| Workers' mean cores | 6.2, 6.4, 6.0 | 7.7, 7.5, not recorded | |
| Memory (PSS), MiB | 34,952, 34,965, 35,014 | 36,189, 35,975, 35,924 | |
| Stolen cores, mean / peak | 0.0 / 0.1, 0.1 / 2.1, 0.0 / 0.0 | 0.2 / 1.3, 0.0 / 0.2, 0.0 / 0.1 | |

- The receipt p99 is unchanged, and the small models' p99 is a quarter of what it was.
- Seed 1 missed the worst second in second 18, that of the faults. About one core was stolen in that second; that this is the cause is not established.
- Invoices rise earlier and reach their plateau later. With seeds 1 and 2, second 20 has about 3,500/s against 1,650/s, and second 23
  about 4,550/s against 5,200/s. So the first window is 7% lower, and passes by only 0.4 to 2.7%.
- Prefetching moves about 24 MiB/s, and 60% of it is still pending when the run begins. A pool that has finished prefetching was not measured at this size.
- A gateway spends 40% more CPU time on an attempt. That was not profiled.

## Other scenarios

One run each, seed 1, at 9c97c51; `slow-workers` (`benchmarks/dispatch/slow-workers.json`) ran at 3296c82, after the series above.
`month-end-production` ran at scale 0.25, with 100 workers.

| Scenario | Receipt p99 / worst second, ms | Receipts in time, % | Invoices/s by window (goal) | Small models: p99, ms / in time, % | Reserve whole, s | Prefetch: MiB, s, MiB pending | Stolen cores, mean / peak |
|---|---|---|---|---|---|---|---|
| `month-end` | **55.5** / **103** | 100 | **3,653** (4,770); 5,074 (5,035) | 79.0 / 100 | 4.91 | 1,075, 71.3, 3,311 | 3.3 / 9.4 |
| `month-end --tls` | **52.2** / **159** | 99.995 | **3,321** (4,770); **4,753** (5,035) | 80.2 / 100 | **5.07** | 1,144, 72.0, 3,165 | 3.2 / 6.8 |
| `month-end-lean` | 35.0 / 52.6 | 100 | **5,715** (5,720); 6,029 (5,900) | 29.8 / 100 | 4.69 | 1,702, 69.3, 2,115 | 0.0 / 0.1 |
| `restart-storm` | 36.1 / **167** | **99.988** | **4,364** (4,950); 5,448 (5,225) | 32.8 / 99.903 | 4.00 | 2,134, 75.3, 571 | 0.0 / 0.1 |
| `reload-storm` | 36.7 / **145** | 99.994 | **4,375** (4,950); 5,440 (5,225) | 36.9 / 99.987 | 4.11 | 2,022, 75.6, 648 | 0.0 / 0.1 |
| `month-end-production` | 43.8 / **81.4** | 100 | 1,290 (1,193); 1,295 (1,259) | 33.2 / 100 | 4.39 | 763, 39.0, 0 | 0.1 / 0.3 |
| `slow-workers` | 36.4 / 87.6 | 100 | No goal; 86.2% in time | 55.2 / 100 | 15.3 | 1,885, 68.7, 2,162 | 0.0 / 0.0 |

- The first two runs were the machine's first, its memory had not been touched, and the hypervisor withheld cores. They
  do not separate the code from the host, and there is no quiet run of 400 workers with TLS. With TLS, the pool took 69 s to start and used 41 GiB.
- The storms are worse than the figures published for 0.2.1 (worst second 90 to 106 ms, first window 4,799 to 5,201/s), but 0.2.1 was not
  run beside them. All late receipts, 22 and 10, fall in the second of the kill. The machine then runs at 22 to 24 busy cores for 15 s,
  and invoices are back at 5,500/s after 15 and 17 s. The cause of the difference was not traced.
- `month-end-production` printed PASS with 6 of its 7 goals met, because goals are only reported below scale 1.
- Each slowdown of `slow-workers` lasts 15 s, about the time for which the reserve was short. Its worst seconds are those in which a slowdown begins: 65, 85 and 88 ms.

## Gateway faults

`gateway-faults --scale 0.25` at ef5e03f, one run with seed 1, met 3 of its 5 goals. The hypervisor withheld 0.6 cores on average, and 3.8 at the peak.

| | Result |
|---|---|
| Receipt p99 / worst second, ms (goals 50 / 120) | **55.9** / **160** |
| Receipts in time, % | 99.996 |
| Invoices/s (goal) | 1,225 (1,193) |
| Small models: p99, ms / in time, % | 66.7 / 99.987 |
| Reserve whole, s | 4.66 |
| Prefetch | 801 MiB in 22.4 s, none pending |
| Proxies | 240,806 calls, 864 duplicates, 324 replies of their own |

The worst second is second 20, in which about four cores were stolen, and the three late receipts fall in seconds 19 and 20. The p99 was already
40 to 52 ms per second before the surge, also with stolen cores. A run on a quiet host is still to be made.
