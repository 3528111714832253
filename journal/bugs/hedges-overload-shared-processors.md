# Hedges overloaded the processors that a critical model's replicas share

**Found by:** A model-run load test, in which 2 of 20 workers share their CPU with busy processes, and the others share six CPUs.

**How it showed:** Phases of 14 s missed up to 2.99% of the receipts, nearly all in the same second of each phase. Loads of new replicas were suspected.

**Cause:** Each phase repeats the same arrivals. A trace of every attempt, in a smaller copy of the test, showed a burst that
exceeded the healthy workers' CPUs. Each attempt then lost more time than it computed, and was hedged onto the same CPUs. A second hedge also cancels the attempt
that has computed most. For 1.2 s, 17 attempts completed and 183 became overdue. Most healthy replicas were marked as slow.

**Fix:** `DigestProfile.arePeersStalled`: two other workers have just reported too little CPU time, and no result has been timely since. An attempt whose worker
answers is then not hedged, a silent one gets half a service time more, and the stall does not count against the replica. The first two attempts are still hedged.
If another replica is fast, their results end the state. A large pool always has a timely result, unless all of it is slow.

| Smaller copy: 13 workers, 66 receipts/s, four shared CPUs; one run each on a busy machine | Missed in the four phases with a slow worker, % |
|---|---|
| Before | 4.22, 12.24, 9.81, 5.80 |
| No hedges at all, as a control | 1.69, 0.21, 0.74, 0.21 |
| Credit CPU time at the median slowdown of three peers, and hedge what is twice as slow | 2.64, 0.53, 0.53, 0.11 |
| No hedge while two of the last three peers are stalled | 3.69, 0.21, 0.32, 0.11 |
| **No hedge while two peers are stalled and none is timely** | 0, 0.95, 0, 1.16 |

The first four builds logged every attempt, and single runs do not rank the last three. I chose by the case in which half of the replicas are slow: their repeated
probes would outvote the timely results in a median. The misses that I traced with the fourth build were bursts beyond the four CPUs.

My first version counted only late executions. With a constant service time the first probe comes earlier, so a sudden batch was still hedged past its deadline.

Later, with up to 7% of the CPU time withheld, the smaller copy alternated between the old and the final code. Over all six phases, the old missed 7.9 and 7.4%, and the new 3.0 and 5.2%.

**Open:** The original test still misses its limit of 1%. These runs shared a machine with a load average of 35 to 73, whose host withheld up to 8% of the CPU time:

| Build | Missed in the four phases with slow workers, % | In their first second, % | In their fourth second, % |
|---|---|---|---|
| Before | 2.78, 0.71, 3.35, 0.21 | 26, 4, 0, 3 | 0, 2, 39, 0 |
| After | 6.27, 4.13, 10.40, 0.57 | 65, 57, 92, 8 | 17, 0, 5, 0 |
| After, with samples of CPU time | 2.42, 0.07, 0.50, 0.21 | 32, 1, 5, 0 | 1, 0, 1, 2 |
| After | 2.07, 1.71, 3.13, 0.21 | 14, 18, 38, 2 | 11, 2, 5, 1 |
| After | 0.93, 6.91, 0.57, 2.28 | 12, 14, 4, 5 | 0, 63, 2, 5 |

They show no gain. In the second row, the generator itself was up to 362 ms late at p99. The misses may be those of withheld-cpu-time.md, but they were not traced, and neither a control
without hedges nor a run on a quiet machine was made at this size.

One later run, at e6cc75bc, had eight CPUs of a 32-core VM to itself, and no stolen time. Its six phases missed 0, 0.21, 0, 0, 0 and 0%. Nothing had been changed for it.

**Cost:** While all replicas lack CPU time, a request leaves a paused worker half a service time later.

**Test:** `SharedProcessorsTest`. At 72% of five shared processors, 1,975 of 14,654 requests missed without the fix, and none with it. Where replies wait for a
processor too, 142 of 33,000 missed; 15 without the longer wait for a silent worker, and 4 with it.
