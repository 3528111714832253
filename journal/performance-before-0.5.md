# The published figures before 0.5.0

This was the page on performance until the measurements of 0.5.0 replaced it. It has the last runs of several scenarios, of 400 separate machines and of 4,000 workers.

The first section is from commit bc9e9c5a. In the others, separate machines ran commit 80825f6, and the 32-core machine a8de2c1, which has
[four more fixes](release-0.3.0.md#after-the-freeze). Single runs unless stated. **Bold** marks a missed goal or a violated promise.
[Benchmarks](../docs/benchmarks.md) has the method.

## The surge, and a shortage of CPU time

`benchmarks/dense/run.py month-end --tls --seed N` ran 400 workers on a 32-core AMD EPYC virtual machine, alternately with release 0.4.0. The machine's memory had
been touched once beforehand. No run violated a promise, and this build answered every receipt in time. The host withheld one core on average from the first run of 0.4.0.

| Seeds 11, 12, 13 | 0.4.0 | Now | Goal of the scenario |
|---|---|---|---|
| Invoices reach 90% of their bound after, s | 13, 8, 10 (rounded up) | 3.9, 5.1, 3.9 | |
| Invoices refused within their quota | 29,456; 23,322; 26,214 | 15,446; 16,681; 15,502 | |
| Receipt p99, ms | **45.8**, 37.7, 38.0 | 38.4, **41.7**, **42.8** | 40 |
| Its worst second, ms | 69, 55, 61 | 64, **73**, **78** | 70 |
| Small models' p99, ms | 48.7, 32.6, 37.0 | 34.5, 37.1, 39.4 | |
| Memory of all processes (PSS), GiB | 41 | 48 | |

The worst seconds are the run's first and the one in which the failed workers return, not those of the surge.

In `month-end-tight-cpu`, the pool's own overhead saturates the 14 CPUs of 100 workers. Release 0.4.0 collapses there: in one run, from which the host
withheld 3.8 cores, it answered 53% of the receipts in time. This build violated no promise in three seeds, and met all goals in none.

| Seed; cores that the host withheld | Receipts in time; p99, ms | Fraud scores' p99, ms | Invoices/s by window | Goals met |
|---|---|---|---|---|
| 21; 1.3 | 99.998%; **69** | **51** | **3,659**; **4,146** | 2 of 8 |
| 22; 0.6 | 100%; **60** | **37** | **4,226**; 5,105 | 4 of 8 |
| 23; 0.1 | 100%; 47 | **28** | 4,828; 5,242 | 7 of 8 |

## Separate machines

`modelpool host SCENARIO --tls --protocol proxy`: two-core AMD EPYC workers, real CPU time and artifact sizes, pauses for partitions.
Speeds differ by up to 2x, and tunnels on the hosts' own cores carry the traffic. Compute and bare TCP give a receipt p99 of 36.5 ms,
or 52 ms with images. Every exercised promise held; `policy-change` exercises all.

| Scenario; workers, gateways | Receipt p99 / worst second, ms | Receipts late or refused | Invoices: 90% of the bound; rate during faults | Small models' p99, ms | Prefetched |
|---|---|---|---|---|---|
| `month-end`; 400, 8 | 44.2 / 66 | 0 of 239,585 | 9 s; **93%** | 54 | 1,280 GiB, 283 s |
| `month-end-lean`; 400, 8 | **51.5** / 72 | 0 of 239,585 | **11 s; 91%** | 52 | 1,548 GiB, 128 s |
| `policy-change`; 400, 8 | **47.4** / 64 | 1 of 329,120 | | 65 | Unfinished |
| `month-end-production`; 100, 12 | 70.2 / 117 | 1 of 60,344 | **50 s; 88%** | 62 | 249 GiB, 98 s |
| `gateway-faults`; 100, 12 | 70.7 / 125 | 3 of 75,409 | **52 s** | 59 | 243 GiB, 85 s |
| `month-end-empty-disks`; 100, 2 | 47.4 / **over 1% missed** | **15 of 82,315** | **68 s** | 113 | No invoices |

The goals here are 45 / 80 ms (with images, 20 ms above the floor), 99.99%, 10 s, 95% and 60 ms. In `month-end`, the surge raised the receipt p99
by 3.8 ms and refused 23,603 invoices within their quota, and the reserve was whole after **5.5 s** (goal 5).

| Miss | Cause | Next |
|---|---|---|
| Invoice rate, and so the time to 90% | With a core per slot, the worker, tunnels, kernel and hypervisor take 9% or more from the slots | A spare core; real networks |
| Empty disks (goal 25 s; 0.2.1: 48 s without TLS) | A 2 GiB copy costs 46 CPU seconds, and spares reserves' cores. The receipt p99 rose by **26 ms** | Hash once; more uploaders |
| Its refused receipts | A quota fault, fixed since | |
| Lean receipts | Not traced; more of them must preempt | |

## 4,000 workers

The same, with timed waits, 16 workers on each host, 40 gateways, and the loss of the leader and of a gateway.

| | Receipt p99, ms | In time | Promises | Reserve seen whole by a new leader |
|---|---|---|---|---|
| 4,000 workers | **Over 1% missed** | **98.7%** | **P2, P3, P6** | **Not in 15 s** |
| With two of the fixes | **125** | **99.64%** | **P3** | **23 s** |
| Four pools of 400 on those hosts | 44 to 47 | 100% | Held | 1.4 to 3.5 s |

Receipts are late in the seconds of the faults, and the new leader planned before most workers had reconnected ([causes](release-0.3.0.md#4000-workers)).
It now waits, which was [measured only with synthetic workers](leader-failover.md).

## One 32-core machine

`benchmarks/dense/run.py SCENARIO`: 400 worker processes, timed waits, artifacts at 1/256 of their size, plaintext unless stated.
Each cell is the worst of three seeds; [the journal](dense-release-0.3-final.md#every-scenario-at-a8de2c1) has every run.

| Scenario | Receipt p99 / worst second, ms | In time, % | Invoices/s by window | Small models' p99, ms | Seeds with every goal |
|---|---|---|---|---|---|
| `month-end` | 35.6 / 63.2 | 100 | 5,228; 5,244 | 27.8 | 3 of 3 |
| `month-end-standby` | 35.6 / 63.4 | 100 | 5,571; 5,242 | 27.1 | 3 of 3 |
| `long-tail` | 36 / **96.3** | 100 | 2,999 | 2,469 | 2 of 3 |
| `month-end-lean` | 36.4 / **84.6** | 100 | 5,733; 6,003 | 33.9 | 0 of 3 |
| `month-end-empty-disks` | 39.1 / **85.2** | 100 | **4,258**; 5,241 | 41.6 | 1 of 3 |
| `no-room` | 35.7 / **107** | 100 | 1,820; 1,510 | 30.3 | 1 of 3 |
| `policy-change` | 37.9 / 144 | 99.998 | 3,982 | 34.8 | 3 of 3 |
| `retry-storm` | 37.3 / 48.5 | 100 | 5,516; 3,983 | 30.3 | 3 of 3 |
| `reload-storm` | **41.9** / **over 1% missed** | **99.974** | **4,669**; 5,452 | 43.6 | 0 of 3 |
| `restart-storm` | 37 / **128** | 99.999 | 5,099; 5,518 | 41.4 | 0 of 3 |
| `month-end-production --scale 0.25` | **54.2** / 79 | 100 | 1,269; 1,270 | 40.8 | 2 of 3 |
| `month-end-production --scale 0.25 --protocol rest` | 41 / 76.1 | 100 | 1,288; 1,295 | 35.4 | 3 of 3 |
| `gateway-faults --scale 0.25` | 45.7 / 115 | 100 | 1,242 | 49.4 | 3 of 3 |

No run violated a promise. Most misses are of the 70 ms for the worst second: during faults, exiting and starting processes saturate the 22 CPUs that
the workers share. From `month-end-lean` down, the host also withheld CPU time. Next: a cheaper start and request path in the worker.
In `month-end`, 0.2.1 has 34.8 / **76** ms and 119 ms for the small models; the baseline 505fc5c has **82** ms and violates **P6**.

[Components](../benchmarks/README.md#gateway-proxy-and-models) have their figures beside their scripts.
