# Critical requests are lost on processors that suddenly become much slower

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 0.37% are lost in the 2 s after a tenth of the workers become ten times slower.

**Cause:** Until a replica has been late twice, its requests look like long ones.

**Fix:** Open. Crediting a critical attempt with no more CPU time than its peers usually take lost no request. It also hedged
1,757 long computations in `HedgingTest`, and let an endless or crashing input harm other requests in `PoisonRequestTest`. It was dropped.

**Test:** `SlowReplicaTest.suddenlySlowProcessorsLoseNoRequest` is expected to fail.

**On real processes** the loss is larger, and its cause is not established. At e36e6f6, 2 of 20 workers shared their CPU with two or three busy processes, in a pool on
eight CPUs with 100 receipts/s. Four phases of 14 s missed 0.14, 1.99, 2.14 and 2.99% of the receipts, and two without busy processes none. In the three bad phases,
the fourth second missed 23 to 35%. No test shows that second.
