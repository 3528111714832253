# A forced restore took a completed rollout back

**Found by** a model-run black-box test of the operator's tools.

**Symptom.** After `snapshot restore --force --keep-models` with a backup from before or during a rollout, a critical model refused every request for 6 s, and then the replaced digest answered.

**Cause.** The backup's rollout record was advanced to the gateways' policy as if that change had just been made.

**Fix in 0.4.0.** Unless a running majority vouches for the state, the restore keeps only the records that had completed at the version that is still active, and halts if no revision has followed. A first version kept every halt, which revived one after a successful second attempt. A second dropped it, so that a bad version completed without any request. It now becomes a trial that needs a result. The leader derives the others from the replicas.

During that trial the earlier version served again, even if the second attempt had completed; in a full pool it did so for good. So a record that may have missed revisions is now
marked `possibly_outdated`. The leader sends no routing for it, asks the gateways for their last one, and compares the record with that and with the ready replicas.
A version that alone was serving skips the trial, and can still halt. If neither expected version was serving, the record is derived again. The routings also help where no record is left.

**Cost.** Such a leader waits its full 3.5 s before it starts loads.

**Limit.** If the model has no replica and every gateway has restarted too, nothing shows how a second attempt ended: both outcomes leave the same backup and the same policy.
The trial then runs, because the backup's halt is the only evidence.

**Final fix.** The record is part of the policy, so the gateways' disks have it and a restore takes the newest one; see [committed rollouts](../committed-rollouts.md). The marks and comparisons above are deleted.

**Tests.** `CommittedRolloutTest.policyAloneRestoresTheServingVersion`, `ForcedRestoreTest.rolloutContinuesFromTheNewestPolicy`.
