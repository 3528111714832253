# A spare model process

## Problem

In dense `month-end`, the surge needs about 360 loads. Each began with a process start of 120 to 150 ms of CPU time, and its first hundred requests
took another 106 ms, mostly to link and compile. That is 90 CPU seconds on the ten or so cores that serving leaves, so the
[load budget](load-budget.md) spread the loads over 5 s or more, and the invoices reached 90% of their bound after 8 to 11 s.

`month-end` in virtual time, with 400 workers on one machine that starts 100 processes a second, shows that nothing else is in the way (one seed each, with spares outside the budget):

| Workers with a spare | Loads are ordered after | 90% of the bound after |
|---|---|---|
| 120 | 0.1 to 2.7 s | 5.2 s |
| All | 0.1 to 0.3 s | 3.6 s |

Of the 3.6 s, 0.125 s is [detection](placement-demand.md), 3.05 s the load, and 0.1 s the first results' compute time.

## Options

| Option | Why not, or why |
|---|---|
| A start that costs a tenth | A JVM takes 45 ms before `main`, and cannot fork. [Earlier work](start-permits.md) had already halved the rest |
| Load the next model into the evicted one's process | Free, and compiled already. But a model could leave code, threads or memory behind for the next. Not built |
| One spare for every runtime | The runtimes differ in JVM options, class path and `malloc` settings, and ONNX Runtime's initialization would stay on the path. Not built |
| One spare for each kind that the worker has loaded or prefetched (**chosen**) | Its command line is that of a new process, so nothing else changes. A worker has at most five, and usually one |

A standby load leaves the spare to an urgent one. A spare runs at the priority of a load, so without `CAP_SYS_NICE` a critical model starts its own process.

## Warming it

`benchmarks/worker/run ModelProcessBenchmark`, medians of seven, in ms of the model process's CPU time, on three CPUs of a shared Intel Xeon virtual machine:

| | Before the load | In the load | First 100 requests | Ready after, ms |
|---|---|---|---|---|
| New process | 0 | 145 | 106 | 121 |
| Spare, with one trial load and `-XX:+AOTReplayTraining` | 143 | 14 | 98 | 18 |
| Spare, with 512 requests over a socket of its own (**chosen**) | 421 | 5 | 31 | 15 |

I expected the replay to compile whatever a training run of 600 requests had compiled, which would have needed no code. It compiled 414 methods, against 411 without it:
a JVM with only C1 evidently records no profile. Requests from the worker would have warmed the same code, but on the event loop, at its priority.

## When to replace it

The workers of one machine all lose their spare in the same 100 ms, and would all see the same idle CPUs afterwards.

| Option | Why not, or why |
|---|---|
| At once, in `SCHED_IDLE` | Hundreds of starts [stall the exits of other processes](start-permits.md), and the priority cannot be raised without a privilege |
| A lock file for each machine | A paused worker would keep it |
| The load budget | The leader does not know whether a CPU is idle |
| Each worker waits for a random amount of idle time (**chosen**) | No coordination, and no start on busy CPUs |

The amount is uniform up to 150 ms for each worker of the machine, whose number the leader sends. Only the idle time beyond a quarter of the CPUs counts.
A worker with CPUs of its own thus has its next spare about a second after a load, and 400 share a little over two thirds of the idle time.

The first version counted nothing else. At full size, on a host that withheld 6 to 7 of the 32 cores, not one worker had a spare at the surge, and only 1.2 of 4.2 GiB had been prefetched: the ramp took 19.4 s (0.4.0: 30 s).
On a quiet host, 178 of 316 loads had a spare, and a tenth of all waited over 5 s for their process; the replacements then ran throughout the surge.
An idle CPU is the wrong condition: it may never come before the surge, and may come during it. The worker's own slots show the surge. So at least 10% of the CPUs count as idle, all idle time counts in proportion to the free slots,
and one in sixteen of a machine's workers may prefetch whatever its load. Starting the spare with the worker was rejected: its first load would take it, and a restart storm would pay for the warm-up.

`/proc/stat` does not show a cgroup's CPU quota, so there a spare's start competes like any load.

## The loads still need pacing

I first took a load with a spare out of the load budget, because it starts no process. At full size, on a quiet host, the ramp fell to 6.0 and 5.6 s, but 130 and 92 receipts were lost in the surge's first second, where 0.4.0 loses none.

An assignment, an eviction and a hand-over cost a worker about 16 ms of code that has hardly run before, on its event loop and its compiler, which both rank with the critical models.
With fifteen such workers on each CPU, the loop that also carries a worker's receipts was busy for some 200 ms, and the evicted processes, at a lower priority, took 0.5 s to exit. So nothing was gained by ordering all at once.

Now a load holds the budget until its victims have exited, spare or not. The pace thus follows the machine, and workers with a spare go first, because they return the budget sooner.
18 workers on one CPU, `month-end --scale 0.045 --tls`, one run each:

| | Receipt p99 in the surge's first second | Small models' p99 then | Hand-over, after the first assignment |
|---|---|---|---|
| Outside the budget | 168 ms, and 9 of 160 lost | 485 ms | 0.7 to 0.8 s |
| **Within it** | 42 ms, none lost | 90 ms | 0.1 to 0.5 s |

The workers' [start permits](start-permits.md) pace no model process, and remain too.

At full size, with 2 to 3 cores stolen from second 18 (one run), 330 of 331 loads had a spare and were assigned within 0.7 s. The surge's first second had a receipt p99 of 44 ms, the ramp took 6.4 s, and 21,017 invoices were refused.
The replicas were ready in time, but for ten seconds afterwards the machine used 8 cores more than later. The likely cause is that a worker's first 500 requests each take about 2 ms, their compilation included, and most workers have served fewer before the surge.
Warming a worker's own request path in idle time was not tried. The replacement of a taken spare now begins 50 ms later for each other worker of the machine, so 20 s with 400; that gain was not measured.

Part of those 16 ms was the loading of classes and lambdas that the ahead-of-time cache lacked, because the training run never evicted, queued, preempted or fetched from a peer. It now does.
On 24 workers, the loops' CPU time in the surge's first second fell from 825 to 702 ms, and the compilers' from 294 to 218 ms (one run each, on a busy machine).
The training needs a second worker, which must not record: a JVM replaces its recording's file when it starts, so three of five trainings failed at first.

## Cost

A spare has about 15 MiB and 12 threads. With them, 400 workers would have had 32,400 threads, against a `pid_max` of 32,768. Model processes lost their finalizer thread,
workers the four threads that one virtual thread needed, and no spare starts in the last 5% of the process ids.

## Not a cheaper worker start

The storms wait for the starts of workers, which take 670 ms of CPU time until they listen, and 790 ms until their first replica is verified. Two series of five starts each:

| JVM options | CPU ms until the first replica |
|---|---|
| Unchanged | 794, 817 |
| Thresholds 20 times higher for reflection, method handles, class loaders and picocli | 813, 880 |
| No bytecode verification | 787, 875 |
| Less compilation while the queue is long | 815, 859 |
| A young generation of 16 MiB | 816, 860 |

The profile is flat: 144 ms until the JVM has linked its cache, 57 ms for opening jars, about 100 ms in picocli, 60 ms for the first native calls, and 216 ms in C1, for 1,200 methods.
