# Hundreds of process starts on shared cores

## Problem

In dense `month-end` the worst second of the receipts was 102 to 112 ms, and the storms missed their first invoice window. The known
cause was that starts saturate the workers' 22 cores. But the event loops and critical models already ran at nice -10, so that did not explain late receipts.

Profiles and scheduler traces (`perf record -a`; `sched_switch` and `sched_waking`) come from the 32-core machine while builds ran beside the pool.

| CPU time in the 13 s after the surge, with 4 cores stolen | s |
|---|---|
| Event loops of the workers | 94 |
| Starts of model processes; their compilers | 56; 24 |
| Transfers | 41 |
| Slot threads | 31 |
| Compilers of the workers | 15 |

Serving alone takes 11 to 15 cores, about 1 ms per request in the loop and 0.5 ms in the model, mostly in Java code on cold caches.

## Two priority inversions

- **Inside a worker.** A loop waited for a CPU only 3.4 ms at p99. But in 4 s, loops blocked 34 times for over 20 ms, and up to 98 ms, until their own
  compiler thread woke them. That thread ran at nice 10 among hundreds of starts. With the compilers at nice 0, it was 3 times. Which lock they held was not determined.
  Safepoints were my first guess; a log showed that only 3 of about 450 took over 20 ms to reach.
- **Between processes.** The leader saw the links of killed workers close only after 0.7 to 1.8 s, and evicted processes took seconds to exit. The trace shows
  starting processes in uninterruptible sleep for 1.4 s, woken by other starting processes. My reading is a convoy on the locks of shared libraries' mappings,
  which every `exec` and exit takes; no kernel stack confirms it. With permits, killed workers still took 0.6 to 0.85 s.

## Options

| Option | Result in `month-end`, one run per figure, on the shared machine |
|---|---|
| Before | Worst second 154 ms, reserve whole after 11.6 s (4 cores stolen) |
| Starts in `SCHED_IDLE` for their first 2.5 s | 102, 75 and 135 ms; 9.6, 6.5 and 11.2 s. Exits stalled for seconds. Dropped |
| One start per CPU at a time, the worker's own threads at nice 0, and prefetching (**chosen**) | 73 ms; 4.9 s |
| A spare model process in every worker | Not built: 5.6 GiB and 5,200 threads, and more work in a restart storm |
| Starting only while `/proc/loadavg` shows idle CPUs | Not built: unrelated load would delay every start |

Ready non-critical models then still waited 26 ms at p99 among the loads, so they now run at nice 5. Worker starts got permits too, so that the
first to start can begin their 3 s of loading early. Neither change was measured by itself.

## The CPU time of a start

Medians of 5 to 9 starts, alternating, on the busy machine. A model process is measured until it has loaded.

| Model process | ms |
|---|---|
| Before | 167 |
| Native reflection (`jdk.reflect.useNativeAccessorOnly`) alone | 159 |
| Gson for the header, and `MappedByteBuffer` for the artifact, alone | 210 |
| Both (**chosen**) | 120 |

Jackson initializes `BigDecimal`, which took 15 ms and three collections. The JDK creates a mapped buffer by reflection, whose method handles generate classes that the
ahead-of-time cache does not hold; so the third row is a loss without the second. About 100 ms pass before the process connects.

| Worker | ms | Against, in the same series |
|---|---|---|
| No Ratis and Bouncy Castle jars | 1,056 | 1,068 |
| Also without the AWS jars (not kept: S3 needs them) | 1,018 | 1,068 |
| No such jars, no JFR events in Netty, no specialized downcall stubs, no early C2 for SHA-256's fallback, and the permit | 1,125 | 1,135 |
| The same with native reflection (**chosen**) | 1,019 | 1,135 |
| Compile thresholds three times higher (not kept: requests would stay interpreted longer) | 879 | 960 |

Only native reflection is clearly above the noise. Opening the jars takes 75 ms, and I expected more from a shorter class path. In a storm, a worker costs about 1.5 s until it
serves, a third of it in C1.

## Result

7297a3b against 536dda4, alternating on an otherwise idle 32-core machine, seeds 1 to 3, with `benchmarks/dense/run.py`. The scenarios were cut
off at 28 and 38 s, so only the first invoice window counts, and the overall p99 weighs the faults more than a whole run does.

| | Before | After | Goal |
|---|---|---|---|
| `month-end`: worst second, ms | 67.5, 91.5, 83.5 | 145, 52.8, 65.3 | 70 |
| Receipt p99, ms | 36.1, 37.2, 36.3 | 57.0, 35.8, 40.5 | 40 |
| Reserve whole, s | 5.09, 5.34, 4.89 | 4.94, 4.43, 4.55 | 5 |
| Invoices/s | 5,225, 5,190, 5,218 | 4,842, 5,220, 5,205 | 4,770 |
| `restart-storm`: worst second, ms | 91.7, 99.3, 99.8 | 112, 111, 96.7 | 70 |
| Receipt p99, ms | 36.4, 36.1, 38.7 | 44.0, 36.5, 40.8 | 40 |
| Invoices/s | 4,644, 4,834, 4,288 | 4,103, 5,056, 4,926 | 4,950 |
| First pool on every worker, s, both scenarios | 1.2 to 2.0 | 0.85 to 1.5 | 1 |
| Time that the virtual CPUs waited for the host, s, both scenarios | 4, 8, 11 | 24, 2, 40 | |

The host disturbed the new commit's first and third runs; in the first, the p99 of quiet seconds was already up to 43 ms. So only the gains of the reserve and the first pool are
clear, and the second run alone is a fair comparison for the rest.

The storm's worst second is that of the kill, before any restart, and has not improved. The likely cause is that a killed worker's sockets close only after its address space
is gone, so that its receipts wait for a hedge while 300 processes exit. That was not traced.

## A moved installation

A copy of a trained installation loaded no model once the original had been deleted. The JVM accepted the relocated ahead-of-time cache, but gave its
classes no code source, from which a worker builds a model's class path. The cache's name now includes a checksum of the installation's path.

## The second in which the fetches end

On a host that is slow to supply new memory, dense `month-end` had its worst second just before the faults: 68 to 98 ms, where a quiet host has 48 to 68 ms. I expected
the process starts again. A scheduler trace showed the transfer threads instead, on 7 to 10 of the 22 cores, with 40% of their samples in the kernel's clearing of new pages. They ran
at nice 0 like the compilers, so a compiler waited behind them while it held a lock, and its loop waited too.

| One trace of 4.5 s each | Loops blocked by their compiler for over 20 ms | Seconds in all | Worst second without a trace, seeds 1 and 2 |
|---|---|---|---|
| Compilers at nice 0 | 86 | 2.8 | 94, 129 ms |
| **At nice -10** | 44 | 1.6 | 84, 86 ms |

The rest remains because even threads at -10 waited up to 147 ms for a CPU, which was not traced further. The host's stolen time varied between these runs, so the last column is only
indicative. Workers with one CPU per slot are unchanged: their compilers share the shared slots with nobody else's transfers.

## The storms of release 0.3.0

`restart-storm` had fallen to 4,364 invoices/s in its first window (goal 4,950). The window needs about 57 of the 100 workers to have their assignment 6.4 s after the
kill. Serving takes 8 of the workers' 19 CPUs, so a worker may cost about 0.9 s in all, its first replica included, and the starts must finish in order.

I expected a start to have become dearer. It had not. The loop's cost per request had, by a quarter (5,349 against 4,259 samples on 12 workers, side by side), in a flat profile whose one new item is preemption.

| CPU time until the worker listens, ms; medians of 7, alternating, on a shared machine | Plaintext | TLS |
|---|---|---|
| 44d2798 | 925 | 1,875 |
| 34a3302 | 831 | 1,668 |
| Training with TLS, a JKS key store, unpacked native libraries, no AWS jars without S3, no `BigDecimal` | 831 (775 against 817 in another series) | 1,098 |
| Also 4 warm-up attempts instead of 400, and no compilation of class generation and jar parsing (**chosen**) | 713 | 1,058 |

The changes of one row were not measured separately. Netty passes the key through a PKCS12 store for each of four contexts, which ran PBKDF2 eight times: 135 ms and its compilation.
The cache also lacked 1,000 classes of TLS; a plaintext worker now links them too, which may be why its first row gained nothing. What remains is 160 ms before `main`,
140 ms in picocli, 45 ms for the first native call, and with TLS about 100 ms for checking the key against the certificate.

The permit was acquired in `main`, after 235 ms of each start: 23 s of CPU time for 100 workers before the first could proceed. The launch script now acquires it, with one permit per two CPUs.

| Dense, seed 1, one run each, otherwise idle 32 cores | First window, invoices/s | First tenth / half / all ready, s after the kill | Worst second, ms |
|---|---|---|---|
| `restart-storm` at 9c97c51 | 4,364 | Not recorded | 167 |
| The third row above, with one permit per CPU in the script (cores stolen until second 18) | 4,599 | 4.2 / 8.7 / 15.3 | 119 |
| 4f9ac14 without permits | 4,601 | 7.5 / 8.9 / 10.1 | 141 |
| **4f9ac14** | 4,840 | 2.3 / 6.5 / 14.2 | 96 |
| `reload-storm` at 9c97c51 | 4,375 | Not recorded | 145 |
| `reload-storm` at 4f9ac14 | 4,859 | 2.8 / 7.1 / 13.7 | 146 |
| `reload-storm --tls`, with the second row's build | 4,460 | 4.3 / 11.2 / 17.6 | 65 |

Both goals are still missed. Ten workers start per second, and the CPUs are 96% busy. Permits serve the first half earlier and the last worker 4 s later.

In the second of the kill, the exits of 300 processes take about 8 cores for 0.35 s, and in one run the leader still counted 55 of the workers as live after 0.5 s. Of the receipts sent 50 to 200 ms
after the kill, up to two thirds take over 70 ms, far more than the quarter whose worker died. The replacements start later, when hardly any is delayed. Whether the survivors wait for CPUs or the gateways for silent workers was not separated.

| Rejected; 4 to 8 workers each in one cluster, 27 requests/s per worker | CPU time of a start, ms | Of seconds 20 to 33, ms |
|---|---|---|
| Unchanged (two runs) | 944, 1,036 | 271, 295 |
| C1 only: SHA-256 needs C2 | 892, 960 | 239, 257 |
| C1 without profiling, by excluding all but the security packages from C2 | 1,170 (second run) | 272 |
| Less inlining | 938 | 301 |
| Thresholds three times higher | 932 | 350 |
| Huge pages | 940 | 257 |
| Netty's pooled allocator, without recycling | 928 | 262 |
