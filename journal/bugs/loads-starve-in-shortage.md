# Loads starve in a lasting shortage of CPU time

**How it showed.** In virtual time, with 60% of the CPU time that the traffic needs, a standard model had no first replica 15 s after its first request, in each of three seeds.
Without the shortage it had one after 0.7 to 0.9 s.

**Cause.** The [limits on requests](../overload-ranks.md#what-remains) hold the machine at a target pressure, and leave a load only the CPU time that is idle at that level.

**A fix that was undone.** A gateway sees in the workers' tables which replicas are loading on a machine. If a model has no ready replica and its load has taken half a second, the limits beyond the reserves fall for its
priority and those below, until the workers report idle CPU time. A load has the lowest CPU priority, so idle time means that it gets all that it can use.

| Virtual time, seeds 1 to 3 | Before | Dividing those ranks' targets by 4 | By 8 | The fix |
|---|---|---|---|---|
| A standard model, `wait`, 60% left | Over 15 s | 9 to 11 s | 2.1 to 4.1 s | 1.8 to 2.1 s |
| A bulk model | Over 15 s | 5.6 to 13 s | 2.0 to 3.4 s | 1.9 to 2.0 s |
| A standard model, 35% left | Over 15 s | 3.1 to 6.7 s | 2.3 to 6.1 s | 2.7 to 7.4 s |
| `burn`, 60% left | 2.0 to 2.4 s | 1.6 to 1.7 s | 1.4 to 1.7 s | 1.6 to 1.7 s |

Every critical request was in time. In the first row, the bulk model had 30 to 43% of its requests served during the load and the 2 s after it, instead of 52%.

**Why it was undone.** A model-run test on real processes put two workers on four CPUs beside busy processes, with models that sleep. Shedding then frees no CPU time, so the limits fell to their floor for as long as
the load lasted. During a load that only sleeps, 17% of a standard model's requests and 0.4% of a bulk model's were served, instead of all. With a paused store and two requests a second for a cold model,
68% and 48% were. Another attempt must know that the load waits for a CPU, and must stop when shedding gives it none.

**Test.** `OverloadTest.firstReplicaLoadsDuringALastingShortage`, which is expected to fail.
