# The frozen commit 80825f6 in the dense tier

`month-end` met every goal in all six runs, with and without TLS. The production scenarios ran on a host that withheld CPU time in
eight of nine runs. Those eight missed goals, and four violated promises. The ninth, `gateway-faults`, met every goal.
On another machine, `month-end-production` met every goal over gRPC and REST.

## Method

`benchmarks/dense/run.py SCENARIO --seed N` with unmodified scenarios, after `bin/modelpool train`, on two otherwise idle 32-core
virtual machines (AMD EPYC, 125 GiB), one for each table. Artifacts have 1/256 of their size. 112 GiB of memory were touched first.
Each machine ran seed 1 of every row, then seed 2, then seed 3. 44d2798 ran under the same generator, with `--installation`.

Each series began with a 3 s run that was to be discarded. On the second machine it had 18.5 stolen cores and violated P2 and P6.
Stolen cores are the CPU time that the hypervisor withheld. A missed goal is bold, and "inf" means that over 1% had no result.
No scenario here exercises P7, and no run read an artifact from the store after its warm-up.

## `month-end`, 400 workers

A cell gives seeds 1, 2 and 3. P1 to P6 held in all nine runs.

| | 44d2798 | 80825f6 | 80825f6 `--tls` | Goal |
|---|---|---|---|---|
| Receipt p99, ms | 34.7, 34.7, 34.8 | 35.0, 35.1, 35.3 | 36.0, 36.1, 35.8 | 40 |
| Worst second, ms | 51.2, 60.0, **76.2** | 64.3, 51.5, 58.0 | 69.0, 66.0, 60.1 | 70 |
| Receipts and small models in time, % | 100 | 100 | 100 | 99.99; 99 |
| Invoices/s, seconds 23 to 26 | 5,223, 5,227, 5,218 | 5,202, 5,205, 5,165 | 5,091, 5,133, 5,171 | 4,770 |
| Invoices/s, seconds 28 to 62 | 5,244, 5,244, 5,245 | 5,244, 5,244, 5,243 | 5,240, 5,234, 5,240 | 5,035 |
| Invoices in time over the run, % | 82.1, 81.8, 81.7 | 84.0, 83.8, 83.4 | 83.2, 83.5, 83.6 | |
| Invoice ramp, s | 8 | 8 | 8 | |
| Small models' p99, ms | 119, 119, 119 | 28.6, 28.8, 30.7 | 33.0, 31.2, 30.6 | |
| Reserve whole, s | 4.44, 4.37, 4.46 | 4.48, 4.54, 4.54 | 4.53, 4.58, 4.56 | |
| Gateway CPU time per attempt, µs | 181, 184, 179 | 201, 200, 205 | 245, 244, 241 | |
| Workers' mean cores | 6.0, 6.1, 6.0 | 7.3, 7.3, 7.5 | 8.7, 8.6, 8.5 | |
| Memory (PSS), MiB | 34,866, 34,932, 35,102 | 35,827, 35,490, 35,502 | 38,343, 38,302, 38,263 | |
| Cluster start, s | 32, 28, 28 | 26, 29, 29 | 41, 42, 40 | |
| Stolen cores at the peak (every mean is 0.0) | 0.0, 0.1, 0.0 | 0.0, 0.2, 0.2 | 0.0, 0.0, 0.0 | |

- The one miss, of 44d2798, is in second 18, that of the faults, with no stolen core. That second is also the worst in every run of
  80825f6, and with TLS it passes by as little as 1 ms. The ranges of the two releases overlap.
- Invoices rise earlier than with 44d2798: 3,700 to 4,100/s in second 20, against 1,700 to 1,800/s.
- 80825f6 takes 11% more gateway CPU time and 22% more worker CPU time than 44d2798.
- Prefetching took 42 to 47 s, and at most 1 MiB was pending at second 0.

## Production scenarios, 100 workers

All have `--scale 0.25`, and TLS. The rows are in the order of the runs. gRPC and REST are `month-end-production`, whose goals are
45 and 80 ms, 99.99%, 1,193 and 1,259/s, and 45 ms and 99.9% for the small models. Those of `gateway-faults` are 50 and 120 ms,
99.99%, 1,193/s and 99.9%.

| Run, seed | Stolen cores, mean / peak | Receipt p99 / worst second, ms | Receipts in time, % | Invoices/s | Small models: p99, ms / in time, % | Gateway CPU time per attempt, µs | Violated |
|---|---|---|---|---|---|---|---|
| gRPC, 1 | 17.6 / 23.8 | **inf** / **inf** | **44.99** | **202**; **425** | **813** / **99.38** | 1,295 | P1, P2, P3, P6 |
| REST, 1 | 8.6 / 18.0 | **inf** / **inf** | **90.37** | **101**; **737** | **609** / **99.74** | 1,877 | P2, P3, P6 |
| `gateway-faults`, 1 | 4.7 / 10.1 | **inf** / **inf** | **90.91** | **678** | 296 / 99.963 | 1,554 | P2, P3, P6 |
| gRPC, 2 | 7.9 / 13.0 | **inf** / **inf** | **98.21** | **836**; **699** | **229** / 99.997 | 1,536 | P2, P6 |
| REST, 2 | 2.2 / 5.2 | **59.8** / **119** | 99.997 | **914**; **1,228** | **72.9** / 100 | 1,783 | None |
| `gateway-faults`, 2 | 2.6 / 5.2 | **154** / **inf** | **99.476** | **774** | 168 / 99.992 | 1,549 | None |
| gRPC, 3 | 4.1 / 9.6 | **88.3** / **146** | **99.977** | **978**; **1,158** | **81.9** / 100 | 1,594 | None |
| REST, 3 | 0.5 / 2.6 | **45.5** / **84.5** | 100 | 1,198; 1,275 | **48.2** / 100 | 1,486 | None |
| `gateway-faults`, 3 | 0.0 / 0.0 | 41.5 / 92.8 | 100 | 1,255 | 39.8 / 100 | 1,077 | None |

What the timelines show:

- gRPC, seed 1: at least 11 cores were stolen in each of the first 30 seconds, and receipts failed from second 0. P1 counts 59 requests without a
  terminal reply. The first was sent in the warm-up, and the generator ended it after 5.2 s. Whether those replies were late or lost was not traced.
- REST, seed 1: receipts first failed in second 6, when the stolen cores rose from 3 to 11. Of 8,350 quota refusals, 907 took over 100 ms (P3).
- `gateway-faults`, seed 1: receipts failed from second 0, with 5 cores stolen, and long before the first gateway fault in second 28.
- gRPC, seed 2: the p99 was first infinite in second 26, just after the stolen cores had risen from 5 to 10.
- P6 was violated by failed requests within a reserve: 31,401, 5,780, 4,847 and 1,072 receipts in these four runs.
- REST, seed 2: the worst seconds are 18 to 21, with the worker faults and 4 to 5 stolen cores. The invoice ramp took 14 s.
- `gateway-faults`, seed 2: over 1% of the receipts had no result in seconds 0, 19, 21, 34 and 62, each with 3 to 5 stolen cores.
  Invoices never reached their plateau. A mean of 2.6 stolen cores went with 38% less invoice goodput than seed 3 had.
- gRPC, seed 3: the seven worst seconds all had 7 to 10 stolen cores, and none is that of the faults.
- REST, seed 3: the worst second is 18, with the faults and 0.9 stolen cores. After the steal had ended, each second's p99 was 39 to 43 ms.
  The three misses are 1 to 7%, so this run does not show whether an undisturbed one would meet the goals.
- `gateway-faults`, seed 3: the worst seconds are 24 and 25 (93 and 90 ms), before any gateway fault and with no stolen core; their cause
  was not traced. During the gateway faults no second exceeded 61 ms. Invoices fell to about 1,000/s while a gateway was paused, dead or partitioned.

The misses coincide with stolen cores, but these runs do not separate the code from the host. The next section has
`month-end-production` on an undisturbed machine.

## The other scenarios

On a third machine, seed 1 unless stated. Builds ran beside the runs marked *, on the workers' CPUs.

| Scenario | Receipt p99 / worst second, ms | Receipts in time, % | Invoices/s | Small models' p99, ms | Violated |
|---|---|---|---|---|---|
| `month-end-production` at 0.25, gRPC | 35.1 / 50.8 | 100 | 1,300; 1,302 | 25.4 | None |
| The same, REST | 38.4 / 76.8 | Goal met | 1,289; 1,299 | 35.1 | None |
| `month-end-lean`* | 35.6 / 69.4 | Goal met | 5,734; 6,008 | **46.2** | None |
| `reload-storm`* | 36.3 / **178** | **99.983** | **4,553**; 5,390 | 42 | None |
| `restart-storm`* | 35.5 / **120** | Goal met | **4,627**; 5,427 | 37 | **P6** |
| `policy-change`* | 36.7 / **inf** | **99.928** | | | **P6** |
| `policy-change`, seed 2 | 36.3 / **inf** | **99.903** | | | None |
| `retry-storm`; `no-room`; `long-tail` | 35.9 / 43.8; 34.4 / 55.4; 35.7 / 42.2 | Goal met | | | None |

In both violations, a worker had killed a healthy pinned replica as hung while it waited for a CPU ([cancellation.md](cancellation.md)).

## The workers had lost three CPUs

`policy-change` lost its receipts in exactly the seconds in which a controller was killed. I suspected the new logging, and then the kernel's
placement of 400 simultaneous wake-ups. `perf record -a` in 50 ms bins showed neither. For 0.6 s after a kill the workers' CPUs had no idle time:
their loops rose from 7 to 12 cores, in Java code that looks for the leader, and the logging took 1 more. That is about 8 ms for each worker,
which separate machines do not notice.

0.2.1 does the same work. But its figures came from 22 CPUs for the workers, and the harness now left them 19: it had given each gateway two
and the generator three, of which they used 1.7 of 8 and 0.85 of 3. With small payloads, each gateway now has one CPU and all share two more.

| One run each | 19 CPUs | 22 CPUs |
|---|---|---|
| `policy-change`, seed 2: receipts missed; worst second, ms (0.9 stolen cores in both) | 204; **inf** | 5; 142 |
| `restart-storm`: first invoice window; worst second, ms (2.0 stolen cores with 22) | **4,840**; **96** (at 4f9ac14, which differs) | **4,946**; **100** |
