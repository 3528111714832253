# The last commits of 0.3.0 in the dense tier

The last section has every scenario at a8de2c1. At 80825f6, `month-end` met every goal in all six runs, with and without TLS. The production scenarios ran on a host that withheld CPU time in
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
  They were probably late. At 8b02d30b, a gateway was stopped for 97 of every 100 ms for 20 s, under gRPC receipts of up to 1 MB. All 3,444 had a reply, 511
  of them after more than the generator's 5.18 s, [as at a starved proxy](bugs/starved-proxy-replies-late.md). At 0795c87d, this scenario and seed held P1 for 17,329 requests at scale 0.02.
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

## Every scenario at a8de2c1

With the new CPU layout. The first four scenarios ran on machines with steady CPUs and touched memory, the others one after another on the third machine.
No run violated a promise, and none was discarded. The goals are the scenarios' `expect`.

| Scenario | Seed | Receipt p99 / worst second, ms | In time, % | Invoices/s by window | Small models' p99, ms | Mean stolen cores |
|---|---|---|---|---|---|---|
| `month-end` | 1 | 35.6 / 63.2 | 100 | 5,228; 5,244 | 27.8 | 0.0 |
| `month-end` | 2 | 35.5 / 59.8 | 100 | 5,232; 5,246 | 27.2 | 0.0 |
| `month-end` | 3 | 35.5 / 63.2 | 100 | 5,232; 5,248 | 27.5 | 0.0 |
| `month-end --tls` | 1 | 37.2 / 62.1 | 100 | 5,214; 5,239 | 29.8 | 0.0 |
| `month-end --tls` | 2 | 37.2 / 68.9 | 100 | 5,217; 5,239 | 30 | 0.0 |
| `month-end --tls` | 3 | 36.8 / **77.8** | 100 | 5,180; 5,238 | 31.6 | 0.0 |
| `month-end-standby` | 1 | 35.6 / 55.4 | 100 | 5,571; 5,242 | 27.1 | 0.0 |
| `month-end-standby` | 2 | 35.5 / 63.4 | 100 | 5,592; 5,242 | 27 | 0.0 |
| `month-end-standby` | 3 | 35.5 / 58.4 | 100 | 5,647; 5,244 | 26.3 | 0.0 |
| `long-tail` | 1 | 35.8 / 46.9 | 100 | 2,999 | 2,417 | 0.0 |
| `long-tail` | 2 | 36 / **96.3** | 100 | 3,009 | 2,469 | 0.0 |
| `long-tail` | 3 | 35.4 / 50.4 | 100 | 3,004 | 2,341 | 0.0 |
| `month-end-lean` | 1 | 35.6 / **79.8** | 100 | 5,750; 6,003 | 32.1 | 0.2 |
| `month-end-lean` | 2 | 36.4 / **78.5** | 100 | 5,733; 6,032 | 33.9 | 0.7 |
| `month-end-lean` | 3 | 36.1 / **84.6** | 100 | 5,738; 6,010 | 33.3 | 0.2 |
| `month-end-empty-disks` | 1 | 36.7 / 59.9 | 100 | 4,933; 5,241 | 30.1 | 0.6 |
| `month-end-empty-disks` | 2 | 39.1 / **85.2** | 100 | **4,258**; 5,246 | 41.6 | 1.1 |
| `month-end-empty-disks` | 3 | 35.5 / **72.2** | 100 | **4,719**; 5,258 | 33.5 | 0.2 |
| `no-room` | 1 | 35.7 / **107** | 100 | 1,820; 1,510 | 30.3 | 1.0 |
| `no-room` | 2 | 34.7 / **79.4** | 100 | 1,826; 1,517 | 27.3 | 0.6 |
| `no-room` | 3 | 34.8 / 54.3 | 100 | 1,830; 1,515 | 27.4 | 0.4 |
| `policy-change` | 1 | 36 / 132 | 99.999 | 3,982 | 31.6 | 0.5 |
| `policy-change` | 2 | 37.9 / 144 | 99.998 | 3,983 | 34.8 | 1.8 |
| `policy-change` | 3 | 36.3 / 121 | 100 | 3,997 | 31 | 0.8 |
| `retry-storm` | 1 | 37.3 / 47.8 | 100 | 5,518; 4,013 | 30.3 | 0.2 |
| `retry-storm` | 2 | 37.3 / 44.6 | 100 | 5,516; 3,983 | 29.2 | 0.6 |
| `retry-storm` | 3 | 36.9 / 48.5 | 100 | 5,519; 4,006 | 28.6 | 0.2 |
| `reload-storm` | 1 | **41.9** / **over 1% missed** | **99.974** | **4,669**; 5,452 | 43.6 | 1.6 |
| `reload-storm` | 2 | 37.6 / **77.7** | 100 | 5,001; 5,515 | 35.8 | 0.9 |
| `reload-storm` | 3 | 36.1 / **103** | 99.999 | 5,178; 5,522 | 32.8 | 0.3 |
| `restart-storm` | 1 | 37 / **128** | 99.999 | 5,101; 5,519 | 41.4 | 0.6 |
| `restart-storm` | 2 | 36.2 / **96.2** | 99.999 | 5,262; 5,518 | 36 | 0.3 |
| `restart-storm` | 3 | 36.3 / **73** | 100 | 5,099; 5,519 | 34.8 | 0.5 |
| `month-end-production --scale 0.25` | 1 | 38.9 / 75.4 | 100 | 1,282; 1,299 | 30.9 | 0.2 |
| `month-end-production --scale 0.25` | 2 | **54.2** / 79 | 100 | 1,269; 1,270 | 40.8 | 1.9 |
| `month-end-production --scale 0.25` | 3 | 36.9 / 51.9 | 100 | 1,294; 1,304 | 29.3 | 0.1 |
| `month-end-production --scale 0.25 --protocol rest` | 1 | 41 / 75.2 | 100 | 1,295; 1,304 | 30.7 | 0.8 |
| `month-end-production --scale 0.25 --protocol rest` | 2 | 39.1 / 76.1 | 100 | 1,290; 1,295 | 35.4 | 0.5 |
| `month-end-production --scale 0.25 --protocol rest` | 3 | 37.2 / 48.6 | 100 | 1,288; 1,298 | 31.6 | 0.1 |
| `gateway-faults --scale 0.25` | 1 | 45.7 / 100 | 100 | 1,246 | 42.8 | 0.3 |
| `gateway-faults --scale 0.25` | 2 | 44.3 / 115 | 100 | 1,242 | 49.4 | 0.5 |
| `gateway-faults --scale 0.25` | 3 | 40.9 / 111 | 100 | 1,251 | 42.2 | 0.3 |

- A further `reload-storm`, seed 1, on a machine without stolen cores had 37.0 / **87.6** ms, 99.999%, and 5,238 and 5,521 invoices/s. So its window
  depends on the host, but the second of the kill misses everywhere.
- `long-tail` missed in second 0, before any fault or surge. That second is also high in several other runs (55 to 69 ms). I suspect the harness's start of the measurement; it was not traced.
- `month-end --tls`, seed 3, missed in the second of the faults. The p99 with TLS is 1 ms above that of the earlier layout, and the generator's lag is 2.2 to 2.5 ms at p99.
- `month-end` alternated with the baseline 505fc5c, under that commit's own generator. The baseline had a receipt p99 of 59.2, 82.4 and 60.6 ms, 99.69, 99.65 and 99.73% in time,
  and violated P6 each time. Its invoice goodput of zero is [a defect](baseline.md).
