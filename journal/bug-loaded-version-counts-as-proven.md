# A version that has loaded and only ever failed counts as proven

**Found by:** a review of the rollout rules against the guarantees.

**How it showed:** In virtual time, `rollout undo` replaced a good version, without a trial, by one that had failed every request.

**Cause:** A model's first version, and any version of an idle model, completes without a request. Its later outcomes were ignored.

**Fix:** Such a version is recorded as unconfirmed until its first result. Three errors before that remove it from the proven versions, and a result restores it.
It stays active, because a faulty client must not undo a completed rollout. A later rollout still halts on it if there is no proven version.

**Test:** `RolloutRecordTest.versionThatCompletedWithoutRequestsAndThenOnlyFailedIsNotProven` and `firstVersionIsProvenAgainByAResult`.
