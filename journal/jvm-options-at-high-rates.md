# JVM options at high request rates

## Problem

The JVM options of the workers and gateways were chosen for `month-end`, where a worker gets 25 requests/s and a gateway knows 62 models. In `ledger-scale` a worker
gets 550 requests/s, and a gateway has thousands of models and tenants in use. At scale 0.25 the workers' event loops were the largest consumer of CPU time, at 450 to 620 µs per request,
and a gateway's young collections took half of the fast models' deadline.

## Method

The runs are `ledger-scale --scale 0.25 --compute wait --size-scale 1/256 --seed 41`, cut to 40 or 45 s, so they have the surge and the workers' faults but no zone event. They ran on virtual machines with
32 AMD EPYC CPUs, which are slower than the Xeon of [the first measurement](time-at-full-size.md): the surge needs more CPU time than they have. Each table is from one machine, with one run for each row.
CPU times are from each thread's `schedstat` between second 25 and the end, and pauses are from `-Xlog:gc`. *Pinned* means that the generator, the proxies and the gateways had 12 to 14 of the CPUs, and the other roles the rest.

## The gateway's collector

With the serial collector, the survivor space stayed at 4.6 MB whether a gateway served 1,000 or 8,000 requests/s. The JVM adapts the tenuring threshold to keep that space half full, so state that lives for
some seconds was copied up to 15 times. Copying costs about 7 ms per MB here, and the profile of a pause is nearly all copying and card scanning. I did not identify the objects by class.

| Gateway, after a warm-up of 25 s | Pauses/s | Survivors; promoted, MB | Median; longest pause, ms |
|---|---|---|---|
| Serial, as before | 1.2 | 4.6; 0.3 | 28.5; 64 |
| Serial, 24 MiB of young space, huge pages | 4.7 | 1.6; 0.4 | 17.4; 81 |
| Serial, `MaxTenuringThreshold=1`, huge pages; gateways on 8 CPUs of their own | 1.4 | 2.3; 0.6 | 21.8; 38 |
| **Parallel with three threads and that threshold**; gateways on 7 CPUs of their own | 1.1 | 2.0; 0.6 | 8.2; 17 |

The rows also differ in the other roles' options, so only the pauses are comparable. In later runs the chosen options gave medians of 10 to 11.5 ms when pinned, and 16 to 18 ms when not.
A smaller young generation was a wrong guess: the open calls survive whatever its size, so it quadrupled the number of pauses. Huge pages did not visibly shorten them.

For the same reason, a proxy's young generation grew from 16 to 48 MiB, with the same threshold. In three pairs of runs, which also had huge pages, its pauses fell from 2.7 to 3.3 a second to 0.9 to 1.0, at the same length
of 7 to 13 ms. That costs 32 MiB. The parallel collector did not clearly shorten a proxy's pauses. The generator uses ZGC and was left alone.

## The workers' compilers

A worker's code stayed in C1 for minutes, and C2 then had no profiles. `benchmarks/worker/request_cost.py --seconds 99` ran the variants side by side on a busy Xeon. The cells are the worker's µs per request, with its compilers,
in each third of the run. All variants but the first let C2 speculate.

| Worker | 25 requests/s | 350 requests/s |
|---|---|---|
| As before | 2,300; 1,112; 1,011 | 633; 559; 518 |
| C2 after 6,000 calls, no profiles | 2,464; 1,403; 1,231 | 841; 428; 396 |
| The same with call counts | 2,669; 1,472; 1,443 | 790; 392; 368 |
| Also receiver types | 2,823; 1,623; 1,538 | 811; 357; 327 |
| **All profiles**, and the gateway's inlining limits | 2,969; 1,518; 1,457 | 750; 322; 306 |
| The same after 15,000 calls | 2,814; 1,526; 1,382 | 787; 447; 311 |

So the chosen variant saves 41% at 350 requests/s once it is compiled, and costs a third more in the first 100 s at 25 requests/s. No variant wins at both rates, and the profiling options cannot change in a running JVM.
The launch script therefore chooses by the number of slots, which bounds a worker's request rate: up to three keep the old options. That limit is a guess between the two sizes that were measured, two and eight.

In `ledger-scale`, pinned, on a host that withheld 7 to 9 cores:

| Worker | Event loop; all threads, µs per result | Results/s | Receipts; fast models in time |
|---|---|---|---|
| As before | 621; 705 | 11,900 | 85.8%; 30.8% |
| C1 only, with early C2 in the model processes | 536; 581 | 14,900 | 92.8%; 45.7% |
| **Chosen**, with trap limits of 1 and huge pages in gateways and proxies | 353; 502 | 17,100 | 96.6%; 70.2% |

The first attempt kept `PerMethodTrapLimit=0` and `InlineFrequencyRatio=0` beside the profiles and the lower thresholds. C2 then inlined every cold path, still used 8.6 cores after a minute, and made everything worse.

## Idle CPUs beside waiting threads

Without pinning, each CPU was idle for 5 to 25% of the time while 75 to 90 threads of model processes waited for one. The idle time is spread evenly, so it is not a set of unused CPUs. With the workers on CPUs of their own, those were idle for only 3 to 6%, and
a gateway's pauses were a third shorter. That points to bursts which follow the gateways' stalls, but I did not trace the scheduler, so the mechanism is not established.

| With the new options, after a warm-up of 55 s | Receipts in time | Fast models | Shared models | Results/s |
|---|---|---|---|---|
| All roles share 32 CPUs, two runs | 96.2%, 95.1% | 79.8%, 70.7% | 82.0%, 80.2% | 17,000, 15,800 |
| 13 CPUs for the generator, proxies and gateways, two runs | 99.6%, 99.5% | 96.2%, 96.1% | 90.7%, 91.3% | 22,500, 22,700 |

**This gain is the benchmark's, not the product's.** The target gives gateways cores of their own, so `bench` now uses this layout by default for fewer than 100 workers and at least 10,000 requests/s; `--no-pin-cpus` gives the old one.
With a set for each of the three roles, the generator's CPUs were idle for 30% of the time and the workers had fewer.

## Tried without a clear gain

| Change | Result |
|---|---|
| Trap limits of 1 and huge pages in gateways | 265 µs per result against 270, and 352 against 353 |
| Two I/O threads of each kind in a gateway instead of four | 249 µs against 255 |
| A worker's young generation of 12 MiB | A third of the pauses, each longer; the same CPU time |
| C2 after 6,000 calls in synthetic model processes | 196 µs against 248, but their compilers took 64 µs instead of 3 |
| Huge pages and 4 MiB of young space in model processes | 303 µs against 320, for several MiB in each process |

Gateways detect a stopped worker by its start notices, so those of short requests are [delayed instead of left out](request-cost.md#the-delayed-start-notice).
