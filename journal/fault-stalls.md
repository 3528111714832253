# Receipts that were late in the seconds after a fault

## Problem

In the dense tier at 4c0dc46, the receipt p99 of a quiet second was 33 to 36 ms. All misses fell into a few seconds, which
`benchmarks/dense/run.py` shows. One run each, on an otherwise idle machine:

| Scenario | Late or refused receipts, by second | With `--cpu-isolation idle` |
|---|---|---|
| `month-end` | 3 and 24 in seconds 17 and 18; p99 110 and 126 ms | None; p99 64 and 94 ms |
| `restart-storm` | 845, 236 and 13 in seconds 25 to 27 | 3,755 in seconds 25 to 34, and invoices stop |
| `retry-storm` | 529 in second 27, two seconds after the pause | 332 in second 27 |

## One assignment for every worker

My first guess for `retry-storm` was that the gateways lose their compiled code when they close the silent links, 2 s after the
pause. A log of deoptimizations showed nothing of the kind. Cut into 50 ms bins, the history showed instead that from 27.5 s every
request through every gateway waited 250 ms, while refusals stayed fast. So all workers had stalled together.

At 2.5 s the planner gives the paused workers up. Invoices then lack 7 of their 70 reserved slots, which it spread evenly over
the other 360 replicas: 360 urgent assignments, each some milliseconds of cold code, five messages and no free worker for a
hedge. Now a lost share goes to one replica, and changes of shares leave in at most 64 rounds. A policy change had the same shape,
so the leader now sends it in 16 batches, 20 ms apart.

## Workers that start

A worker's start took 1.5 s of CPU time at the normal priority. A hundred of them outranked the invoice models, and competed
equally with the loops that carry receipts. `SCHED_IDLE` for non-critical work made that worse, because it starved the loads too.

Twenty threads that each wake for 0.25 ms, beside eight spinning threads on two CPUs. Time from the due wake-up to the end, in µs:

| Spinning threads | Slice of the waking threads | p50 | p90 | p99 |
|---|---|---|---|---|
| None | Default | 313 | 441 | 1,194 |
| Nice 0 | Default | 550 | 4,104 | 7,925 |
| Nice 0 | 0.1 ms | 2,026 | 3,469 | 4,859 |
| Nice 0 | 0.5 ms | 289 | 2,402 | 5,304 |
| Nice 10, 4 ms slice | Default | 300 | 574 | 4,204 |
| Nice 10, 4 ms slice | 0.5 ms | 297 | 565 | 3,184 |
| `SCHED_IDLE` | Default | 291 | 539 | 3,661 |

A short slice helps a little and needs no privilege; a slice shorter than the work is worse than none. Ten nice levels help more. So
where it may, a worker raises its loop and its ready critical models to -10, and a local cluster starts its workers at nice 15.
Ready non-critical models get a shorter slice than loads.

| CPU time of one start, side by side on a busy machine, two runs | ms |
|---|---|
| Before | 1,643, 1,615 |
| picocli's classes in the ahead-of-time cache | 1,317, 1,351 |
| Also without the replay of the training run's compilations | 1,279, 1,104 |

picocli is compiled for Java 5, and the cache leaves such classes out, so `bin/build` rewrites them in the current format.

## Gateways

Killing 40 of 60 workers cost a gateway's loop about 170 ms in the next half second. Most of it was dialing: five attempts per
worker, each with a new channel and an exception. The first backoff now grows with the number of closed links.

The first connection reset also discarded the compiled `epollInReady`, into which the whole request path is inlined: C2 treats an
exception handler that has never run as unreachable, whatever the trap limits say. `-XX:-ProfileExceptionHandlers` prevents that.
A gateway's loop waited for its CPU in up to 49% of such a second, so its compilers now run at nice 10.

The first ejection loads six classes, which takes the loop 8 to 13 ms once. That is still so.

## Result

All of these changes were measured together, at c8259e7, one run each. `retry-storm` and `restart-storm` missed no receipt, with worst
seconds of 55 and 88 ms. `month-end` at d9ff730 missed 0, 3 and 0 receipts with three seeds, and its worst second was still 76 to
104 ms: the faults arrive while 300 loads saturate the workers' cores.

## The loss of the leader

In dense `policy-change` at ddc9a59, the kill of the leader made 137 and 185 receipts late. Every worker saw its link close at the same
moment, and dialed after about 15, 45, 105, 225 and 465 ms, following redirects in between. That code is interpreted, and runs on the
event loop at the priority of the critical models. On separate machines this costs each worker some milliseconds; here 400 share 22 cores.

I first blamed class loading. A log showed only a few classes outside the ahead-of-time cache, and the second and third kill of one run
still stalled. Now the first dial goes to the same controller within 70 ms, because a leader that is alive gives a worker up after 100 ms.
Later ones are 50 to 500 ms apart. Spreading the first dial over 500 ms too was not built, because a reset link would then move replicas.
The training run also restarts its controller, and the worker's warm-up answers probes.

| Receipt p99 in the second of a kill, ms; one run each under the traffic of `policy-change` | Leader | Next leader | All controllers | Late |
|---|---|---|---|---|
| Before (logging class loads) | 147 | 87 | 101 | 20 |
| After, all changes together | 75 | 76 | 75 | 0 |

## What is left in a storm

In two kills of 100 workers, the receipts above 60 ms were nearly all sent within 150 ms: 59 and 27 of the second's 3,000. About 22 are
computing on those workers when they die, which is 0.75% by itself. The second's p99 is therefore a retried receipt, at 60 to 100 ms while 300
processes exit on the same cores.

A worker's start takes 860 ms of CPU time on an idle machine: 360 in the main thread, 240 in C1, 80 in C2 and 100 in the loop. Five times
higher thresholds for C1 saved about 90 ms, and less inlining 60 ms. Both would slow the requests, so neither is used.

## Against 0.2.0

a837f8f against 77d5cac, alternating on an idle 32-core machine, seeds 1 to 3. The last run of 77d5cac collapsed (`stall-recovery.md`).

| | a837f8f | 77d5cac |
|---|---|---|
| `policy-change`: worst second, ms | 148, 156, 115 | 66, 63, over 1% late |
| The same, seed 3 three more times, with 3cd8fd3 for 77d5cac | Over 1% late (9 cores stolen), 121, 145 | 83 (5 cores stolen), 67, 65 |
| `retry-storm`: refusal p99, ms (`gateway-warm-up.md`) | 26.8, 7.2, 5.5 | 1.4, 2.7, 3.1 |
| `retry-storm`: worst second, ms | 51, 53, 57 | 51, 78, over 1% late |

The last row is no gain, and may be a loss: the 78 ms came without stolen time, and that run's timeline was not kept.
