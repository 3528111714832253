# Critical requests are lost on processors that suddenly become much slower

**Found by:** A review of the journal and the docs against the promises.

**How it showed:** In virtual time, 0.37% are lost in the 2 s after a tenth of the workers become ten times slower.

**Cause:** Until a replica has been late twice, its requests look like long ones.

**Fix:** Open. Nothing was tried beyond slow-replicas.md. Hedging every late request would run every long input twice.

**Test:** `SlowReplicaTest.suddenlySlowProcessorsLoseNoRequest` is expected to fail.
