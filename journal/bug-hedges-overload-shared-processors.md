# Hedges overloaded the processors that a critical model's replicas share

**Found by:** A model-run load test, in which 2 of 20 workers share their CPU with busy processes, and the others share six CPUs.

**How it showed:** Phases of 14 s missed up to 2.99% of the receipts, nearly all in the same second of each phase. Loads of new replicas were suspected.

**Cause:** Neither loads nor the slow workers. Each phase repeats the same arrivals. A trace of every attempt, in a smaller copy of the test, showed a burst that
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

**Cost:** While all replicas lack CPU time, a request leaves a paused worker half a service time later.

**Test:** `SharedProcessorsTest`. At 72% of five shared processors, 1,975 of 14,654 requests missed without the fix, and none with it. Where replies wait for a
processor too, 142 of 33,000 missed; 15 without the longer wait for a silent worker, and 4 with it.
