# A very noisy network causes needless hedges

**Found by:** An independent check (finding 25 of independent-check.md).

**How it showed:** In virtual time, with one message in 20 late by 20 ms on average and no failure, there are 8,210 hedges
for 39,554 requests. Without paused workers they cost no deadlines: 1.0% miss with hedging, and 2.1% without. The variant
with paused workers was not measured again.

**Cause:** `ModelContext.getReplyTimeoutNanos` limits a critical model's timeout to a part of its deadline, whatever the
noise.

**Fix:** Open. A limit of a third of the deadline instead of an eighth still gave 4,542 hedges, and would leave a request on a
stopped worker 37 ms less. It was dropped. Until the late message arrives, it cannot be told from a stopped worker.

**Test:** `NoisyNetworkTest.veryNoisyNetworkCausesFewHedges` is expected to fail.
