# A version that halts in `rolling` answers until it is replaced

**Found by:** a review of the rollout rules against the guarantees.

**How it showed:** In virtual time, requests without a version got results of the halted digest.

**Cause:** `Rollout.recordHalt` kept it among the serving versions, because its replicas held a part of the reserve.

**Fix:** A halt takes the version out of service, unless it has given results and has more ready replicas than the proven one. Then it stays only while that holds.
Taking it out always was tried first. In a model-run black-box test, 25 inputs that every version fails then stopped a critical model for a whole load, and for good
where the proven version no longer loaded.

That left a rollout `halted` while its version still gave results. Until the stable version has loaded, a request gets either the failing version or no result, and refusing would let one
client's inputs stop a critical model. So a halt now has two steps. The rollout is `rolling_back` while the version serves, and `halted` only once its removal from service is committed.
The same requests get the same results as before; what has changed is that `halted`, its event and the exit of `rollout status --wait` guarantee that no further result follows. A revocation stops the version at once.

**Cost:** Up to half of the reserve is missing for one load of the stable version.

**Test:** `RolloutOutcomeTest`: `versionThatHaltsWhileRollingGetsNoFurtherRequest`, `versionThatHaltsAfterReplacingEveryReplicaServesOnlyUntilTheProvenOneHasLoaded` and `versionThatHaltsWithoutAProvenReplicaGivesNoResult`.
