# Late receipts in the first second of the surge

## Problem

In the first dense runs of `month-end-standby`, receipts had a p99 of 35 to 38 ms before the surge and long after it. In the
surge's first second, 1,100 of 3,000 missed their deadline. These runs shared the machine with builds and tests, which used
several of the 32 cores.

## Gateways: deoptimization

The four gateways went from 1.2 to 5.8 cores for three seconds. A surge takes branches that never ran during the warm-up, and
C2 discards the code that contains them. One gateway with a quarter of the dense rates, three variants side by side, one run:

| JVM flags | Deoptimization log lines | Cores before / peak in the surge / after |
|---|---|---|
| Default | 119 | 0.33 / 1.10 / 0.54 |
| **`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`** | 8 | 0.35 / 0.62 / 0.54 |
| C1 only | 0 | 0.50 / 0.70 / 0.70 |

The profile at that rate is flat: 45% kernel, and no Java method above 4%. The cost is waking up with cold caches.

I took this for the cause, and it was not the main one. The next dense run had the flags, and lost as many receipts.

## Workers: more demand than cores

Cut into 50 ms bins, the history showed fallbacks arriving exactly at the deadline, and refusals within 3 ms. So the gateways
were responsive, and every worker stalled together for half a second. Per-thread CPU time on 12 workers at the dense tier's
rate per worker, multiplied up to 400:

| Phase | All | Worker loops | Model slots | Compilers |
|---|---|---|---|---|
| Before the surge | 9 cores | 5 | 2.5 | 1 |
| First 0.75 s | 25 to 33 | 13 to 18 | 6.5 | 3 to 8 |
| Afterwards | 19 | 9.5 | 6 | 3 |

The workers had 18 CPUs. In production each has its own, so this limit belongs to the dense tier, but part of the demand was
waste:

- A queued invoice that took over 200 ms caused a probe through the model process. That was the median under overload. The
  first check now comes 200 ms after the expected time, and is skipped if the replica has answered anything recently.
- The surge turns every standby replica into an elastic one, and each change of class sent four gateways a replica table.
  Tables no longer carry the class.
- Queues were swept for expired attempts every 50 ms. They are now swept at the earliest deadline.
- The benchmark gave the gateways 8 CPUs, of which they used 2.3. Workers now get 22.

These four went in together, and dense runs were too scarce to measure each by itself.

## Result

Dense `month-end-standby`, seed 1, one run each. Every run shared the machine with builds, tests or other clusters, so the
differences are only indicative.

| Commit | Change | Receipts late or refused | Receipt p99 ms | Invoices/s at 15-18 s / 20-62 s | Gateways' wait for a CPU |
|---|---|---|---|---|---|
| 97cb527 | Trap limits, sweep | 1,733 | 82.6 | 2,005 / 4,685 | 5% |
| e99e712 | Probes, tables, CPUs | 371 | 65.7 | 4,003 / 4,872 | 16.0% |
| 489e9d0 | Small models avoid reserved slots; assignments spread over rounds | 66 | 52.6 | 3,488 / 5,041 | 10% |

The goals of 40 ms and of 70 ms in the worst second are still missed. The slow seconds are 15 to 24, when the workers' CPUs are
saturated by the surge and then by 35 process starts. From second 29 the p99 of a second is about 40 ms.
