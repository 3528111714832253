# A forced restore took a completed rollout back

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** After `snapshot restore --force --keep-models` with a backup from before or during a rollout, a critical model refused every request for 6 s, and then the replaced digest answered.

**Cause.** The backup's rollout record was advanced to the gateways' policy as if that change had just been made.

**Fix.** Unless a running majority vouches for the state, the restore keeps only the records that had completed at the version that is still active, and halts if no revision has followed. A first version kept every halt, which revived one after a successful second attempt. A second dropped it, so that a bad version completed without any request. It now becomes a trial that needs a result. The leader derives the others from the replicas.

**Still open.** During that trial the earlier version serves again, even if the second attempt had completed (`secondAttemptThatCompletedAfterTheBackupStaysInService`, expected to fail). The leader would have to judge the record by the running replicas; that was not built.

**Tests.** `ForcedRestoreTest.backupKeepsOnlyTheRolloutRecordsThatCannotBeOutdated`, `haltBecomesATrialIfALaterRevisionMayHaveRepeatedTheRollout`.

**In a full pool.** A model-run black-box test showed that the new trial then has no room. The completed version was unloaded, the rollout stayed `blocked`, and the
retired digest answered 10 of 10 requests, in two runs. The expected-to-fail test does not cover this form.
