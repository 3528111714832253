# A very noisy network causes needless hedges

**Found by:** An independent check (finding 25 of independent-check.md).

**How it showed:** In virtual time, with one message in 20 late by 20 ms on average and no failure, there are 8,210 hedges
for 39,554 requests. Without paused workers they cost no deadlines: 1.0% miss with hedging, and 2.1% without. The variant
with paused workers was not measured again.

**Cause:** `ModelContext.getReplyTimeoutNanos` limits a critical model's timeout to a part of its deadline, whatever the
noise.

**Fix:** Open. A limit of a third of the deadline instead of an eighth still gave 4,542 hedges, and would leave a request on a
stopped worker 37 ms less. It was dropped.

A count by cause, of 8,122 overdue attempts: 3,621 waited behind a long request, 3,893 had no start notice, 546 no reply to a probe, and 62 were on a replica in probation. A quiet network has
3,521 hedges too, nearly all of the first kind, which is useful (hedging.md). So the test's limit of 1,977 cannot be met even without noise. The noise adds 4,425 hedges, which exceeds it too.

**No safe fix is possible.** Until the late message arrives, it cannot be told from a stopped worker. Each hedge that is saved is therefore time taken from a request on a stopped worker,
whose deadline is promised, while the number of hedges is not. The retry budget bounds them.

**Test:** `NoisyNetworkTest.veryNoisyNetworkCausesFewHedges` is expected to fail.
