# The executor runs a batch on a set of slots

## Problem

`ReplicaExecutor.execute` took one request and one slot. That excluded three things that real models need:

| Need | Evidence on 0.4.0 |
|---|---|
| Joining requests | A small MLP computes 10,300 rows per core-second at batch 1 and 77,000 at batch 32 |
| Several cores for one request | OCR detection takes 347 ms on one thread and 148 ms on four |
| Knowing why a request was slow | A pool that was short of CPU time reported a service time of 64 ms for 30 ms of compute, and loaded replicas for it |

Preemption, cancellation, the wait estimates and the service time all assumed that an attempt and a slot's occupant are
the same object, so the interface had to change before any of these could be built.

## Design

A `Batch` is the occupant of one or more slots, and an `Attempt` is a member of at most one batch. The executor declares
`getSlotsPerBatch`, `getMaxBatchSize` and `canJoin`; the scheduler does the rest.

| Concept | Meaning for a batch |
|---|---|
| Formation | When slots are free, the head of the queue starts with the queued attempts that `canJoin` accepts. Nothing waits for a fuller batch, so an idle worker runs batches of one |
| Deadlines | An attempt joins only if the larger batch is expected to end before every member's deadline. Above the mean batch size, the estimate assumes that joining gains nothing |
| Reserves | Slot time is charged for every slot that a batch holds. A batch never gets another model's exclusive slot, and gets fewer slots than it asks for if its replica may not use that many |
| Preemption | A batch that loses one slot is suspended as a whole, and its other slots go to other work. It resumes on any set of the same size |
| Cancellation | A cancelled or expired member is refused at once. The execution is cancelled with its last member, so no member changes another's result |
| Failures | The completion has one `RequestOutcome` per input. A crash of the process fails all members |
| Admission | The queue limits count the attempts that can run at once, and the wait is that for the last of the needed slots |
| Time | The completion has an `ExecutionTime`: CPU time, blocked time and the wait for a CPU |

## Options

| Question | Rejected | Why |
|---|---|---|
| Who forms batches? | The model process, behind the old interface | The scheduler would count a slot for each member, and would not know which deadlines a batch has |
| Too few slots are free | Start on those, and grow | A thread pool of four on one CPU spins at its barriers, and the service time would depend on the width |
| The same | Hold free slots until enough have gathered | It leaves slots idle beside waiting work, and needs a timeout |

A wide batch gets its slots by the existing ranks instead. One exception had to go for it: requests shorter than a quantum
are not preempted by their own priority, and such requests never end on all slots together.

## Measuring the wait for a CPU

A thread's `schedstat` has its time in a run queue, but not the time that a hypervisor steals while the thread runs, nor
the waits of the worker's own loop. So the model process measures the other two parts, and the wait is the remainder:

- CPU time is the thread's CPU clock.
- Blocked time is zero if the thread made no voluntary context switch. Otherwise it is the elapsed time less the CPU time and
  the time in a run queue. For a synthetic model that waits, it is the time that the model asked for.
- The first 0.5 ms of the remainder, and a nanosecond per byte, count as blocked time. The hand-over takes up to that on an
  idle host, and the slot is held meanwhile; without it, the demand of a model of 0.1 ms would be underestimated by half or more.

## Tests

`BatchSchedulingTest` has a case for each row of the first table. `WorkerPropertiesTest` runs 300 random histories with
batches of 1 to 4 requests on 1 to 3 slots, and checks that every dispatch has one reply and that no slot has two occupants.
`ModelProcessTest` runs a real process beside a spinning thread.

## What followed

[Batching](batching.md) and [threads](threads.md) have been built on this interface since. [The cost of a request](request-cost.md)
has the channel that carries a batch, and the waits of a program's own threads.
