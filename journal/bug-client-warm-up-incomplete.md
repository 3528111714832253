# A new Java client on few CPUs can miss deadlines in its first second (open)

**Found by** a benchmark ([java-client-start.md](java-client-start.md)).

**Symptom.** With TLS on two busy CPUs, 1,953, 0 and 0 of 3,000 calls had no result.

**Cause.** The warm-up ends at its limit of 2 s, before the code is compiled.

**Fix.** None. Any limit is too short on some machine, and without one `build()` has no bound. `setWarmupLimit` raises it.

**Test.** `ClientWarmUpTest` is expected to fail.
