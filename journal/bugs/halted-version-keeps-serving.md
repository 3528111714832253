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

A later fix made that phase rare. A replaced replica of the stable version now stays as a standby replica, which any load may evict, until the candidate has passed its last verdict.
A halt then finds enough stable replicas, and takes effect at once. They are evicted before the completion is committed, because a gateway may learn of that late.
The changed timing also showed that a request that was running at the halt still got the halted version's result. The gateway now repeats it.

**Cost:** Free memory holds both versions until the rollout ends, and the stable one answers a part of the requests for that long. Without such memory, or with `max_replicas`, up to half of the reserve is
missing for one load of the stable version. A request that was running at the halt gets its fallback if no time is left to repeat it.

**Test:** `RolloutOutcomeTest`: `versionThatFailsAfterReplacingMostReplicasGivesNoFurtherResult`, `versionThatHaltsWhileRollingGetsNoFurtherRequest`, `versionThatHaltsAfterReplacingEveryReplicaServesOnlyUntilTheProvenOneHasLoaded` and `versionThatHaltsWithoutAProvenReplicaGivesNoResult`.
