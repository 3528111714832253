# Loads starve in a lasting shortage of CPU time

**How it shows.** In virtual time, with 60% of the CPU time that the traffic needs, a standard model had no first replica 15 s after its first request, in each of three seeds.
Without the shortage it had one after 0.7 to 0.9 s.

**Cause.** The [limits on requests](../overload-ranks.md#what-remains) hold the machine at a target pressure, and leave a load only the CPU time that is idle at that level.

**Fix.** Open.

**Test.** `OverloadTest.firstReplicaLoadsDuringALastingShortage` is expected to fail.
