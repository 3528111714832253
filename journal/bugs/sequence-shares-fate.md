# The requests of a sequence shared their delay and their memory

## How it showed

Neither model had `batching`.

- A program had 32 short requests in flight with a timeout of 180 ms, and one of 400 ms each second. 62 short ones ended with `DEADLINE`, and most slow ones were aborted and run again.
- An ONNX model with 100 MiB got short requests, and then 12 with outputs of 32 MiB. Nine in ten of those failed for lack of memory, although each fits alone.

## Cause

A sequence returned its replies only at its end. Its length follows the recent cost, which says nothing about the next input.

## Fix

The process can split a sequence: it sends the finished results, keeps the running request, and gives up the others, which the worker refuses as
`BUSY`. The worker asks for that after 10 ms, and the process does it by itself before the request that follows a large reply. The control thread sends those
results, because the slot's thread is inside the model; it first checks the archive's files, as the end of a batch does.

Sending every result at once would also have prevented both, but each would wake the worker again, which is most of what a sequence saves.

With the same loads, two runs had no `DEADLINE` among 264,000 short requests, every slow one had one attempt, and all 72 large requests succeeded. A run that
began right after a deliberate crash of its replica had 64, probably from the restart.

## Tests

`ProgramResourcesTest.slowRequestOfASequenceContinuesAloneAndNoneRunsTwice`, `ContainmentTest.largeResultEndsItsSequenceBeforeTheNextNeedsMemory` and
`BatchSchedulingTest.splitAnswersAllRequestsButTheRunningOne`.
