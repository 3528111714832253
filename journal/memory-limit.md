# A hard limit on a model's memory

## Problem

A sampler read the resident size every 500 ms. A model with 64 MiB reached 815 MiB before it was killed, and healthy replicas were killed for
memory that was not theirs.

## False alarms

| Cause | Fix |
|---|---|
| Outputs were copied to a heap of 1 GiB, which had no reason to collect | Outputs and strings stay in native memory. The heap is 32 MiB |
| ONNX Runtime keeps a memory pattern for every input shape | Patterns are off. 24,000 shapes now add under 1 MiB. Their cost in speed was not measured |

## Options

| Option | Why not, or why |
|---|---|
| A cgroup for each replica | Exact, but needs a delegated tree, and its answer is a kill. Not built |
| `RLIMIT_AS` | Counts the address space that a JVM only reserves. Not built |
| `RLIMIT_DATA`, set from outside (**chosen**) | Counts private writable mappings, and needs no privilege. The allocation fails, so one request fails and the replica lives |

The limit is the process's size before the load, the model's memory, 64 MiB, and four times the most input that it has held. That last
part never shrinks: the allocator keeps freed memory, and a process above its limit would crash at the JVM's next allocation.

The first run of a 12 MiB string input with 24 MiB of outputs failed at 16 MiB of memory, which the sampler had never noticed. It made seven
copies; two of them were easy to drop.

The limit holds for each process, so a program's tree is also summed every 100 ms. The sum of resident sizes counts pages that forked workers
share several times, so only when it is too large are the slow proportional sizes read.

`oom_score_adj` can be raised without privileges: 1000 for bulk models and 750 for standard ones, while critical ones keep the worker's.
