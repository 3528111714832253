# Another model's surge halts the rollout of a good version

**Found by:** a model-run black-box test of rollouts and reserves.

**How it showed:** A bulk model's rollout halted with "none of 26 requests got a timely result".

**Cause:** Attempts that never got a slot counted against the version.

**Fix:** Attempts without an outcome count only after an error, because blocked attempts may then hold the slots. Otherwise the rollout waits, and says how many got no slot.
Subtracting only those that had ended still halted a saturated model's rollout.

The rollout then waited for the end of the surge. A replica without a share now borrows what the other replicas of its model leave unused on that worker. It ranks below every reserve,
so a bad canary takes nothing from one. A canary still waits while reserves use all of the slots.

One timeout still made all earlier attempts count. Counting only errors once any attempt had got no slot was tried; a version whose blocked attempts hold its slots then never halted.
So the leader now discounts them only while, by its estimate of the demand, other models leave the canary less than one slot.

A model-run black-box test then halted an equal version at 80% of the slots, with 300 ms of a 440 ms deadline, more often than before the earlier repetitions. A preempted attempt
had run for half of its deadline, and counted as a timeout. After a wait, it must now also have run for the proven version's service time. Such a rollout still failed 12 and 27 of 720 requests in two runs, against 38 before these changes.

**Test:** `RolloutCapacityTest.canaryThatSharesItsSlotWithItsOwnModelDoesNotHalt`, `RolloutCapacityTest.canaryWithoutASlotWaitsForTheEndOfTheSurge`, `rolloutCompletesWhileEverySharedSlotIsBusy`, `oneTimeoutDoesNotHaltACanaryThatGetsNoSlot`.
