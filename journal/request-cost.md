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
measured cost, up to 2 ms, so a model of 1 ms or more never has one. I sent six requests of 1.5 s among 10,000 short ones to a
program with two slots and a deadline of 1 s. No short request failed: the gateway broke up the overrunning batches.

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
