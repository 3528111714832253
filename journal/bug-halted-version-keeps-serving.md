# A version that halts in `rolling` answers until it is replaced

**Found by:** a review of the rollout rules against the guarantees.

**How it showed:** In virtual time, requests without a version got results of the halted digest.

**Cause:** `Rollout.recordHalt` kept it among the serving versions, because its replicas held a part of the reserve.

**Fix:** A halt takes the version out of service in every phase.

**Cost:** The reserve is incomplete for one load of the proven version.

**Test:** `RolloutOutcomeTest.versionThatHaltsWhileRollingGetsNoFurtherRequest`.
