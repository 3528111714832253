# Many small models in one process

## Problem

A pool with a model for each customer holds thousands of replicas of about 100 KB. With a process each, one cost 31 MiB, 500 ms of CPU time and 307 ms
until its first result. A C++ program that holds all sessions needs 0.6 MiB, 2.6 ms and 2.4 ms. On one machine, loading stopped at 1,083 replicas, whose threads had reached the kernel's limit.

## The two designs

Both are kept, behind `isolation`. A [spare process](spare-process.md) hides the start of one load, but not of the next one within a second, and saves no memory.

`benchmarks/onnx/density.py --count 60 --pause 1`, one run each, with all nodes and the client on three CPUs of a shared Intel Xeon virtual machine. CPU times are those of the worker and its processes.

| | A process each, with spares | Shared |
|---|---|---|
| First result from the disk cache, a second apart: median; p99 | 325 ms; 801 ms | 19 ms; 37 ms |
| CPU time of such a load, with a new worker's compilation and its idle second | 720 ms | 31 ms |
| Memory for each model | 27 MiB | 0.36 MiB |
| Threads with 60 models | 1,088 | 73 |
| Zipf traffic on the resident models: p99; CPU time for each request | 24.8 ms; 1.23 ms | 7.9 ms; 0.37 ms |

Sharing wins on warm traffic too, because one JVM compiles the request path once and keeps it in the caches. It is therefore the default for ONNX models whose
memory is derived. An explicit `memory` may be far above the real size, and a stored one comes from an earlier release, so both keep their process unless they opt in.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What the planner counts | `memory`, as before. The derived value is the session's estimate, and a request gets 256 MiB on top | A measured size. glibc has no counter for each thread, and the memory is part of a version's identity |
| The estimate | 6 times the file and 0.5 MiB. Measured: an empty session 61 KiB, a perceptron 1.06 times its file, an OCR network 1.6 times, a forest 5.5 times | Twice the file, which a forest exceeds |
| `--max-models` | Counts processes | A higher default for all replicas: tiny models with their own processes would exhaust the threads again |
| Request threads | Any thread serves any model; up to four for each slot. The scheduler starts no batch without one | A thread for each suspended request, which fair sharing among 1,000 slow models would make 1,000 |
| Preemption within the process | The thread parks in the allocation hook, which nearly every operator calls | A signal could stop it with a lock of `malloc`. A lower priority cannot be undone without a privilege |
| Loads | On further threads, with the queue in the worker | A queue in the process: the worker would not know which loads a crash has interrupted |
| A request's memory | Large tensors exactly. Otherwise the smaller of the thread's page faults and the process's growth | One budget for the process, which drifts with fragmentation and blames the largest request whatever its limit |
| After a crash | The worker reloads in place, elastic replicas first and two standby ones at a time | Dropping them for the leader to reload, which would lose thousands of models while there is no leader |
| An archive | Quarantined | Its write detection ends the whole process |
| Freeing memory | At once, when the unload is queued | After the reply: a stopped bulk process would then delay a critical load |

Every request that the worker has sent when it notices a crash counts as executing, and a large process takes tens of milliseconds to die. A kill under load
quarantined up to eight models on four slots.

## What grew with the number of replicas

At 600 replicas a load cost the worker's loop 7.2 ms, and at 15,000 it now costs 0.9 ms. These changes were not measured separately, because each alone would have left the cost linear.

- The slot scheduler visited every replica several times for each request. It now visits those with work or a reserve.
- The residency, the replica table, the report and the policy excerpt were rebuilt for each change. They are now totals and deltas.
- The artifact cache listed and sorted its entries four times for each load, and started a thread that then stayed for a second.

## Wrong guesses

- I raised the heap limit of all model processes, so that any spare could become a shared one. The serial collector then lets garbage fill the whole heap before its first full collection,
  which counts against the memory of a model with its own process. A shared process now has its own options and its own spare.
- I set the limit to 50,000 replicas. Each takes 6 KiB of the worker's heap, in no single place, so the default heap ends near 28,000. The limit now follows the heap.
- I kept a spare beside a running shared process, whose start doubled the cost of the first 50 models. It is no longer replaced, so a crash now costs a process start.
  That and a warm-up with 300 loads took each of those 50 from 34 to 19 ms and from 0.94 to 0.24 MiB, and the very first result from 155 to 78 ms.

## The limit

With `-Xmx512m`, one worker held 25,000 replicas in 6.2 GiB, 74 threads and 178 descriptors. It loaded 317 a second on three CPUs that the other nodes and the client shared, at 4.2 ms each, and no request failed.

Beside a scan of cold models, the p99 of a critical model that takes 5 ms was as follows. All nodes shared the three CPUs, which 250 loads a second saturate, and the last run had other load on the machine.

| Loads a second | 50 | 150 | 200 | 250 | 100 |
|---|---|---|---|---|---|
| Without the scan; with it, ms | 9.3; 9.2 | 10.7; 9.6 | 8.6; 15.5 | 8.6; 54, and 4 of 1,500 refused | 13.9; 31 |

Four kills of a shared process with 600 to 4,000 replicas failed no request. In a fifth, on busy CPUs, the eight quarantined models' process starts delayed the recovery by 5 s, and 224 of 2,000 requests
were refused because too many models were loading. With memory for only 12 of 60 busy models, 464 were refused, most for lack of room. A reset connection would show which requests the dying process had never read, and so spare their models; that is not built.

## What remains

A new worker's first loads run in the interpreter. The first 50, half a second apart, cost 19 ms each, of which 6 are compilation and 3 the idle worker. Compiling that
code in advance would only move the cost to every worker's start.

A full collection of the worker's heap takes about 3.5 ms for each MiB that is live (one measurement, at 13 MiB). With 15,000 replicas that would be 0.3 s, once in some 15,000 loads. None occurred in these runs.

## A worker's start

With TLS it takes 1,100 ms of CPU time until the first replica, and I did not reduce it. Medians of five alternating starts:

| JVM options | ms |
|---|---|
| Unchanged | 1,104 |
| No early compilation of picocli, regular expressions, reflection and method handles | 1,129 |
| No huge pages | 1,170 |
| C1 only (not kept: hashing needs C2) | 1,015 |
| C1 thresholds five times higher (not kept: the first requests pay it) | 988 |

The largest item, about 250 ms with its compilation, is the JDK's first use of P-256, which builds a table of multiples of the generator. Checking the key in BoringSSL would not avoid it,
because the JDK also verifies the peers' certificates. Only a verifier outside the JDK would.
