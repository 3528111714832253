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

`benchmarks/worker/process_overhead.py` compares the worker's service time for `examples/process` with a direct call of its function. Means of 300
sequential requests, in two runs on four CPUs of a 32-core machine whose other cores were overloaded; the largest input ran in one. The goal was 1 ms.

| Input | Direct, ms | Added by the pool, ms |
|---|---|---|
| 1 KB, requests 1 to 300 | 0.52 to 0.54 | 3.2 |
| 1 KB, after 900 requests | 0.41 to 0.56 | 1.2 to 1.8 |
| 130 KB | 3.9 to 7.5 | 1.8 to 2.5 |
| 810 KB | 38 to 43 | 1.0 to 3.3 |

The goal is missed. Per warm request of 1 KB, the supervisor's thread used 0.7 to 0.8 ms of CPU time, and Python's `http.server` and JSON about 0.45 ms
beyond the function; four wake-ups are the rest. Those CPU times are from a third run, on shared CPUs. An idle machine was not measured.
