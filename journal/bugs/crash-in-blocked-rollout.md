# One crash in a blocked rollout broke the reserve

**Found by:** a model-run test of residency on real processes.

**How it showed:** While a rollout to more memory was blocked, one crashed process left a critical reserve at 2 of 3 replicas.

**Cause:** After any failure of the stable version, the reserve asked for the larger version for good.

**Fix:** That takes three failures without a successful load between them.

**Test:** `RolloutCapacityTest.crashDuringABlockedRolloutIsRepairedWithTheStableVersion`.
