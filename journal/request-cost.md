# What a request costs in the worker and the model process

## Problem

A request to a synthetic model that only sleeps cost about 1 ms of CPU time in the worker and its model process. In
`month-end-tight-cpu` that was 13.5 cores for 14,000 requests/s. At saturation, a perceptron cost 3.8 times its in-process
CPU time, and a Python program 10.6 times.

These are two different problems. At 20 to 140 requests/s, every request wakes on cold caches, in code that never reaches
C2: the path that takes 80 µs in a saturated worker takes 550 µs. At saturation, the wake-ups and the quality of C2's code count.

All figures are from a shared virtual machine with Sapphire Rapids cores, without hardware counters. Variants of one
table ran side by side, with the method of `benchmarks/worker/request_cost.py`. Absolute values drift by 20% between tables, and identical variants in one table
differ by 1 to 3%. Comparing workers behind a real gateway was useless, because it divides the requests unevenly.

## Low rates

A worker's profile is flat: 62 to 70% Java, 15 to 19% kernel, and no method above 1.1%. The cost follows the number of distinct
methods and pages that a wake-up touches, so I removed layers instead of tuning loops.

| Change, each measured by itself; 120 to 140 requests/s per worker, a third per model process | µs per request |
|---|---|
| `ModelConnection` uses its socket directly, without a Netty channel; that build also had pooled large buffers and the timer wheel | Worker 679 to 605 |
| Huge pages for the worker's heap and code, with fewer tier notifications | Worker 477 to 405, for 3 MiB |
| `ModelChannel` calls the C library instead of a `SocketChannel`, and the meter allocates nothing | Model 473 to 444 |
| C2, and so the SHA-256 intrinsic, for synthetic models of every size | Model 454 to 348 |
| No C1 profiles in synthetic models | Model 348 to 263 |

The intrinsic is compiled after 2 MiB of inputs. After 128 KiB, 300 new replicas would each run C2 in the first seconds of a surge, to gain 20 µs per request.

A thread that blocks in `read` on a Unix stream socket is also woken when the peer consumes its last reply, because readers
and writers share one wait queue. Slot threads made 3.3 context switches per request in a small `month-end-tight-cpu`. They now wait in `poll`, whose wake-ups are
filtered by event. That, the cached slot counts of `SlotScheduler` and the shortcut of `ProcessThrottle` were not measured by themselves.

| Rejected | Worker, µs | Why |
|---|---|---|
| C2 after 2,000 calls, with profiles and speculation | 632 to 356 | It compiles for 3 s more and takes 24 MiB, which pays after about 12,000 requests. A worker of `month-end` gets 2,500 |
| C1 only | 394 to 371 | Hashing and saturation need C2 |
| Deeper inlining in C1 | 605 to 558 | 2.3 times the compilation, and 11 MiB |
| Replaying the training's profiles; no recycler; Netty's pooled allocator | No change | |
| Huge pages in model processes | Model 175 to 166 | 3 MiB for each of 1,600 processes |

I had expected timers and idle wake-ups to matter. They are 6% of the loop's time at 25 requests/s.

What remains in the worker is about half Netty and TLS on the gateways' links, a fifth the kernel, and a quarter the endpoint, the
scheduler and protobuf. A link that called the TLS engine and the socket directly might save a fifth, judging by the profile. It would be a second implementation of links, and was not built.

## Saturation

### Sequences

A slot waited for a round trip through the worker's loop between two requests, and each request paid for two wake-ups.

| Option | Assessment |
|---|---|
| The process takes offered requests from a shared queue, and the worker revokes them | Not built. It saves the slot's wait, but every result still wakes the worker, and the scheduler would no longer know what has started |
| **Hand over the queued short requests as one batch, and run them one by one** | The scheduler, the gateways' queue depth and the handling of crashed or overrunning batches exist already for `batching` |

With sequences, `mlp` went from 3.45 to 2.3 times its in-process CPU time, and the worker's part from 80 to 33 µs. The length follows the
measured cost, up to 2 ms, so a model of more than 1 ms never has one.

I first left slow members to the gateway, which breaks up an overrunning batch, and my trial with a deadline of 1 s showed no failure. That was wrong for shorter
timeouts and for memory; [the bug's file](bugs/sequence-shares-fate.md) has the split that a sequence needs.

### Inlining

The worker runs without C1's profiles, for the sake of low rates. C2 then takes every call site for cold and inlines almost nothing.

| Worker | `mlp` at saturation, µs | 140 requests/s, µs |
|---|---|---|
| No profiles | 35 to 38 | 405 |
| All profiles | 14 to 20 | 532 |
| Call counts only | 17 to 19 | 440 |
| **No profiles, `InlineFrequencyRatio=0`** | 16 to 17 | No change; up to 20 more in the compilers |

ONNX processes and supervisors keep their profiles (`mlp`: 140 µs without, 106 with). Their C2 threshold fell from 100,000 calls to 20,000.

### Not built

- **Shared memory for large tensors.** For images of 600 KB, all copies of the sockets in the gateway and the worker were 1.4% of the
  samples, and the two between worker and model less than that. Java code on cold caches cost several times as much. Shared memory would also need its own accounting against `memory`.
  Large frames are no longer cleared before they are read, and inputs above 64 KiB leave the worker from the buffers in which they arrived.
- **A longer period for `MemoryMonitor`, or more arenas.** The monitor had 0.05% of the samples, and there is one arena for each slot already.

## Programs

A program runs on the CPUs of the slots that it holds. That set changes twice per request, and each change listed the whole process tree: 229
system calls. `ProgramThreads` now keeps the list, which the monitor renews every 100 ms while the program is active, and a preemption at once. A change is
one call per thread, for each batch. Narrowing the set lazily would save most of the remaining 10 µs per request, but would let a program use slots that it does not hold.

The supervisor also uses the C library's socket calls, parses a response's id once, has C2, and has a young generation of 4 MiB.
Together these took it from about 960 µs to 85 µs per request; they were not measured separately.

A program's threads may work for any of its requests, so `ProgramMeter` divides their CPU time and their time in run queues by the slot time of the last
100 ms, and each request gets those shares. Reading every thread's counters for each request would cost as much as the listing did. Threads that only wait for one
another keep their slots busy, so their waits leave no remainder and cause no pressure.

## Results

`request_cost.py`, one run for each rate on busy CPUs, in µs per request for each third of 60 s. The compilers' time is in parentheses.

| Requests/s per worker | | 0.4.0 | 8f1fcdb |
|---|---|---|---|
| 140 | Worker | 620 (139), 532 (17), 520 (26) | 501 (125), 408 (25), 399 (15) |
| | Model processes | 542 (100), 428 (5), 408 (0) | 307 (106), 191 (2), 188 (1) |
| 25 | Worker | 1,593 (710), 958 (131), 886 (91) | 1,438 (675), 788 (149), 723 (40) |
| | Model processes | 813 (285), 656 (134), 581 (88) | 597 (299), 403 (151), 321 (91) |

Real models without `batching`, over gRPC with a gateway on one CPU and a worker on two, before the split existed. Each figure is the median of three to five
intervals. The first run shared its CPUs with a build; the second is at e9252f1 on a quieter machine. The other changes of the gateway count in these too.

| CPU time over in-process | 0.4.0 | Two runs | Goal | Gateway + worker + model process in the second run, µs; in-process |
|---|---|---|---|---|
| `mlp` | 3.8 | 2.10, 1.81 | 1.7 | 25 + 18 + 93; 74 |
| `trees` | 3.8 | 1.81, 1.91 | 1.7 | 37 + 23 + 146; 108 |
| `python` | 10.6 | 3.60 (12 in flight, first seconds), 2.15 (64 in flight) | 1.6 | 48 + 30 + 57, and 227 in the program; 169 |
| `minilm` | 1.25 | 1.18, 1.13 | 1.08 | 1,350 + 263 + 12,836; 12,793 |
| `image` | 1.45 | 1.26, 1.28 | 1.15 | 2,535 + 802 + 17,275; 14,525 to 16,364 |

No goal for CPU time is met. At 200 requests/s, `mlp` took 0.73 and 0.48 ms longer than in-process at the median; the goal is 0.7.

- For `python`, the program alone takes 1.3 times the function, for HTTP and JSON. It served 4,400 to 5,200 requests/s on three CPUs. Ray Serve, which batches, served 6,250 on three
  CPUs in another run, at 2.9 times in-process. Twice its rate would leave 240 µs for the whole request, which is about the program's own time.
- For `minilm` and `image`, the model process costs 0 to 3% more than a minimal C++ server does (13,100 and 16,800 µs). The rest is the gateway and the worker at 110 to 160
  requests/s, on cold caches. In the second run the gateway was also still warming up; it took 430 and 1,250 to 1,550 µs otherwise.

## 500 requests a second

At this rate, a worker has had 67,000 requests after 135 s, so C2 is worth more than at 140. It needs profiles, though: without them it gains little.
Side by side, in µs per request for each third, with the compilers' time in parentheses:

| Worker | 500 requests/s for 135 s |
|---|---|
| No profiles, C2 after 100,000 calls | 312 (50), 281 (17), 254 (38) |
| No profiles, C2 after 10,000 calls | 266 (178), 232 (7), 218 (3) |
| Profiles and speculation, C2 after 10,000 calls | 243 (200), 173 (5), 161 (2) |
| C1 only, with deeper inlining | 291 (27), 280 (2), 265 (2) |

Without speculation, the third row is 5% slower. A model process gains 28% from the same options, for 1.3 s of compilation; deeper inlining or huge pages gain it 5% each.

Profiles cost a worker with few requests 30%. To avoid that, I replayed a longer training run: a method that the training has compiled then starts at C1's tier without profiles, and
`Tier2ProfileDelayFactor` delays its profiling. At 140 requests/s that was as fast as no profiles, but small methods reached C2 within a minute, for 1.8 s more in the compilers, and each start compiled 1,500 methods eagerly. It was not kept.

## Trying to halve the cost in `ledger-scale`

At scale 0.25, the workers used 8.5 cores and the model processes 6.7, for about 21,000 results a second. The goal was half of that. **It is missed: the changes below gain 4 to 8%.**
The figures of this section are from virtual machines with AMD EPYC cores, which other work kept busy.

### The floor

| For one small request that starts at once | Worker | Model process |
|---|---|---|
| Wake-ups | 2: the dispatch and the result | 1, and 1 more for a model that waits |
| System calls | 6: a wait, a read and a write for each wake-up | 4: `poll`, `recv`, the thread's CPU clock and `send`; and the wait |
| Copies of the input | 4: from the socket, the decryption, to the write buffer, to the socket | 1 |
| Above that, in 0.5.0 | A start notice; `schedstat` opened for each late dispatch; probes and preemptions | The wake-ups of probes and preemptions |

So the path was within a few calls of its floor. What makes it expensive is that every wake-up finds cold caches. A C program that makes only a model process's system calls takes 45 to 65 µs
per request, beside model processes that take 160 to 200 µs. In a worker whose code C2 has compiled, a request takes about 220 µs: 44% in the kernel, 39% in Java, and 16% in BoringSSL, the C library and the JVM.
Halving a worker's cost would thus leave almost nothing for its own code.

In the surge of the full scenario, the workers' loops used 6.2 cores, their compilers 0.9, and their I/O threads 0.5. The request threads of 414 model processes used 4.0, their main threads 0.8, and their compilers 0.3.
Half of the request threads' time was in processes that used under 2% of a core, whose code stays in C1.

### What was changed

| Change | Measurement | Gain |
|---|---|---|
| A short request's result replaces its start notice | `request_cost.py --mix ledger --rate 350`, two workers each, last third | 256 and 259 µs to 246 and 244 in the worker; 1.95 messages per result to 1.27 |
| The slot scheduler skips idle replicas that have a share, and adds their credit when they return | Not separable from the noise with seven models | Its scans were about 6% of the loop in the scenario's profile |
| Tensors and frames use only a few absolute methods of `ByteBuffer`, and no `clone` | Four or five processes each at 200 requests/s, the last quarter of two runs | 189 to 181 µs and 161 to 156 in the model process, and 197 to 164 and 176 to 162 in the quarter before; a fifth less compilation |
| Unless slots are bound to CPUs, the first idle thread gets a request. A resumption does not wake a thread that is going to wake anyway | Not measured by themselves | |

All of them together, against the same commit without them:

| | Without | With |
|---|---|---|
| `ledger-scale` at scale 0.035 for 40 s, both at once on eight CPUs each, two runs: cores of the workers | 1.65, 1.68 | 1.59, 1.57 |
| Cores of the model processes | 1.26, 1.42 | 1.21, 1.30 |
| A gateway's µs per attempt | 499, 503 | 489, 490 |
| Receipts in time | 99.93%, 98.84% | **99.38%**, 99.31% |
| Fast models in time | 97.0%, 94.0% | **95.5%, 93.1%** |
| Shared models in time | 90.0%, 80.9% | **85.2%, 80.1%** |
| `request_cost.py --rate 25` against 0.5.0, two workers each, last third: worker, µs | 1,157, 1,128 | 1,161, 1,145 |
| The same: model processes, µs | 385, 378 | 351, 365 |

The scenario overloads eight CPUs, and its shares differ more between the two runs than between the variants. But they were lower with the changes in five of six pairs, and in an earlier pair of runs beside unequal other load. So I compared a 1 ms model with a deadline of 50 ms in virtual time, over ten seeds.
With three patterns of stalls, it missed 0, 0.008 and 0.214% with every start notice, and 0, 0.014 and 0.195% without. That shows no clear loss, but does not exclude one on real hosts.

### The delayed start notice

A dispatch names how long the worker may delay its notice: the upper bound of the service time and 1 ms, but at most a sixteenth of the request's remaining time, and at most 16 ms. The gateway extends its timeout by as much, so it notices a
stopped worker that much later. Only models whose cost is about half of that limit or less get a delay, and an unproven version gets none. Every reply other than a result is still preceded by the notice, so the rules for crashes are unchanged.

My first version also delayed the notice of a dispatch that had arrived late. With event loops that lack CPU time, the critical model of `CpuShortageTest` then missed 0.51% instead of 0.40% over twelve seeds, because that notice is also the
earliest report of the worker's pressure. Giving the round-trip estimate its lost sample back did not help. A late dispatch now gets its notice at once, and the model misses 0.38%.

### Tried without a gain

| Model process at 100 to 200 requests/s | µs per request; unchanged | Cost |
|---|---|---|
| Deeper inlining in C1 | 177; 185 | 0.3 s more compilation, and 7 MiB |
| Less inlining in C1, or none | 205 to 297; 198 | |
| C1 without any counters | 179; 185 | No intrinsic for hashing |
| Huge pages | 181; 185 | 2.4 MiB |
| Only C2, after 300 calls | 118; 185 | 1.1 s more and 15 MiB, which pays after about 16,000 requests |
| C2 for the request loop's root method alone, with everything inlined | 220; 169 | The path exceeds the size of one compilation, and the rest keeps C1's slow profiles. 12 MiB |

| Worker at 450 requests/s for 75 s | CPU time with its compilers, s; unchanged: 14.4 | Last fifth, µs; unchanged: 227 |
|---|---|---|
| C2 after 1,500 calls instead of 6,000 | 14.5 | 224 |
| Also without C2's loop optimizations | 14.3 | 230 |
| Also with the default limits of inlining | 18.5 | 223 |

In another run, shallower inlining, replaying the training's profiles, and C1 alone left the last fifth at 323, 294 and 423 µs, against 287. Of 901 compilations by C2, only 47 were discarded after a trap, so fewer traps would save little.

Links that call BoringSSL without Netty's pipeline were not built. The profile puts those layers at 5 to 8% of a worker's loop, not at the fifth that I had estimated above. Pipes or shared memory in place of the Unix sockets would save
the `poll` and the socket buffers, about a tenth of a model process's time, but no wake-up.

### What stands in the way

The cost is the number of wake-ups times the code that each one runs, and one process for each model keeps its own copy of that code. The changes that would halve it are a model process whose request path is compiled ahead of time and shared between
processes, which Java 25 cannot do, or several requests for each wake-up, which at 550 requests/s for each worker costs a 1 ms model more latency and slot time than its own computation.
