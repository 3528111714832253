# A version that has loaded and only ever failed counts as proven

**Found by:** a review of the rollout rules against the guarantees.

**How it showed:** In virtual time, `rollout undo` replaced a good version, without a trial, by one that had failed every request.

**Cause:** A model's first version, and any version of an idle model, completes without a request. Its later outcomes were ignored.

**Fix:** Such a version is recorded as unconfirmed until its first result. Twenty errors before that remove it from the proven versions, and a result restores it.
It stays in service, also as the fallback of a later rollout. A first fix fell back on the version before it after three errors, and a model-run
black-box test brought a retired digest back with two faulty requests.

**Test:** `RolloutRecordTest.versionThatCompletedWithoutRequestsAndThenOnlyFailedIsNotProven` and `IdleRolloutTest.versionThatGivesNoResultIsRolledBack`; `inputsThatEveryVersionFailsReviveNoRetiredDigest`.
