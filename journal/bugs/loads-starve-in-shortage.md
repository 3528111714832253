# Loads starve in a lasting shortage of CPU time

**How it showed.** In virtual time, with 60% of the CPU time that the traffic needs, a standard model had no first replica 15 s after its first request, in each of three seeds.
Without the shortage it had one after 0.7 to 0.9 s.

**Cause.** The [limits on requests](../overload-ranks.md#what-remains) hold the machine at a target pressure, and leave a load only the CPU time that is idle at that level.

**Fix.** A gateway sees in the workers' tables which replicas are loading on a machine. If a model has no ready replica and its load has taken half a second, the limits beyond the reserves fall for its
priority and those below, until the workers report idle CPU time. A load has the lowest CPU priority, so idle time means that it gets all that it can use.

| Virtual time, seeds 1 to 3 | Before | Dividing those ranks' targets by 4 | By 8 | The fix |
|---|---|---|---|---|
| A standard model, `wait`, 60% left | Over 15 s | 9 to 11 s | 2.1 to 4.1 s | 1.8 to 2.1 s |
| A bulk model | Over 15 s | 5.6 to 13 s | 2.0 to 3.4 s | 1.9 to 2.0 s |
| A standard model, 35% left | Over 15 s | 3.1 to 6.7 s | 2.3 to 6.1 s | 2.7 to 7.4 s |
| `burn`, 60% left | 2.0 to 2.4 s | 1.6 to 1.7 s | 1.4 to 1.7 s | 1.6 to 1.7 s |

Every critical request was in time. In the first row, the bulk model had 30 to 43% of its requests served during the load and the 2 s after it, instead of 52%.
The fix was not measured on real processes. A model's further replicas still load slowly, and so does a first one while work of a higher priority or within reserves fills the CPUs.

**Test.** `OverloadTest.firstReplicaLoadsDuringALastingShortage`.
