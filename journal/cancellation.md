# Stopping a running request

## Problem

Nothing interrupted a run. A request that never ended was hedged to other replicas, and the watchdog killed each as hung: 4 of 4, or 6 of 10.

## Design

A cancellation or the stop time ends the request at once for its gateway. The slot is free when the model process has answered.
The synthetic model checks a flag, ONNX Runtime has one that it checks between operators, and a program sees its connection half closed.

One operator can run for minutes, and a program may ignore its connection.

| Option after 50 ms | Why not, or why |
|---|---|
| Kill the process | Every retry kills another replica. Not built |
| Wait | Every retry holds another reserved slot. Not built |
| Give the thread the lowest priority, and start another for the slot (**chosen**) | The replica keeps serving. The thread exits afterwards, because its priority cannot be raised again |

- While such a request has outlived the deadline, the same input bytes fail at once on that replica. That needs no hash: the worker keeps
  the input, and compares only while one is detached.
- One that lives for 5 to 10 minutes kills the process. The time is random, so that one input does not replace all replicas at once.
- At most eight are detached. A ninth keeps its slot, and kills the process after 10 s, so nine different unstoppable inputs on one replica still do.
  At first the ninth killed it at once. On starved CPUs, a ten-slot worker then lost a healthy pinned replica, which violated P6: its cancelled
  requests were late only for lack of CPU time, and the lowest priority made them later still.
- A program cannot be demoted in part. It is stopped instead whenever none of its requests holds a slot.
- The timeout for a request, and the CPU samples that kept it from killing a starved process, are gone.

## Result

An ONNX loop that never ends, sent once, once more, and three times in 0.4 s to a critical model with ten replicas at 150 requests/s: no replica
was killed, and no other request missed (p99 13 to 14 ms for 10 ms of compute; one run on a busy machine).

## Timeouts on a starved CPU

Removing the CPU samples was wrong. In the dense tier, workers killed healthy pinned replicas with "the model process does not end 3 cancelled
requests": the 10 s were real time, in which the process was runnable but got no CPU. Now the timeouts of overdue requests, detached requests
and loads run on `ProgressClock`. A tick counts as the operation's CPU time, or as the tick less the longest wait of any thread for a CPU, whichever is more.

| Option (none of these was built) | Why not |
|---|---|
| CPU time only | A deadlock never expires |
| Real time less the wait in `schedstat` | The kernel adds a wait only when it ends. So a runnable thread without a voluntary context switch counts as waiting whenever it did not run |
| The wait of the request's thread only | It may be blocked on the control thread, a safepoint or a program |
| The longest wait only | One starved detached thread would protect a spinning one |

The first tenth of a timeout is real time, so normal operations cause no sample. The 50 ms until a detachment remain real time, because they free a slot.

Two tests starve a spinning `SCHED_IDLE` program, for 13 s in a request and for 7 s in a load with a timeout of 4 s. 7d04864 killed both; now each is killed
only once it has the CPU. The load test first failed with the fix too, and passed once its program set its affinity in a loop, since the model process sets it as well.
The dense tier was not repeated for this entry.
