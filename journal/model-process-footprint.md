# What a model process and a worker cost

The dense tier runs 400 workers and 1,200 model processes on one machine, within 48 GiB and 32,768 pids, and starts about 300 model processes in the same second as a surge. Every figure here comes from a 32-core AMD EPYC virtual machine that other builds and clusters were using, so wall times are noisy and CPU times less so.

## The design: a thread and a connection per slot

A request goes from the worker's loop over a Unix socket to a thread that is blocked in `read`, and comes back the same way. There is no queue and no dispatcher thread in the model process, and the worker can bind each slot's thread to a CPU. The rival, one connection with a thread pool, was not built: it adds two wake-ups per request, and wake-ups are most of the cost (below).

The process starts as soon as its memory is reserved, so its start overlaps the fetch and `load_ms`.

## Start-up

`benchmarks/worker/run ModelProcessBenchmark` starts 30 processes and reports means. Each row is one run.

| Step | CPU per start | PSS | Threads |
|---|---|---|---|
| Tuned flags, C1 only, no ahead-of-time (AOT) cache | 413 ms | 24.6 MiB | 13 |
| With an AOT cache | 262 ms | 21.8 MiB | 14 |
| No native call in the process, and no replay of the training's compilations | 205 ms | 14.6 MiB | 13 |
| A warm-up input of 8 KiB instead of 16 KiB, and a quieter machine (two runs) | 155 and 141 ms | 14.0 and 14.5 MiB | 13 |
| The third row's code without the cache | 335 ms | 21.1 MiB | 13 |

The AOT cache gained less than I expected, and per-thread CPU times showed why: the C1 thread took 107 of 286 ms. The class-load log showed about 30 method-handle classes being generated at each start, for one `prctl` and two `signal` calls through the foreign function API; the cache does not hold them. The following rows are medians of five starts against a stub worker.

| Change | CPU per start | Kept |
|---|---|---|
| AOT cache | 286 ms | |
| `-XX:-AOTReplayTraining` alone | 240 ms, and one thread fewer | Yes |
| `DowncallLinker.USE_SPEC=false` alone | 337 ms | No |
| A larger young generation, or a smaller maximum heap, alone | 264 ms, 272 ms | No |
| Without the replay; `setpriv --pdeathsig` and `env --ignore-signal` instead of native calls; the first connection made before the slot threads start | 162 ms | Yes |
| The same, interpreter only | 198 ms | No |
| The same, C1 thresholds five times higher | 178 ms | No |
| The same, C2 only | 323 ms | No |

The price is a dependency on util-linux and coreutils. Relying on the end of the control connection alone would need neither, but a stopped process would then outlive its worker. About 45 ms of what remains is the JVM before `main`.

## C1 or C2 in a model process

With C1 only, SHA-256 has no intrinsic: a 4 MiB input took 31 to 53 ms, more than its `compute_ms`. With C2 and thresholds that keep it out of the start, it took 8 ms, for 244 instead of 205 ms per start, 1.1 MiB and a thread. So replicas of 32 MiB or more get C2. Smaller ones, which exist only where hundreds share a machine, do not.

## CPU time per request

A replica in the dense tier gets 3 to 30 requests/s, so its first minutes run partly interpreted and on cold caches. Six processes
per row against a stub worker, all rows of a group at the same time, on a machine whose host was busy. Cells are the slot threads'
plus the compiler's CPU time per request, in µs.

| Variant | Start, ms | Requests 1-60 | 61-300 | 301-400 |
|---|---|---|---|---|
| Before | 180 | 1,122 + 626 | 884 + 325 | 704 + 126 |
| **A copied digest, no hash set in the input check, a named selector provider** | 156 | 965 + 608 | 745 + 267 | 608 + 99 |
| The same with C1 thresholds five times higher | 162 | 1,124 + 255 | 891 + 122 | 798 + 90 |
| The same with transparent huge pages (4 MiB more per process) | 174 | 956 + 600 | 721 + 262 | 578 + 111 |
| Second group: the chosen variant | 160 | 987 + 553 | 776 + 242 | 630 + 97 |
| C1 after 60 calls instead of 200 | 188 | 976 + 955 | 564 + 202 | 366 + 1 |
| C1 after 30 calls | 215 | 911 + 1,118 | 433 + 134 | 365 + 0 |

Compiling the path costs about 140 ms whenever it happens, and saves 0.4 ms per request, so lower thresholds only move that cost
into the first seconds of a surge. I had expected huge pages to help, because every wake-up misses the TLB; they gained nothing
in the worker either (610 against 635 µs per wake-up). Naming the selector provider spares a scan of the jars. Jackson's
initialization of `BigDecimal` still costs 15 ms of a start.

## A `wait` of 30 ms

| | p50 from the worker's write to its read |
|---|---|
| Two C processes with a socket pair and `usleep` (the floor on this machine) | 30.26 and 30.31 ms |
| First version | 30.96 ms |
| The wait counts from the request's arrival, and the reply is encoded before it ends | 30.70 ms (two runs) |

The goal of 30.1 ms is missed; it is below this machine's floor. The 0.4 ms above the floor is probably the JDK's socket and park code, still interpreted during those first 60 requests and running on cold caches: back-to-back requests of 0 ms take 0.11 to 0.17 ms. A replica's first request took 1.2 to 1.4 ms at the median. Spinning through the last part of the wait would hide some of it and cost about a core in the dense tier, so I did not try it.

## The worker's JVM

A sample of 12 workers and 33 model processes from a dense run, before the changes below: a worker had 48 MiB PSS, at most 90 MiB RSS and 21 threads; a model process 17 MiB and 13 threads. For 400 and 1,200 that is 39 GiB and 24,000 threads.

The worker's loop used 20 ms of CPU per second, which is 8 cores in all. On a small cluster at 25 requests/s per worker it woke 106 times a second, at about 240 µs each, and `perf` put 70% of that in Java code. At this rate little code ever reaches C2; it stays at C1's profiling tier, and runs on cold caches.

| Flags (three workers each, at the same time, one run) | Loop, ms/s | C2 in total |
|---|---|---|
| Default thresholds (the dense sample, so not the same load) | 20.4 | 551 ms |
| C2 thresholds 20 times higher, except for hashing and TLS | 23.0 | 165 ms |
| The same without C1's call, branch and type profiles (**chosen**) | 19.9 | 154 ms |
| C1 only | 18.3 | none, but SHA-256 runs at 0.1 GB/s |

SHA-256 runs as fast with the chosen flags as with the defaults, at 1.2 to 1.6 GB/s. The cost is that a worker with tens of thousands of requests per second gets worse C2 code; that was not measured. The two trap limits come from the gateway, where a surge caused a wave of deoptimization; their gain in a worker was not measured by itself, nor was that of `DispatchWarmUp`.
