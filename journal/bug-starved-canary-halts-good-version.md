# Another model's surge halts the rollout of a good version

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** A bulk model's rollout halted with "none of 26 requests got a timely result".

**Cause:** Attempts that never got a slot counted against the version.

**Fix:** Gateways report them separately. They count only after an error, because blocked attempts may then hold the slots. Otherwise the rollout waits.

**Test:** `RolloutCapacityTest.canaryWithoutASlotWaitsForTheEndOfTheSurge`.
