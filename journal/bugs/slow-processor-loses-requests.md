# Critical requests are lost on processors that suddenly become much slower

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 0.37% are lost in the 2 s after a tenth of the workers become ten times slower.

**Cause:** Until a replica has been late twice, its requests look like long ones.

**Fix:** Open. Crediting a critical attempt with no more CPU time than its peers usually take lost no request. It also hedged
1,757 long computations in `HedgingTest`, and let an endless or crashing input harm other requests in `PoisonRequestTest`. It was dropped.

**No safe fix is possible** for the first requests on such a processor. Until their deadline, the worker and the gateway see the same as for an input that never ends: CPU time that keeps
up with the clock, and no result. Only a hedge saves the request, and a hedge gives the endless input a second replica. A worker that loses its processor to other processes is
not affected, because its CPU time falls behind.

**Test:** `SlowReplicaTest.suddenlySlowProcessorsLoseNoRequest` is expected to fail.

The larger loss on real processes, up to a third of one second's requests, is another bug: hedges-overload-shared-processors.md.
