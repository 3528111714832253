# A critical reserve without room for a replica took no slots

Found by a model-run black-box test of placement.

**Symptom.** After one of three workers was lost, a critical reserve of three replicas stayed at 4 of 6 slots while a bulk reserve kept 4 (2 of 2 runs, and in 0.3.0).

**Cause.** No slots are preempted for a reserve whose replicas do not all fit.

**Fix.** `ReserveRepair` restores the replicas and the slots as two goals, so the second is reached without the first.

**Test.** `PendingStepsTest.criticalReserveGetsItsSlotsAlthoughOneOfItsReplicasFitsNowhere`.
