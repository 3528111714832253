# A surge ramps up more slowly than in 0.4.0

## How it showed

`benchmarks/dense/run.py month-end --tls` with 400 workers, on an otherwise idle 32-core AMD EPYC virtual machine. The first two rows
were run alternately, and so were the last two. A run with a star had a stalled host or at least 0.4 stolen cores. 0.4.0 rounds its ramp up
to whole seconds.

| | Ramp, s | Invoices/s in the first window (goal 4,770) | Receipt p99, ms | Peak PSS, thousands of MiB |
|---|---|---|---|---|
| d58caf23 | 11\*, 8, 8 | 4,521\*, 5,134, 5,175 | infinite\*, 37.3, 37.3 | 42 to 43 |
| 2df6b55a | 16.0\*, 11.7\*, 13.2 | 2,493\*, 4,206\*, 3,971 | 354\*, 42.4\*, 39.7 | 48 |
| Loads yield only to a lasting shortage | 12.4, 17.5\*, 10.9 | 3,987, 3,492\*, 4,318 | 41.9, 43.6\*, 44.5 | 48 |
| The same, with no pressure reported | 20.7\*, 11.3, 10.5 | 3,112\*, 4,256, 4,462 | 65.6\*, 40.2, 40.9 | 49 to 50 |

The first run of 2df6b55a violated P2, with a generator lag of 92 ms. No other run violated a promise.

## A wrong guess

The overload control was new, and the surge's process starts saturate the workers' CPUs, so it was the first suspect. The last row
shows that it explains little of the difference.

## One cause

The memory was the clue: about 4.5 MiB more for each model process. On one worker, a model process had 18 MiB of anonymous memory after
its first request, against 12 in 0.4.0. The difference was in the C heap.

A start links method handles, for which the JVM generates classes. The new code evidently links a few more, and the JVM then compiles the class
generator, including `StackMapGenerator.processBlock` with 2,767 bytes. The compiler's memory stays in the C heap. Some processes of 0.4.0
had the same excess.

## Fix

Model processes exclude `jdk.internal.classfile` from compilation. Two processes each, one run, on a busy machine:

| | Anonymous memory after one request | CPU time until then |
|---|---|---|
| Before | 18 MiB | 190 ms |
| After | 12 MiB | 150 ms |

At full size that fix did not restore the ramp. Three alternating pairs of 0.4.0 and 9a557c62; two runs of 0.4.0 had generator lag, and on a quiet host it reaches 8 s:

| | Ramp, s | Invoices/s in the first window | Receipt p99, ms | Worst second, ms | Small models' p99, ms |
|---|---|---|---|---|---|
| d58caf23 | 12, 9, 10 | | 165, 37.2, 131 | | 32 to 34 |
| 9a557c62 | 10.4, 8.5, 10.5 | 4,481, 4,829, 4,417 | 42.0, 40.4, 43.9 | 95, 75, 78 | 42 to 44 |

Memory was 3% above that of 0.4.0.

## The cause that remained

The ramp lasted as long as 360 process starts took on the cores that serving left, so every change that made a start or a request dearer lengthened it.
A [spare process](../spare-process.md) takes the starts out of the surge. `SpareProcessTest` and `PlannerDemandTest.loadsThatTakeSpareProcessesReturnTheBudgetWithinARound` cover that.

## Prefetching

Before the surge, 3.7 to 3.9 GiB were prefetched in 57 s, against 5.2 GiB in 45 s. The rules had not changed. These explanations come from the code, and were not measured by themselves:

- A model's copies follow from its quota and its service time. Gateways used to report the elapsed time, which the warm-up's starts stretch, and now report the cost. So 0.4.0 made more copies of the small models than their quotas can use.
- Prefetches wait for the budget that 900 standby starts hold, and a start had become dearer by about the same factor, 155 against 120 ms.

## With spare processes

At bc9e9c5a the ramp takes 3.9 to 5.1 s; [Performance](../../docs/performance.md) has the three pairs. The steps, each at full size:

| Build | Ramp, s | Receipts missed | Loads with a spare | What was wrong |
|---|---|---|---|---|
| ac449954, 6.4 stolen cores | 19.4 | 32 | 0 of 268 | Spares waited for idle CPU time |
| 07146377, with a generator lag of 69 ms | 11.1 | 2.7% | 178 of 316 | The same; and probably the first touch of the machine's memory |
| 9f05c9ff, two runs | 6.0, 5.6 | 130, 92 | 305 of 332, 286 of 324 | All loads began at once |
| 329fcfef, 2 to 3 stolen cores in the surge | 6.4 | 2 | 330 of 331 | Spares were replaced during the surge |

**Open.** In two of the three seeds, the receipt p99 is 4 to 5 ms above that of 0.4.0, and misses its goal. The seconds of the surge are as good as 0.4.0's. The difference is
in the run's first second (64 to 75 ms against 42 to 55), and in second 63, when the killed workers start again (55 to 78 ms against 44 to 69). Neither was traced.
The generator's lag was also higher, 3.4 to 4.9 ms at p99 against 2.4 to 2.7 in the quiet runs of 0.4.0, and it counts in the latency.
