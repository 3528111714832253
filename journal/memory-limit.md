# A limit on a model's resident memory

## Problem

The first design sampled the resident size every 500 ms. A model with 64 MiB reached 815 MiB before it was killed. Releases up to
0.4.0 therefore set `RLIMIT_DATA`, which needs no privilege and makes an allocation fail, so that one request fails and its replica lives.

That limit counts private writable mappings, whether or not they are touched, and the JVM of an ONNX replica shares it with the model:

| Effect | Evidence |
|---|---|
| A NumPy program with 34 MiB resident lost 30 of 30 concurrent requests | OpenBLAS maps 128 MiB for each concurrent call |
| A threaded server could not start its threads, and a JVM not its heap | [thread-stacks-exhaust-memory](bugs/thread-stacks-exhaust-memory.md) |
| An operator could take the JVM's last allocation, despite a reserve, a ballast and a sample every 2 ms | [onnx-operator-exhausts-memory](bugs/onnx-operator-exhausts-memory.md) |
| Freed memory counted, so every large tensor needed a fresh mapping | [onnx-tensors-remapped](bugs/onnx-tensors-remapped.md) |
| Nothing reserved a load's peak | A model of 320 MiB peaked at 735 MiB; with `memory.oom.group`, the kernel kills a whole container |

## Options

Only the chosen ones were built. The reasons against the others come from reading and reasoning.

| Option | Why not, or why |
|---|---|
| A cgroup for each replica | Exact, but containers rarely get one to delegate, and its answer to an ONNX request is a kill |
| `RLIMIT_DATA` with an allowance for stacks and buffers | Every library has its own reservations, so there is no right number |
| ONNX Runtime's arena with `max_mem` | Its free memory can be released only by whole regions, so fragmentation would fail valid requests. It does not cover strings |
| An `OrtAllocator` in Java | It cannot throw, and a tensor does not check for null |
| glibc's heap with high thresholds, and `malloc_trim` at the limit | That does not release the top of a secondary arena, and nothing would refuse one huge tensor before its operator writes it |
| Samples on a CPU clock, and a heap of our own for tensors (**chosen** for ONNX) | See below |
| Samples that follow the remaining room (**chosen** for programs) | See below |

## Design

Touching a page costs CPU time: at most about 4 bytes become resident per nanosecond. So a process with room for N bytes needs no sample
until it has used N / 4 ns of CPU time.

**ONNX.** `MemoryMonitor` sleeps on the process's CPU clock, so an idle replica is never sampled, and a busy one with 256 MiB to spare every
64 ms. An operator cannot be stopped while it writes a tensor, so tensors of 64 KiB or more are admitted when they are allocated. They come
from `TensorHeap`, a first-fit allocator in one reserved range, whose pages stay resident for the next tensor of any size until the limit needs
them. `AllocationHook` stays, because only a failure inside `operator new` becomes a C++ exception. The ballast, the JVM's reserve, the
committed code cache and the worker's allowances are gone, because no allocation of the JVM can fail any more.

- A wrong guess: ONNX Runtime 1.32 does not allocate tensors with `posix_memalign`, as its older sources do, but with the aligned
  `operator new`. Its `posix_memalign` calls are MLAS's buffers for each thread, which must not be redirected.
- Freed strings stayed resident at the end of a slot's malloc arena, which `malloc_trim` does not shrink, as a C program confirmed. That
  is the likely cause of one small request that failed in a test. Each request now ends by freeing a block that is large enough to shrink its arena.
- With three `ZipMap` batches that were too large at once, the first version also failed 16 of 631 valid requests of 2.5 MB. Requests below
  8 MiB now get their tensors while a stopped one ends, and none of 1,185 failed. No replica crashed in 480 such batches.

**Programs.** Every 100 ms, the model process reads the CPU clocks of the program's processes. Only if they have moved does it list and
measure them, and then as often as the room requires, for at most 2% of a CPU. Timers on those clocks would remove the idle wake-ups, but
miss a child that is forked between two scheduler ticks; a longer period would let such a child take gigabytes. An excess now kills the
replica, where a failed allocation used to fail one request. A JVM sizes its heap by the machine, and would fill it with garbage, so it gets
`-XX:ErgoHeapSizeLimit`.

The allowance for inputs stays, in a smaller form. A program's allocator may keep freed memory, so the allowance outlasts its inputs as far
as the program has grown. The sum of resident sizes counts pages that forked workers share several times, so only when it is too large are
the slow proportional sizes read.

**Loads.** `LoadReservations` reads what the cgroups and the machine have left, and subtracts what each replica may still add to its resident
size. A sum of nominal sizes alone would miss the worker's own buffers and other processes, and would refuse every load on a worker whose
`--memory` is deliberately too high. A load that does not fit alone is limited instead of refused, because most need far less than their bound.
The tests use files in the layout of both cgroup versions; no real cgroup was exercised.

## Measurements

CPU time of the model process per request, in ms, with the default `memory`, two slots and three CPUs of a busy machine. Three runs each, alternating.

| Model | 0.4.0 | Now | Now, with one malloc arena |
|---|---|---|---|
| PP-OCRv4 detection, 640 x 960 | 718, 623, 848 | 171, 138, 231 | 211, 181, 172 |
| MiniLM, 8 to 64 tokens, two at once | 13.3, 11.3, 11.7 | 10.1, 11.7, 11.1 | 11.5, 11.2, 10.3 |
| A loop of 2,000 tiny steps, two at once | 9.0, 6.3, 7.6 | 7.1, 5.3, 6.2 | 7.9, 7.9, 8.2 |

The heap gives the fourfold gain for large tensors, and lowers the peak resident size from about 260 to 184 MiB. An arena for each slot gains a
fifth for small ones. The differences for MiniLM are within the noise.

| | 0.4.0 | Now |
|---|---|---|
| A Python program's supervisor, CPU ms per request (two runs) | 0.33, 0.29 | 0.33, 0.32 |
| The same while idle, CPU ms per second; the server polls twice a second | 8.9, 8.5 | 2.8, 3.0 |
| Its monitor alone, beside a server that never wakes (one run) | | 1.4 |
| Peak beyond the limit of 128 MiB with three `ZipMap` batches at once, worst of 40 rounds | 37 MiB | 101 and 143 MiB |

The last row is the price: the limit is [no longer the kernel's](bugs/memory-not-strict.md). PyTorch 2 and a JVM server each gave 90 of 90 results
on three slots, with the default `memory` and with the 328 and 337 MiB that `plan` printed.

## Other causes of false alarms

| Cause | Fix |
|---|---|
| Outputs were copied to a heap of 1 GiB, which had no reason to collect | Outputs and strings stay in native memory. The heap is 32 MiB |
| ONNX Runtime keeps a memory pattern for every input shape | Patterns are off. 24,000 shapes now add under 1 MiB. Their cost in speed was not measured |

`oom_score_adj` can be raised without privileges: 1000 for bulk models and 750 for standard ones, while critical ones keep the worker's.
