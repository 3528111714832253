# Reserves and surges wait for loads, and loads slow other models

**Found by:** runs on 100 and 400 machines, and on one dense machine.

**How it showed:** A reserve was whole after 5.5 to 63 s. A surge on empty disks was refused for about a minute. During those
fetches, the busiest small model lost up to 10% of a second's requests. When a quarter of the workers was killed, over 1% of
that second's receipts missed.

**Cause:** A copy of 2 GiB takes 46 CPU seconds, and process starts share the same CPUs. The planner follows a rising service
time only slowly, so that a stall starts no loads.

**What the planner can change**, in virtual time with the measured costs:

| Case | Measured | Work that the CPUs and links must do |
|---|---|---|
| 40 lost critical replicas, 7 starts a second | 9.1 s | 5.6 s of starts, then 3.5 s of fetch and load |
| Surge on empty disks, known service time | Under 28.8 s | 27.8 s for one fetch, copy and load |
| The same for a model that has never loaded | 55.6 s | Twice that: the first replicas show that the default estimate of 50 ms is half of the service time |

The first two are at their floor, so only cheaper starts and copies, prefetching or standby replicas shorten them. Avoiding the third would take evictions for a demand that is not known.

**Tried, and reverted:** following a rising service time within 1 s once requests have been refused for 1 s (the commit "Try to follow a rising service time quickly while requests are refused").
With requests three or five times as slow beside a load, the small models' failures fell only from 235 to 218, from 737 to 660 and from 648 to 537, because their new replicas must load too.
It would also undo the [protection against stalls](../placement-demand.md#what-a-stall-did).

**Test:** `SlowLoadsTest`. Two tests check the floors, one that [spare processes](../spare-process.md) restore the reserve within 5 s, and two are expected to fail. It takes the measured costs as inputs.

**A later scheduler trace** showed that on one dense machine, the requests of the new replicas take more CPU time than their loads. Every worker's event loop ranks with the critical models, and the kernel's compaction of memory stalled them too.
[Ranking workers without a critical replica lower](../worker-ranks.md) showed no gain in whole runs, and was reverted.

**No test shows the missed receipts**, because the measured conditions do not cause them in virtual time. With 3,000 receipts/s, and 40 of their 160 workers silent for 0.5 s before
their links close, none misses (`MonthEndTest.receiptsAreInTimeWhenAQuarterOfTheirWorkersFallSilentAndThenExit`). So the detection of silent workers is not the cause by itself. Exponential delays of every
message during the 0.35 s of the exits stood for the lack of CPU time:

| Mean delay, ms | Receipts sent 50 to 200 ms after the kill that take over 70 ms | Missed in that second |
|---|---|---|
| 10 | 14% | 0.13% |
| 15 | 38% | 0.07% |
| 20 | 64%, [as measured](../start-permits.md) | 0.16% |

In the dense run that missed over 1%, the hypervisor also withheld 1.6 cores on average. A test with a delay that is raised until it fails would show only that input.
