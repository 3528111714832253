# A runtime for Python

## Problem

A pickled scikit-learn pipeline needed a hand-written HTTP server. A plain Python model of 160 µs behind such a server cost the pool 2.3
times its own CPU time without batching, and each server had to get forking, cancellation and binary tensors right by itself.

## Design

The supervisor of the [`process` runtime](process-runtime.md) stays, with its sandbox, memory limit, preemption and checks of the
archive. HTTP is replaced by frames that carry the pool's own tensor encoding, and the server by an adapter of the project.

| Decision | Rivals, not built |
|---|---|
| One interpreter process for each running request | Threads share the GIL, so a replica could use one slot, and every `predict` would have to be thread-safe. CPython inside the JVM has the same lock, and ties the pool to one `libpython` |
| Interpreters are forked from a process that has loaded the model and never runs a request | Loading in each takes 2 to 3 s and the whole memory again for PyTorch |
| If the load leaves a thread or a descriptor, each interpreter loads for itself | Always forking gives wrong answers: forks share a file's offset, so a `seek` and a `read` of two requests mix. A thread pool without its threads may hang |
| A cancelled request's interpreter is killed, after the time that a replacement takes | An exception from a signal handler does not stop native code, and can leave the model's state half changed for later requests. Killing at once would turn every lost hedge into a fork |
| The worker knows how many interpreters fit, and queues the rest | A request that waited inside the process would hold a slot. With [pipelines](pipelines.md), that deadlocks against parents that need the slot to end |
| Beyond the memory limit, the largest interpreter is killed, and the others' mean size sets their number | Killing the replica, as for a program, would repeat itself: forks copy the pages of the objects that they touch, so a model that fits once may not fit once for each slot |
| The adapter copies each input | Tensors in a frame are not aligned, and libraries expect writable, aligned arrays |

A model that is one file reaches the adapter as its standard input and stays in memory, so no unverified copy on the disk exists.
Interpreters from conda lack `os.memfd_create`, which the first test run showed; the adapter calls it through `ctypes`.

## Sequences

The worker already hands short requests over together. The first version passed them on to the interpreter one at a time, which cost two
context switches each, and left both sides' caches cold. Now they go in one frame. Their results could not simply return in one, because a slow request must not
hold up the finished ones: the supervisor has to know which request is running when the worker splits the sequence. So the adapter
writes each result to a pipe on which nothing waits, and starts no request after 3 ms. The supervisor reads the pipe when the last
result arrives on the socket, or every 4 ms. Shared memory would save that system call, but Python has no memory barrier.

CPU µs per request for a perceptron in plain Python, with a gateway and a worker of two slots on two CPUs of a busy machine, and 160
requests in flight. Three runs each, not alternated.

| | Supervisor | Interpreters | The model in-process | Requests/s |
|---|---|---|---|---|
| One request at a time | 34 to 39 | 202 to 209 | 158 to 171 | 3,600 to 4,300 |
| Sequences | 17 to 20 | 179 to 196 | 161 to 175 | 5,800 to 6,900 |

The first row's gateway was still compiling, so only its first two columns are comparable.

## Totals

The pool and Ray Serve 2.54 (`serve.batch`, direct ingress) had the same two CPUs, at different times, and a C++ load generator that is not part of this
repository had a third. The machine was busy: the model alone took 130 to 175 µs. No answer was wrong.

| | Requests/s | CPU µs: gateway + worker + supervisor + interpreters | Over in-process (goal 1.6) | Over Ray Serve (goal 2) |
|---|---|---|---|---|
| Ray Serve, three runs | 3,900 to 4,300 | 464 to 508 in all | 3.2 | |
| `max_batch_size: 64`, three runs | 8,300 to 9,500 | 21 + 12 + 8 + 162 | 1.23 (1.15 to 1.23) | 2.1 |
| No batching, six runs | 5,400 to 6,900 | 50 + 23 + 19 + 183 | 1.79 (1.42 to 2.00) | 1.5 |

Without batching the goals are missed. The adapter and the supervisor add about 40 µs, and the gateway and the worker 55 to 75. The gateway's part fell
to 32 to 35 µs in the last run of each series, probably as its own warm-up ended; that was not isolated.
