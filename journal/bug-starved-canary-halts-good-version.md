# Another model's surge halts the rollout of a good version

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** A bulk model's rollout halted with "none of 26 requests got a timely result".

**Cause:** Attempts that never got a slot counted against the version.

**Fix:** Attempts without an outcome count only after an error, because blocked attempts may then hold the slots. Otherwise the rollout waits, and says how many got no slot.
Subtracting only those that had ended still halted a saturated model's rollout.

**Open:** the rollout waits until a shared slot is free, and one timeout meanwhile can still halt it. Letting the canary use its predecessor's share was not tried.

**Test:** `RolloutCapacityTest.canaryWithoutASlotWaitsForTheEndOfTheSurge`; `rolloutCompletesWhileEverySharedSlotIsBusy` is expected to fail.
