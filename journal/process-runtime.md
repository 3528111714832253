# Serving a model's own program

## Problem

Teams have Python with preprocessing, and want to send a JPEG instead of 4 MB of floats. Such a program knows nothing of slots, starts
children, and may ignore a cancellation.

## Design

The model process becomes a supervisor: it unpacks the archive, starts the program, and translates each request to the Open Inference
Protocol over HTTP on a Unix socket. The worker sees one more model process, so cancellation and the checks of inputs are shared.

| Decision | Rival, not built |
|---|---|
| A supervisor between worker and program | The worker as the HTTP client saves two wake-ups. But nothing would kill the program's children after `SIGKILL` of the worker |
| The tree stays in the worker's process group, and is listed through `/proc/PID/task/TID/children` | A group of its own makes one `kill` enough, but a signal to the worker's group would miss it |
| The supervisor adopts orphans, and gets `SIGCONT` instead of `SIGKILL` when the worker dies | A PID namespace needs privileges |
| HTTP, with binary tensors if the program offers them and JSON otherwise | gRPC would put Netty and protobuf in every model process |
| ZIP, with the JDK's reader | tar needs a library, and has links, which are the usual way out of a directory |

The program is bound to the CPUs of the supervisor's running request threads, which the worker binds to their slots. The tree is listed only
when that set changes, and at a suspension. A request's reported CPU time is the time for which it held a slot, because a tree's time cannot be
divided among its requests; so a gateway cannot tell a starved program from a slow request.

## Cost per request

The goal is 1 ms above a direct call. `benchmarks/worker/process_overhead.py` compares the worker's service time for `examples/process` with a direct
call of its function. Each cell is the median and range of three means, of 300 sequential requests (100 at 130 KB, 30 at 810 KB). The three versions
ran at the same time and rotated over three sets of four CPUs, on a 32-core virtual machine with a load average of 60. An idle machine was not measured.

| Input | Direct, ms | Added before, ms | With the new supervisor | And without `http.server` |
|---|---|---|---|---|
| 1 KB, requests 1 to 300 | 0.4 to 0.5 | 2.8 (2.2 to 3.1) | 1.9 (1.7 to 1.9) | 1.6 (1.1 to 1.6) |
| 1 KB, requests 301 to 600 | 0.4 to 0.5 | 2.2 (1.6 to 2.2) | 1.4 (1.0 to 1.5) | 1.1 (0.9 to 1.4) |
| 1 KB, requests 901 to 1,200 | 0.3 to 0.5 | 1.6 (0.9 to 1.6) | 0.8 (0.7 to 1.2) | 0.8 (0.8 to 1.0) |
| 130 KB | 5.7 to 7.1 | 2.4 (2.2 to 2.6) | 2.4 (2.0 to 2.6) | 2.1 (2.1 to 2.1) |
| 810 KB | 31 to 41 | 4.5 (1.5 to 6.2) | 1.4 (1.4 to 4.0) | 3.0 (0.7 to 4.9) |

The goal is met for small inputs after about 900 requests, and missed otherwise. At 810 KB the function's own variation exceeds the differences.

- Early requests: the benchmark's worker is new too, and uses 2.8 ms of CPU time for each of its first 300 requests against 0.55 ms later. The
  supervisor's thread uses 0.6 ms against 0.33 ms. A new replica on a warm worker was not measured.
- Large inputs cross two sockets. The supervisor's thread uses 0.74 ms at 130 KB and 1.2 ms at 810 KB, down from 1.1 and 1.7 ms. Shared memory would
  avoid the copies, but a stock server cannot use it.

### Where the supervisor's time went

A request reads nothing in `/proc`, and in `perf` the affinity call and the check for changed files take 1% each. Two thirds of the samples were in
Java code. Most methods run once per request, so they were interpreted for 200 requests, and then kept C1's profiling counters until C2's threshold of
100,000 calls. With the options below the profile is flat: 38% is in the kernel, and no Java method has more than 1%.

CPU time of the request thread in ms, from single runs on shared CPUs. The last column is a JSON-only program that echoes 150,528 floats.

| Version | Requests 1 to 300 | Requests 601 to 900 | Large JSON |
|---|---|---|---|
| Before | 1.8 | 0.91 | 150 to 170 |
| One pass over the response, buffered JSON writer | 1.8 | 0.95 | 145 |
| That, and C1 after 2 calls | 1.0 | 0.83 | 150 |
| That, and C1 without C2, at the default threshold | 1.6 | 0.59 | not measured |
| That, and both (chosen) | 0.64 | 0.55 | 200 to 245 |
| Rejected: C1 after 2 calls, C2 with the `C1Profile*` options off | 0.75 | 0.59 | 205 |
| Rejected: C1 after 2 calls, C2 after 200 | 1.05 | 0.47 | 110 to 130 |

The last costs over 3 s of compilation and 18 MiB. The chosen options have two costs: a load takes 0.5 s more CPU time on the compiler's thread and
3 MiB, and large JSON tensors take about a third longer in the supervisor. Those need the binary extension in any case. Gson was a wrong guess: the
changes to the JSON code gained nothing measurable on small messages.

In the example, `http.server` parsed the headers with the `email` package. Splitting the lines directly saves Python about 0.2 ms of CPU time.

## Long JSON texts

Gson copies a value to the heap, and an exhausted heap ends the supervisor with all its requests. `BoundedJsonReader` fails the one request after
2 MiB of a value, and texts are converted under a lock, so the number of slots does not multiply the heap that they need.

## On an idle machine

One run of `process_overhead.py` at 4e4138b, on eight CPUs. The pool added 0.94 ms to the first requests of 1 KB, and 0.47 to 0.61 ms
to later ones. It added 1.25, 1.09 and 1.31 ms at 130 KB, and 3.7, 0.0 and 3.2 ms at 810 KB, where the direct call itself varied
by 4 ms. So the goal of 1 ms holds for small inputs only.

## The worker's keys

A program ran with the worker's user, so a path traversal in it could return the worker's TLS key. The supervisor's main thread now enters a
Landlock domain before it starts the program. Only reading files is restricted, so that programs which use the host's interpreters and data keep working.

- Landlock has no rule that denies. There is one that allows for each sibling along the path to a key, so a file that is created later in one of those
  directories is unreadable. That also covers a rotated key. It broke one test, whose pipe lay there.
- The socket's path through `/proc/PID/cwd` stopped working, because the process's first thread is outside the domain. It now names the restricted thread.
- I expected the domain to hide `/proc/PID/environ` of the worker. Root still reads it.
- A hostile program could trace the restricted thread or change the installation. Stopping that needs another user.
