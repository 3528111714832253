# A waiting change of `threads` ended every periodic planning round

**Found by** a model-run check of residency on real processes.

**Symptom.** In a pool with zones, the leader threw five times a second, and no standby replica of any model loaded.

**Cause.** `spreadExclusiveSlots` took the maximum of a reserve's entries, and there are none while every replica waits for its replacement.

**Fix.** It skips such a reserve.

**Test.** `ThreadedReserveTest.changeOfThreadsThatWaitsInAPoolWithZonesEndsNoRound`.
