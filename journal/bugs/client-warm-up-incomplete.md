# A new Java client on few CPUs missed deadlines in its first second

**Found by** a benchmark ([java-client-start.md](../java-client-start.md)).

**Symptom.** With TLS on two busy CPUs, 1,953, 0 and 0 of 3,000 calls had no result.

**Cause.** The warm-up ended at its limit of 2 s, before the code was compiled.

**Fix.** The limit is 10 s. A round that takes 2 s ends the warm-up, so a silent gateway delays `build()` no longer than before.

**Cost.** On a slow machine or a distant pool, `build()` takes up to 8 s longer.

**Test.** `ClientWarmUpTest`.
