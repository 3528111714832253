# While a rollout is blocked in `rolling`, a worker's restart breaks a reserve

**Found by:** a model-run black-box test of rollouts.

**How it showed:** After a rise of `memory` that fitted on one of three workers, the model stayed at two of three replicas. As a critical one, it took the place of another reserve.

**Cause:** After the trial, a lost replica was replaced only by the new version. Successors were also placed before the reserves of later models.

**Fix:** Until a larger version completes, a missing part of the reserve gets the proven version, unless that has failed. Successors follow all reserves.

**Cost:** Such a replica is loaded twice.

**Test:** `RolloutCapacityTest.restartOfAWorkerDuringABlockedRolloutBreaksNoReserve`.
