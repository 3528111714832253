# A version that halts in `rolling` answers until it is replaced

**Found by:** a review of the rollout rules against the guarantees.

**How it showed:** In virtual time, requests without a version got results of the halted digest.

**Cause:** `Rollout.recordHalt` kept it among the serving versions, because its replicas held a part of the reserve.

**Fix:** A halt takes the version out of service, unless it has given results and has more ready replicas than the proven one. Then it stays only while that holds.
Taking it out always was tried first. In a model-run black-box test, 25 inputs that every version fails then stopped a critical model for a whole load, and for good
where the proven version no longer loaded.

**No fix is possible** for the rest: until the proven version has loaded, a request gets either the halted version or no result. That version is approved, has passed its trial, and
halts only on failures, which callers see. Refusing would let one client's inputs stop a critical model. A revocation stops it at once.

**Cost:** Up to half of the reserve is missing for one load of the proven version.

**Test:** `RolloutOutcomeTest.versionThatHaltsWhileRollingGetsNoFurtherRequest` and `versionThatHaltsAfterReplacingEveryReplicaServesOnlyUntilTheProvenOneHasLoaded`.
`versionThatHaltsWithoutAProvenReplicaGivesNoResult` is expected to fail.
