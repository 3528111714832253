# The figures of release 0.2.1

This was that release's page on performance. Requests have 2 KiB and use no TLS unless stated.

**Bold** marks a missed goal. `docs/benchmarks.md` defines the scenarios and the method: load is open-loop, and
percentiles cover all offered requests, so ">1% late" means that the p99 is infinite. Unless stated, a row is one run with
seed 1. `journal/` has earlier runs and the comparisons between designs.

| Limit of physics | |
|---|---|
| Receipt latency | 30 ms of compute and two round trips |
| Receipt caught on a worker that stops | Two computes and detection: about 70 ms |
| Invoices while 40 workers are down | (720 − 160 − 30) slots / 0.1 s = 5,300/s |
| A cold 2 GiB replica | Size / link rate + 3 s: 4.7 s at 1.25 GB/s, 27 s at 90 MB/s |

## Dense tier

400 worker processes and up to 1,200 model processes on one otherwise idle 32-core AMD EPYC virtual machine, as root, after its
memory has been touched once: `benchmarks/dense/run.py SCENARIO --seed N` at 4314282. A cell gives seeds 1, 2 and 3. Goals for receipts:
p99 40 ms (45 in `retry-storm` and `policy-change`), worst second 70 ms (180 in `policy-change`), 99.99% in time (99.95% in `policy-change`).

| Scenario | Receipt p99, ms | Worst second, ms | Receipts in time, % | Invoices/s by window (goal) | Reserve whole, s (goal 5) |
|---|---|---|---|---|---|
| `month-end` (a) | 35.6, 34.8, 34.9 | 48, 49, 51 | 100 | 5,213, 5,220, 5,221 (4,770); 5,241, 5,245, 5,243 (5,035) | 4.4, 4.4, 4.4 |
| `month-end-standby` | 35.3, 35.0, 35.8 | 41, 59, 53 | 100 | 5,576, 5,656, 5,628 (5,035); 5,239, 5,242, 5,233 (5,035) | At once |
| `retry-storm` (a) | 35.7, 35.5, 36.0 | 42, 39, 69.8 | 100 | 5,515, 5,517, 5,522 (5,225); 4,014, 3,985, 4,006 (3,900) | 4.5, 4.5, 4.5 |
| `policy-change` (a) | 35.1, 35.0, 34.9 | 48, 49, 58 | 100 | 3,982, 3,983, 3,997 (3,800) | (b) |
| `reload-storm` | 36.3, 35.8, 35.8 | **101**, **96**, **90** | 99.999, 99.999, 100 | 5,029, 5,072, **4,810** (4,950); 5,521, 5,519, 5,514 (5,225) | Never seen short, 3.8, 3.7 |
| `restart-storm` | 35.2, 36.3, 35.7 | **106**, **94**, **90** | 100, 100, 99.999 | 4,963, **4,799**, 5,201 (4,950); 5,515, 5,512, 5,514 (5,225) | 3.7, 3.8, 3.7 |
| `no-room` | 34.6, 34.8, 34.5 | 54, 66, **84** | 100 | 1,894, 1,896, 1,889 (1,730); 1,580, 1,579, 1,570 (1,440) | 4.6, 4.4, 4.6 |
| `long-tail` | 34.6, 34.9, 34.6 | 49, 47, 47 | 100 | 3,000, 3,009, 3,006 (2,850) | |

(a) At c9dcdf0, which differs from this release only in how it times hedges and loans. (b) Workers are killed while every controller is
down, so their replicas are replaced only after the outage, in about the run's last second.

The storms miss because 400 workers share 22 cores here. Their worst second is that of the kill, which catches 0.75% of that second's receipts
in mid-compute while 300 processes exit. A hundred restarts then need about 100 s of CPU time. The worst second of `no-room` was not analysed.

**These goals need a quiet host.** Where new memory is slow to touch, the transfers of `month-end` saturate the workers' cores, and its worst second was
68 to **129 ms** in development builds (`journal/start-permits.md`). This release's code (c3a1178) ran in two series, in which the hypervisor often withheld cores:

| Scenario, seed | First series: cores withheld, mean / peak | Receipt p99 / worst second, ms; other misses | Second series: cores withheld | Receipt p99 / worst second, ms |
|---|---|---|---|---|
| `month-end`, 1 | 2.0 / 6.9 | **45 / 114** | 0.7 / 6.1 | 37 / 58 |
| `month-end`, 3 | 6.2 / 10.1 | **53 / 154** | None | 35 / 48 |
| `month-end-standby`, 1 | 0.7 / 3.4 | 35 / 41 | | |
| `retry-storm`, 3 | 15.1 / 18.4 | **199 / >1% late; P2, P3 and P6 violated; 98.5% in time; 2,470 invoices/s** | 4.3 / 12.6 | **77 / 152** |
| `policy-change`, 2 | 0.6 / 15.8 | **51 / 195** | None | 35 / 52 |
| `reload-storm`, 1 | 2.2 / 7.4 | **47 / 148; 4,752 invoices/s** | None | 36 / **84** |
| `restart-storm`, 2 | 0.5 / 6.8 | 37 / 68; **4,667 invoices/s** | | |
| `no-room`, 2 | None | 34 / 47 | | |
| `long-tail`, 3 | 3.3 / 8.3 | **51** / 66; **small models 98.9%** | None | 35 / 53 |

A pool that is denied its CPUs does not keep its deadlines, and serves in full again 1 to 2 s afterwards. One `policy-change` run at 77d5cac broke
**P1, P2, P3, P6 and P7**, and its cause is not established: the load generator itself was 19.5 s late, which points to a stall of the
machine (`journal/stall-recovery.md`). Only `policy-change` exercises P7.

**Against `baseline`** (505fc5c), alternating with the `month-end` runs marked (a): seeds 2 and 3 had a receipt p99 of 64 and 82 ms, with 99.7 and 99.6% in time, and seed 1, on a
disturbed host, had 94%. All three violated P6, and read 216 to 286 copies of an artifact from the store. Its invoice goodput is near zero because of a defect, so a
ratio against it means nothing (`journal/baseline.md`).

| Also measured in the runs of the first table | Result | Goal |
|---|---|---|
| Cluster start; peak memory (PSS) | 24 to 35 s; 30 to 35 GiB | 2 min; 48 GiB |
| A change reaches every live worker, from its request | 0.4 to 0.6 s; the first pool, whose loads start at once, 0.7 to **1.4 s** | 1 s at p99, always 5 s |
| Revocation acknowledged with a gateway dead | 4.2 s | 5 s |
| Copies of an artifact read from the store during a run | 0 or 1 | 2 |
| Small models in time | At least 99.8%; 99.996% in `long-tail` | 98%; 99% |
| Refusal p99 in `retry-storm` | 1.8, 1.2 and 2.8 ms | 5 ms |

**TLS.** `month-end --tls` at 555bf92, on a second machine of that size, held every promise, with a receipt p99 of **40.2 ms**, a worst second of
**124 ms** and 99.992% in time. The pool needed 41 GiB, and 68 s to start. Handshakes and ciphers in 400 cold JVMs on 22 cores
slow the scale-out: invoices reached **1,596/s** in the first window and 5,236/s in the second, and the reserve was whole after **6.0 s**.

**Commands.** `benchmarks/admin/run.py` at 555bf92 on the second machine, with 400 workers, 2,000 models and no inference traffic. Five repeats
each, the start of the JVM included; the goal is 1.5 s.

| `describe` | `status` | `status` beside 32 pollers | `apply`, one line | `apply`, 2,000 new digests (once) |
|---|---|---|---|---|
| 0.40 to 0.53 s | 0.44 to 0.78 s | 0.48 to 1.11 s | 0.75 to 0.99 s | 1.42 s |

With `--tls` at d9ff730, on a machine that was two thirds busy, the slowest `apply` took **1.78 s**.

## Smaller tiers

`bin/modelpool bench SCENARIO --scale 0.1 --compute wait` at 4314282: 40 workers on 12 cores of the 32-core machine, beside other work. No promise
was violated in any of these runs.

| Scenario | Receipt p99 / worst second, ms | Receipts in time |
|---|---|---|
| `policy-change` | 32.6 / 65 | 100% |
| `retry-storm` | 34.2 / 45 | 100% |
| `rolling-restart`: SIGTERM for every node at peak | 34.1 / 44 | All 71,996 |
| `gateway-failure`: one gateway killed and one paused, Java client | 33.7 / 44 | All 14,998 |
| `soak` at scale 0.05: 30 minutes of random faults, seed 5 | 36.2 / >1% late | **99.74%** (goal 99.9%) |

In `soak`, plain gRPC clients lose the requests that a paused gateway holds. Threads and descriptors stay flat, and so does memory: from
minute 5 to 30, a controller went from 178 to 172 MiB, a gateway from 424 to 422, and a worker from 42 to 43.

**Burn tier.** On ten two-core machines at 2f8652e, with `modelpool host` and seeds 1 and 2, the receipt p99 of `month-end-no-faults` was
**27 and 31 ms** above that of `month-end-no-surge` (goal 10). Most of that is queueing on only four exclusive slots, once the shared ones
are full; in the full tier the surge adds 7 ms to the whole run's p99, and **13 ms** in its first 15 s. The goal for a cold replica leaves 4.05 s to fetch 2 GiB at 1.25 GB/s. A worker
with eight CPUs took 4.1 and 4.0 s, and one with two **4.2, 8.3 and 7.9 s**, because these virtual machines are slow to touch new
memory (`journal/huge-pages.md`).

## Against a static partition

`benchmarks/haproxy/run.py DIR SEED` at 555bf92: `month-end-standby` at scale 0.1 over REST, both systems at the same time on
the 32-core machine. A cell gives seeds 1, 2 and 3; the goal is at most half of HAProxy's wait.

| | Receipt p99, ms | Wait above compute, ms | Worst second, ms | In time, % | Invoices/s during the faults | Small models' p99, ms |
|---|---|---|---|---|---|---|
| modelpool | 34.2, 34.6, 35.3 | 4 to 5 | 59, 40, 41 | 100 | 524 to 525 | 115 to 116 |
| Four HAProxy processes, everything preloaded | 61.5, 61.8, 62.0 | 32 | >1% late | 99.78, 99.75, 99.82 | 537 to 538 | 55 to 56 |

Without reserves, pinning and quotas (`month-end-unprotected`, dense, at affed07), the receipt p99 is 157 ms, with 99.51% in time.

## Full tier

400 two-core virtual machines that burn real CPU time, with real artifact sizes, 8 gateways, and real crashes, pauses and
partitions: `modelpool host SCENARIO` at 4314282. The machines are joined by tunnels that use their cores, and their processors
differ by up to a factor of two. Machines of this kind had round trips of 2 to 3 ms and links of 52 to 206 MB/s (median 90).
Every goal of this tier is met. P1 to P6 held; these scenarios do not exercise P7.

| | Goal | `month-end --extend 80` | `month-end-standby` | `reload-storm --extend 60` |
|---|---|---|---|---|
| Receipt p50 / p99 | p99 60 ms | 37.3 / 50.7 ms | 36.5 / 51.1 ms | 36.5 / 46.8 ms |
| Worst second | 180 ms | 112 ms | 75 ms | 61 ms |
| Receipts in time | 99.9% | All but 1 of 478,903 | All | All |
| Invoices/s after the scale-out | 90% of the bound | 4,959 (94%) during the faults; 5,396 later | 4,922 (93%) during the faults | 5,499 (100%) |
| Time to 90% of the bound | 54 s | 42 s | At once; below it for 7 s after the faults | 26 s |
| Receipt reserve whole again | | 7.8 s | Never seen short | 5.5 s |
| Small models in time | | 99.19% | 100% | 99.31% |

- In `month-end` the receipt p99 was 44 ms before the surge, 57 ms in its first 15 s and 50 ms after the transfers. A 2 GiB fetch took
  25 s at the median and 46 s at most.
- The small models' misses in `month-end` are refusals of the busiest one, while 11 of its 12 replicas shared their CPUs with fetches. The planner does not
  answer such slowness with more loads.
- The partitions, due from 18 to 63 s, took effect between 17 and 22 s and ended between 63 and 67 s.
- The scenario files hold the dense tier's stricter goals, so `modelpool check` reports a miss of their 40 ms for these runs.

## 10x tier

4,000 worker processes, 32 on each four-core machine, with 602 models, 40 gateways and 105,000 requests/s:
`modelpool host benchmarks/scale/month-end-failover.json --compute wait --size-scale 1/256` at 4314282, with pauses for partitions.
The same hosts then ran it with `--protocol java-client`, and as ten pools of 400 workers at once over gRPC. Receipt figures cover
the 80 s of `month-end`.

| | Goal | 4,000 workers | 4,000, Java client | Ten pools of 400 |
|---|---|---|---|---|
| Promises violated (P7 is not exercised) | None | None | None | **P2, P3, P6** in one pool |
| Receipt p99 | Within 10 ms of 400 workers | **88 ms** | **82 ms** | 51 ms in the median pool; 128 ms together |
| The same without the slowest gateway | | 65 ms | Not recorded | 63 ms together |
| Receipts in time | | 99.88% | 99.94% | 99.62% together |
| Invoices/s during the faults | | 52,077 | 52,123 | 5,162 to 5,232 each |
| Gateway CPU per request | 1.25x | 204 µs (1.20x) | **226 µs** (1.32x of gRPC's) | 171 µs |
| Leader, peak cores | 2 | 1.81 | **2.14** | 0.84 to 1.49 |
| Longest planning round | 100 ms | 93 ms | 70 ms | Not recorded |
| A new pool; a quota change, on every worker | 5 s | 4.7 s; **5.1 s** | 3.7 s; 1.4 s | Up to 3.0 s; 0.8 s |
| From the leader's kill to planning | 5 s | 3.3 s | 3.8 s | 1.8 to 3.7 s |
| Replica changes in the next 15 s | None needless | 0 | **8** of 11,400 | 0 in nine pools, **266** in one |

- **The tail follows the slowest machine.** In each run the hypervisor withheld 1.6 to 3 cores from one gateway. Over all requests the large
  pool beats the ten small ones, but only because their starved gateway was worse, so the comparison with the median pool counts as a miss.
- **The slow-gateway detector misses a moderate shortage.** It never ejected the gRPC run's slow gateway, whose own p99 was 256 ms. With the
  Java client it ejected that gateway for 30 s. In the small pool that violated promises it did so for 84 s, which plain gRPC clients ignore.
- The Java client's generators waited for a CPU 34% of the time, and its latencies include that. The leader's 2.14 cores are one second
  after its election.
- Times on every worker are upper bounds from status samples. The 5.1 s fall in a gap between two samples, of which the first ended after 2.2 s.

At 40,000 workers, on paper: 400 gateways exceed the limit of 256; the leader's one loop would need 7 cores, and 30 s to hear
every worker after an election; 40,000 links exceed a gateway's heap; and a status would have 29 MB. Cells of about 4,000
workers, each with its own gateways, planner and share of every quota, would bound all four.

## One gateway

`benchmarks/gateway/run.py saturated paced sizes` at 555bf92: 2 KiB requests, one core of the otherwise idle 32-core machine, three runs.

| | gRPC | REST, HTTP/2 | REST, HTTP/1.1 | Goal |
|---|---|---|---|---|
| Thousand results/s | 51 to 70 | 51 to 58 | **24 to 33** | 50 |
| The same for HAProxy | 33 to 41 | 65 to 86 | 24 to 38 | |
| Thousand refusals/s | 189 to 274 | **116** to 154 | **37 to 54** | 120 |
| CPU µs per request at 2,500/s; HAProxy | **63 to 82**; 55 to 66 | | **61 to 84**; 52 to 69 | HAProxy's |
| The same at 20,000/s | 24 to 27; 29 to 36 | | 37 to 46; 36 to 47 | HAProxy's |

HTTP/1.1 needs system calls for every request: a minimal C server takes 15 µs on this machine, which is 67,000/s without any
backend. The profile of HTTP/2 is flat. TLS adds about 8 µs to a gRPC request and 11 µs to an HTTP/1.1 one (`run.py tls` at 07b8133). Under
overload a gateway peaked at 586 MiB (goal 1 GiB), and a worker has about 41 MiB of its own (goal 150).

| Median latency, one request at a time, ms | gRPC | REST binary | REST JSON | Java client |
|---|---|---|---|---|
| 100 bytes | 0.5 to 0.7 | 0.6 to 0.8 | 0.6 to 1.0 | 0.9 to 1.4 |
| 4 MiB | 17 to 23 | 14 to 19 | 17 to 21 | 17 to 20 |

## Other figures

From the 32-core machine while it was shared with other work, unless stated.

| Measure | Command | Result | Goal |
|---|---|---|---|
| Receipts that the Java client loses to two pauses and a kill of gateways; 10 workers, at 4314282 | `bin/modelpool bench benchmarks/gateway/failover.json --compute wait --warm-up 10 --size-scale 1` | 0 of 104,665 | 0.01% |
| Revocation acknowledged, 4 gateways | `benchmarks/coordination/revocation-time.sh 4` | Median 89 ms, longest 223 ms | 1 s |
| Power loss of all controllers and the store, three times (separate machines, at 5c9b849) | `journal/power-loss.md` | None of 1,851 changes and 44 artifacts lost | None |
| Simulator, at c3a1178 | `bin/modelpool simulate --seeds 300000` | No violation | None |
| Longest planning round, 4,000 simulated workers | `benchmarks/placement/run.sh rounds 10 600 2` | 40 ms | 100 ms |
| Receipt p99 with the reserve that `plan` gives, a tenth of it paused (predicted: 44 ms) | `bin/modelpool bench benchmarks/dispatch/planned-reserve.json --compute wait`, seeds 1 and 2 | 107 and 45 ms | 180 ms |
| Receipt p99 of the Java client while one gateway is stopped for 80 of every 100 ms; 40 workers, at 36d16f9 | `benchmarks/gateway/starve.py` (`journal/slow-gateway.md`) | 35 ms twice; **>1% late** while other clusters saturated the machine | |
| Receipts while each of 40 workers is stopped for 9% of the time, 40 ms on average; scale 0.1, idle machine, three runs at c3a1178 | `benchmarks/gateway/starve.py --role worker` (`journal/hedging.md`) | 2 of 71,818 late; p99 96 to 100 ms | 180 ms |
| Gain of peer transfer, standby, the cache and load priorities | `journal/cold-load-gains.md` | 4x the results in a surge's first 20 s; 6 to 8 s; 1 to 3 s; none | |

![month-end on 400 machines](month-end-full-tier.svg)
