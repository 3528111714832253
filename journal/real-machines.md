# Real machines: the full tier and ten times that

The dense tier waits instead of computing, and moves artifacts of 1/256 the size. These runs burn CPU and move 2 GiB files between virtual machines, and then put 4,000 worker processes on real sockets.

**The machines** are AMD EPYC cloud VMs with 4 GiB a core, whose speeds differ by up to 2x. Their traffic goes through user-space tunnels on their own cores. Between 49 idle hosts, a round trip took 1.6 to 6.7 ms at p50 (mostly 2 to 3) and 2.8 to 43 ms at p99, and one TCP stream carried 52 to 206 MB/s (median about 90). Every figure is one run with seed 1, of `modelpool host` (docs/benchmarks.md).

## Rehearsal: 40 workers

| Attempt | Result |
|---|---|
| Chains with the first pacer (bb483e7) | The store sent 2.4 GB in 125 s. With an MTU of 60,000, a slow connection waits for delayed acknowledgements, reads that as a 32 ms queue, and stays near 1.4 MB/s. |
| Workers' pacing off (6bd8d5f) | No better. The guess was that peers were slow; it was the store, which had no such switch. |
| The second pacer (55f35f7) | Pinned replicas in 76 s. Under load, a cold 2 GiB replica took 72 to 90 s through chains, and the receipt reserve 37 s. Receipt p99 was 71 ms. P3 was violated: during one stall, 101 quota refusals took more than 100 ms. |

After these, large artifacts went to the swarm, the pacer got a floor, and the wait for a token got a 60 ms limit. The harness got `--start-when-ready`, because set-up time over unknown links cannot be guessed.

## Full tier: 400 two-core workers, `burn`, real sizes

Commit 20384b7; 8 gateways, 3 controllers and 4 generators on 4 cores each; an 8-core store. Partitions were real, and took 4 to 7 s to reach every host. Clock error was at most 19 ms.

| | Goal | `month-end` (`--extend 80`) | `month-end-standby` | `reload-storm` (`--extend 60`) |
|---|---|---|---|---|
| P1 to P6 (no scenario here exercises P7) | Hold | Held | Held | Held |
| Receipt p50 | | 37 ms | 38 ms | 37 ms |
| Receipt p99 | 60 ms | **86 ms** | **76 ms** | **75 ms** |
| Worst second | 180 ms | 160 ms | 105 ms | 161 ms |
| Receipts in time | 99.9% | 99.9925% | 99.9979% | 99.9958% |
| Invoice goodput after scale-out | 90% of the bound | 5,208/s; 4,800/s (91%) just before the paused workers returned | **4,745/s (89.5%)** with 40 workers down | 5,500/s (100%) |
| Time to 90% of the bound | 54 s (2 x (24 + 3)) | 43 s | First window: 5,085/s | 25 s |
| Receipt reserve whole again | | 12.7 s | Never short | 11.6 s |
| Store reads after the warm-up | | None | None | 768 MiB; at most one copy of any artifact |
| Small models in time | | 99.977% | 99.994% | 99.73% |
| Leader, mean / peak cores | | 0.16 / 0.61 | 0.15 / 0.54 | 0.19 / 0.96 |

From empty disks, the pinned replicas were ready 51 to 61 s after the pool was applied.

**The miss on p99.** It is 44 ms before the surge, about 102 ms while 300 workers transfer, and 73 ms once the shared slots are full. The first guess for the last figure was hedging or queueing behind a busy slot. One gateway's counters ruled that out: of 2,281 receipts in 6 s, 2 were hedged and 22 refused by a worker, but 197 took more than 50 ms. On one worker, the receipt thread ran for 2.77 s of 5 s and waited 0.25 s for its CPU. With both cores computing, a kernel thread of the VM (7% of a core, in bursts), the tunnel, the worker and the harness all had to take time from a slot. That is one sample, so it is a lead and not a proof. The harness's part, reading the PSS of a 2 GiB process on every host every 10 s, is now limited to eight hosts; the tier was not rerun. The next thing to try is a worker with one core more than slots.

## Full tier with huge pages and a raised session

Commit 8ee6b4b, the same layout and commands on other VMs; `huge-pages.md` and `cpu-isolation.md` have the changes. The partitions came late: from 33 to 82 s in `month-end` and from 22 to 72 s in `month-end-standby`, for 18 to 63 s. Clock error was at most 55 ms.

| | Goal | `month-end` | `month-end-standby` | `reload-storm` |
|---|---|---|---|---|
| P1 to P6 | Hold | Held | Held | Held |
| Receipt p50 | | 39 ms | 37 ms | 38 ms |
| Receipt p99 | 60 ms | **68.6 ms** | 50.4 ms | 58.4 ms |
| Worst second | 180 ms | 125 ms | 75 ms | **Over 1% late** |
| Receipts in time | 99.9% | 99.999% | 100% | **99.898%** |
| Invoice goodput after scale-out | 90% of the bound | 4,889/s (92%) with 40 workers down; 5,357/s at the end | 4,902/s (92.5%) with 30 to 40 down | 5,500/s |
| Time to 90% of the bound | 54 s | 38 s | First window: 5,363/s | 23 s |
| Receipt reserve whole again | | 31 s after the kill, 16 s after the late partition | Never short | 13.9 s |

- **`month-end`** had a p99 of 54 ms before the surge, about 76 ms during the transfers and 60 ms afterwards. The first figure was 44 ms in the earlier run and 46 ms in `month-end-standby` five minutes later, so the hosts' state is a large part: their stolen time averaged 18 cores against 8.5.
- **The workers are no longer the main source of the tail.** In `month-end-standby`, four sampled receipt threads waited for 0.7 to 2.3% of the time that they ran, against 9% before. Two gateways measured 0.3 and 0.6% of their receipts above 50 ms, where the clients measured 1%.
- **`reload-storm` got worse in one second.** For 0.6 s after the 100 kills, all eight gateways were slow (medians of up to 290 ms, and quota refusals of up to 180 ms), and their threads waited for a CPU 36% of the time. 365 receipts were late or lost. Refusals involve no worker, so the cause is on the gateways' hosts; it was not profiled. The later commit 6678c2d, which paces redials after many failures, has not been run in this tier.

## A quarter of the full tier

Commit 6c6f393: 100 two-core workers, `burn`, real sizes, two four-core gateways (the full tier's load on each) and one generator. The
partition of two workers was real but late, from 44 to 90 s instead of 18 to 63 s. Clock error was at most 14 ms.

| | Goal | `month-end` (`--extend 50`) | `reload-storm` (`--extend 40`) |
|---|---|---|---|
| P1 to P6 | Hold | Held | Held |
| Receipt p50 / p99 | 60 ms at p99 | 36.5 / **62.9 ms** | 36.2 / 49.2 ms |
| Worst second | 180 ms | 81.8 ms | 70.1 ms |
| Receipts in time | 99.9% | All 97,110 | All 74,990 |
| Invoice goodput after scale-out | 90% of the bound | 1,207/s (91%); 1,278/s later | 1,375/s (100%) |
| Time to 90% of the bound, in steps of 5 s | 54 s | 45 s | 25 s |
| Receipt reserve whole again | | 9.9 s; 8.1 s after the partition | 5.1 s |
| A 2 GiB fetch under load | | Median 27 s; three took 61 to 64 s | 11 to 22 s |

**The gateways' stall after the kills is gone.** The receipts' p99 was 57 ms in the second of the 25 kills. Since the number of closed links
may matter, the same hosts also ran 400 workers, four each, with `wait`, small artifacts and a quarter of the traffic. After 100 kills, that
second's p99 was 52.5 ms, every receipt was in time, and a gateway waited for a CPU at most 9% of the time, against 36%. The code before 6678c2d was
not run here, so its credit for this is an inference.

**The tail during transfers remains**, and comes from the workers' hosts. Seven to nine workers with a receipt replica were sampled each second:

| `month-end` | Before the surge | During the transfers | Afterwards |
|---|---|---|---|
| Receipt p50 / p99, ms | 35.2 / 41.0 | 40 to 44 / **67 to 78** | 36.2 / 45.9 |
| A receipt's thread waits for its CPU, as a share of its run time | 1% | 11 to 13% | 2% |
| Cores that the hypervisor withholds from such a worker | 0.015 | 0.2 | 0.01 |
| Cores of its tunnel process | 0.02 | 0.2 | 0.02 |
| Its event loop waits for a CPU, per second | 3 ms | 40 ms | 18 ms |

A profile of four such workers in a smaller run showed the loader threads on the shared CPU only. On the exclusive CPU, the tunnel took 6 to
9%, and the kernel's network threads up to 12%. The product cannot bind either. What it could do is to transfer more slowly on workers
with an exclusive slot, at the expense of the scale-out, which has 9 s of slack; that was not built.

## Full tier with swarm leaves

Commit 4314282, the first layout and commands on other VMs; [swarm-leaves.md](swarm-leaves.md) has the change and its comparison on 40
workers. The partitions were scheduled during the warm-up and came on time: they reached the hosts between 17 and 22 s, and were lifted
between 63 and 67 s. Clock error was at most 16, 10 and 114 ms. The links were not measured again.

| | Goal | `month-end` | `month-end-standby` | `reload-storm` |
|---|---|---|---|---|
| P1 to P6 | Hold | Held | Held | Held |
| Receipt p50 / p99 | 60 ms at p99 | 37.3 / 50.7 ms | 36.5 / 51.1 ms | 36.5 / 46.8 ms |
| Worst second | 180 ms | 112 ms | 75 ms | 61 ms |
| Receipts late or lost | 0.1% | 1 of 478,903 | 0 of 239,585 | 0 of 358,769 |
| Invoice goodput after scale-out | 90% of the bound | 4,959/s (94%) from 60 to 65 s; 5,396/s later | 4,922/s (93%) from 20 to 62 s | 5,499/s |
| Time to the first second at 90% | 54 s | 42 s | 0 s | 26 s |
| Receipt reserve whole again | | 7.8 s | Never seen short | 5.5 s |
| Small models in time | | 99.19% | 100% | 99.31% |
| Pinned replicas from empty disks | | 38 s | 52 s | 63 s |
| Cores that the hypervisors withheld, mean / peak | | 23 / 99 | 10 / 21 | 16 / 62 |

- **The tail during the transfers is mostly gone.** `month-end` had a p99 of 44 ms before the surge, 57 ms in the next 15 s, 53 ms in the 15 s
  after those and 50 ms from second 65 on. Over its first 80 s, without the quiet extension, it was 51.0 ms. The last run at this size had 54, 76 and
  60 ms, so about 10 of the 18 ms gained were there before any transfer, and belong to the hosts or to other commits. The tier was not run with
  `--no-transfer-leaves`.
- The 320 fetches of the surge took 14 to 46 s (median 25, p90 32). The scale-out took 4 s longer than in the last run, as the comparison predicted.
- `month-end`'s worst seconds were 141 and 142, with no fault or load under way. The withheld CPU time did not rise then; the cause was not found.
- **Small models lose requests while the invoices load.** In `month-end`, 1,941 were refused with `NO_CAPACITY`, all from second 16 to 38, which is up to
  10% of a second's. The first full run lost 0.023% and the second's figure was not recorded, so this may be a regression.
  With 40 workers there were no such refusals, with leaves or without. The history shows that all of them hit the busiest small model, at 375 requests/s.
  The surge displaced 5 of its 17 replicas, and 11 of the other 12 were on workers that fetched the invoice model. About 20 shared slots then served 260
  requests/s, where 20 ms each would allow 1,000. I infer that transfers and tunnels took most of those CPUs; no CPU trace exists. The planner added only two replicas, because it
  deliberately ignores longer service times during heavy loading (`placement-demand.md`). The refusals ended with the fetches.
- In `month-end-standby`, one gateway's receipts had a p99 of 60 ms, and five had 44 to 45 ms.
- `reload-storm` no longer stalls the gateways: the three seconds after the kills had a p99 of 58, 61 and 50 ms.

## 10x tier: 4,000 workers, 602 models, 105,000 requests/s

`month-end` with `wait`, size scale 1/256 and 40 gateways; partitions became pauses. **It runs, but misses its goals and violates promises.**

| | Run 1 (e75b451) | Run 2 (e75b451) | Run 3 (4f62c22) | 400 workers, as run 3 |
|---|---|---|---|---|
| Gateway hosts; workers on a 4-core host | 2 cores; 20 | 4 cores; 32 | 4 cores; 32 | 4 cores; 32 |
| Violated | P2, P3, P4, P6 | P2, P3, P4, P6 | P2, P3, P4 | None |
| Receipt p50 / p99 | 62 ms / no result | 45 / 279 ms | 52 / 273 ms | 38 / 73 ms |
| Receipts in time | 93.2% | 98.1% | 97.9% | 99.83% |
| Invoice goodput, 28 to 62 s | 22,046/s | 49,531/s | 49,324/s (93% of the bound) | 5,218/s |
| Gateway CPU per request | Some histories missing | 285 µs | 299 µs (1.5x; goal 1.25x) | 197 µs |
| A gateway thread waits for a CPU | 54% | 24% | 23% | 13% |
| Leader, mean / peak cores (goal 2) | 0.85 / 1.46 | 0.64 / 1.13 | 0.63 / 1.08 | 0.18 / 0.66 |
| First policy: acknowledged / on every worker | 3.5 / 9.9 s | 6.0 / 18.9 s | 6.0 / 14.3 s | 0.7 / 1.3 s |

Run 1's figures lack 19 gateway hosts' resource samples, but no attempt. The 400-worker set-up beside run 2 gave a p99 of 67 ms.

- **The gateway hosts are the main limit.** In run 2, a gateway at 2,600 requests/s used 0.68 cores in its loop while the tunnel used 1.2 more, and the median round trip of its connections was 13 ms. Most late receipts fall in the 10 s after the surge, when about 3,000 model processes start. How much is the tunnels and how much is the mesh of 160,000 connections was not separated.
- **Quota aggregation fails when gateways are slow.** In run 1 it admitted about 22,000 invoices a second of a 55,000 quota, and refused a tenth of the small models' requests.
- **P4 fails for the first policy only.** Sending all 602 models to 4,000 workers fills the leader's link, and 3,400 workers dropped their sessions as silent meanwhile. A change of one quota after run 3, with the load stopped, was acknowledged in 0.41 s and on all 3,800 live workers within 0.97 s. Compressing or relaying a whole policy would fix the first case.
- **The harness stalled the leader.** In run 1, 240 hosts each read the 2.9 MB status (0.16 s each) within 13 s to choose victims. That coincided with two elections and controllers of 1.6 GiB. The first guess was garbage collection, but a leader's live heap is under 80 MB. In run 2 the hosts' samples differed, so 411 workers failed instead of 400. The first host now serves one sample, and run 3 had no election and controllers of 334 MiB. The leader still does not limit concurrent status requests.
- **Planning** averaged 3.8 ms a round, but the longest round while the first replicas were being placed took 233 ms (goal 100). A leader failover at this size was not timed.

## 10x tier with excerpts, subsets and partial loans

`modelpool host benchmarks/scale/month-end-failover.json --compute wait --size-scale 1/256`: the 80 s of `month-end`, then a quota change, and a kill of the leader at 90 s. Gateways have 6 cores, a generator serves two gateways, and 32 workers share 4 cores. The changes are in policy-distribution.md, gateway-subsets.md and quota-partial-loans.md; they were not run separately on these machines.

| Commit 7ac9930, one run each | 4,000 workers | 400 workers, on other hosts |
|---|---|---|
| Violated | None | None |
| Receipt p50 / p99 in the first 80 s | 37 / **98 ms** | 35 / 50 ms |
| Receipts in time, first 80 s | 99.85% | 99.99% |
| Invoice goodput, 28 to 62 s | 52,020/s (98% of the bound) | 5,222/s |
| Gateway CPU per request | 227 µs (1.24x) | 184 µs |
| Dispatches refused by workers | Under 1% (three gateways sampled) | 0.2% (one) |
| Leader, mean / peak cores | 0.69 / 1.97 | 0.28 / 1.49 |
| First policy: acknowledged / on every worker | 1.7 / 4.0 s | 1.1 / 1.7 s |
| Quota change under load | 0.5 / 1.4 s | 0.1 / 0.4 s |
| From the leader's kill: elected / planning | 0.9 / 3.8 s | 0.4 / 1.6 s |
| Replica changes in the 15 s after that | 18 of 11,400 | 0 |

Times on every worker count from the request, and are upper bounds from status samples.

**The miss on p99 is mostly the hosts'.** The gateways' own p99 ranged from 54 to 242 ms, and followed the CPU time that the hypervisor took from their VMs (correlation 0.80). The five that lost over 0.8 cores had 81 to 242 ms. The sixteen that lost 0.1 cores or less had 63 ms together, which is still 12 ms above the small pool. Of that, young collections are the part that the product controls (gateway-subsets.md).

### Both sizes on the same hosts

Four gateways rarely include a bad host, and 40 usually do. So at commit 6296c58 the same hosts ran the large pool, then ten pools of 400 workers at once, then the large pool with `-XX:-UseSerialGC -XX:+UseZGC -Xms512m -Xmx512m -Xmn256m` for the gateways. One gateway's VM lost 1.7, 3.0 and 2.3 of its cores to the hypervisor in these runs, and its own median was over 100 ms in each.

| | 4,000 workers | Ten pools of 400 | 4,000 workers, ZGC |
|---|---|---|---|
| Violated | None | **P2, P3, P6** in the pool with that gateway; none in nine | **P2, P3, P6** |
| Receipt p99, first 80 s | **137 ms** | 114 ms together; 50 to 83 ms in nine, 214 ms in one | **179 ms** |
| The same without that gateway's requests | 66.0 ms | 58.0 ms | 64.3 ms |
| Receipts in time, first 80 s; without that gateway | 99.39%; 99.98% | 99.77%; 99.98% | 99.01%; 99.97% |
| Invoice goodput, 28 to 62 s | 51,866/s | | 51,733/s |
| Gateway CPU per request | 214 µs (1.16x) | 185 µs (158 to 201) | 231 µs |
| Leader, peak cores | 1.66 | 1.48 to 2.19 | 1.87 |
| First policy: acknowledged / on every worker | 0.6 / 3.4 s | 0.2 to 0.5 / **0.8 to 1.6 s** | 0.9 / 2.9 s |
| Quota change under load, on every worker | 1.0 s | 0.4 to 0.5 s | 2.0 s |
| From the leader's kill to planning | 4.1 s | | 4.2 s |
| Replica changes in the 15 s after the kill | 12 | | 599 |

- **The size of the pool costs 8 ms at p99, and one starved gateway costs more.** Over all requests, the goal of 10 ms is missed. A slow gateway stays ready, so clients keep sending it a fortieth of the receipts, which is more than the 1% that P2 allows. [slow-gateway.md](slow-gateway.md) has the remedy, and the next section its run at this size.
- **ZGC stays off.** I expected it to close most of the gap. It gained 1.7 ms, which one run cannot tell from noise, for 8% more CPU and 240 MiB.
- The ZGC run had bursts of 500 to 700 replica changes in 5 s under steady load, before and after the failover. The starved gateway's late reports are a guess at the cause; it was not analysed.

### With the slow-gateway detector

Commit 4314282, on other hosts of the same sizes, except that the controllers had six cores. One run each, in this order. The ten pools shared the
store's and the controllers' hosts, and began within 11 s of one another.

| | 4,000 workers, gRPC | 4,000 workers, Java client | Ten pools of 400, gRPC |
|---|---|---|---|
| Violated | None | None | **P2, P3, P6** in one pool; none in nine |
| Receipt p50 / p99, first 80 s | 37.5 / **88.3 ms** | 41.6 / **81.8 ms** | 36.8 / 128 ms together; 49 to 55 ms in eight, 94 and 248 ms in two |
| The same p99 before the surge | 55.0 ms | 69.5 ms | |
| The same without the slowest gateway | 65.4 ms; 60.3 ms without three | The client's choice is not recorded | 62.6 ms together |
| Receipts in time, first 80 s | 99.88% | 99.94% | 99.62% |
| Worst second | 186 ms | Over 1% lost in seconds 15 and 18 | |
| Cores withheld from the slowest gateway | 2.2 | 1.6 (the same host) | 3.1 (another host) |
| It was ejected | **Never** | From 20 to 50 s | From 23 to 107 s |
| A generator's thread waits for a CPU | 19% | 34% | |
| Invoice goodput, 28 to 62 s | 52,077/s | 52,123/s | 5,162 to 5,232/s each |
| Gateway CPU per request | 204 µs (1.20x) | **226 µs** (1.32x) | 171 µs (161 to 181) |
| Leader, mean / peak cores | 0.79 / 1.81 | 0.71 / **2.14** | Peak 0.84 to 1.49 |
| Longest planning round; after the failover | 91; 93 ms | 70; 61 ms | |
| First policy: acknowledged / on every worker | 1.1 / 4.7 s | 1.3 / 3.7 s | 0.4 to 1.6 / 1.1 to 3.0 s |
| Quota change: the same | 0.5 / **5.1 s** | 0.4 / 1.4 s | Up to 0.2 / 0.8 s |
| From the leader's kill: elected / planning | 0.6 / 3.3 s | 0.4 / 3.8 s | Planning after 1.8 to 3.7 s |
| Replica changes in the 15 s after the kill | 0 | **8** | 0 in nine, **266** in one |
| Most copies of an artifact read from the store | 5.7 | 1.8 | |

- **The goal of 10 ms is still not shown.** Against all ten pools together it is met, with or without the slowest gateways, but that compares two
  draws of bad hosts. Against the median pool's 51 ms, the large pool is 37 ms worse, and 14 ms without one gateway. The pool with 94 ms had a
  workers' host that lost 2.1 cores.
- **I expected the detector to eject the slow gateway, and in the first run it never did.** That gateway's receipts had a median of 67 ms and a p99 of
  256 ms. An ejection needs an event loop that lags by 8 ms, and in the second run it only just did. My guess is that most of the delay is in the
  tunnel and the kernel on the other starved CPUs, which the loop's timer does not see; the lag was not recorded. Timing the round trips to the workers
  would see it. No healthy gateway was ejected in any run.
- **The Java client's run does not isolate the remedy's gain.** Its p99 was about 70 ms from 25 to 45 s, during the ejection, and 76 to 91 ms from 50 to
  80 s. But the client needed 1.7 times the generators' CPU time, and its p99 was 14 ms higher already before the surge. The ten pools were not run with
  it, so its 1.32x of gateway CPU compares two kinds of client.
- **The quota change's 5.1 s is an upper bound.** A status requested 0.8 s after the change and received at 2.2 s showed 752 workers without it, and the
  next was received at 5.1 s. The sampler backs off when statuses are slow. P4, which counts from the acknowledgement, held.
- The replica changes after the kill, and the 5.7 copies from the store, were not analysed. The 266 changes were in the pool with the starved gateway,
  which also had as many before the kill, like the ZGC run above.

## What would break at 40,000 workers

On paper, with 400 gateways and 6,000 models, in this order:

| Limit | At 4,000 (measured) | At 40,000 |
|---|---|---|
| The set of gateways | 40 | It is limited to 256. Heartbeats between 400 would be 4,000/s each way at each, more than its requests. |
| The leader's one loop | 0.7 cores, 16,000 heartbeats/s; 3 s to hear every worker after an election | 7 cores; 30 s, which is beyond the planner's 15 s limit on discovery |
| A gateway's links | 4,000, with 85 MB of heap; 6,000 tables in a surge and 4,000 for each revision | 40,000 links exceed its 288 MiB heap, and each revision sends 16 million tables |
| The status | 2.9 MB | 29 MB |

Excerpts and subsets would still hold. Cells of about 4,000 workers, each with its own gateways, its own planner and a share of every quota, would bound all four.

## Forty workers with bounded hedge timeouts

One `month-end --extend 40` at 1a4ca3c, on 40 two-core workers with `burn`, real sizes and pauses for partitions: P1 to P6 held, and every receipt and every request of the small
models was in time. The receipt p99 was 59 ms and the worst second 87 ms; the reserve was whole after 8.4 s, and invoices reached 484 and 513 a second (goals 477 and 504).
